package main

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/turntable-db/turntable/internal/cli"
	"github.com/turntable-db/turntable/internal/local/up"
)

// withSession completes a command that talks to a cluster through its API.
func withSession(cmd *cobra.Command, run func(ctx context.Context, s *cli.Session, args []string) error) *cobra.Command {
	var options cli.Options
	flags := cmd.Flags()
	flags.StringSliceVar(&options.URLs, "url", nil, "nodes to talk to (default: those of the local cluster)")
	flags.StringVar(&options.Token, "token", "", "better given as TURNTABLE_TOKEN, which other users can't see")
	flags.StringVar(&options.TokenFile, "token-file", "", "a file with the token, read for each request, so that it can be renewed")
	flags.StringVar(&options.CAFile, "ca-file", "", "trust this certificate for https nodes")
	flags.StringVar(&options.Dir, "dir", up.DefaultDir, "the local cluster's directory, looked for here and above")
	flags.DurationVar(&options.Wait, "retry-for", 20*time.Second, "how long to keep trying while no node answers")
	flags.BoolVar(&options.JSON, "json", false, "print JSON")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		s, err := cli.Connect(options, cmd.OutOrStdout(), cmd.ErrOrStderr())
		if err != nil {
			return err
		}
		return cli.Advise(run(cmd.Context(), s, args))
	}
	if cmd.ValidArgsFunction == nil {
		cmd.ValidArgsFunction = func(cmd *cobra.Command, args []string, typed string) ([]string, cobra.ShellCompDirective) {
			if len(args) > 0 || cmd.Annotations[firstArgument] != "table" || flagsFromEnvironment(flags, io.Discard) != nil {
				return nil, cobra.ShellCompDirectiveNoFileComp
			}
			return cli.TableNames(cmd.Context(), options, typed), cobra.ShellCompDirectiveNoFileComp
		}
	}
	return cmd
}

// namesATable marks a command whose first argument the shell can complete.
var namesATable = map[string]string{firstArgument: "table"}

const firstArgument = "first argument"

// arguments checks their number, and says how the command is used. A negative most means any number.
func arguments(least, most int) cobra.PositionalArgs {
	return func(cmd *cobra.Command, args []string) error {
		if len(args) < least || most >= 0 && len(args) > most {
			return fmt.Errorf("usage: %s\nFor example:\n%s", cmd.UseLine(), cmd.Example)
		}
		return nil
	}
}

// ifGiven tells a flag that was left alone from one that was set to zero.
func ifGiven(cmd *cobra.Command, flag string, value uint64) *uint64 {
	if !cmd.Flags().Changed(flag) {
		return nil
	}
	return &value
}
