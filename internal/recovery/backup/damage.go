package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

// leadEpochs is how far ahead maintenance names its objects, by default. A restore skips fewer epochs than that, so only
// a data file that is named so far after a restore is sure not to be of the history which that restore abandoned.
const leadEpochs = 8

const withoutHistory = "and a repeat of a write up to there may land again. Kafka consumers no longer get the rows up to there, " +
	"so read those over HTTP for any that is behind"

// damage is what a table's state lacks.
type damage struct {
	// losses are what nothing can make up for, in words for the operator.
	losses []string
	// needsRepair says that the state cannot be used as it is, whether or not it has losses.
	needsRepair bool
	// rebuilt says that its manifest is a stand-in.
	rebuilt bool
	// lostWrites is those of the tail whose bytes are gone or damaged.
	lostWrites map[table.File]bool
	// relisted says that a list of removed rows is lost, and has been made again as far as that can be done.
	relisted bool
	// narrowed is the lost objects of those runs of the dedup index that a repair makes again, as far as the history has their versions.
	narrowed []string
	// deletes, if set, is to be the table.Settlement.Removals of a keyed table.
	deletes []table.RemovalAt
	// strays is the data files that a repair writes anew, each without some erased rows. A footer does not tell all that a manifest
	// says of a file, and the inputs of a lost file were garbage, which a node that sleeps through the restore may yet delete.
	strays map[string]table.RowSet

	// needsLog says that it has lost a data file or history, which the version log may make up for.
	needsLog bool
	// These have the writes of lost data files. See lostfile.go.
	remakes []remake
	givenUp archive.GivenUp
	// lostArchived has those of them whose names a repair may forget, in order.
	lostArchived []lostWrite
	// lostNames says that it has rows whose writes' names are lost.
	lostNames bool
	// namelessUntil, unless it is zero, is at or after the landing of every such write. It is also set if the newest manifest is lost.
	namelessUntil time.Time
	// endsEarly says that it may have had later versions. lacksFrom, unless it is zero, is at or before the landing of every other write that it lacks.
	endsEarly bool
	lacksFrom time.Time
}

func (d *damage) lose(format string, args ...any) {
	d.losses = append(d.losses, fmt.Sprintf(format, args...))
}

// loseEnd is lose for versions after the table's last.
func (d *damage) loseEnd(format string, args ...any) {
	d.endsEarly = true
	d.lose(format, args...)
}

// findDamage gives t a manifest that lists only what the store has, and notes what that costs.
func (r *roller) findDamage(ctx context.Context, t *rolled, from *state) error {
	t.manifest, t.strays = t.manifest.Clone(), map[string]table.RowSet{}
	if from.rebuilt {
		if err := r.adoptFiles(ctx, t, r.lastBefore(t.stock, from.saved)); err != nil {
			return err
		}
		if err := r.adoptGraves(ctx, t); err != nil {
			return err
		}
	}
	if err := r.findLostHistory(ctx, t); err != nil {
		return err
	}
	for _, content := range table.Contents {
		of := t.manifest.Of(content)
		var files []table.DataFile
		for _, f := range of.Files {
			withCopies := f
			if f.Live != nil && t.lacks(f.Live.Object) {
				f.Live, t.needsRepair = nil, true
			}
			if sorted := f.LiveOrSelf().Sorted; sorted != nil && t.lacks(sorted.Object) {
				f.SetSorted(nil)
				t.needsRepair = true
			}
			if !t.lacks(f.Object) {
				if t.relisted {
					f.Live = nil // It lacks the rows that are back.
				}
				files = append(files, f)
				continue
			}
			found, err := r.copiesOf(ctx, t, &withCopies, content)
			if err != nil {
				return err
			}
			for _, c := range found.files {
				t.strays[c.Object] = found.erased
			}
			files, t.needsRepair, t.needsLog = append(files, found.files...), true, true
			if found.rows() >= f.Rows {
				continue
			}
			inPacks, err := r.accountFor(ctx, t, &f, content, found.files)
			if err != nil {
				return err
			}
			if n := f.Rows - found.rows() - inPacks; n > 0 {
				t.lose("the store has lost %s, and with it %d rows of the versions %d to %d", f.Object, n, f.First, f.Last)
			}
		}
		of.Files = files
	}
	if err := r.nameErasedLosers(ctx, t); err != nil {
		return err
	}
	// This is garbage collection's list, so a kind of object that nothing above has dealt with is not passed over in silence.
	rebuildable := t.manifest.Rebuildable()
	for _, object := range missing(t.manifest, t.stock) {
		if !rebuildable[object] {
			t.lose("the store has lost %s, and whatever needs it will fail", object)
		}
	}
	t.lostWrites = map[table.File]bool{}
	return r.findLostWrites(ctx, t, t.Tail)
}

