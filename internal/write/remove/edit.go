package remove

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/read/scan"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write"
	"github.com/turntable-db/turntable/internal/write/commit"
)

const (
	// MaxBatches and MaxEditBytes bound what one edit adds. Each batch takes room in the version's record.
	// A version is never split between data files, so one checkpoint has to convert all the bytes.
	MaxBatches, MaxEditBytes = 1024, 2 << 30

	// leadEpochs is how much longer than a write an edit may take, from its start to its swap. As with a
	// checkpoint's objects, its parts are named after an epoch that is still to come. That epoch closes
	// well before the table forgets the name of another try that landed after this one began.
	leadEpochs = table.PartLeadEpochs
)

var (
	errTooLarge = table.Invalidf("one commit can add at most %d MiB of encoded rows, in at most %d batches; insert them with several statements",
		MaxEditBytes>>20, MaxBatches)
	errTooSlow = table.Invalidf("the commit's rows could not all be read and stored within %d epochs; insert them with several statements", leadEpochs)
)

// Edit is an outside engine's commit: rows to remove, rows to add, or both.
type Edit struct {
	// TableName, which is canonical, led to Table. The rows were encoded under that Generation of its root.
	Table      table.ID
	TableName  string
	Generation uint64

	// Name must not be zero. Digest tells this edit from another under that name.
	Name   table.Name
	Digest uint64

	// Remove is the ids of rows that the engine saw, however long ago. It must not have rows that were
	// already removed in the engine's view, or an update is taken to conflict with their removal.
	Remove table.RowSet
	// Add yields the new rows, and may be nil. It is read at most once. Each batch is uploaded before the
	// next is asked for. An error from it fails the edit, and is returned as it is.
	Add iter.Seq2[rows.File, error]

	// Key is the table's table.Schema.Key, or empty if the edit removes no row, and may replace any row of its keys. Read is then the version that the engine read.
	// ReadIsDoubtful says that it may have read an earlier one, so a row of Remove may have been superseded before Read.
	Key            table.Schema
	Read           uint64
	ReadIsDoubtful bool
	// Guards have the other changes after which it must not land.
	Guards []scan.Guard

	// Authorize is asked once the rows are durable, and returns the name of the token.
	Authorize func() (by string, err error)
}

// Edit lands an edit in one version, at most once under its name, and returns that version.
//
//   - One that only adds, or does nothing, is a write in a version of kind append.
//   - One that only removes is a version of kind delete, which leaves out rows that have been deleted or have expired.
//     If any has been updated, it fails as an update does.
//   - One that does both is a version of kind update. If any row that it removes is gone, it fails with
//     table.ErrConflict, and no try at it has landed or ever will.
//   - With a Key, any edit also fails so if one of its keys has been written since it was read, and with Guards if one of those refuses it.
//     The holder lands it only if the table has no row that was not searched for that. It is then of kind update if it adds rows, even if it removes none.
//
// A repeat gets the first landing, even while the first try is in flight, and without reading Add if
// that one has landed. After table.ErrOutcomeUnknown, this try may yet land. After any other error it
// never will: table.ErrStale means that the table has been altered, renamed or dropped, and
// table.ErrInvalid that the edit is too large or took too long.
func (r *Remover) Edit(ctx context.Context, edit Edit) (table.Receipt, error) {
	if err := r.Writes.Ready(); err != nil {
		return table.Receipt{}, err
	}
	e := commit.Entry{Table: edit.Table, Generation: edit.Generation, Write: table.Write{Name: edit.Name, Digest: edit.Digest}}
	partsEpoch := r.Writes.Epoch() + leadEpochs
	receipt, err := r.recall(&e)
	if err != nil {
		// A question changes nothing, even if its answer is lost.
		return receipt, fmt.Errorf("%w: %v", table.ErrUnavailable, err) //nolint:errorlint // its outcome is not unknown
	}
	if receipt.Duplicate {
		return receipt, nil
	}
	var watch *scan.Watch
	if len(edit.Key)+len(edit.Guards) > 0 {
		watch = &scan.Watch{Keys: len(edit.Key) > 0, Version: edit.Read, Guards: slices.Clone(edit.Guards)}
	}
	if len(edit.Guards) > 0 { // so that no rows are stored in vain
		if _, err = r.Scanner.CheckGuards(ctx, edit.Table, edit.TableName, watch); errors.Is(err, table.ErrNotFound) {
			return receipt, table.ErrStale
		} else if err != nil || watch.IsOver() {
			return receipt, cmp.Or(err, conflictOf(watch))
		}
	}
	t, err := r.tombstonesOf(ctx, &edit, partsEpoch)
	if err == nil && edit.Add != nil {
		e.Parts, err = r.upload(ctx, &edit, watch, partsEpoch)
	}
	if err != nil {
		return receipt, err
	}
	receipt, err = r.commitEdit(ctx, &edit, watch, t, e)
	if errors.Is(err, table.ErrStale) || errors.Is(err, table.ErrNotFound) {
		receipt, err = r.unlessLanded(&e, table.ErrStale)
	}
	if refused := errors.Is(err, table.ErrStale) || errors.Is(err, table.ErrConflict); refused && partsEpoch.ClosedAt(r.Writes.Epoch()) {
		return receipt, fmt.Errorf("%w: the commit took so long that a landing may have been forgotten", table.ErrOutcomeUnknown)
	}
	return receipt, err
}

