package iceberg

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/turntable-db/turntable/internal/server/iceberg/rebase"
	"github.com/turntable-db/turntable/internal/table"
)

// A commit says which rows go and which come, but not what its statement read. DuckDB and PyIceberg read the view that
// they commit onto. Spark has up to three: its *target*, which names the folder of its data files; the head, which Java's
// client loads just before it commits; and any *source* that is the same table, which it has loaded separately.
//
// If the source has rows that the target lacks, an overwrite or a MERGE doubles them. If it lacks rows that the target has, an
// overwrite loses them. So those statements land only if no load that Java's client has been given (loads.go) can have been such
// a source. Nothing says when a statement began, so loads count from notePeriod before its target's, or from the last
// time that its token was told to run a statement again. An UPDATE or a DELETE names each row that it changes, and needs none of this.

// keptEpochs is far longer than a statement takes that only drops files. A pin of that age is of a table that Spark has kept.
const keptEpochs = 3

// errUnknownSource is the reason for those refusals.
var errUnknownSource = errors.New("the table has changed between Spark's loads of it, and the commit does not say which of them its statement read")

const adviceOnOverwrites = "If the statement reads this table, do not let it reuse a DataFrame that was cached before now. " +
	"Where rows keep arriving, use UPDATE, or DELETE and INSERT, or a MERGE that only updates and one that only inserts"

var errOverwrittenMeanwhile = errors.New("another statement has written to the table since this one began, and an overwrite would leave a mixture of the two")

// checkSources refuses a commit from Java's client onto head that may have read other rows than its target has.
// It returns the id from which on rows are to be spared, because they arrived while the statement ran.
func (y *try) checkSources(ctx context.Context, t *table.Snapshot, head *publication, change *rebase.Change) (spareFrom table.RowID, err error) {
	overwrites := y.has((*snapshotMetadata).overwrites) || change.DropsFiles() && change.Adds()
	inserts, changesUnmatched := y.has((*snapshotMetadata).insertsUnmatched), y.has((*snapshotMetadata).changesUnmatched)
	if !overwrites && !inserts && !change.Removes() {
		return math.MaxInt64, nil
	}
	target, err := y.targetOf(ctx, t, head, change)
	switch {
	case err != nil:
		return 0, err
	case overwrites && target.Removed != head.Removed:
		return 0, table.ErrConflict
	case !overwrites && !inserts && !changesUnmatched:
		return math.MaxInt64, nil
	}
	since, _ := table.EpochOf(target.Stem)
	from := target.Version
	if overwrites || changesUnmatched {
		since, from = max(since, notePeriod)-notePeriod, 0
	}
	notes, err := y.readNotes(ctx, t, since, from)
	if err != nil {
		return 0, err
	}
	// Versions above the head are those that a restore has lost.
	doubtful := (overwrites || inserts) && slices.ContainsFunc(notes.loads, func(l notedLoad) bool {
		return l.nextRow > target.nextRow() && l.version <= t.Head.Version
	})
	if !doubtful && (overwrites || changesUnmatched) {
		doubtful, err = y.mayHaveReadEarlier(ctx, t, target, &notes)
	}
	switch {
	case err != nil:
		return 0, err
	case doubtful:
		return 0, y.refuseForSource(ctx, t, head)
	case overwrites:
		y.target = target
		return target.nextRow(), nil
	}
	return math.MaxInt64, nil
}

// targetOf returns the oldest view in whose folder the commit has files.
func (y *try) targetOf(ctx context.Context, t *table.Snapshot, head *publication, change *rebase.Change) (*publication, error) {
	const maxFolders = 16
	folders, target := change.Folders(), head
	if len(folders) > maxFolders {
		return nil, rebase.ErrElsewhere
	}
	for _, name := range folders {
		if strings.HasSuffix(head.Stem, "/"+name) {
			continue
		}
		if err := y.checkNotRestored(ctx, t, name); err != nil {
			return nil, err
		}
		p, err := y.view(ctx, t, name)
		if err != nil {
			return nil, err
		} else if p.Version <= target.Version {
			target = p
		}
	}
	return target, nil
}

