// Command turntable runs every part of a Turntable cluster, and talks to one.
// Each command lives in its own file: flags in, one call out.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"strings"
	"syscall"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/turntable-db/turntable/internal/local/up"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	up.FollowLeash()
	err := rootCommand().ExecuteContext(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "turntable:", err)
		os.Exit(1)
	}
}

func rootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "turntable",
		Short: "Tables in an object store that any node can append to, without conflicts",
		Long: "Tables in an object store that any node can append to, without conflicts.\n\n" +
			"Every flag is also an environment variable: --base-port is TURNTABLE_BASE_PORT.",
		SilenceUsage:      true,
		SilenceErrors:     true,
		PersistentPreRunE: func(cmd *cobra.Command, _ []string) error { return flagsFromEnvironment(cmd.Flags()) },
	}
	root.AddCommand(storeCommand())
	root.AddCommand(upCommand(), nodeCommand(), catalogCommand())
	root.AddCommand(verifyCommand(), backupCommand(), restoreCommand(), certsCommand())
	root.AddCommand(benchCommand())
	root.AddGroup(&cobra.Group{ID: "use", Title: "Use a cluster:"})
	for _, cmd := range []*cobra.Command{
		createCommand(), addColumnCommand(), loadCommand(), readCommand(),
		tablesCommand(), describeCommand(), historyCommand(), statusCommand(), tokenCommand(),
	} {
		cmd.GroupID = "use"
		root.AddCommand(cmd)
	}
	root.AddCommand(versionCommand())
	return root
}

// flagsFromEnvironment fills each flag that the command line left alone from its variable.
func flagsFromEnvironment(flags *pflag.FlagSet) (err error) {
	flags.VisitAll(func(f *pflag.Flag) {
		name := "TURNTABLE_" + strings.ToUpper(strings.ReplaceAll(f.Name, "-", "_"))
		if value, ok := os.LookupEnv(name); ok && !f.Changed && err == nil {
			if flags.Set(f.Name, value) != nil {
				// The value stays out of the message: it may be a secret.
				err = fmt.Errorf("%s is not a valid %s", name, f.Value.Type())
			}
		}
	})
	return err
}
