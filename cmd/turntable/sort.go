package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/turntable-db/turntable/client"
	"github.com/turntable-db/turntable/internal/cli"
)

// sortCommand sets an order, with which DuckDB reads one depot's rows six times as fast. A table has none by default, since the
// copies double its stored bytes. Set one if engines mostly filter a large table by the same columns (journal/r5-sorted-files.md).
func sortCommand() *cobra.Command {
	var terms []string
	cmd := &cobra.Command{
		Use:         "sort TABLE",
		Short:       "Keep sorted copies of a table's larger files, of which engines can skip more",
		Example:     "  turntable sort scans --by 'day(scanned_at),depot'\n  turntable sort scans --off",
		Args:        arguments(1, 1),
		Annotations: namesATable,
	}
	cmd.Flags().StringSliceVar(&terms, "by", nil, "the columns to sort by; a time may be hour(COLUMN), day(COLUMN) or month(COLUMN)")
	cmd.Flags().Bool("off", false, "stop, and delete the sorted copies")
	cmd.MarkFlagsOneRequired("by", "off")
	cmd.MarkFlagsMutuallyExclusive("by", "off")
	return withSession(cmd, func(ctx context.Context, s *cli.Session, args []string) error {
		return s.Alter(ctx, args[0], func(t client.Table) (client.Table, error) { return s.Client.SetSortOrder(ctx, t, terms...) })
	})
}
