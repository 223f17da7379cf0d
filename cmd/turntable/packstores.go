package main

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/turntable-db/turntable/internal/recovery/backup"
	"github.com/turntable-db/turntable/internal/recovery/rollback"
)

func packStoresCommand() *cobra.Command {
	var flags backendFlags
	with := func(cmd *cobra.Command, done string, run func(ctx context.Context, b *backends, args []string) error) *cobra.Command {
		cmd.RunE = func(cmd *cobra.Command, args []string) error {
			b, err := flags.open(cmd.Context())
			if err != nil {
				return err
			}
			defer b.close()
			if err := b.packs.Borrow(cmd.Context()); err != nil {
				return err
			}
			if run == nil {
				b.describePacks(cmd.OutOrStdout())
			} else if err = run(cmd.Context(), b, args); err == nil {
				fmt.Fprintln(cmd.OutOrStdout(), done)
			}
			return err
		}
		return cmd
	}
	cmd := with(&cobra.Command{
		Use:     "pack-stores",
		Short:   "Show or change the stores that hold the packs",
		Long:    "Show each pack store, and whether it is away or may lack packs. A cluster whose packs are in the main store has none.",
		Example: "  turntable pack-stores --catalog https://10.0.0.5:7800 --store s3://freight --secret-file /etc/turntable/secret",
		Args:    cobra.NoArgs,
	}, "", nil)
	cmd.AddCommand(with(&cobra.Command{
		Use:     "replace OLD NEW",
		Short:   "Put an empty store in the place of one, while the cluster runs",
		Example: "  turntable pack-stores replace http://zone-a:7900 http://zone-d:7900",
		Args:    cobra.ExactArgs(2),
	}, "Running nodes now use the new store. Change their --pack-stores before they next start, and destroy the old store's data.",
		func(ctx context.Context, b *backends, args []string) error {
			now, err := backup.Take(ctx, b.catalog)
			if err != nil {
				return err
			}
			if len(now.Unreadable) > 0 {
				return fmt.Errorf("the catalog's copy of the tables with the ids %v is damaged, so it is not known which packs they need", now.Unreadable)
			}
			if err := rollback.Check(ctx, b.catalog, b.store); err != nil { // An old catalog's tails say nothing of the newest packs.
				return err
			}
			return b.packs.Replace(ctx, args[0], args[1], now.Tables)
		}), with(&cobra.Command{
		Use:     "move [URL URL URL]",
		Short:   "Move the packs to three pack stores, or back to the main store, while no node runs",
		Example: "  turntable pack-stores move http://zone-a:7900 http://zone-b:7900 http://zone-c:7900",
	}, "The packs have moved. Start the nodes with the new --pack-stores, or without if there are none.",
		func(ctx context.Context, b *backends, urls []string) error {
			if err := backup.CheckNoNodeRuns(ctx, b.catalog); err != nil {
				return err
			}
			return b.packs.Move(ctx, urls, b.catalog)
		}))
	flags.register(cmd.PersistentFlags())
	return cmd
}
