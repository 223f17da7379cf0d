package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/turntable-db/turntable/client"
	"github.com/turntable-db/turntable/internal/cli"
)

func publishCommand() *cobra.Command {
	rule, off := new(client.Publishing), false
	cmd := &cobra.Command{
		Use:         "publish TABLE",
		Short:       "Keep Iceberg snapshots of a table in the bucket, where engines can read them without a node",
		Example:     "  turntable publish scans --every 1m --keep 7d\n  turntable publish scans --off",
		Args:        arguments(1, 1),
		Annotations: namesATable,
	}
	// Publishing lets engines read a table with no node running, and travel back for days. Off because recent rows then take over twice their
	// room. Turn it on for tables whose queries or streams outlast a view (journal/r5-publishing.md).
	cmd.Flags().StringVar(&rule.Every, "every", "", "how often to publish while the table changes, such as 1m; at least two epochs")
	cmd.Flags().StringVar(&rule.Keep, "keep", "", "how long a snapshot stays readable, such as 7d, unless erasure needs its rows")
	cmd.Flags().BoolVar(&off, "off", false, "stop, and delete the published snapshots")
	cmd.MarkFlagsRequiredTogether("every", "keep")
	cmd.MarkFlagsOneRequired("every", "off")
	cmd.MarkFlagsMutuallyExclusive("every", "off")
	return withSession(cmd, func(ctx context.Context, s *cli.Session, args []string) error {
		if off {
			rule = nil
		}
		return s.Alter(ctx, args[0], func(t client.Table) (client.Table, error) { return s.Client.SetPublishing(ctx, t, rule) })
	})
}
