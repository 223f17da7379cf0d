package rebase

import (
	"cmp"
	"context"
	"hash/maphash"
	"slices"

	"github.com/turntable-db/turntable/internal/format/interchange"
	"github.com/turntable-db/turntable/internal/sys/limit"
	"github.com/turntable-db/turntable/internal/table"
)

// PyIceberg's upsert is an overwrite whose condition names the values that its new rows have in some columns. The commit
// shows no condition. But an upsert removes no row without bringing its successor, which an overwrite from a stale read does.
// It appends just the successors at once after its delete, and any other rows later. It leaves out those that would change nothing.

// maxValues bounds those of the removed rows, and those of the new ones, that are compared. Each takes 8 bytes.
const maxValues = 4 << 20

// maxStarts bounds the searches of haveSuccessors.
const maxStarts = 8

// MayBeUpsert reports whether some columns tell the removed rows apart, and each of those has a new row that equals it in them.
// It comes after Rows. If there are too many values, it looks only at the first columns.
func (c *Change) MayBeUpsert(ctx context.Context, root *table.Root) (bool, error) {
	var removed int64
	for _, at := range c.removing {
		removed += at.Len()
	}
	files, count := c.successors()
	if hasOthers := count > removed+c.ownRowsRemoved(); hasOthers || removed == 0 || removed > count || count > maxValues {
		return false, nil
	}
	columns, seed := root.Schema[:min(int64(len(root.Schema)), maxValues/count)], maphash.MakeSeed()
	old, next := make([][]uint64, len(columns)), make([][]uint64, len(columns))
	var digests digester
	gather := func(into [][]uint64, f file, wanted func(table.RowID) bool) error {
		return c.read(ctx, f, columns, root.LastField, func(position table.RowID, row []interchange.Value) error {
			if wanted(position) {
				for i := range into {
					into[i] = append(into[i], maphash.Bytes(seed, digests.textOf(row[i:i+1])))
				}
			}
			return nil
		})
	}
	for key, at := range c.removing {
		if !at.IsEmpty() {
			if err := gather(old, c.parent[key], at.Has); err != nil {
				return false, err
			}
		}
	}
	for _, f := range files {
		if err := gather(next, f, c.newIn(f).Has); err != nil {
			return false, err
		}
	}
	changesAll := len(columns) == len(root.Schema) && len(c.withdrawn) == 0 && !slices.ContainsFunc(columns, mayLookChanged)
	if changesAll && shareRow(old, next) {
		return false, nil
	}
	return haveSuccessors(ctx, old, next), nil
}

// successors returns the files in which an upsert would have those, and counts their new rows. A later statement may have rewritten them.
func (c *Change) successors() (files []file, rows int64) {
	for _, f := range slices.Concat(c.added, c.withdrawn) {
		followsDelete := f.step > 0 && !c.Steps[f.step-1].Appends
		if n := c.newIn(f).Len(); followsDelete && !f.rewrite && n > 0 {
			files, rows = append(files, f), rows+n
		}
	}
	return files, rows
}

// ownRowsRemoved counts the rows that a transaction has appended and removed again, if it has rewritten their files. Those may have successors too.
func (c *Change) ownRowsRemoved() (rows int64) {
	if len(c.withdrawn) == 0 {
		return 0
	}
	for _, step := range c.Steps {
		if step.Appends {
			rows += step.Rows
		}
	}
	return rows - c.AddedRows()
}

// mayLookChanged reports whether PyIceberg can take equal values of c for different ones.
// It compares a uuid with bytes, and reads a null list or map of nested values as an empty one.
func mayLookChanged(c table.Column) bool {
	return c.Type.Primitive == table.UUID || slices.ContainsFunc(c.Type.Fields(), func(f table.Column) bool {
		isBlurred := c.Type.Repeats() && f.Type.IsNested()
		return isBlurred || mayLookChanged(f)
	})
}

// shareRow takes the hashes of each column's values, and reports whether an old row equals a new one.
func shareRow(old, next [][]uint64) bool {
	a, b := make([]uint64, len(old[0])), make([]uint64, len(next[0]))
	for i := range old {
		a, b = joined(a, old[i]), joined(b, next[i])
	}
	return countDistinct(slices.Concat(a, b)) < countDistinct(a)+countDistinct(b)
}

// haveSuccessors takes the hashes of each column's values. It joins on ever more columns, starting with those that have
// the most different values, and passes over any with which an old row would be left without a new one.
// A column whose values have only changed places leads that astray, so it starts anew from each of the next.
func haveSuccessors(ctx context.Context, old, next [][]uint64) bool {
	order, distinct := make([]int, len(old)), make([]int, len(old))
	for i := range old {
		order[i], distinct[i] = i, countDistinct(old[i])
	}
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(distinct[b], distinct[a]) })
	order = slices.DeleteFunc(order, func(i int) bool { return !isWithin(old[i], next[i]) })
	for first := range min(len(order), maxStarts) {
		if joinsOn(ctx, slices.Concat(order[first:], order[:first]), old, next) {
			return true
		}
	}
	return false
}

func joinsOn(ctx context.Context, order []int, old, next [][]uint64) bool {
	oldKeys, nextKeys := make([]uint64, len(old[0])), make([]uint64, len(next[0]))
	for _, i := range order {
		limit.Yield(ctx)
		if a, b := joined(oldKeys, old[i]), joined(nextKeys, next[i]); isWithin(a, b) {
			if oldKeys, nextKeys = a, b; countDistinct(a) == len(a) {
				return true
			}
		}
	}
	return false
}

func countDistinct(values []uint64) int {
	return len(slices.Compact(slices.Sorted(slices.Values(values))))
}

func joined(keys, values []uint64) []uint64 {
	const odd = 0x9e3779b97f4a7c15
	all := make([]uint64, len(keys))
	for i := range keys {
		all[i] = keys[i]*odd + values[i]
	}
	return all
}

// isWithin reports whether all has each value at least as often as some does.
func isWithin(some, all []uint64) bool {
	all = slices.Sorted(slices.Values(all))
	for _, v := range slices.Sorted(slices.Values(some)) {
		i, found := slices.BinarySearch(all, v)
		if !found {
			return false
		}
		all = all[i+1:]
	}
	return true
}
