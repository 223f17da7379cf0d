package backup

import (
	"bytes"
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/table"
)

// logged is what the version log has of one table. See package versionlog.
type logged struct {
	first *table.Root // at version 0, if that is known
	// runs are its records without gaps, in order.
	runs []run
}

type run struct {
	restoredIn table.Epoch // as in table.Log
	records    []table.Record
}

// logReader gathers the parts of the log, which overlap.
type logReader struct {
	mu      sync.Mutex
	roots   map[table.ID]firstRoot
	records map[place]*table.Record // nil where two parts disagree
	seen    map[storedRecord]bool
	extents []extent
}

type storedRecord struct {
	table      table.ID
	restoredIn table.Epoch
	bytes      string
}

// firstRoot is the one from after the latest restore, which may have given the id of a table that it did not know to another.
type firstRoot struct {
	restoredIn table.Epoch
	stored     []byte
}

func newLogReader() *logReader {
	return &logReader{roots: map[table.ID]firstRoot{}, records: map[place]*table.Record{}, seen: map[storedRecord]bool{}}
}

type place struct {
	table table.ID
	progress
}

// readLog reads all of the log that may be newer than the sources. A part that is lost or damaged leaves a gap.
func (r *roller) readLog(ctx context.Context, objects map[table.ID]map[string]int64) (map[table.ID]logged, error) {
	newest := r.sources.newest()
	all := newLogReader()
	add := func(key string, log table.Log) {
		dealtWith := log.RestoredIn < newest.RestoredIn // by that restore
		if !dealtWith && !r.sources.forgot(log.RestoredIn, log.History, log.Through) {
			all.add(log)
			all.addExtent(key, log)
		}
	}
	if err := r.scanPacks(ctx, add); err != nil {
		return nil, err
	}
	r.hole, r.wholeUntil = r.describeHole(all.extents)
	reads, reading := errgroup.WithContext(ctx)
	for _, sizes := range objects {
		for key, size := range sizes {
			if _, ok := table.TailVersion(key); ok {
				r.goRead(reading, reads, size, func() error {
					log, err := archive.ReadLog(reading, r.store, key, 0, size)
					add(key, log)
					return err
				})
			}
		}
	}
	if err := reads.Wait(); err != nil {
		return nil, err
	}
	if err := r.readCreated(ctx, all); err != nil {
		return nil, err
	}
	all.dropLate(r.sources.lastLossyRestore())
	return all.byTable(), nil
}

// dropLate forgets what a history has logged of a table from the version on that a restore of it has replayed, once nodes have logged that.
// The restore found no record there, so these were stored after it, by a node that had slept, and were told to no one.
// That does not hold up to the restore of the epoch lossy, which may have gone without a part of the log.
func (l *logReader) dropLate(lossy table.Epoch) {
	type history struct {
		table      table.ID
		restoredIn table.Epoch
	}
	replayedFrom := map[history]uint64{}
	for at, record := range l.records {
		if record == nil || !replayedByRestore(record) {
			continue
		}
		if h := (history{at.table, restoredIn(record.Ticket.Incarnation)}); lossy <= h.restoredIn && h.restoredIn < at.restoredIn {
			replayedFrom[h] = min(cmp.Or(replayedFrom[h], at.version), at.version)
		}
	}
	maps.DeleteFunc(l.records, func(at place, _ *table.Record) bool {
		from, replayed := replayedFrom[history{at.table, at.restoredIn}]
		return replayed && at.version >= from
	})
}

// readCreated adds the first roots of the tables that have no version in the log, and are in no source.
func (r *roller) readCreated(ctx context.Context, all *logReader) error {
	known := map[table.ID]bool{}
	for id := range all.roots {
		known[id] = true
	}
	for _, t := range r.sources.newest().Tables {
		known[t.ID] = true
	}
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(packsAtOnce)
	for id, notes := range r.created {
		// Two notes mean that a rollback has undone a creation, and do not say which.
		if known[id] || len(notes) != 1 {
			continue
		}
		reads.Go(func() error {
			log, err := archive.ReadLog(ctx, r.store, notes[0].Key, 0, notes[0].Size)
			all.add(log)
			return err
		})
	}
	return reads.Wait()
}

func (l *logReader) add(log table.Log) {
	for _, e := range l.unseen(log) {
		record, err := table.Unmarshal(e.Record, table.RecordFromProto)
		if err != nil {
			continue
		}
		at := place{e.Table, progress{log.RestoredIn, record.Version}}
		l.mu.Lock()
		if earlier, known := l.records[at]; !known {
			l.records[at] = &record
		} else if earlier != nil && !sameRecord(earlier, &record) {
			l.records[at] = nil
		}
		l.mu.Unlock()
	}
}

