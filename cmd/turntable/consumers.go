package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/turntable-db/turntable/internal/cli"
)

func consumersCommand() *cobra.Command {
	return withSession(&cobra.Command{
		Use: "consumers [GROUP]", Short: "Show Kafka consumer groups, and how far behind they are", Args: arguments(0, 1),
		Example: "  turntable consumers\n  turntable consumers billing",
	}, func(ctx context.Context, s *cli.Session, args []string) error {
		if len(args) == 0 {
			return s.Consumers(ctx)
		}
		return s.ConsumerGroup(ctx, args[0])
	})
}
