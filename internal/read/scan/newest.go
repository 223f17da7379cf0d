package scan

import (
	"context"

	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/table"
)

// newest is the part of a read that gives one row for each value: see Query.Newest. It is an ordinary lookup
// whose rows are thinned out, so the index, the caches and earlier versions work as they do for that.
type newest struct {
	*rows.Newest
	from table.RowID // the rows before this one take part, but are not shown
}

func (r *Result) chooseNewest(q *Query, from table.RowID) error {
	if r.source.isKeyed() {
		return table.Invalidf("newest is not for a keyed table, which shows one row for each key already")
	}
	n, err := r.selection.Newest(q.Newest, q.By)
	r.newest = &newest{n, from}
	return err
}

func (c *cursor) runNewest(ctx context.Context) error {
	all := *c.Result
	all.newest, all.selection, all.Schema, all.left = nil, c.newest.Selection, c.newest.Selection.Schema(), -1
	for b, err := range all.Batches(ctx) {
		if err == nil {
			err = c.newest.Add(b)
		}
		if err != nil {
			return err
		}
	}
	winners, ids := c.newest.Winners(c.newest.from)
	if winners != nil {
		return c.pass(ctx, winners)
	} else if ids.IsEmpty() {
		return nil
	}
	again := c.reading(c.selection).only(ids, c.removedBy)
	again.newest, again.Schema, again.left = nil, c.Schema, c.left
	c.Result = again
	return c.run(ctx)
}