// sameRecord goes by one encoding of both, since a record has more than one stored form.
func sameRecord(a, b *table.Record) bool {
	return bytes.Equal(table.Marshal(a.Proto()), table.Marshal(b.Proto()))
}

// unseen takes a part's first roots, and returns those of its records that no other part has had. Under load most are in several.
func (l *logReader) unseen(log table.Log) (entries []table.LogEntry) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, e := range log.Entries {
		if e.FirstRoot != nil {
			if log.RestoredIn >= l.roots[e.Table].restoredIn {
				l.roots[e.Table] = firstRoot{log.RestoredIn, e.FirstRoot}
			}
		} else if !l.seen[storedRecord{e.Table, log.RestoredIn, string(e.Record)}] {
			l.seen[storedRecord{e.Table, log.RestoredIn, string(e.Record)}], entries = true, append(entries, e)
		}
	}
	return entries
}

func (l *logReader) byTable() map[table.ID]logged {
	tables := map[table.ID]logged{}
	for id, first := range l.roots {
		if root, err := table.Unmarshal(first.stored, table.RootFromProto); err == nil {
			tables[id] = logged{first: &root}
		}
	}
	for _, at := range slices.SortedFunc(maps.Keys(l.records), func(a, b place) int { return a.compare(b.progress) }) {
		if l.records[at] == nil {
			continue
		}
		record := *l.records[at]
		t := tables[at.table]
		if n := len(t.runs); n == 0 || t.runs[n-1].restoredIn != at.restoredIn || !follows(&record, t.runs[n-1].head()) {
			t.runs = append(t.runs, run{restoredIn: at.restoredIn})
		}
		last := &t.runs[len(t.runs)-1]
		last.records = append(last.records, record)
		tables[at.table] = t
	}
	return tables
}

func (r *run) head() table.Head { return r.records[len(r.records)-1].Head() }

func follows(next *table.Record, parent table.Head) bool {
	want := *next
	want.Follow(parent)
	return want.Head() == next.Head() && want.FirstRow == next.FirstRow && !next.Ticket.Less(parent.Ticket)
}

// after returns the records that continue a history which ends at head, if the run is of that history.
// The catalog has had that head in the epoch known or a later one.
func (r *run) after(head table.Head, known table.Epoch) []table.Record {
	first, since := r.records[0].Version, restoredIn(r.records[0].Ticket.Incarnation)
	switch {
	case head.Version+1 < first || head.Version >= r.head().Version:
		return nil
	case head.Version >= first:
		if r.records[head.Version-first].Head() != head {
			return nil
		}
	case !follows(&r.records[0], head):
		return nil
	// Between two restores there is only one history. But a head from before a restore may have been abandoned by it.
	case head.Version > 0 && restoredIn(head.Ticket.Incarnation) != since && known < since:
		return nil
	}
	return r.records[head.Version+1-first:]
}

// replay returns the states that the log leads to from some others.
func (l *logged) replay(states []*state) (further []*state) {
	for _, s := range states {
		head, known := s.manifest.Head, epochOf(s.key)-min(epochOf(s.key), leadEpochs)
		if n := len(s.tail); n > 0 {
			head, known = s.tail[n-1].Head(), s.saved.Epoch
		}
		for _, r := range l.runs {
			known := known
			if first := &r.records[0]; first.Kind == table.Checkpoint && first.Change.Manifest == s.key && s.tail == nil {
				known = r.restoredIn // The run itself says that its history has this manifest.
			}
			if records := r.after(head, known); records != nil {
				next := *s
				next.logged = run{r.restoredIn, records}
				further = append(further, &next)
			}
		}
	}
	return further
}

// find returns the log's copy of a version, or none.
func (l *logged) find(head table.Head) []table.Record {
	for _, run := range l.runs {
		if first := run.records[0].Version; first <= head.Version && head.Version-first < uint64(len(run.records)) {
			if found := run.records[head.Version-first:][:1]; found[0].Head() == head {
				return found
			}
		}
	}
	return nil
}

// findGap notes a loss if the log has versions beyond t's, which it could not reach.
func (l *logged) findGap(t *rolled) {
	for _, r := range slices.Backward(l.runs) {
		for _, record := range slices.Backward(r.records) {
			at := progress{restoredIn(record.Ticket.Incarnation), record.Version}
			switch {
			case isRestore(record.Ticket.Incarnation) || at.compare(t.progress) <= 0:
			case record.Kind != table.Checkpoint:
				t.loseEnd("the version log goes up to version %d, but a part of it is lost or damaged, so the table ends at version %d", record.Version, t.reached)
				return
			case record.Change.Through > t.reached:
				t.loseEnd("the store has lost %s, which had the versions up to %d, so the table ends at version %d. Rows that were deleted in between are back",
					record.Change.Manifest, record.Change.Through, t.reached)
				return
			}
		}
	}
}
