package remove

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/read/scan"
	"github.com/turntable-db/turntable/internal/table"
)

// This file refuses the deletes that could leave their rows' values behind. See table.CopiesError.

// mustAsk is false if the request allows that, or picks no rows by their values. One that only names versions undoes writes, or gives up a lost pack.
func (q *Request) mustAsk() bool {
	byValue := slices.ContainsFunc(q.Where, func(condition string) bool { return !strings.HasPrefix(condition, table.VersionColumn+".") })
	return q.Content == table.OfRows && byValue && !q.KeepCopies
}

// deletesRows reports whether an engine's commit removes more rows than it adds. Any other may be an update, which is not meant to erase.
func deletesRows(removed table.RowSet, added []table.Write) bool {
	left := removed.Len()
	for _, part := range added {
		left -= part.Rows
	}
	return left > 0
}

// checkCopies reads the table anew, and so sees every reject that was acknowledged before the request began.
// where is nil for an engine's commit, whose conditions are not known.
func (r *Remover) checkCopies(ctx context.Context, id table.ID, removed table.RowSet, where []string) error {
	reading, cancel := context.WithTimeout(ctx, answerWait)
	defer cancel()
	t, err := r.Catalog.ReadID(reading, id, catalog.NoTail)
	if err != nil || t.Root.KeepsCopies() {
		return err
	}
	byOrdinaryColumn := where == nil || slices.ContainsFunc(where, func(condition string) bool { return !strings.HasPrefix(condition, "_turntable_") })
	if err := t.CopiesOfRows(); err != nil || !byOrdinaryColumn || t.Root.Schema.Unfit() == nil {
		return err
	}
	return r.checkUnfit(ctx, &t, removed)
}

// checkUnfit refuses to leave unfit rows behind. Their values are only in their bytes, which a filter of an ordinary column does not search.
func (r *Remover) checkUnfit(ctx context.Context, t *table.Snapshot, removed table.RowSet) error {
	unfit, err := r.Scanner.Find(ctx, t.Root.Name, scan.GenerationOf(t).String(), table.OfRows, func(root *table.Root) ([]string, error) { return root.Schema.Unfit(), nil })
	if errors.Is(err, scan.ErrAltered) {
		return table.ErrStale
	} else if err != nil || unfit.Rows.Without(removed).IsEmpty() && !unfit.Partial {
		return err
	}
	return table.CopiesError{Where: "the table's unfit rows", Remedy: "To remove them, first delete the rows that have a " + table.ErrorColumn}
}
