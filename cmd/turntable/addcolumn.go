package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/turntable-db/turntable/internal/cli"
)

func addColumnCommand() *cobra.Command {
	return withSession(&cobra.Command{
		Use:         "add-column TABLE NAME:TYPE[:UNIT]",
		Short:       "Add an optional column, which is null in older rows",
		Example:     "  turntable add-column scans note:string",
		Args:        arguments(2, 2),
		Annotations: namesATable,
	}, func(ctx context.Context, s *cli.Session, args []string) error {
		return s.AddColumn(ctx, args[0], args[1])
	})
}