// findLostHistory gives up the lists of removed rows and the history that can't be read.
func (r *roller) findLostHistory(ctx context.Context, t *rolled) error {
	m := t.manifest
	damaged, err := r.archive.DamagedManifests(ctx, m)
	if err != nil {
		return err
	}
	lost := slices.DeleteFunc(slices.Concat(missing(m, t.stock), damaged), func(key string) bool { return path.Ext(key) == ".parquet" })
	isLost := func(key string) bool { return slices.Contains(lost, key) }
	if err := r.mendHistory(ctx, t, isLost); err != nil {
		return err
	}
	names := namesIn(m)
	changed := m.GiveUpHistory(isLost)
	for _, content := range table.Contents {
		lists, err := r.archive.GiveUpRowLists(ctx, m, content)
		if err != nil {
			return err
		}
		if len(lists) > 0 {
			lost, t.relisted = append(lost, lists...), true
			t.lose("%s said which rows were removed. Those of large deletes, and of those that are no longer in the history, are back", strings.Join(lists, ", "))
		}
	}
	if graves, err := r.archive.GiveUpGraves(ctx, m); err != nil {
		return err
	} else if len(graves) > 0 {
		t.needsRepair = true
		t.lose("%s said which keys had been removed. An older row that comes late now brings such a key back", strings.Join(graves, ", "))
	}
	if t.relisted { // The numbers of rows in the history are no longer true.
		if t.Root.Schema.IsKeyed() {
			t.lose("a key that one of those deletes had taken may be back with an older row")
			if err := r.recallDeletes(ctx, t); err != nil {
				return err
			}
		}
		m.Unchunk()
		m.Trimmed, m.Segments[archive.History] = m.Through, nil
		m.GiveUpHistory(isLost)
	}
	var forgotten uint64
	if t.narrowed, forgotten, err = r.archive.NarrowLostRuns(ctx, m, isLost); err != nil {
		return err
	} else if forgotten != 0 {
		t.lose("both the dedup index and the history are damaged, so a repeat of a write up to version %d may land again", forgotten)
	}
	if t.lostNames = namesIn(m) < names; changed || t.relisted || len(t.narrowed) > 0 {
		slices.Sort(lost)
		t.needsRepair = true
		t.lose("the store has lost %s, or it is damaged. Its history now starts after version %d, "+withoutHistory,
			strings.Join(slices.Compact(lost), ", "), m.Trimmed)
	}
	if t.lostNames || t.rebuilt {
		t.namelessUntil = r.historyBegins(ctx, m)
	}
	return nil
}

// historyBegins returns a time at or after that of m's last trimmed version.
func (r *roller) historyBegins(ctx context.Context, m *archive.Manifest) time.Time {
	for first, err := range r.archive.Archived(ctx, m, m.Trimmed+1, m.Trimmed+1) {
		if err == nil {
			return time.UnixMicro(first.Time)
		}
	}
	return time.UnixMicro(m.Head.Time)
}

func namesIn(m *archive.Manifest) (n int64) {
	for _, run := range slices.Concat(m.Segments[archive.Keys], m.Segments[archive.Producers]) {
		n += run.Count
	}
	return n
}

// missing returns the objects of m that the store lacks.
func missing(m *archive.Manifest, s *stock) (lost []string) {
	for object := range m.Objects() {
		if s.lacks(object) {
			lost = append(lost, object)
		}
	}
	slices.Sort(lost)
	return slices.Compact(lost)
}

func rowsIn(files []table.DataFile) (n int64) {
	for i := range files {
		n += files[i].Rows
	}
	return n
}

func furthestFirst(a, b table.DataFile) int {
	return cmp.Or(cmp.Compare(a.FirstRow, b.FirstRow), cmp.Compare(b.EndRow(), a.EndRow()), cmp.Compare(b.Rows, a.Rows))
}

// tile returns some of files that do not overlap, in order. It prefers those that reach furthest.
func tile(files []table.DataFile) (tiles []table.DataFile) {
	slices.SortStableFunc(files, furthestFirst)
	for _, f := range files {
		if n := len(tiles); n == 0 || f.FirstRow >= tiles[n-1].EndRow() {
			tiles = append(tiles, f)
		}
	}
	return tiles
}

