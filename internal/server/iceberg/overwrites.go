package iceberg

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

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
// time that its token was told to run a statement again.
// An UPDATE or a DELETE names each row that it changes, and needs none of this.
//
// The source may also be another engine's read, or one of any age. So an overwrite takes no depot's rows, unless the table allows that.
// PyIceberg's upsert, and its transaction of a delete and an append, make the same requests, and so need that too.

// allowOverwrite is the table property that lets an engine overwrite depots' rows. Off because an overwrite from a stale read
// would remove acknowledged rows unseen. Set it on a table that is meant to be replaced whole (journal/r5-engines-right-or-refused.md).
const allowOverwrite = "turntable.allow-overwrite"

// maxSearchedVersions bounds how much of the history one search reads.
const maxSearchedVersions = 200_000

// These are the bounds of a search that has none.
const anyVersion, anyRow = math.MaxUint64, math.MaxInt64

// errUnknownSource is the reason for those refusals.
var errUnknownSource = errors.New("the table has changed between Spark's loads of it, and the commit does not say which of them its statement read")

// Two of Spark's settings, which docs/engines.md gives, tell what its requests would not show.
// With both, statements have snapshot isolation (isolation.go), a TRUNCATE lands beside appenders, and an overwrite with no rows is checked like any other. That gain was not measured. They
// are off until Spark sends them, since its cache is on by default and a node cannot see that. Set both whenever Spark changes rows with
// cache-enabled false, and never send the header otherwise (journal/r4-31-truncate-beside-appenders.md).
const (
	// cacheHeader repeats the setting cache-enabled.
	cacheHeader = "X-Turntable-Cache-Enabled"
	// writeKey is a snapshot property. Spark gives those to an overwrite, even one with no rows, but not to a TRUNCATE or a DELETE of whole files.
	writeKey = "turntable.write"
)

const (
	adviceOnOverwrites = "If the statement reads this table, do not let it reuse a DataFrame that was cached before now. " +
		"If it does not, but this session has read the table before, first SELECT a row from it. " +
		"Where rows keep arriving, use UPDATE, or DELETE and INSERT, or a MERGE that only updates and one that only inserts"
	adviceOnDrops = "A TRUNCATE or a DELETE of whole files looks like an overwrite that has found no rows. " +
		"To have it land at once, set Spark's spark.sql.iceberg.snapshot-property." + writeKey + " to true, and its catalog's cache-enabled and header." + cacheHeader + " to false, " +
		"or delete by a condition that Spark must test on each row, such as hash(c) % 1 = 0. " +
		"If it is such an overwrite, and this session has read the table before, first SELECT a row from it"
)

var (
	errOverwrittenMeanwhile = errors.New("another statement has written to the table since this one began, and an overwrite would leave a mixture of the two")
	// errUpdatedMeanwhile is no table.ErrConflict, which says that the holder refuses every try.
	errUpdatedMeanwhile = errors.New("a row that this statement removes has been updated since it began")
)

var errOverwriteOfAll = table.Invalidf("this statement replaces every row of a table that is also written to over HTTP or by Kafka producers, "+
	"so it would lose those that have arrived since its source was read. Nothing has been changed. To allow it, set the table property %s=true. "+
	"To empty the table, delete its rows over HTTP, or set Spark up as docs/engines.md says, since its TRUNCATE otherwise looks like an overwrite", allowOverwrite)

var errOverwriteOfPart = table.Invalidf("this statement replaces rows that were written over HTTP or by Kafka producers, and would lose any that have arrived "+
	"since its source was read. Nothing has been changed. To allow it, set the table property %s=true. "+
	"Or use UPDATE or MERGE, or delete and insert in two commits. PyIceberg's upsert looks like an overwrite, and in a keyed table an append does its job", allowOverwrite)

func allowsOverwrite(t *table.Snapshot) bool {
	return t.Root.Annotations.Properties[allowOverwrite] == "true"
}

func byDepot(_ table.Kind, name table.Name) bool { return !isCommit(name) }

// bringsRows reports whether a commit that drops files is known to be an overwrite, and not a delete.
// With no rows, PyIceberg's overwrite still has an append, and Spark's has writeKey if that is set.
func (y *try) bringsRows(change *rebase.Change) bool {
	return change.AddedRows() > 0 || y.has(func(v *snapshotMetadata) bool { return v.Summary["operation"] == "append" || v.Summary[writeKey] != "" })
}

// checkOverwrite refuses an overwrite that may take a depot's row which its source lacked, unless the table allows it.
func (y *try) checkOverwrite(ctx context.Context, t *table.Snapshot, view *publication, change *rebase.Change, removed table.RowSet) error {
	if !change.DropsFiles() || removed.IsEmpty() || allowsOverwrite(t) {
		return nil
	}
	// Without its two settings, Spark's overwrite that has no rows looks like a delete. For a part of a table, checkDrop judges both.
	takesAll, mayBeSparks := removed.Len() >= int64(view.nextRow())-view.Removed, y.last().isSparks() && !cacheIsOff(y.request)
	if mayOverwrite := y.bringsRows(change) || takesAll && mayBeSparks; !mayOverwrite {
		return nil
	}
	switch depots, err := y.mayBeDepots(ctx, t, view, removed); {
	case err != nil || !depots:
		return err
	case takesAll:
		return errOverwriteOfAll
	}
	return errOverwriteOfPart
}

