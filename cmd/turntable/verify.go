package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"iter"
	"slices"

	"github.com/spf13/cobra"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/maintain"
	"github.com/turntable-db/turntable/internal/recovery/rollback"
	"github.com/turntable-db/turntable/internal/recovery/verify"
	"github.com/turntable-db/turntable/internal/table"
)

func verifyCommand() *cobra.Command {
	var (
		flags  backendFlags
		asJSON bool
	)
	cmd := &cobra.Command{
		Use:   "verify [TABLE…]",
		Short: "Check tables' histories, files and checksums",
		Long: "Read all of some tables, or of all tables, and name each version or object that is wrong.\n\n" +
			"Dropped tables are checked too until they are erased, and are named only if they are damaged.\n" +
			"It goes straight to the catalog and the store, changes nothing, and is safe beside writers.",
		Example: "  turntable verify scans\n" +
			"  turntable verify --catalog https://10.0.0.5:7800 --store s3://freight --secret-file /etc/turntable/secret",
		RunE: func(cmd *cobra.Command, names []string) error {
			at, err := flags.open(cmd.Context())
			if err != nil {
				return err
			}
			defer at.close()
			if err := at.packs.Borrow(cmd.Context()); err != nil {
				return err
			}
			at.describePacks(cmd.ErrOrStderr())
			// Every table of an old catalog may be sound, although acknowledged writes are missing.
			older := rollback.Check(cmd.Context(), at.catalog, at.store)
			if older != nil && !errors.Is(older, catalog.ErrRewound) && !errors.Is(older, rollback.ErrMismatch) {
				older = fmt.Errorf("could not check whether the catalog is older than the store: %w", older)
			}
			var overdue, unreadable error
			reports := verify.Tables(cmd.Context(), at.catalog, at.store, names)
			if len(names) == 0 {
				timing, err := at.catalog.Timing(cmd.Context())
				if err != nil {
					return err
				}
				overdue = verify.SetAside(cmd.Context(), at.store, cmp.Or(timing.EraseWithin, maintain.DefaultEraseWithin))
				all, err := at.catalog.Tables(cmd.Context())
				if errors.Is(err, catalog.ErrUnreadable) {
					unreadable = err // The other tables are checked first.
				} else if err != nil {
					return err
				}
				reports = verify.Listed(cmd.Context(), at.catalog, at.store, all)
			}
			checked, damaged := 0, 0
			printAll := func(reports iter.Seq2[verify.Report, error]) error {
				for report, err := range reports {
					if errors.Is(err, verify.ErrDropped) {
						fmt.Fprintln(cmd.ErrOrStderr(), err)
						continue
					} else if err != nil {
						return err
					}
					checked++
					if len(report.Problems) > 0 {
						damaged++
					} else if report.DroppedID != 0 {
						continue
					}
					if err := printReport(cmd.OutOrStdout(), &report, asJSON); err != nil {
						return err
					}
				}
				return nil
			}
			if err := printAll(reports); err != nil {
				return err
			}
			dropped, err := droppedTables(cmd.Context(), at.catalog, names)
			if errors.Is(err, catalog.ErrUnreadable) {
				unreadable = cmp.Or(unreadable, err)
			} else if err != nil {
				return err
			}
			if err := printAll(verify.Listed(cmd.Context(), at.catalog, at.store, dropped)); err != nil {
				return err
			}
			if damaged > 0 {
				return errors.Join(fmt.Errorf("found problems in %d of %d tables", damaged, checked), unreadable, older, overdue)
			}
			return errors.Join(unreadable, older, overdue)
		},
	}
	flags.register(cmd.Flags())
	cmd.Flags().BoolVar(&asJSON, "json", false, "print one JSON object for each table")
	return cmd
}

// droppedTables returns those that have not been erased yet: all of them, or those that had one of some names.
func droppedTables(ctx context.Context, c *catalog.Client, names []string) (dropped []table.Snapshot, err error) {
	if len(names) == 0 {
		dropped, err = c.DroppedTables(ctx)
	}
	for _, name := range names {
		some, failed := c.DroppedAs(ctx, table.CanonicalName(name))
		dropped, err = append(dropped, some...), cmp.Or(err, failed)
	}
	return slices.DeleteFunc(dropped, func(t table.Snapshot) bool { return t.Root.Erased }), err
}

func printReport(w io.Writer, r *verify.Report, asJSON bool) error {
	if asJSON {
		return json.NewEncoder(w).Encode(r)
	}
	verdict := "ok"
	if len(r.Problems) > 0 {
		verdict = "DAMAGED"
	}
	if r.DroppedID != 0 {
		verdict += fmt.Sprintf(" (the dropped table with id %d)", r.DroppedID)
	}
	text := fmt.Sprintf("%s: %s; %d versions, %d writes, %d rows, %d bytes in %d data files and %d writes in packs\n",
		r.Table, verdict, r.Versions, r.Writes, r.Rows, r.Bytes, r.DataFiles, r.TailFiles)
	for _, p := range r.Problems {
		text += "  " + p + "\n"
	}
	_, err := io.WriteString(w, text)
	return err
}
