package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/turntable-db/turntable/client"
	"github.com/turntable-db/turntable/internal/cli"
)

func topicCommand() *cobra.Command {
	var evolve bool
	var envelope, sourceTable, keys string
	set := withSession(&cobra.Command{
		Use: "set NAME TABLE", Short: "Lead a topic to a table", Args: arguments(2, 2),
		Example: "  turntable topic set depot.scans.v1 scans --evolve",
	}, func(ctx context.Context, s *cli.Session, args []string) error {
		return s.SetTopic(ctx, client.Topic{Name: args[0], Table: args[1], Evolve: evolve, Envelope: envelope, SourceTable: sourceTable, Keys: keys})
	})
	// Spares making the table and its columns by hand. Off because any token that may append can then change the table.
	// Turn it on if the producers' schemas are to decide the columns (journal/r5-topics.md).
	set.Flags().BoolVar(&evolve, "evolve", false, "let records create the table, and add and widen its columns")
	// Keeps a keyed table equal to a table in another database. Off because records of any other shape would be refused. Set it for
	// Debezium's topics (journal/r5-keyed-tables.md).
	set.Flags().StringVar(&envelope, "envelope", "", "debezium, if the records are its change events for a keyed table")
	set.Flags().StringVar(&sourceTable, "source-table", "", "the table that those events come from, as TABLE or SCHEMA.TABLE, if the topic's name does not end with it")
	set.Flags().StringVar(&keys, "keys", "", "how the records' keys name a keyed table's rows, for tombstones: object, text, json, binary, framed or none")

	cmd := &cobra.Command{
		Use: "topic", Short: "Set, list and delete the topics of Kafka producers",
		Example: "  turntable topic set page-views views\n  turntable topic list\n  turntable topic delete page-views",
	}
	cmd.AddCommand(set,
		withSession(&cobra.Command{
			Use: "list", Short: "List the topics", Example: "  turntable topic list", Args: arguments(0, 0),
		}, func(ctx context.Context, s *cli.Session, _ []string) error { return s.Topics(ctx) }),
		withSession(&cobra.Command{
			Use: "delete NAME", Short: "Delete a topic, and leave its table", Example: "  turntable topic delete page-views", Args: arguments(1, 1),
		}, func(ctx context.Context, s *cli.Session, args []string) error { return s.DeleteTopic(ctx, args[0]) }))
	return cmd
}
