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
	group := func(title string, commands ...*cobra.Command) {
		root.AddGroup(&cobra.Group{ID: title, Title: title})
		for _, cmd := range commands {
			cmd.GroupID = title
			root.AddCommand(cmd)
		}
	}
	group("Run a cluster:", upCommand(), nodeCommand(), catalogCommand(), storeCommand())
	group("Use it:", createCommand(), addColumnCommand(), loadCommand(), readCommand(), deleteCommand(), retainCommand(),
		tablesCommand(), describeCommand(), historyCommand(), rejectsCommand(), lastSequenceCommand(), statusCommand())
	group("Change a table:", alterCommands()...)
	group("Look after it:", tokenCommand(), certsCommand(), verifyCommand(), backupCommand(), restoreCommand(),
		packStoresCommand(), finishUpgradeCommand(), benchCommand())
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
