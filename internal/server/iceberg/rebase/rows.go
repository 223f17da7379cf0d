package rebase

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"maps"
	"slices"
	"strings"

	"github.com/turntable-db/turntable/internal/format/interchange"
	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/sys/contain"
	"github.com/turntable-db/turntable/internal/sys/limit"
	"github.com/turntable-db/turntable/internal/table"
)

const (
	// The field ids of a position delete's columns, and the lowest of those that Iceberg reserves.
	pathField, positionField, firstReservedField = 2147483546, 2147483545, 2147483447

	maxPositions = 64 << 20 // in the engine's delete files
	// batchBytes is how much is put into one batch, before compression.
	batchBytes = 8 << 20
	// A commit whose files are within these needs a few tens of megabytes at most.
	smallFile, smallRewrite = 16 << 20, 1 << 18

	filesAtOnce = 8 // whose ids are fetched
)

var positionColumns = table.Schema{
	{ID: pathField, Name: "file_path", Type: table.Type{Primitive: table.String}},
	{ID: positionField, Name: "pos", Type: table.Type{Primitive: table.Long}},
}

// positions has a set of rows for each of some data files, by their keys. The sets hold positions, not ids.
type positions map[string]table.RowSet

// IsLarge reports whether Rows may need hundreds of megabytes.
func (c *Change) IsLarge() bool {
	compared := slices.Concat(c.rewritten(), c.withdrawn)
	read := slices.Concat(c.added, c.addedDeletes, compared)
	return slices.ContainsFunc(read, func(f file) bool { return f.size > smallFile }) || countRows(compared) > smallRewrite
}

func countRows(files []file) (n int64) {
	for _, f := range files {
		n += f.rows
	}
	return n
}

// Rows returns the ids of the rows that the commit removes, all of which the engine has seen, and the rows that
// it adds, with the columns of root. Those are read as they are asked for.
func (c *Change) Rows(ctx context.Context, root *table.Root) (removed table.RowSet, added iter.Seq2[rows.File, error], _ error) {
	if c.Sparks { // Its conditions may have gone by the wrong column too.
		if err := root.Schema.CheckTwins(); err != nil {
			return removed, nil, err
		}
	}
	deleted, err := c.readDeleted(ctx)
	if err != nil {
		return removed, nil, err
	}
	// If the engine may have read an earlier view, then what the parent has deleted beside it is a race, which the holder judges.
	var gone positions
	if len(c.dropped) > 0 || !c.Refreshes {
		if gone, err = c.goneBefore(ctx, deleted); err != nil {
			return removed, nil, err
		}
	}
	removing := positions{}
	for key, f := range c.parent {
		if _, dropped := c.dropped[key]; dropped && !f.deletes {
			removing[key] = table.RowRange(0, table.RowID(f.rows)).Without(gone[key])
		} else if !deleted[key].IsEmpty() {
			removing[key] = deleted[key].Without(gone[key])
		}
	}
	if len(c.rewritten()) == 0 {
		added = c.batches(ctx, root, deleted, nil)
	} else if added, err = c.withoutSurvivors(ctx, root, deleted, removing); err != nil {
		return removed, nil, err
	}
	c.deleted = deleted
	removed, err = c.idsAt(ctx, removing)
	c.removedRows = removed.Len()
	return removed, added, err
}

// AddedRows returns how many new rows Rows has found.
func (c *Change) AddedRows() (n int64) {
	for _, f := range c.added {
		n += c.newIn(f).Len()
	}
	return n
}

// newIn returns their positions in an added file.
func (c *Change) newIn(f file) table.RowSet {
	return table.RowRange(0, table.RowID(f.rows)).Without(c.deleted[f.key]).Without(c.survived[f.key])
}

// readDeleted reads the engine's position deletes. In a transaction they may concern files that it has added itself.
func (c *Change) readDeleted(ctx context.Context) (positions, error) {
	lengths := map[string]int64{}
	for _, f := range slices.Concat(c.added, slices.Collect(maps.Values(c.parent))) {
		if !f.deletes {
			lengths[f.key] = f.rows
		}
	}
	left := maxPositions
	return c.readPositions(ctx, c.addedDeletes, func(key string, position int64) (bool, error) {
		length, known := lengths[key]
		if !known && c.Refreshes && c.isOurs(c.Bucket+key) && len(lengths) < maxEntries {
			// It has been replaced since the engine read it, but still has the ids of its rows.
			_, count, err := c.idsIn(ctx, key, table.RowSet{})
			if errors.Is(err, store.ErrNotFound) {
				return false, ErrElsewhere
			} else if err != nil {
				return false, err
			}
			length, known = count, true
			lengths[key], c.parent[key] = length, file{key: key, rows: length}
		}
		left--
		switch {
		case left < 0:
			return false, table.Invalidf("a commit may have %d position deletes", maxPositions)
		case !known:
			return false, ErrElsewhere
		case position < 0 || position >= length:
			return false, table.Invalidf("%s has no row at position %d", c.Bucket+key, position)
		}
		return true, nil
	})
}