// fillGaps adds to tiles those of some files from before a restore that overlap none. A file of a history which a restore
// has abandoned has ids that were then given to other rows, and those are in a later file. So it goes from the latest back.
func fillGaps(tiles, earlier []table.DataFile) []table.DataFile {
	slices.SortFunc(earlier, func(a, b table.DataFile) int {
		return cmp.Or(cmp.Compare(epochOf(b.Object), epochOf(a.Object)), cmp.Compare(b.Rows, a.Rows))
	})
	for _, f := range earlier {
		i, _ := slices.BinarySearchFunc(tiles, f.FirstRow+1, func(tile table.DataFile, row table.RowID) int { return cmp.Compare(tile.EndRow(), row) })
		if i == len(tiles) || tiles[i].FirstRow >= f.EndRow() {
			tiles = slices.Insert(tiles, i, f)
		}
	}
	return tiles
}

func epochOf(key string) table.Epoch {
	epoch, _ := table.EpochOf(key)
	return epoch
}

// findLostWrites reads the writes in a part of t's tail.
func (r *roller) findLostWrites(ctx context.Context, t *rolled, tail []table.Record) error {
	var mu sync.Mutex
	group, ctx := errgroup.WithContext(ctx)
	for i := range tail {
		for _, w := range tail[i].Writes {
			if w.File.Length == 0 || r.scanned.hasSeen(w.File) || r.sources.hasChecked(w.File) {
				continue
			}
			r.goRead(ctx, group, w.File.Length, func() error {
				if lost, err := r.archive.IsLost(ctx, w.File); !lost {
					return err
				}
				mu.Lock()
				defer mu.Unlock()
				t.lostWrites[w.File] = true
				return nil
			})
		}
	}
	if err := group.Wait(); err != nil {
		return err
	}
	const maxNamed = 20
	named := 0
	for i := range tail {
		for _, w := range tail[i].Writes {
			if !t.lostWrites[w.File] {
				continue
			}
			if w.Rows+w.Rejects > 0 && !w.HasTombstones() {
				t.lacksWritesFrom(tail[i].Time)
			}
			switch t.needsRepair, named = true, named+1; {
			case w.Rows+w.Rejects == 0:
				t.lose("%s is lost or damaged, so the rows that version %d removed are back", w.File.Object, tail[i].Version)
			case w.HasTombstones():
				t.lose("%s is lost or damaged. The %d keys that version %d removed stay so, but a copy of the table is not told which", w.File.Object, w.Rows, tail[i].Version)
			case named <= maxNamed:
				t.lose("%s is lost or damaged, and with it the %d rows of the write %q in version %d", w.File.Object, w.Rows+w.Rejects, w.Name, tail[i].Version)
			}
		}
	}
	if named > maxNamed {
		t.lose("%d writes in all are lost in that way", named)
	}
	return nil
}

// standIn makes up for the lost manifest of a saved table, from the tail that follows it and the last one before it.
// That gives all but the history, and what the versions in between added and removed. See adoptFiles.
func (r *roller) standIn(s *stock, saved *table.Snapshot) *archive.Manifest {
	return r.lastBefore(s, saved).StandIn(saved)
}

// lastBefore returns the newest usable manifest before that of a saved table, or an empty one.
func (r *roller) lastBefore(s *stock, saved *table.Snapshot) *archive.Manifest {
	next, m, ancestry := &saved.Tail[0], &archive.Manifest{}, r.sources.ancestryOf(saved)
	for _, earlier := range s.manifests {
		if earlier.Through < saved.Root.Through && earlier.Through > m.Through && !next.Ticket.Less(earlier.Head.Ticket) &&
			ancestry.leadsTo(earlier.Head, next.Head()) && !slices.ContainsFunc(earlier.RowLists(), s.lacks) {
			m = earlier
		}
	}
	return m
}

