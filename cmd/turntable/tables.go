package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/turntable-db/turntable/internal/cli"
)

func tablesCommand() *cobra.Command {
	return withSession(&cobra.Command{
		Use:     "tables",
		Short:   "List the tables",
		Example: "  turntable tables\n  turntable tables --json | jq -r '.tables[].name'",
		Args:    arguments(0, 0),
	}, func(ctx context.Context, s *cli.Session, _ []string) error { return s.Tables(ctx) })
}
