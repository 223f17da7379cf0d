package main

import (
	"context"
	"time"

	"github.com/spf13/cobra"

	"github.com/turntable-db/turntable/internal/cli"
)

const whereUsage = "COLUMN=VALUE or COLUMN='any text', or with != <> < <= > >=, IN (a, b), IS NULL or IS NOT NULL; may repeat, and all must hold"

const generationUsage = "the generation of the table that --after counts in, as turntable describe --json shows it; needed if another table has had the name"

func readCommand() *cobra.Command {
	var (
		options cli.ReadOptions
		version uint64
	)
	cmd := &cobra.Command{
		Use:   "read TABLE",
		Short: "Print a table's rows",
		Long: "Print a table's rows in the order in which they landed: aligned on a terminal, and as NDJSON elsewhere.\n\n" +
			"If a node fails meanwhile, aligned and NDJSON output carry on from another.",
		Example: "  turntable read scans --where parcel=P00042\n" +
			"  turntable read scans --where parcel=P00042 --newest parcel --by at\n" +
			"  turntable read scans --where 'grams>=5000' --columns at,parcel --limit 10\n" +
			"  turntable read scans --version 812 --format csv > scans.csv\n" +
			"  turntable read scans --after 812 --follow",
		Args:        arguments(1, 1),
		Annotations: namesATable,
	}
	flags := cmd.Flags()
	flags.StringArrayVarP(&options.Query.Where, "where", "w", nil, whereUsage)
	flags.StringSliceVarP(&options.Query.Columns, "columns", "c", nil, "only these columns")
	flags.Int64VarP(&options.Query.Limit, "limit", "n", 0, "at most so many rows; 0 for all")
	flags.StringVar(&options.Query.Newest, "newest", "", "only one row for each value of this column, whose values --where must name")
	flags.StringVar(&options.Query.By, "by", "", "with --newest, the column whose greatest value wins (default: the last row to land)")
	flags.Uint64Var(&version, "version", 0, "read as of this version (default: the newest)")
	flags.TimeVar(&options.Query.AsOf, "as-of", time.Time{}, []string{time.RFC3339}, "read the version that was the newest at a time, such as 2027-01-31T08:15:00Z")
	cmd.MarkFlagsMutuallyExclusive("version", "as-of")
	flags.Uint64Var(&options.Query.After, "after", 0, "only rows appended in versions above this one")
	flags.StringVar(&options.Query.Generation, "generation", "", generationUsage)
	// See partial=true and follow=true, in internal/server/httpapi/read.go.
	flags.BoolVar(&options.Query.Partial, "partial", false, "with --version, print the rows that are left if some have been erased")
	flags.BoolVarP(&options.Follow, "follow", "f", false, "keep printing rows as they land")
	flags.StringVar(&options.Format, "format", "", "table, ndjson, csv or arrow")
	cobra.CheckErr(cmd.RegisterFlagCompletionFunc("format",
		cobra.FixedCompletions([]string{"table", "ndjson", "csv", "arrow"}, cobra.ShellCompDirectiveNoFileComp)))
	return withSession(cmd, func(ctx context.Context, s *cli.Session, args []string) error {
		options.Query.Version, options.Query.Changes = ifGiven(cmd, "version", version), flags.Changed("after")
		return s.Read(ctx, args[0], options)
	})
}