func (r *Remover) commitEdit(ctx context.Context, edit *Edit, watch *scan.Watch, t *tombstones, e commit.Entry) (table.Receipt, error) {
	found := scan.Found{Table: edit.Table, Generation: edit.Generation, Rows: edit.Remove, Watch: watch}
	if addsBlindly := watch == nil || len(e.Parts) == 0; addsBlindly && edit.Remove.IsEmpty() {
		if _, err := edit.Authorize(); err != nil {
			return table.Receipt{}, err
		}
		e.Change.Kind, found.Watch = table.Append, nil
		m := r.newRemoval(edit.TableName, found, e)
		defer m.end()
		return m.commit(ctx)
	}
	e.Change = table.Change{Kind: table.Delete, Removal: &table.Removal{}}
	if len(e.Parts) > 0 {
		e.Change.Kind = table.Update
	}
	found, err := r.locate(ctx, edit, found)
	if err != nil {
		return table.Receipt{}, err
	}
	m := r.newRemoval(edit.TableName, found, e)
	defer m.end()
	m.tombstones, m.predates = t, t == nil && len(edit.Key) > 0 && !edit.Remove.IsEmpty()
	conflict, err := m.conflicts(ctx, edit.Remove)
	if err != nil {
		return table.Receipt{}, err
	}
	if conflict {
		return r.unlessLanded(&e, conflictOf(watch))
	}
	if deletesRows(edit.Remove, e.Parts) {
		if err := r.checkCopies(ctx, edit.Table, edit.Remove, nil); errors.Is(err, table.ErrInvalid) {
			return r.unlessLanded(&e, err)
		} else if err != nil {
			return table.Receipt{}, err
		}
	}
	if t != nil && e.Change.Kind == table.Update {
		if err := m.attachToUpdate(ctx); err != nil {
			return table.Receipt{}, err
		}
	}
	receipt, _, err := m.commitMarked(ctx, nil, edit.Authorize)
	return receipt, err
}

// locate returns those of the rows asked for that the table still shows, and has the keys of all of them watched.
// The ids are foreign input, and the holder relies on their being in the table at some recent version.
func (r *Remover) locate(ctx context.Context, edit *Edit, asked scan.Found) (scan.Found, error) {
	if asked.Rows.IsEmpty() {
		return r.Scanner.Refresh(ctx, edit.TableName, asked)
	}
	found, err := r.Scanner.Shown(ctx, edit.TableName, asked)
	if err != nil || len(edit.Key) == 0 {
		return found, err
	}
	if asked.Version = found.Version; found.Rows.Len() < asked.Rows.Len() {
		asked.Version, asked.Watch.Written = edit.Read, edit.ReadIsDoubtful
	}
	return found, r.Scanner.WatchRows(ctx, edit.TableName, asked)
}

// refusal is a table.ErrConflict in a guard's words.
type refusal struct{ error }

func (r refusal) Unwrap() []error { return []error{r.error, table.ErrConflict} }

// conflictOf returns the error of an edit that conflicts. w may be nil.
func conflictOf(w *scan.Watch) error {
	if w != nil && w.Refusal != nil {
		return refusal{w.Refusal}
	}
	return table.ErrConflict
}

// Reserve has the holder keep new rows out of a table until the edit with w's name lands, for so long at most. That is only for progress, and may fail unseen.
func (r *Remover) Reserve(w write.Write, length time.Duration) {
	_, _ = r.Writes.Commit(commit.Entry{
		Table: w.Table, Generation: w.Generation, Write: table.Write{Name: w.Name, Digest: w.Digest},
		Change:       table.Change{Kind: table.Update, Generation: w.Generation, Removal: &table.Removal{}},
		ByConditions: true, SearchedBelow: commit.OnlyHolds, Hold: length,
	})
}

// upload makes an edit's new rows durable, one batch at a time, and returns them as parts.
// They go to the main store and share no object, so no other write waits behind their bytes. Their keys are added to watch, if the edit has a Key.
func (r *Remover) upload(ctx context.Context, edit *Edit, watch *scan.Watch, epoch table.Epoch) (parts []table.Write, _ error) {
	var size int64
	for batch, err := range edit.Add {
		if err != nil {
			return nil, err
		}
		if batch.Rows == 0 {
			continue
		}
		part := partOf(batch, table.NewPartKey(edit.Table, epoch))
		part.Name, size = edit.Name.Part(len(parts)), size+part.File.Length
		if size > MaxEditBytes || len(parts) == MaxBatches {
			return nil, errTooLarge
		}
		if epoch.ClosedAt(r.Writes.Epoch()) {
			return nil, errTooSlow
		}
		if len(edit.Key) > 0 {
			if err := watch.AddFile(edit.Key, batch.Bytes); err != nil {
				return nil, err
			}
		}
		if err := r.Store.Put(ctx, part.File.Object, batch.Bytes); err != nil {
			return nil, errNotStored(err)
		}
		parts = append(parts, part)
	}
	return parts, nil
}

// unlessLanded refuses an edit at which no try can land any more, since it conflicts or
// the table has been altered. A try may have landed before that, and may be what removed the row.
func (r *Remover) unlessLanded(e *commit.Entry, refusal error) (table.Receipt, error) {
	receipt, err := r.recall(e)
	switch {
	case err != nil:
		return receipt, fmt.Errorf("%w: %w", table.ErrOutcomeUnknown, err)
	case !receipt.Duplicate:
		return receipt, refusal
	}
	return receipt, nil
}

// recall returns a duplicate's receipt if e has landed, and otherwise the zero one.
func (r *Remover) recall(e *commit.Entry) (table.Receipt, error) {
	version, err := r.Writes.Recall(write.Write{Table: e.Table, Generation: e.Generation, Name: e.Write.Name, Digest: e.Write.Digest})
	return table.Receipt{Version: version, Duplicate: version != 0}, err
}
