package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/turntable-db/turntable/internal/cli"
)

func sqlCommand() *cobra.Command {
	var csv bool
	cmd := &cobra.Command{
		Use:   "sql [QUERY]",
		Short: "Run DuckDB with the cluster attached",
		Long: "Run the duckdb that is on the PATH, with the cluster attached as its default database.\n\n" +
			"Without a query it opens DuckDB's prompt, or reads statements from a pipe. It may do what the token may.",
		Example: "  turntable sql\n" +
			"  turntable sql 'SELECT depot, count(*) FROM scans GROUP BY depot'\n" +
			"  turntable sql --csv < report.sql > report.csv",
		Args: arguments(0, 1),
	}
	cmd.Flags().BoolVar(&csv, "csv", false, "print CSV")
	withSession(cmd, func(ctx context.Context, s *cli.Session, args []string) error { return s.SQL(ctx, csv, args...) })
	cmd.MarkFlagsMutuallyExclusive("csv", "json")
	return cmd
}