// adoptFiles gives a stand-in the data files that the lost manifest must have listed. Each says which rows it has.
// earlier is the manifest that the stand-in was made from.
func (r *roller) adoptFiles(ctx context.Context, t *rolled, earlier *archive.Manifest) error {
	t.needsRepair, t.rebuilt = true, true
	t.lose("the store has lost %s, or it is damaged. The rows are taken from the data files, but its history now starts after version %d, "+
		withoutHistory, t.Root.Manifest, t.manifest.Through)
	found, err := r.unlisted(ctx, t, t.manifest)
	if err != nil {
		return err
	}
	for _, content := range table.Contents {
		of := t.manifest.Of(content)
		files := slices.DeleteFunc(of.Files, func(f table.DataFile) bool { return t.lacks(f.Object) })
		gone, vague, err := r.goneBy(ctx, t, earlier, content)
		if err != nil {
			return err
		}
		removed, err := r.removedSince(ctx, t, earlier, content)
		if err != nil {
			return err
		}
		was := earlier.Of(content).Head
		undeleted := was.Rows + of.Head.NextRow.Earlier().Len() - was.NextRow.Earlier().Len()
		// More ids than the table has lost rows can't all be of these versions.
		if removed = removed.Without(gone); removed.Len() <= undeleted-of.Head.Rows {
			gone, undeleted = gone.Or(removed), undeleted-removed.Len()
		}
		whole := map[string]table.DataFile{}
		for _, f := range slices.Concat(files, found) {
			whole[f.Object] = f
		}
		var doubtful []table.DataFile
		for _, f := range found {
			wanted := table.RowRange(f.FirstRow, f.EndRow()).Without(gone)
			if f.Last > t.manifest.Through || f.FirstRow.Content() != content || f.EndRow() > of.Head.NextRow || wanted.IsEmpty() {
				continue
			}
			t.strays[f.Object] = table.RowSet{}
			if r.mayBeAbandoned(t, f.Object) {
				doubtful = append(doubtful, span(f, wanted))
			} else {
				files = append(files, span(f, wanted))
			}
		}
		of.Files = fillGaps(cover(files), doubtful)
		stored, live, err := r.takeSpans(ctx, t, of, whole, gone)
		if err != nil {
			return err
		}
		for _, f := range earlier.Of(content).Files {
			if content == table.OfRows && t.lacks(f.Object) {
				t.giveUpTrimmed(&f, of.Files)
			}
		}
		live -= t.surplusIn(vague, of.Files, stored)
		// It is known how many other rows were deleted since the earlier manifest, but not which. So one that is back
		// cancels one that is lost in the table's count, and the rows that no file has are counted by themselves.
		absent, deleted := undeleted-live, undeleted-of.Head.Rows
		if deleted > absent {
			t.lose("at least %d rows that had been deleted are back", deleted-absent)
		}
		if absent > 0 {
			t.lacksWritesFrom(earlier.Head.Time)
		}
		if absent > deleted {
			t.lose("at least %d rows are in no data file, and rows that had been deleted may be back", absent-deleted)
		} else if absent > 0 {
			t.lose("%d rows are in no data file. They are lost, unless they are among the %d that were deleted after version %d. "+
				"For each that is lost, one of those is back", absent, deleted, earlier.Through)
		}
	}
	return nil
}

// liveRows counts the rows in m's files that it does not list as removed, and returns the ids of all rows in them.
func (r *roller) liveRows(ctx context.Context, m *archive.Manifest) (live int64, stored table.RowSet, _ error) {
	var all table.RowSetBuilder
	for i := range m.Files {
		ids, err := r.scanner.RowIDs(ctx, &m.Files[i])
		if err != nil {
			return 0, stored, err
		}
		all.AddSet(ids)
	}
	stored = all.Finish()
	live, err := r.countLive(ctx, m, stored)
	return live, stored, err
}

// countLive counts those of some rows that m does not list as removed.
func (r *roller) countLive(ctx context.Context, m *archive.Manifest, stored table.RowSet) (int64, error) {
	removed, err := r.archive.RemovedAt(ctx, m, m.Head.Version+1)
	live := stored.Len()
	for _, set := range removed {
		live -= set.And(stored).Len()
	}
	return live, err
}

// unlisted describes the data files of t that none of some manifests lists.
func (r *roller) unlisted(ctx context.Context, t *rolled, manifests ...*archive.Manifest) (files []table.DataFile, _ error) {
	listed := map[string]bool{}
	for _, m := range manifests {
		for object := range m.Objects() {
			listed[object] = true
		}
	}
	for _, key := range slices.Sorted(maps.Keys(t.objects)) {
		if _, ours := table.EpochOf(key); !ours || listed[key] || path.Base(path.Dir(key)) != table.DataFolder {
			continue
		}
		var failed error
		f, err := rows.Describe(t.objects[key], func(offset, length int64) (b []byte, _ error) {
			b, failed = store.ReadTwice(ctx, r.store, key, offset, length)
			return b, failed
		})
		if failed != nil && !errors.Is(failed, store.ErrDamaged) {
			return nil, failed
		}
		if f.Object = key; err == nil {
			files = append(files, f)
		}
	}
	return files, nil
}

// mayBeAbandoned reports whether a data file may be of a history that an earlier restore has abandoned.
func (r *roller) mayBeAbandoned(t *rolled, key string) bool {
	restored := r.lastRestore(t)
	return restored > 0 && epochOf(key) < restored+leadEpochs
}

