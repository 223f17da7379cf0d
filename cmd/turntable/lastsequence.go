package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/turntable-db/turntable/internal/cli"
)

func lastSequenceCommand() *cobra.Command {
	return withSession(&cobra.Command{
		Use:         "last-sequence TABLE PRODUCER",
		Short:       "Print a producer's highest sequence number, or 0",
		Example:     "  turntable last-sequence scans depot-9",
		Args:        arguments(2, 2),
		Annotations: namesATable,
	}, func(ctx context.Context, s *cli.Session, args []string) error {
		return s.LastSequence(ctx, args[0], args[1])
	})
}
