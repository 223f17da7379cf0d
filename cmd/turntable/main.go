// Command turntable runs every part of a Turntable cluster, and talks to one.
// Each command lives in its own file: flags in, one call out.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/turntable-db/turntable/internal/local/up"
	"github.com/turntable-db/turntable/internal/sys/duration"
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
			"Every flag is also an environment variable: --base-port is TURNTABLE_BASE_PORT.\n" +
			"What you type wins, and flags that pick rows or a version must be typed.",
		SilenceUsage:  true,
		SilenceErrors: true,
		PersistentPreRunE: func(cmd *cobra.Command, _ []string) error {
			return flagsFromEnvironment(cmd.Flags(), cmd.ErrOrStderr())
		},
	}
	group := func(title string, commands ...*cobra.Command) {
		root.AddGroup(&cobra.Group{ID: title, Title: title})
		for _, cmd := range commands {
			cmd.GroupID = title
			root.AddCommand(cmd)
		}
	}
	group("Run a cluster:", upCommand(), nodeCommand(), catalogCommand(), storeCommand(), checkStoreCommand())
	group("Use it:", createCommand(), addColumnCommand(), loadCommand(), readCommand(), sqlCommand(), deleteCommand(), retainCommand(),
		tablesCommand(), describeCommand(), historyCommand(), rejectsCommand(), lastSequenceCommand(), statusCommand())
	group("Change a table:", alterCommands()...)
	group("Look after it:", tokenCommand(), topicCommand(), consumersCommand(), certsCommand(), verifyCommand(), backupCommand(), restoreCommand(), mirrorCommand(),
		packStoresCommand(), groupsCommand(), finishUpgradeCommand(), benchCommand())
	root.AddCommand(versionCommand())
	allowDays(root)
	return root
}

// allowDays lets every duration that a command or those below it take be in days.
func allowDays(cmd *cobra.Command) {
	cmd.LocalFlags().VisitAll(func(f *pflag.Flag) {
		if f.Value.Type() == "duration" {
			f.Value = inDays{f.Value}
			if f.DefValue == "0s" {
				f.DefValue = "0" // Help leaves a default of zero out, but knows "0s" only of pflag's own type.
			}
		}
	})
	for _, below := range cmd.Commands() {
		allowDays(below)
	}
}

type inDays struct{ pflag.Value }

func (v inDays) Set(text string) error {
	d, err := duration.Parse(text)
	if err != nil {
		return err
	}
	return v.Value.Set(d.String())
}