// mayBeDepots reports whether any of some rows may have been written by a depot.
func (y *try) mayBeDepots(ctx context.Context, t *table.Snapshot, view *publication, rows table.RowSet) (bool, error) {
	manifest, err := y.cfg.Archive.Manifest(ctx, t.Root)
	if err != nil {
		return false, err
	}
	// The history may no longer reach back to the oldest rows, so this counts those that are known to be engines'.
	var engines int64
	_, end := rows.Bounds()
	found, err := y.findWrite(ctx, t, manifest.Trimmed, view.Version, end, func(kind table.Kind, w *table.Write, first table.RowID) bool {
		n := rows.Within(first, first+table.RowID(w.Rows)).Len()
		engines += n
		return n > 0 && byDepot(kind, w.Name)
	})
	return found || engines < rows.Len(), err
}

// checkSources refuses a commit from Java's client onto head that may have read other rows than its target has.
// It returns the id from which on rows are to be spared, because they arrived while the statement ran.
func (y *try) checkSources(ctx context.Context, t *table.Snapshot, head *publication, change *rebase.Change) (spareFrom table.RowID, err error) {
	overwrites := y.has((*snapshotMetadata).overwrites) || change.DropsFiles() && (change.Adds() || y.last().Summary[writeKey] != "")
	inserts, changesUnmatched := y.has((*snapshotMetadata).insertsUnmatched), y.has((*snapshotMetadata).changesUnmatched)
	if !overwrites && !inserts && !change.Removes() {
		return anyRow, nil
	}
	target, err := y.targetOf(ctx, t, head, change)
	switch {
	case err != nil:
		return 0, err
	case overwrites && target.Removed != head.Removed:
		return 0, table.ErrConflict
	case !overwrites && !inserts && !changesUnmatched:
		return anyRow, nil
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
		return 0, y.refuseForSource(ctx, t, head, adviceOnOverwrites)
	case overwrites:
		y.target = target
		return target.nextRow(), nil
	}
	return anyRow, nil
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
	// A session's own earlier statements come between its loads all the time, and are no reason for doubt.
	if changed, err := y.changedBetween(ctx, t, notes.earliestLoad(target.Version), target.Version, notes.isOthers); changed || err != nil {
		return changed, err
	}
	// With its cache on, Spark's threads share one loaded table. Another's commit then moves a statement's target after it has read.
	if pin, pinned := pinOf(y.request, t); pinned {
		first, _ := versionOf(pin.view)
		return y.changedBetween(ctx, t, max(first, notes.ofPin.rerunFrom(target.Version)), target.Version, func(table.Name) bool { return true })
	} else if hasLostPin(y.request, t) && !cacheIsOff(y.request) {
		return false, errPinLost
	}
	return false, nil
}

// checkDrop judges a commit from Java's client that only drops files. Of the rows that it would remove, it returns those that are to go.
func (y *try) checkDrop(ctx context.Context, t *table.Snapshot, head *publication, change *rebase.Change, removed table.RowSet) (table.RowSet, error) {
	if !change.DropsFiles() || change.Adds() || removed.IsEmpty() {
		return removed, nil
	}
	// A TRUNCATE, or a DELETE of whole files, is worked out on the head. It must take the rows from before it began, which with Spark's cache
	// on may be long after its load. But an overwrite whose query found no rows makes the very same requests, and must spare
	// the rows that it never read. So unless the cache is known to be off, neither lands if it would take a row that has arrived since its load.
	if loaded, err := y.loadedByStatement(ctx, t); err != nil {
		return removed, err
	} else if loaded != nil {
		return y.spareArrivals(ctx, t, loaded, head, removed)
	}
	from, counts, err := y.loadOfDrop(ctx, t, head)
	if err != nil {
		return removed, err
	}
	found, err := y.hasRowOf(ctx, t, removed, from, head.Version, func(_ table.Kind, name table.Name) bool { return counts(name) })
	if !found && err == nil && y.last().count("total-records") > 0 && y.last().isSparks() {
		found, err = y.hasUnscanned(ctx, t, removed, head.Version, func(table.Kind, table.Name) bool { return true })
	}
	if found {
		err = y.refuseForSource(ctx, t, head, adviceOnDrops)
	}
	return removed, err
}

// hasUnscanned reports whether a write that counts has added any of rows since the client's last scan, if it has made one. Spark's DELETE with a condition
// begins with a scan, so such rows are being dropped by an overwrite from an earlier read. The report may be on its way.
func (y *try) hasUnscanned(ctx context.Context, t *table.Snapshot, rows table.RowSet, head uint64, counts func(table.Kind, table.Name) bool) (bool, error) {
	const looks, pause = 8, 250 * time.Millisecond
	for look := 1; ; look++ {
		scanned, err := y.lastScan(ctx, t, head)
		if err != nil {
			return false, err
		}
		found, err := y.hasRowOf(ctx, t, rows, scanned, head, counts)
		if !found || err != nil || look == looks {
			return found, err
		}
		select {
		case <-time.After(pause):
		case <-ctx.Done():
			return false, ctx.Err()
		}
	}
}

