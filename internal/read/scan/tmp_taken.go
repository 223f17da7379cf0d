package scan

import (
	"context"

	"github.com/turntable-db/turntable/internal/table"
)

// usersRemoval is a removal other than a settlement.
type usersRemoval struct {
	table.RemovalAt
	// An update's new rows end at end.
	isUpdate bool
	end      table.RowID
}

func usersRemovalOf(r *table.Record) usersRemoval {
	return usersRemoval{table.RemovalAt{Version: r.Version, NextRow: r.FirstRow}, r.Kind == table.Update, r.Head().NextRow}
}

// takenWithEarlier returns the rows that some removals keep out of r's changes. It looks for them only among some rows.
func (r *Result) takenWithEarlier(ctx context.Context, removals []usersRemoval, among table.RowSet) (table.RowSet, error) {
	c := &contest{Result: new(*r), keys: r.selection.Keys(false, false)}
	for _, d := range removals {
		c.Removals = append(c.Removals, d.RemovalAt)
	}
	if err := c.readRemovals(ctx); err != nil {
		return table.RowSet{}, err
	}
	all := updates{ends: map[table.RowID]table.RowID{}}
	var took, brought table.RowSetBuilder
	for i, d := range removals {
		if d.isUpdate {
			all.ends[d.NextRow] = d.end
			took.AddSet(c.takenBy[i])
			brought.AddRange(d.NextRow, d.end)
		}
	}
	all.took = took.Finish()
	c.leaveOut(r.source.Head.NextRow.Earlier().Without(among.Or(all.took).Or(brought.Finish())))
	err := c.inShares(ctx, c.taken.Len(), func(s *share, ctx context.Context) error { return s.findDeleted(ctx, &all) })
	return c.dead.Finish(), err
}