// mayHaveReadEarlier reports whether the statement can have seen the table with other rows, before its target.
func (y *try) mayHaveReadEarlier(ctx context.Context, t *table.Snapshot, target *publication, notes *notes) (bool, error) {
	rerunFrom, earliest := notes.rerunFrom(target.Version), target.Version
	for _, l := range notes.loads {
		if l.version >= rerunFrom {
			earliest = min(earliest, l.version)
		}
	}
	// A session's own earlier statements come between its loads all the time, and are no reason for doubt.
	if changed, err := y.changedBetween(ctx, t, earliest, target.Version, notes.isOthers); changed || err != nil {
		return changed, err
	}
	// With its cache on, Spark's threads share one loaded table. Another's commit then moves a statement's target after it has read.
	if pin, pinned := pinOf(y.request, t); pinned {
		first, _ := versionOf(pin.view)
		return y.changedBetween(ctx, t, max(first, rerunFrom), target.Version, func(table.Name) bool { return true })
	}
	return false, nil
}

// checkRemoval has the rules that go by the rows that a commit from Java's client would remove.
func (y *try) checkRemoval(ctx context.Context, t *table.Snapshot, head *publication, change *rebase.Change, removed table.RowSet) error {
	if y.target != nil && removed.IsEmpty() {
		// Two overwrites conflict over the rows that both remove, and this one has none. See also statement.write.
		changed, err := y.changedBetween(ctx, t, y.target.Version, t.Head.Version, isCommit)
		if changed {
			return errOverwrittenMeanwhile
		}
		return err
	}
	pin, pinned := pinOf(y.request, t)
	if !pinned || !change.DropsFiles() || change.Adds() {
		return nil
	}
	// A TRUNCATE, or a DELETE of whole files, is worked out on the head, and rightly takes the newest rows. But the commit of an
	// overwrite whose query found no rows looks just the same. If that read this table, it has loaded it a second
	// time, or else has used a table that Spark has kept.
	first, _ := versionOf(pin.view)
	notes, err := y.readNotes(ctx, t, pin.issued, first)
	if err != nil {
		return err
	}
	from := max(first, notes.rerunFrom(head.Version))
	loads := slices.DeleteFunc(notes.loads, func(l notedLoad) bool { return l.version < from })
	state, err := y.stateOf(ctx, pin, t)
	if kept := state.hasSeveralCommits() || t.Epoch >= pin.issued+keptEpochs; err != nil || !kept && len(loads) < 2 {
		return err
	}
	unseen := func(w *table.Write, first table.RowID) bool {
		return notes.isOthers(w.Name) && !removed.Within(first, first+table.RowID(w.Rows)).IsEmpty()
	}
	_, end := removed.Bounds()
	if found, err := y.findWrite(ctx, t, from, head.Version, end, unseen); !found {
		return err
	}
	return y.refuseForSource(ctx, t, head)
}

func (y *try) refuseForSource(ctx context.Context, t *table.Snapshot, head *publication) error {
	if err := y.noteRefusal(ctx, t, head.Version); err != nil {
		return err
	}
	return fmt.Errorf("%w. %s", errUnknownSource, adviceOnOverwrites)
}

// changedBetween reports whether, after one version and up to another, rows were added or removed by a write whose name counts.
func (s *Server) changedBetween(ctx context.Context, t *table.Snapshot, after, through uint64, counts func(table.Name) bool) (bool, error) {
	return s.findWrite(ctx, t, after, through, math.MaxInt64, func(w *table.Write, _ table.RowID) bool { return counts(w.Name) })
}

// findWrite reports whether any write that changed rows is wanted, among the versions after one and up to another that begin below
// the row end. If it cannot look at all of those, it says so too. wanted also gets the id of the write's first row.
func (s *Server) findWrite(ctx context.Context, t *table.Snapshot, after, through uint64, end table.RowID,
	wanted func(*table.Write, table.RowID) bool,
) (bool, error) {
	const maxVersions = 200_000
	if after >= through {
		return false, nil
	}
	snap, err := s.cfg.Catalog.ReadID(ctx, t.ID, after)
	if err != nil {
		return false, err
	}
	for r, err := range s.cfg.Archive.History(ctx, snap, after) {
		if errors.Is(err, table.ErrExpired) || r.Version > after+maxVersions {
			return true, nil
		} else if err != nil || r.Version > through || r.FirstRow >= end {
			return false, err
		}
		first := r.FirstRow
		for i := range r.Writes {
			w := &r.Writes[i]
			if (w.Rows > 0 || r.Removed() > 0) && wanted(w, first) {
				return true, nil
			}
			first += table.RowID(w.Rows)
		}
	}
	return false, nil
}

// isCommit reports whether n names an engine's commit, or a part of one.
func isCommit(n table.Name) bool {
	return n.Kind == table.ByPart || n.Kind == table.ByKey && strings.HasPrefix(n.Key, table.ProducerKey("", commitPrefix).Key)
}
