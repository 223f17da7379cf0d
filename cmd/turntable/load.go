package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/turntable-db/turntable/internal/cli"
)

func loadCommand() *cobra.Command {
	var options cli.LoadOptions
	cmd := &cobra.Command{
		Use:   "load [FILE...]",
		Short: "Load CSV, JSON or Parquet into a table",
		Long: "Load CSV, JSON or Parquet files, or standard input, into a table. CSV and JSON may be gzipped.\n" +
			"If there is no such table, it is created with columns inferred from the data.\n\n" +
			"If a load is killed or stops at a bad row, run the same command again: every row lands once.",
		Example: "  turntable load scans.csv\n" +
			"  turntable load --table scans 2026-*.parquet\n" +
			"  turntable load --dry-run --decimal-comma --day-first --null NA survey.csv\n" +
			"  zstdcat scans.ndjson.zst | turntable load --table scans",
		ValidArgsFunction: cobra.FixedCompletions(nil, cobra.ShellCompDirectiveDefault),
	}
	cmd.Flags().StringVarP(&options.Table, "table", "t", "", "the table (default: named after the one file)")
	// Lets rows land that `load` would take for a repeat, which is no gain to measure. Off so that running a load again doubles nothing.
	// Give it to load a file twice on purpose, or for a new file that looks like an earlier one (journal/r2-1-load-identity.md).
	cmd.Flags().StringVar(&options.As, "as", "", "a name that sets this load apart, so that files loaded before are loaded again")
	cmd.Flags().BoolVar(&options.PartitionColumns, "partition-columns", true, "take a directory named COLUMN=VALUE as a column of the files below it")
	cmd.Flags().StringVar(&options.Delimiter, "delimiter", "", "what separates a CSV file's fields: one character, or tab (default: a comma, semicolon, tab or bar, as the file shows)")
	cmd.Flags().StringArrayVar(&options.Dialect.Nulls, "null", nil, "a CSV field that stands for null unless it is quoted, such as NA; may repeat")
	// For divert, see parseOptions in internal/server/httpapi/forms.go.
	cmd.Flags().StringVar(&options.BadRows, "bad-rows", "refuse", "refuse, to stop at a bad row; or divert, to keep it as a reject and go on (CSV and NDJSON)")
	// Lets a load finish that would stop at such a value, which is no gain to measure. Off because it changes values to fit a
	// type. Give it if those digits do not matter (journal/r4-32-inferred-types-changed-values.md).
	cmd.Flags().BoolVar(&options.AllowRounding, "allow-rounding", false, "go on where a column's type would round a value, drop its nanoseconds or read 007 as 7")
	// Has no gain to measure. Off because it shuts out the table's consumers. Give it if they all go by offsets (journal/r8-resending-kafkas-rejects.md).
	cmd.Flags().BoolVar(&options.MixWithKafka, "mix-with-kafka", false, mixUsage)
	// Lets such a pipe load, which is no gain to measure. Off because a program that dies in mid-line looks the same, and 1200 once landed
	// as 12. Give it if you know that the input is complete (journal/r4-32-load-stored-a-cut-line.md).
	cmd.Flags().BoolVar(&options.LastLineIsWhole, "last-line-is-whole", false, "take a pipe's last line even if it has no line end")
	// Lets a copy of a file carry on its load without doubling rows, which is no gain to measure. Off because the rows of a different file
	// that looks alike could be skipped. Give it if you know that it is a copy (journal/r4-32-load-depended-on-its-machine.md).
	// --new is the other answer, for a job that exports new rows to one path (journal/r5-load-asks.md).
	either := func(a *bool, nameA, usageA string, b *bool, nameB, usageB string) {
		cmd.Flags().BoolVar(a, nameA, false, usageA)
		cmd.Flags().BoolVar(b, nameB, false, usageB)
		cmd.MarkFlagsMutuallyExclusive(nameA, nameB)
	}
	either(&options.SameFile, "same-file", "the file is one that was loaded before, moved, corrected or grown at its end: load only its further rows",
		&options.New, "new", "all the file's rows are new, although its path or its like was loaded before")
	// Each pair settles a file that can be read in two ways, which is no gain to measure. Off because the wrong one changes values or rows.
	// Give one when `load` asks for it (journal/r5-load-asks.md).
	d := &options.Dialect
	either(&d.Header, "header", "a CSV file's first row names its columns, even if it looks like values",
		&d.NoHeader, "no-header", "a CSV file has only rows, with the table's columns in their order")
	either(&d.DecimalComma, "decimal-comma", "numbers in CSV are written as in 1.234,5", &d.DecimalPoint, "decimal-point", "numbers in CSV are written as in 1,234.5")
	either(&d.DayFirst, "day-first", "dates in CSV are written as in 31/01/2027", &d.MonthFirst, "month-first", "dates in CSV are written as in 01/31/2027")
	either(&d.SkipTotals, "skip-totals", "leave out the rows of CSV that look like totals, and are called just Total or the like, or nothing", &d.KeepTotals, "keep-totals", "load the rows of CSV that look like totals")
	// Lets a report with subtotals load, which is no gain to measure. Off because only the user knows which names are customers'.
	// Give it when `load` asks for it (journal/r7-load-reads-csv-as-others-do.md).
	cmd.Flags().StringArrayVar(&options.TotalLabels, "total-label", nil, "--skip-totals, and also leave out the rows of CSV that have this field, such as 'Total for *'; repeatable")
	cmd.MarkFlagsMutuallyExclusive("total-label", "keep-totals")
	// Lets a value load whose lines all look like rows, which is no gain to measure. Off because two ditto marks would join the rows
	// between them. Give it when `load` asks for it (journal/r7-load-reads-csv-as-others-do.md).
	cmd.Flags().BoolVar(&d.Multiline, "multiline", false, "take quotes in CSV as quotes even where they look like ditto marks or inch marks")
	cmd.Flags().StringVar(&options.Encoding, "encoding", "", "the encoding of text without a byte order mark, such as windows-1252 (default: UTF-8)")
	// Shows the inferred types while they can still be chosen, which is no gain to measure. Off because it loads nothing. Give it before a
	// first load into a new table. No journal entry covers it.
	cmd.Flags().BoolVar(&options.DryRun, "dry-run", false, "only print the columns that a new table would get; needs no cluster")
	run := func(ctx context.Context, s *cli.Session, paths []string) error {
		return s.Load(ctx, options, paths, cmd.InOrStdin())
	}
	connected := withSession(cmd, run).RunE
	cmd.RunE = func(cmd *cobra.Command, paths []string) error {
		if !options.DryRun {
			return connected(cmd, paths)
		}
		asJSON, _ := cmd.Flags().GetBool("json") // withSession has defined it
		return run(cmd.Context(), &cli.Session{JSON: asJSON, Out: cmd.OutOrStdout(), Err: cmd.ErrOrStderr()}, paths)
	}
	return cmd
}
