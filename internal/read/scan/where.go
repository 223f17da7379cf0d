package scan

import (
	"fmt"
	"slices"

	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/table"
)

// Within returns a Query like q that shows only the rows which meet a token's Where.
func (q Query) Within(w table.Where) Query {
	if !w.IsZero() {
		q.Where, q.Confined = append(slices.Clip(q.Where), w.Filter()), w
	}
	return q
}

// checkConfined takes the table's columns as they are, and as they were at the version that is read.
// The column must be the same in both, or a swap of two names would open the rows of other tokens.
func (q *Query) checkConfined(now, then table.Schema) error {
	if q.Confined.IsZero() {
		return nil
	}
	if err := rows.CheckWhere(then, q.Confined); err != nil {
		return err
	}
	if i := now.Index(q.Confined.Column); i < 0 || now[i].ID != then[then.Index(q.Confined.Column)].ID {
		return q.Confined.Refuse("the column that had this name at that version no longer has it")
	}
	readsChanges := q.Changes || q.After > 0 || q.Follows
	if readsChanges && then.IsKeyed() && then[then.Index(q.Confined.Column)].KeyPart == 0 {
		return q.Confined.Refuse("that column is not in the table's key, so its changes could not say that a row has gone or moved. Read the table without after and follow")
	}
	return nil
}

// checkNoTruncate returns a table.ErrExpired for a version that a confined reader of changes can't be told of. A truncate has no key, so it meets no token's filter.
func checkNoTruncate(r *table.Record) error {
	if !slices.ContainsFunc(r.Writes, func(w table.Write) bool { return w.Truncation != "" }) {
		return nil
	}
	return fmt.Errorf("%w: version %d has truncated the table, which a token for some rows gets no change for. Read the table again, and follow it from there", table.ErrExpired, r.Version)
}
