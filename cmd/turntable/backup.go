package main

import (
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/turntable-db/turntable/internal/local/up"
	"github.com/turntable-db/turntable/internal/recovery/backup"
)

func backupCommand() *cobra.Command {
	var flags backendFlags
	cmd := &cobra.Command{
		Use:   "backup FILE",
		Short: "Save the catalog to a file",
		Long: "Save the catalog to a file: tables, their recent versions, tokens, and the list of pack stores. It is safe beside writers.\n\n" +
			"The rows are in the store, and are not copied. If FILE exists, it is replaced only if it is an earlier backup of this cluster.",
		Example: "  turntable backup catalog.backup\n" +
			"  turntable backup catalog.backup --catalog https://10.0.0.5:7800 --store s3://freight --secret-file /etc/turntable/secret",
		Args: cobra.ExactArgs(1),
		RunE: func(cmd *cobra.Command, args []string) error {
			at, err := flags.open(cmd.Context())
			if err != nil {
				return err
			}
			defer at.close()
			packs := listPacks(cmd.Context(), at)
			b, err := backup.Take(cmd.Context(), at.catalog)
			if err != nil {
				return err
			}
			b.Packs = packs
			if err := b.CheckReplaces(args[0]); err != nil {
				return fmt.Errorf("%s is left as it is, and nothing was saved: %w; give another name", args[0], err)
			}
			file := b.Marshal()
			if err := up.WritePrivate(args[0], file); err != nil {
				return err
			}
			fmt.Fprintf(cmd.OutOrStdout(), "Saved %d tables to %s (%d bytes).\n", len(b.Tables), args[0], len(file))
			if len(b.Unreadable) > 0 {
				return fmt.Errorf("the backup lacks the tables with the ids %v, because the catalog's copy of them is damaged. "+
					"A restore can bring them back from an earlier backup or from their checkpoints", b.Unreadable)
			}
			return nil
		},
	}
	flags.register(cmd.Flags())
	return cmd
}

// listPacks does without a store that does not answer. A restore may then ask for --accept-loss without cause.
func listPacks(ctx context.Context, at *backends) map[uint64]bool {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	if at.packs.Borrow(ctx) != nil {
		return nil
	}
	packs, _ := backup.ListPacks(ctx, at.catalog, at.store)
	return packs
}