// goneBefore returns the rows that the parent had deleted already, of the files that the commit touches.
// An engine may drop our delete files, if it says again what they said.
func (c *Change) goneBefore(ctx context.Context, deleted positions) (positions, error) {
	touched := slices.Concat(slices.Collect(maps.Keys(deleted)), slices.Collect(maps.Keys(c.dropped)))
	slices.Sort(touched)
	var kept, dropped []file
	for key, f := range c.parent {
		i, _ := slices.BinarySearch(touched, strings.TrimPrefix(f.first, c.Bucket))
		switch {
		case !f.deletes:
		case c.dropped[key].deletes:
			dropped = append(dropped, f)
		case i < len(touched) && c.Bucket+touched[i] <= f.last:
			kept = append(kept, f)
		}
	}
	gone, err := c.readPositions(ctx, kept, func(key string, _ int64) (bool, error) {
		_, wanted := slices.BinarySearch(touched, key)
		return wanted, nil
	})
	if err != nil {
		return nil, err
	}
	for key, rows := range deleted {
		// The engine cannot have seen such a row. If it is updating it, the update must not land as an insert.
		if len(c.added) > 0 && !rows.And(gone[key]).IsEmpty() {
			return nil, table.ErrConflict
		}
	}
	lifted, err := c.readPositions(ctx, dropped, func(string, int64) (bool, error) { return true, nil })
	for key, rows := range lifted {
		if _, fileDropped := c.dropped[key]; !fileDropped && !rows.Without(deleted[key]).IsEmpty() {
			return nil, table.Invalidf("the snapshot drops position deletes, and so would bring deleted rows back")
		}
		gone[key] = gone[key].Or(rows)
	}
	return gone, err
}

