package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/turntable-db/turntable/internal/cli"
)

func statusCommand() *cobra.Command {
	return withSession(&cobra.Command{
		Use:     "status",
		Short:   "List the live nodes, and whether each takes writes",
		Example: "  turntable status\n  TURNTABLE_TOKEN=... turntable status --url https://turntable.example.com",
		Args:    arguments(0, 0),
	}, func(ctx context.Context, s *cli.Session, _ []string) error { return s.Status(ctx) })
}
