package iceberg

import (
	"context"
	"errors"
	"hash/maphash"
	"iter"
	"net/http"

	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/read/scan"
	"github.com/turntable-db/turntable/internal/sys/limit"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write"
)

// Spark sends a micro-batch's number again in two cases. After a crash it repeats the batch. From an older copy of its checkpoint it
// plans the batch anew, with other rows. The commit does not say which it is, so a node acknowledges it only if it has exactly the rows that have landed.

// allowInexactRepeats is the table property by which a micro-batch with a used number and as many rows counts as a repeat. It lets a
// stream with uuid() or rand() go on after a crash. Off because a batch that was planned anew is then dropped unseen.
// Set it if no checkpoint is ever put back from a copy (journal/r7-engines-right-or-refused.md).
const allowInexactRepeats = "turntable.allow-inexact-repeats"

const adviceOnRepeats = "Nothing has been changed. If Spark has only been restarted, with its checkpoint as it left it, set the table property " +
	allowInexactRepeats + "=true, and start the query again. " +
	"If the checkpoint has been put back from an older copy, start a query with a new one, from where the table's rows end"

var (
	errOtherValues = errors.Join(refusal(http.StatusBadRequest, "this query has already landed a micro-batch with this number, which had other rows, "+
		"if only in a column such as a uuid(). "+adviceOnRepeats), table.ErrNameReused)
	errCannotCompare = refusal(http.StatusBadRequest, "this query has already landed a micro-batch with this number, "+
		"whose rows have been erased since, so they can't be compared. "+adviceOnRepeats)
)

// checkRepeat returns nil if the statement is no micro-batch, or if it adds just the rows that have landed under its name.
func (y *try) checkRepeat(ctx context.Context, t *table.Snapshot, earlier write.Earlier, added iter.Seq2[rows.File, error]) (err error) {
	name, isMicroBatch := y.microBatch()
	if !isMicroBatch {
		return nil
	}
	defer func() { y.mayBeOtherBatch = err != nil }()
	ids, err := y.rowsUnder(ctx, name, earlier)
	switch count := y.last().count("added-records"); {
	case err != nil:
		return err
	case !ids.IsEmpty() && ids.Len() != count:
		return table.ErrNameReused
	case count == 0 || t.Root.Annotations.Properties[allowInexactRepeats] == "true":
		return nil
	case ids.IsEmpty():
		return errCannotCompare
	}
	seed := maphash.MakeSeed()
	landed, err := y.sumLanded(ctx, t, earlier, ids, seed)
	if isErased := errors.Is(err, table.ErrExpired) || err == nil && landed.rows < ids.Len(); isErased {
		return errCannotCompare
	} else if err != nil {
		return err
	}
	sent, err := sumSent(ctx, t.Root.Schema, added, seed)
	if err == nil && sent != landed {
		return errOtherValues
	}
	return err
}

// rowsUnder returns the rows that a version has under a name. There are none if the history no longer has that version.
func (s *Server) rowsUnder(ctx context.Context, name table.Name, in write.Earlier) (ids table.RowSet, _ error) {
	_, err := s.findWrite(ctx, &table.Snapshot{ID: in.Table}, in.Version-1, in.Version, anyRow, func(_ table.Kind, w *table.Write, first table.RowID) bool {
		if w.Name == name.Part(int(w.Name.Sequence)) {
			ids = ids.Or(table.RowRange(first, first+table.RowID(w.Rows)))
		}
		return false
	})
	return ids, err
}

// sumLanded reads some of a version's rows, whether or not they have been removed since. t is the table that the statement is for.
func (s *Server) sumLanded(ctx context.Context, t *table.Snapshot, in write.Earlier, ids table.RowSet, seed maphash.Seed) (sum rowSum, _ error) {
	snap, err := s.cfg.Catalog.ReadID(ctx, in.Table, in.Version-1)
	if err != nil {
		return sum, err
	} else if snap.ID == t.ID && snap.Root.Generation != t.Root.Generation {
		return sum, table.ErrStale
	}
	manifest, err := s.cfg.Archive.Manifest(ctx, snap.Root)
	if err != nil {
		return sum, err
	}
	columns := snap.Root.Schema
	selection, err := rows.NewSelection(columns, nil, nil)
	if err != nil {
		return sum, err
	}
	if selection = selection.WithRowID(); snap.Root.Keyed {
		selection = selection.OfChanges()
	}
	idAt := len(selection.Schema()) - 1 // In a keyed table, table.DeletedColumn comes before it.
	for batch, err := range s.cfg.Compactor.ReadRange(&snap, manifest, selection, scan.Range{After: in.Version - 1, Through: in.Version}).Batches(ctx) {
		if err != nil {
			return sum, err
		}
		sum.add(ctx, seed, columns, batch, func(row int) bool { return ids.Has(table.RowID(batch.Columns[idAt].Int(row))) })
	}
	return sum, nil
}

func sumSent(ctx context.Context, columns table.Schema, added iter.Seq2[rows.File, error], seed maphash.Seed) (sum rowSum, _ error) {
	for file, err := range added {
		if err != nil {
			return sum, err
		}
		batch, err := rows.Decode(columns, file.Bytes)
		if err != nil {
			return sum, err
		}
		sum.add(ctx, seed, columns, batch, func(int) bool { return true })
	}
	return sum, nil
}

// rowSum stands for some rows in any order. It goes by the columns' names and leaves nulls out, so that two tables can be compared.
type rowSum struct {
	rows   int64
	hashes uint64
}

// add takes in the wanted rows of b, which begins with these columns.
func (s *rowSum) add(ctx context.Context, seed maphash.Seed, columns table.Schema, b *rows.Batch, wanted func(row int) bool) {
	const yieldEvery = 512
	var hash maphash.Hash
	var text []byte
	hash.SetSeed(seed)
	spill := func(text []byte) []byte {
		_, _ = hash.Write(text) // which cannot fail
		return text[:0]
	}
	for row := range b.Rows {
		if row%yieldEvery == 0 {
			limit.Yield(ctx)
		}
		if !wanted(row) {
			continue
		}
		var values uint64
		for i, c := range columns {
			// A node fills some columns anew for each attempt.
			if v := &b.Columns[i]; !v.IsNull(row) && !c.IsFilled() {
				hash.Reset()
				text = spill(v.StreamJSON(rows.AppendString(text, []byte(c.Name)), row, spill))
				values += hash.Sum64()
			}
		}
		s.rows, s.hashes = s.rows+1, s.hashes+maphash.Comparable(seed, values)
	}
}