func (c *Change) readPositions(ctx context.Context, files []file, wanted func(key string, position int64) (bool, error)) (positions, error) {
	builders := map[string]*table.RowSetBuilder{}
	var url, key string // of the last row, since most rows have the same
	for _, f := range files {
		err := c.read(ctx, f, positionColumns, 0, func(_ table.RowID, row []interchange.Value) error {
			if !row[0].Present || !row[1].Present {
				return table.Invalidf("a position delete needs a file_path and a pos")
			}
			if string(row[0].Bytes) != url {
				url = string(row[0].Bytes)
				key = strings.TrimPrefix(url, c.Bucket)
			}
			ok, err := wanted(key, row[1].Number)
			if ok {
				if builders[key] == nil {
					builders[key] = new(table.RowSetBuilder)
				}
				builders[key].Add(table.RowID(row[1].Number))
			}
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	all := positions{}
	for key, b := range builders {
		all[key] = b.Finish()
	}
	return all, nil
}

// read calls each with the rows of a file, ours or the engine's. Its columns with ids up to last that
// are not among the given ones have been dropped since it was written, and are left out.
func (c *Change) read(ctx context.Context, f file, columns table.Schema, last table.FieldID,
	each func(position table.RowID, row []interchange.Value) error,
) error {
	var body []byte
	var err error
	_, ours := c.parent[f.key]
	if ours {
		body, err = c.fetchOurs(ctx, f.key)
	} else {
		body, err = c.fetchStaged(ctx, f.key, f.size)
	}
	if err != nil {
		return err
	}
	var position int64
	work := 0
	options := interchange.ParquetOptions{Own: ours, Ignore: func(id table.FieldID) bool { return id <= last || id >= firstReservedField }}
	if c.Sparks && !ours {
		twins := table.Twins{} // The file's names count, since a column may have been renamed since.
		options.CheckName = func(name string) error { return errors.Join(table.CheckSparkColumnName(name), twins.Add(name)) }
	}
	options.Interrupt = func() error { limit.Yield(ctx); return ctx.Err() }
	err = interchange.ReadParquet(body, columns, options, func(row []interchange.Value) error {
		position, work = position+1, work+sizeOf(row)
		if position > f.rows {
			return errMiscounted
		}
		if work >= 16<<10 {
			work = 0
			limit.Yield(ctx)
		}
		if err := ctx.Err(); err != nil { // Each row may have a huge page to itself.
			return err
		}
		return each(table.RowID(position-1), row)
	})
	if err == nil && position != f.rows {
		err = errMiscounted
	}
	if errors.Is(err, table.ErrInvalid) {
		return fmt.Errorf("%s: %w", c.Bucket+f.key, err)
	}
	return err
}

var errMiscounted = table.Invalidf("it has another number of rows than its manifest says")

func sizeOf(row []interchange.Value) int {
	size := 8 * len(row)
	for i := range row {
		size += len(row[i].Bytes)
	}
	return size
}

// errBringsValues is for a copy of a topic's records. Only an update may lose them, since its row is then no longer that record.
var errBringsValues = table.Invalidf("only Kafka's records fill the column %[1]s, so the values that these rows have there would be lost. "+
	"Give that column another name, as in SELECT %[1]s AS value, or leave it null", table.ValueColumn)

var errEnough = errors.New("no more batches are wanted")

// batches yields the rows of the added files, except those that are deleted, or for which survives is true.
func (c *Change) batches(ctx context.Context, root *table.Root, deleted positions, survives func(added int, position table.RowID, row []interchange.Value) bool,
) iter.Seq2[rows.File, error] {
	return func(yield func(rows.File, error) bool) {
		options := c.Sender.Options(root)
		b, size := rows.NewBuilder(root.Schema, options...), 0
		value, mayDiscard := root.Schema.Index(table.ValueColumn), c.removedRows
		flush := func() error {
			batch, err := b.File()
			b, size = rows.NewBuilder(root.Schema, options...), 0
			if err == nil && !yield(batch, nil) {
				return errEnough
			}
			return err
		}
		var err error
		for i := 0; i < len(c.added) && err == nil; i++ {
			skip := deleted[c.added[i].key]
			err = c.read(ctx, c.added[i], root.Schema, root.LastField, func(position table.RowID, row []interchange.Value) error {
				if skip.Has(position) || survives != nil && c.added[i].rewrite && survives(i, position, row) {
					return nil
				}
				if value >= 0 && row[value].Present {
					if mayDiscard--; mayDiscard < 0 {
						return errBringsValues
					}
				}
				if err := interchange.AddRow(b, root.Schema, row); err != nil {
					return fmt.Errorf("row %d: %w", position+1, err)
				}
				size += sizeOf(row)
				if size >= batchBytes {
					return flush()
				}
				return nil
			})
		}
		if err == nil && size > 0 {
			err = flush()
		}
		if err != nil && !errors.Is(err, errEnough) {
			yield(rows.File{}, err)
		}
	}
}

// idsAt returns the ids of rows in our files.
func (c *Change) idsAt(ctx context.Context, at positions) (table.RowSet, error) {
	keys := slices.Collect(maps.Keys(at))
	each := make([]table.RowSet, len(keys))
	g, failed := contain.WithContext(ctx)
	g.SetLimit(filesAtOnce)
	for i, key := range keys {
		if at[key].IsEmpty() {
			continue
		}
		g.Go(func() error {
			ids, count, err := c.idsIn(failed, key, at[key])
			if err != nil {
				return err
			}
			if count != c.parent[key].rows {
				return fmt.Errorf("%s has %d rows, but %d ids", key, c.parent[key].rows, count)
			}
			each[i] = ids
			return nil
		})
	}
	err := g.Wait()
	var all table.RowSetBuilder
	for _, ids := range each {
		all.AddSet(ids)
	}
	return all.Finish(), err
}

// idsIn returns the ids of the rows at some positions in one of our files, and how many rows it has.
func (c *Change) idsIn(ctx context.Context, key string, at table.RowSet) (_ table.RowSet, count int64, _ error) {
	if !table.IsSortedKey(key) {
		ids, err := c.IDs(ctx, key)
		if err != nil || at.IsEmpty() {
			return table.RowSet{}, ids.Len(), err
		}
		return pick(ctx, ids, at), ids.Len(), nil
	}
	var picked table.RowSetBuilder
	err := c.SortedIDs(ctx, key, func(position, id table.RowID) {
		if count++; at.Has(position) {
			picked.Add(id)
		}
	})
	return picked.Finish(), count, err
}

// pick returns the ids at some positions.
func pick(ctx context.Context, ids, at table.RowSet) table.RowSet {
	if at.Len() == ids.Len() {
		return ids
	}
	var picked table.RowSetBuilder
	position := table.RowID(0)
	_, end := at.Bounds()
	for id := range ids.From(0) {
		if position == end {
			break
		}
		if at.Has(position) {
			picked.Add(id)
		}
		position++
		if position%4096 == 0 {
			limit.Yield(ctx)
		}
	}
	return picked.Finish()
}