// lastRestore returns the epoch of the last restore that is known to have come before this one, or 0.
func (r *roller) lastRestore(t *rolled) table.Epoch {
	return max(r.sources.newest().RestoredIn, restoredIn(t.Head.Ticket.Incarnation))
}

// findAbandoned looks for signs of versions that clients were told of, and that t lacks.
func (r *roller) findAbandoned(ctx context.Context, t *rolled) error {
	for _, saved := range t.saved {
		if forks, err := r.forks(ctx, t, saved); err != nil {
			return err
		} else if forks {
			t.lose("a backup has versions up to %d which an earlier restore left out. Nodes have since given their numbers to others, which are kept", saved.Head.Version)
			t.lacksWritesFrom(unknownTime)
		}
	}
	if err := r.findFork(ctx, t); err != nil {
		return err
	}
	own, _ := table.EpochOf(t.Root.Manifest)
	known := slices.Collect(maps.Values(t.manifests))
	for _, key := range t.unreadable {
		// Unless a backup names it or its successor, only its epoch tells whether it came later.
		if epoch, _ := table.EpochOf(key); epoch >= own && key != t.Root.Manifest && !r.knowsAllOf(t) &&
			!slices.Contains(slices.Collect(t.manifest.Objects()), key) {
			t.loseEnd("%s is damaged, and may have had versions after %d", key, t.reached)
		}
	}
	files, err := r.unlisted(ctx, t, known...)
	for _, f := range files {
		if f.Last > t.reached && !r.mayBeAbandoned(t, f.Object) {
			t.loseEnd("%s has rows of the versions %d to %d, but no manifest lists it, and the table ends at version %d", f.Object, f.First, f.Last, t.reached)
			if made := epochOf(f.Object); (made - min(made, leadEpochs)).ClosedAt(r.scanned.collected) { // and so older than any hole in the log
				t.lacksWritesFrom(t.Head.Time)
			}
		}
	}
	// Only a table with a loss can need these, and then they are set aside before they are deleted.
	if len(t.losses) > 0 && len(t.unfinished) > 0 {
		t.lose("%s is passed over, as the work of a restore that was cut short. If that restore did finish, the store has lost rollback markers",
			slices.Max(t.unfinished))
	}
	return err
}

// knowsAllOf reports whether the catalog that is being overwritten is up to date, and has t.
func (r *roller) knowsAllOf(t *rolled) bool {
	return r.sources.upToDate() && !slices.Contains(r.sources.present.Unreadable, t.id)
}

// forks reports whether the last thing that a client did in a saved table is not in t's history.
func (r *roller) forks(ctx context.Context, t *rolled, saved *table.Snapshot) (bool, error) {
	if restoredIn(saved.Head.Ticket.Incarnation) == restoredIn(t.Head.Ticket.Incarnation) {
		return false, nil
	}
	for _, last := range slices.Backward(saved.Tail) {
		if last.Kind == table.Checkpoint || isRestore(last.Ticket.Incarnation) {
			continue
		}
		if last.Version <= t.manifest.Trimmed {
			return false, nil
		}
		for record, err := range r.history(ctx, t, last.Version-1) {
			return record.Ticket != last.Ticket, err
		}
		return true, nil
	}
	// That was before a node's checkpoint, whose manifest this store may never have had. Up to
	// there t has the same history, unless it ends sooner or a later restore has come in between.
	through := saved.Root.Through
	i := slices.IndexFunc(saved.Tail, func(r table.Record) bool { return r.Change.Manifest == saved.Root.Manifest })
	if through <= t.manifest.Trimmed || i < 0 || isRestore(saved.Tail[i].Ticket.Incarnation) {
		return false, nil
	}
	for record, err := range r.history(ctx, t, through-1) {
		return restoredIn(record.Ticket.Incarnation) > restoredIn(saved.Tail[i].Ticket.Incarnation), err
	}
	return through > t.reached, nil
}

// accountedFor reports whether a note of a change or a delete, which was begun when its table
// was at the version seen, can be passed over without a look at the history.
func (r *roller) accountedFor(t *rolled, key string, seen uint64) bool {
	epoch, ours := table.EpochOf(key)
	switch {
	case !ours || epoch < r.lastRestore(t): // That restore has dealt with it.
		return true
	case seen < t.manifest.Trimmed:
		return true
	}
	// It had landed or failed by the time that the newest source was taken.
	newest := r.sources.newest()
	i := slices.IndexFunc(newest.Tables, func(saved table.Snapshot) bool { return saved.ID == t.id })
	return r.sources.settled && i >= 0 && seen < min(newest.Tables[i].Head.Version, t.reached)
}
