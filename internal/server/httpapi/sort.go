package httpapi

import (
	"context"
	"encoding/json"
	"time"

	"github.com/turntable-db/turntable/internal/table"
)

const sortExample = `{"sort_by": ["day(scanned_at)", "depot"]}`

// planSorting takes a list of terms, or null for none. It returns the zero Change if the table has that already.
func (h *handler) planSorting(text json.RawMessage, root *table.Root) (table.Change, error) {
	var terms []string
	if json.Unmarshal(text, &terms) != nil {
		return table.Change{}, table.Invalidf("the body must be JSON such as %s", sortExample)
	}
	order, err := root.ParseSortOrder(terms)
	edit := &table.Edit{Former: root.Annotations, Annotations: root.Annotations.WithSortOrder(order)}
	if err != nil || edit.Annotations.Equal(edit.Former) {
		return table.Change{}, err
	}
	return table.Change{Kind: table.EditTable, Edit: edit}, nil
}

// countUnsorted needs the store. Writers ask for descriptions too, so it never fails one.
func (h *handler) countUnsorted(ctx context.Context, snap *table.Snapshot, d *description) {
	const patience = 2 * time.Second
	if d.SortBy == nil {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if rows, err := h.Scanner.UnsortedRows(ctx, snap); err == nil {
		d.UnsortedRows = &rows
	}
}
