package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/turntable-db/turntable/internal/cli/checkstore"
	"github.com/turntable-db/turntable/internal/local/up"
	"github.com/turntable-db/turntable/internal/store"
)

func checkStoreCommand() *cobra.Command {
	var (
		secret secretFlags
		dir    string
		asJSON bool
	)
	cmd := &cobra.Command{
		Use:   "check-store URL",
		Short: "Test whether a bucket has all that Turntable relies on",
		Long: "Test each property that Turntable relies on in a store, and print its latencies, and the wait and the bill to expect.\n\n" +
			"It makes about 1,400 requests under a scratch prefix, which it then removes, and is safe beside a running cluster. " +
			"Run it where the nodes will run, with their keys. It exits with 1 if a property fails. It can't test durability.",
		Example: "  turntable check-store s3://freight/turntable\n" +
			"  turntable check-store https://minio.internal:9000/freight --json",
		Args: arguments(1, 1),
		RunE: func(cmd *cobra.Command, args []string) (err error) {
			config, out := store.Config{URL: args[0], LastWait: commandsLastWait}, cmd.OutOrStdout()
			if config.FallbackAccessKey, config.FallbackSecretKey, err = bundledKeys(&secret, dir); err != nil {
				return err
			}
			signal.Ignore(syscall.SIGPIPE) // or `| head` would end it before its clean-up
			report, err := checkstore.Run(cmd.Context(), config, func(c checkstore.Check) {
				if !asJSON {
					fmt.Fprintln(out, c)
				}
			})
			if err != nil {
				return err
			} else if asJSON {
				err = json.NewEncoder(out).Encode(report)
			} else {
				_, err = fmt.Fprint(out, report.Figures())
			}
			return errors.Join(err, report.Err())
		},
	}
	secret.register(cmd.Flags())
	cmd.Flags().StringVar(&dir, "dir", up.DefaultDir, "the directory of a local cluster, whose keys are tried if the store knows no others")
	cmd.Flags().BoolVar(&asJSON, "json", false, "print one JSON object")
	return cmd
}

// bundledKeys returns those that a node would fall back on. A node always has some, and so never
// uses an instance's role with an http or https URL. To judge the same keys, this must not either.
func bundledKeys(secret *secretFlags, dir string) (access, key string, _ error) {
	if secret.secret != "" || secret.file != "" {
		trust, err := secret.trust()
		if err == nil {
			access, key = trust.StoreKeys()
		}
		return access, key, err
	}
	if info, err := up.FindInfo(dir); err == nil {
		return info.Store.AccessKey, info.Store.SecretKey, nil
	}
	return "none", "none", nil
}
