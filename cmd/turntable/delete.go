package main

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"github.com/turntable-db/turntable/client"
	"github.com/turntable-db/turntable/internal/cli"
)

func deleteCommand() *cobra.Command {
	var where []string
	var removeKeys bool
	cmd := &cobra.Command{
		Use:   "delete TABLE --where FILTER",
		Short: "Delete the rows that match",
		Long: "Delete the rows that match all the filters, in one version. It counts them and asks first.\n\n" +
			"Earlier versions show them until they are erased, which happens within the nodes' --erase-within.",
		Example:     "  turntable delete scans --where parcel=P00042\n  turntable delete scans --where _turntable_version=812 --yes",
		Args:        arguments(1, 1),
		Annotations: namesATable,
	}
	cmd.Flags().StringArrayVarP(&where, "where", "w", nil, whereUsage)
	// No gain to measure. Off because it looks like an undo, and is none. Give it if those keys are to go (journal/r7-undoing-in-keyed-tables.md).
	cmd.Flags().BoolVar(&removeKeys, "remove-keys", false, "in a keyed table, allow a filter on the version, writer or arrival, although no earlier row of those keys comes back")
	var resend string
	cmd.Flags().StringVar(&resend, "resend", "", "repeat a delete that a restore or a promotion has lost, and spare later rows: give the field resend that --json printed for it")
	consent := asksFirst(cmd)
	var keepCopies bool
	keepsCopies(cmd, &keepCopies)
	return withSession(cmd, func(ctx context.Context, s *cli.Session, args []string) error {
		return s.Delete(ctx, args[0], where, client.Delete{RemoveKeys: removeKeys, KeepCopies: keepCopies, Generation: resend}, consent())
	})
}

func retainCommand() *cobra.Command {
	var (
		rule client.Retention
		off  bool
	)
	cmd := &cobra.Command{
		Use:   "retain TABLE",
		Short: "Keep a table's rows only for so long",
		Long: "Make rows leave a table once their time in a column is older than --keep. A row with a null there stays.\n\n" +
			"It counts the rows that would go at once, and asks first. Earlier versions show them until they are erased.",
		Example:     "  turntable retain scans --column at --keep 90d\n  turntable retain scans --off",
		Args:        arguments(1, 1),
		Annotations: namesATable,
	}
	cmd.Flags().StringVar(&rule.Column, "column", "", "a timestamptz, timestamp or date column")
	cmd.Flags().StringVar(&rule.Keep, "keep", "", "how long, in d (days), h, m (minutes) or s")
	cmd.Flags().BoolVar(&off, "off", false, "keep rows for ever again")
	consent := asksFirst(cmd)
	return withSession(cmd, func(ctx context.Context, s *cli.Session, args []string) error {
		switch {
		case off && rule == client.Retention{}:
			return s.SetRetention(ctx, args[0], nil, cli.Consent{})
		case off || rule.Column == "" || rule.Keep == "":
			return errors.New("give either --column and --keep, or --off")
		}
		return s.SetRetention(ctx, args[0], &rule, consent())
	})
}

// keepsCopies adds --keep-copies.
func keepsCopies(cmd *cobra.Command, keep *bool) {
	// Spares removing the rejects first, which is no gain to measure. Off because values that were meant to be erased would stay unseen.
	// Give it if you still need the rejects or the rescued fields (journal/r7-erasure-asks-about-copies.md).
	cmd.Flags().BoolVar(keep, "keep-copies", false, "go on although the same values may stay in rejects or rescued fields")
}

// asksFirst adds --yes. The function that it returns says how to get the user's word.
func asksFirst(cmd *cobra.Command) func() cli.Consent {
	// Lets a command run unattended, which is no gain to measure. Off because the question is the last check before data is removed. Give
	// it in scripts. No journal entry covers the flag; journal/r3-1-deletes-and-restore.md has what a delete's question shows.
	yes := cmd.Flags().BoolP("yes", "y", false, "don't ask first")
	return func() cli.Consent { return cli.Consent{Yes: *yes, In: cmd.InOrStdin()} }
}
