package scan

import (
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
	return nil
}
