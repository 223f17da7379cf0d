package iceberg

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/turntable-db/turntable/internal/read/scan"
	"github.com/turntable-db/turntable/internal/server/iceberg/rebase"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write/remove"
)

// In a keyed table, a row that an engine adds replaces the one that its key has. A commit that only adds rows may be from a MERGE or an
// overwrite that found no row, so no commit lands after a write to one of its keys that the engine has not read. Only a stream's sink is known to read nothing.

// maxForecasts bounds the states within one transaction that are searched for a doubled key. Each search reads all the table's keys.
const maxForecasts = 64

var (
	errLoses = table.Invalidf("a row that this statement writes would be dropped at once, because its key has been removed, or has another row, with a greater newest_by. " +
		"Nothing has been changed. Give the row a greater newest_by, or leave it out")
	errSawKeyTwice = table.Invalidf("this transaction updates or deletes after it has written a second row of a key, which the engine does not know to replace the first. " +
		"Nothing has been changed. Commit between those statements")
	errLongTransaction = table.Invalidf("a transaction on a keyed table may update or delete %d times after it has added rows. Nothing has been changed", maxForecasts)
)

// judgeKeys refuses a statement that the table's key would turn into another, and has the edit's keys watched.
func (y *try) judgeKeys(ctx context.Context, t *table.Snapshot, change *rebase.Change, edit *remove.Edit, merges bool) error {
	if t.Root.IsFull() && change.AddedRows() > 0 {
		return table.ErrTooManyKeys
	}
	if _, isMicroBatch := y.microBatch(); isMicroBatch && edit.Remove.IsEmpty() {
		return nil
	}
	edit.Key, edit.Read = t.Root.Schema.Key(), y.versionRead(change)
	// With its cache on, Spark's threads share one loaded table. Another's commit then moves a statement's folder after it has read.
	loaded := edit.Read
	if pin, pinned := pinOf(y.request, t); pinned && change.Refreshes {
		loaded, _ = versionOf(pin.view)
	} else if hasLostPin(y.request, t) && !cacheIsOff(y.request) {
		return errPinLost
	}
	edit.ReadIsDoubtful = loaded < edit.Read
	if err := y.checkSteps(ctx, t, change, edit.Read); err != nil {
		return err
	}
	// An INSERT's row may lose, like any write's. Other statements rely on their rows, and may remove the ones that those stand for.
	relies := merges || change.Removes() || y.fills()
	mayLose := relies && slices.ContainsFunc(t.Root.Schema, func(c table.Column) bool { return c.NewestBy })
	if !mayLose && !edit.ReadIsDoubtful {
		return nil
	}
	f, err := y.forecast(ctx, t, scan.Proposal{Read: edit.Read, Remove: edit.Remove, Add: edit.Add})
	if err == nil && edit.ReadIsDoubtful && !f.Meets.IsEmpty() {
		err = y.checkReplaced(ctx, t, f.Meets, loaded, edit.Read, relies)
	}
	if err == nil && mayLose && f.Loses {
		return errLoses
	}
	return err
}

// versionRead returns the version for which the statement's files were written. Java's client commits onto a later one.
func (y *try) versionRead(change *rebase.Change) uint64 {
	if y.lostView {
		return 0 // Any version may be one that has taken a lost one's place.
	}
	read, _ := versionOf(y.folder)
	for _, folder := range change.Folders() {
		version, _ := versionOf(folder)
		read = min(read, version)
	}
	return min(read, y.checked)
}

func (y *try) forecast(ctx context.Context, t *table.Snapshot, p scan.Proposal) (scan.Forecast, error) {
	p.Schema = t.Root.Schema
	f, err := y.cfg.Statements.Forecast(ctx, t.ID, t.Root.Name, p)
	if errors.Is(err, table.ErrNotFound) {
		err = table.ErrStale
	}
	return f, err
}

// checkSteps refuses a transaction in which a statement that removes rows was shown two rows of one key.
func (y *try) checkSteps(ctx context.Context, t *table.Snapshot, change *rebase.Change, read uint64) error {
	var before []int // the snapshots that may have added rows, and that such a statement has read
	for i, v := range y.Snapshots[1:] {
		if v.Summary["operation"] != "append" && y.Snapshots[i].Summary["operation"] != "delete" {
			before = append(before, i)
		}
	}
	if len(before) > maxForecasts {
		return errLongTransaction
	}
	for _, i := range before {
		earlier, err := rebase.Compare(ctx, change.Through(i))
		if err != nil {
			return err
		}
		removed, added, err := earlier.Rows(ctx, &t.Root)
		if err != nil {
			return err
		}
		if f, err := y.forecast(ctx, t, scan.Proposal{Read: read, Remove: removed, Add: added}); err != nil {
			return err
		} else if f.Doubles || !f.Meets.IsEmpty() {
			return errSawKeyTwice
		}
	}
	return nil
}

// checkReplaced refuses a statement that may have read any version from loaded to read, if one of the rows that it would replace unawares is from between those.
// An INSERT may replace its own session's rows.
func (y *try) checkReplaced(ctx context.Context, t *table.Snapshot, replaced table.RowSet, loaded, read uint64, ownCount bool) error {
	notes, err := y.readNotes(ctx, t, 0, anyVersion)
	if err != nil {
		return err
	}
	found, err := y.hasRowOf(ctx, t, replaced, max(loaded, notes.ofPin.rerunFrom(read)), read, func(_ table.Kind, name table.Name) bool {
		return ownCount || notes.isOthers(name)
	})
	if err != nil || !found {
		return err
	}
	if err := y.noteRefusal(ctx, t, y.checked); err != nil {
		return err
	}
	return fmt.Errorf("%w. It would replace a row that has been written since Spark cached the table", errUnknownSource)
}
