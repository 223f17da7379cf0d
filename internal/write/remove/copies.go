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
	if err != nil {
		return err
	}
	var q table.Erasing
	for _, c := range t.Root.Schema {
		namesValue := func(condition string) bool {
			return strings.HasPrefix(condition, c.Name+".") && condition != c.Name+".is.null"
		}
		if where == nil || slices.ContainsFunc(where, namesValue) {
			q.Columns = append(q.Columns, c)
		}
	}
	return t.CheckCopies(q, func(conditions []string) (bool, error) {
		found, err := r.Scanner.Find(ctx, t.Root.Name, scan.GenerationOf(&t).String(), table.OfRows, func(*table.Root) ([]string, error) { return conditions, nil })
		if errors.Is(err, scan.ErrAltered) {
			err = table.ErrStale
		}
		return found.Partial || !found.Rows.Without(removed).IsEmpty(), err
	})
}
