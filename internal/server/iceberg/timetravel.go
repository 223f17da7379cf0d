package iceberg

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"time"

	"github.com/turntable-db/turntable/internal/table"
)

// An engine that travels to a time takes the last entry of the snapshot log before it. But
// only versions that were loaded have an entry, and only for a while. The promise is that the
// engine gets the table exactly as it was in that millisecond, or an error.
// So wherever the table has changed since the entry before, or there is none, the log has a *gap*: the id of a
// snapshot that is not listed, or whose manifest list does not exist. DuckDB gets another log: see duckdb.go.

const (
	// beginningOfTime, in Unix microseconds, starts the gap that stands for dropped snapshots.
	beginningOfTime = 1000
	// gapList is the name that the user finds in the engine's error. It is where an engine's keys may look.
	gapList = "iceberg/no-snapshot-is-kept-for-this-time.avro"
	// gapKey marks a gap's summary.
	gapKey = "turntable.gap"
	// maxAhead is by how much a holder's clock may be ahead before the times of its versions are kept from engines.
	maxAhead = 30 * time.Second
)

// firstChange returns the snapshot.Changed for snap's head, if the snapshot before shows after. more says that it may not be the only change.
func (s *Server) firstChange(ctx context.Context, snap *table.Snapshot, after uint64) (first int64, more bool) {
	for r, err := range s.cfg.Archive.History(ctx, *snap, after) {
		if err == nil && r.Kind == table.Checkpoint {
			continue
		}
		if err != nil || first != 0 {
			return first, true
		}
		first = r.Time
	}
	return cmp.Or(first, snap.Head.Time), false
}

// gapBefore returns the time in Unix microseconds from which no snapshot shows the table, until the i-th does. It is 0 if there is no such time.
func (p *publication) gapBefore(i int) int64 {
	s := &p.Snapshots[i]
	from := s.GapFrom
	if i > 0 {
		from = cmp.Or(s.Changed, p.Snapshots[i-1].Time)
	}
	// The published chain is like any Iceberg table: a time leads to the last snapshot before it. But the table may have had rows for long before the first.
	if hadRows := i == 0 && from != 0 && !p.startsOnTime((s.Time-from)/1000); p.isPublished() && !hadRows {
		return 0
	}
	if from/1000 >= s.Time/1000 {
		return 0
	}
	return from
}

// gaps returns gapBefore in milliseconds, by the ids of the newest snapshot and its ancestors.
func (p *publication) gaps() map[int64]int64 {
	gaps := map[int64]int64{}
	for i, v := range p.Snapshots {
		if !v.Detached {
			gaps[v.ID] = p.gapBefore(i) / 1000
		}
		if p.followsDetached(i) {
			gaps[v.ID] = beginningOfTime / 1000
		}
	}
	return gaps
}

// addGap logs a gap from a time until s. Only one before the oldest snapshot may be listed. A busy table has one before
// each snapshot, and whatever opens all that are listed would fail on those.
func (m *tableMetadata) addGap(from int64, s *snapshot, listed bool) {
	entry := snapshotLogEntry{ID: s.ID + drawnIDs, Time: from / 1000}
	m.log(entry)
	if listed {
		m.Snapshots = append(m.Snapshots, snapshotMetadata{
			snapshotLogEntry: entry, SequenceNumber: s.Version - 1, SchemaID: s.schemaID(),
			ManifestList: m.Location + "/" + gapList,
			// It has no totals, from which an engine might answer count(*) without opening it.
			Summary: map[string]string{"operation": "overwrite", gapKey: "true"},
		})
	}
}

// latestTime returns the latest time, in Unix milliseconds, that r's client may be shown. Java's library does not commit after one that is
// over a minute ahead of its own clock, so for a writer the store's clock must agree. This node may be the very one that is fast.
func (s *Server) latestTime(r *http.Request) int64 {
	now := time.Now()
	if s.cfg.StoreClock != nil && forWriter(r) {
		if stores := s.cfg.StoreClock(); !stores.IsZero() && stores.Before(now) {
			now = stores
		}
	}
	return now.Add(maxAhead).UnixMilli()
}

// dropTimesAfter takes the times that a fast clock has given out of the log. Those versions
// may have landed at any moment since the entry before them, so a gap follows that at once.
func (m *tableMetadata) dropTimesAfter(latest int64) {
	m.LastUpdated = min(m.LastUpdated, latest)
	i := slices.IndexFunc(m.SnapshotLog, func(e snapshotLogEntry) bool { return e.Time > latest })
	if i < 0 {
		return
	}
	gap := snapshotLogEntry{ID: *m.CurrentSnapshotID + drawnIDs, Time: beginningOfTime / 1000}
	if i > 0 {
		gap.Time = m.SnapshotLog[i-1].Time + 1
	}
	m.log(gap)
}

// log ends the snapshot log with entry. It replaces entries that are no older, since
// engines differ in which of two equal times they take.
func (m *tableMetadata) log(entry snapshotLogEntry) {
	m.SnapshotLog = slices.DeleteFunc(m.SnapshotLog, func(e snapshotLogEntry) bool { return e.Time >= entry.Time })
	m.SnapshotLog = append(m.SnapshotLog, entry)
}