// loadedByStatement returns the view that the request's pin names, if that was loaded after the statement began. Otherwise it is nil.
func (y *try) loadedByStatement(ctx context.Context, t *table.Snapshot) (*publication, error) {
	pin, pinned := pinOf(y.request, t)
	if !pinned || !cacheIsOff(y.request) || !y.last().isSparks() {
		return nil, nil
	}
	if state, err := y.stateOf(ctx, pin, t); err != nil || state.hasSeveralCommits() {
		return nil, err // The table has been kept after all.
	}
	if err := y.checkNotRestored(ctx, t, pin.view); err != nil {
		return nil, err
	}
	return y.view(ctx, t, pin.view)
}

// spareArrivals returns removed without the rows that have arrived since a load. An updated row has a new id too, but is no arrival.
func (y *try) spareArrivals(ctx context.Context, t *table.Snapshot, loaded, head *publication, removed table.RowSet) (table.RowSet, error) {
	updated, err := y.hasRowOf(ctx, t, removed, loaded.Version, head.Version, func(kind table.Kind, _ table.Name) bool { return kind == table.Update })
	if updated {
		err = errUpdatedMeanwhile
	}
	return removed.Within(0, loaded.nextRow()), err
}

// hasRowOf is findWrite for a write that counts and has added any of rows.
func (s *Server) hasRowOf(ctx context.Context, t *table.Snapshot, rows table.RowSet, after, through uint64, counts func(table.Kind, table.Name) bool) (bool, error) {
	_, end := rows.Bounds()
	return s.findWrite(ctx, t, after, through, end, func(kind table.Kind, w *table.Write, first table.RowID) bool {
		return counts(kind, w.Name) && !rows.Within(first, first+table.RowID(w.Rows)).IsEmpty()
	})
}

// loadOfDrop returns the first version that a statement which only drops files can have read, and which of the later writes it may have missed.
func (y *try) loadOfDrop(ctx context.Context, t *table.Snapshot, head *publication) (from uint64, missed func(table.Name) bool, _ error) {
	pin, pinned := pinOf(y.request, t)
	if hasLostPin(y.request, t) {
		return 0, nil, errPinLost
	} else if !pinned {
		notes, err := y.readNotes(ctx, t, 0, 0)
		return notes.earliestLoad(head.Version), notes.isOthers, err
	}
	notes, err := y.readNotes(ctx, t, pin.issued, math.MaxUint64)
	if err != nil {
		return 0, nil, err
	}
	first, _ := versionOf(pin.view)
	from = max(first, notes.ofPin.rerunFrom(head.Version))
	state, err := y.stateOf(ctx, pin, t)
	if state.hasSeveralCommits() && y.last().count("total-records") > 0 {
		// A cached table has seen the session's own commits, unless they were another thread's. That is doubted only if no row is to be left.
		return from, notes.isOthers, err
	}
	return from, func(table.Name) bool { return true }, err
}

func (y *try) refuseForSource(ctx context.Context, t *table.Snapshot, head *publication, advice string) error {
	if err := y.noteRefusal(ctx, t, head.Version); err != nil {
		return err
	}
	return fmt.Errorf("%w. %s", errUnknownSource, advice)
}

// changedBetween reports whether, after one version and up to another, rows were added or removed by a write whose name counts.
func (s *Server) changedBetween(ctx context.Context, t *table.Snapshot, after, through uint64, counts func(table.Name) bool) (bool, error) {
	return s.findWrite(ctx, t, after, through, anyRow, func(_ table.Kind, w *table.Write, _ table.RowID) bool { return counts(w.Name) })
}

// findWrite reports whether any write that changed rows is wanted, among the versions after one and up to another that begin below
// the row end. If it cannot look at all of those, it says so too. wanted also gets the kind of the write's version, and the id of its first row.
func (s *Server) findWrite(ctx context.Context, t *table.Snapshot, after, through uint64, end table.RowID,
	wanted func(table.Kind, *table.Write, table.RowID) bool,
) (bool, error) {
	if after >= through {
		return false, nil
	}
	snap, err := s.cfg.Catalog.ReadID(ctx, t.ID, after)
	if err != nil {
		return false, err
	}
	for r, err := range s.cfg.Archive.History(ctx, snap, after) {
		if errors.Is(err, table.ErrExpired) || r.Version > after+maxSearchedVersions {
			return true, nil
		} else if err != nil || r.Version > through || r.FirstRow >= end {
			return false, err
		}
		first := r.FirstRow
		for i := range r.Writes {
			w := &r.Writes[i]
			if changesRows(&r, w) && wanted(r.Kind, w, first) {
				return true, nil
			}
			first += table.RowID(w.Rows)
		}
	}
	return false, nil
}

// isCommit reports whether n names an engine's commit, or a part of one.
func isCommit(n table.Name) bool {
	return n.Kind == table.ByPart || strings.HasPrefix(n.Key, table.ProducerKey("", commitPrefix).Key)
}
