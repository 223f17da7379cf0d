package main

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"github.com/turntable-db/turntable/client"
	"github.com/turntable-db/turntable/internal/cli"
)

func rescueCommand() *cobra.Command {
	var off bool
	cmd := &cobra.Command{
		Use:         "rescue TABLE [COLUMN]",
		Short:       "Keep the fields that are no column in an optional json column, instead of refusing their rows",
		Example:     "  turntable add-column scans extra:json\n  turntable rescue scans extra\n  turntable rescue scans --off",
		Args:        arguments(1, 2),
		Annotations: namesATable,
	}
	cmd.Flags().BoolVar(&off, "off", false, "refuse such rows again")
	return withSession(cmd, func(ctx context.Context, s *cli.Session, args []string) error {
		column := append(args, "")[1]
		if off != (column == "") {
			return errors.New("give either a column or --off")
		}
		return s.Alter(ctx, args[0], func(t client.Table) (client.Table, error) { return s.Client.SetRescue(ctx, t, column) })
	})
}

const mixUsage = "write to a keyed table that has only Kafka's records, although its consumers then need by-offset"

func rejectsCommand() *cobra.Command {
	var q client.Query
	var records, resend, kafka bool
	var vouched cli.ResendOptions
	cmd := &cobra.Command{
		Use:         "rejects TABLE",
		Short:       "Show the records that were acknowledged but could not be rows",
		Example:     "  turntable rejects scans --after 800\n  turntable rejects scans --resend",
		Args:        arguments(1, 1),
		Annotations: namesATable,
	}
	cmd.Flags().Uint64Var(&q.After, "after", 0, "only those of the versions above this")
	cmd.Flags().StringVar(&q.Generation, "generation", "", generationUsage)
	cmd.Flags().Int64Var(&q.Limit, "limit", 0, "at most so many; 0 for all")
	cmd.Flags().BoolVar(&records, "records", false, "print only the records, each followed by a newline, and CSV below its header")
	// Off because keys may be long or binary, and most rejects have none. Give it to find a record's producer (journal/r5-kafka-columns.md).
	cmd.Flags().BoolVar(&kafka, "kafka", false, "also show each Kafka record's partition and key, and with --json its headers and timestamp")
	// Turns rejects into rows without losing or doubling any, which is no gain to measure. Off because it writes and deletes, where the
	// command otherwise only shows. Give it once the table can take those rows (journal/r4-32-rejects-were-lost-when-reloaded.md).
	cmd.Flags().BoolVar(&resend, "resend", false, "send them again, and delete those that have landed as rows or as new rejects")
	// None has a gain to measure. Off because only the user can know that no row becomes wrong (journal/r7-undoing-in-keyed-tables.md, journal/r8-resending-kafkas-rejects.md).
	cmd.Flags().BoolVar(&vouched.ReplaceLater, "replace-later", false, "with --resend, in a keyed table: let a record undo its key's later changes")
	cmd.Flags().BoolVar(&vouched.MixWithKafka, "mix-with-kafka", false, "with --resend: "+mixUsage)
	cmd.Flags().BoolVar(&vouched.DecimalPoint, "decimal-point", false, "with --resend: 1.200 in CSV is 1.2, even if no other value of its column shows that")
	return withSession(cmd, func(ctx context.Context, s *cli.Session, args []string) error {
		if resend && (records || q.Limit != 0) {
			return errors.New("--resend goes with neither --records nor --limit")
		} else if !resend && vouched != (cli.ResendOptions{}) {
			return errors.New("--replace-later, --mix-with-kafka and --decimal-point need --resend")
		} else if resend {
			return s.Resend(ctx, args[0], q, vouched)
		}
		if kafka {
			q.Columns = client.KafkaColumns("version", "token", "received_at", "error", "record")
		}
		return s.Rejects(ctx, args[0], q, records)
	})
}
