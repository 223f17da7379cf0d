package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/turntable-db/turntable/internal/cli"
)

func describeCommand() *cobra.Command {
	return withSession(&cobra.Command{
		Use:         "describe TABLE",
		Short:       "Show a table's columns, version and number of rows",
		Example:     "  turntable describe scans",
		Args:        arguments(1, 1),
		Annotations: namesATable,
	}, func(ctx context.Context, s *cli.Session, args []string) error { return s.Describe(ctx, args[0]) })
}
