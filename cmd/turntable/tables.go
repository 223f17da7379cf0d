package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/turntable-db/turntable/internal/cli"
)

func tablesCommand() *cobra.Command {
	var after string
	var limit int
	cmd := withSession(&cobra.Command{
		Use:     "tables",
		Short:   "List the tables",
		Example: "  turntable tables\n  turntable tables --json | jq -r '.tables[].name'",
		Args:    arguments(0, 0),
	}, func(ctx context.Context, s *cli.Session, _ []string) error { return s.Tables(ctx, after, limit) })
	cmd.Flags().StringVar(&after, "after", "", "list only the tables whose names sort after this")
	cmd.Flags().IntVar(&limit, "limit", 0, "list at most so many, up to 10,000 (default: all)")
	return cmd
}
