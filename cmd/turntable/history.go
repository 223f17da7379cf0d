package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/turntable-db/turntable/internal/cli"
)

func historyCommand() *cobra.Command {
	var after, limit uint64
	var generation string
	cmd := &cobra.Command{
		Use:         "history TABLE",
		Short:       "Show a table's versions, and whose turn made each",
		Example:     "  turntable history scans\n  turntable history scans --after 800 --limit 0 --json",
		Args:        arguments(1, 1),
		Annotations: namesATable,
	}
	cmd.Flags().Uint64Var(&after, "after", 0, "start above this version (default: show the newest)")
	cmd.Flags().StringVar(&generation, "generation", "", generationUsage)
	cmd.Flags().Uint64Var(&limit, "limit", 20, "at most so many versions; 0 for all")
	return withSession(cmd, func(ctx context.Context, s *cli.Session, args []string) error {
		return s.History(ctx, args[0], ifGiven(cmd, "after", after), generation, limit)
	})
}
