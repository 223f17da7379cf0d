package remove

import (
	"context"
	"slices"
	"strings"

	"github.com/turntable-db/turntable/internal/catalog"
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
func (r *Remover) checkCopies(ctx context.Context, id table.ID) error {
	ctx, cancel := context.WithTimeout(ctx, answerWait)
	defer cancel()
	t, err := r.Catalog.ReadID(ctx, id, catalog.NoTail)
	if err != nil || t.Root.KeepsCopies() {
		return err
	}
	return t.CopiesOfRows()
}
