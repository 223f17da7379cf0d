package iceberg

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/turntable-db/turntable/internal/table"
)

// An engine that travels to a time takes the last entry of the snapshot log before it. But
// only versions that were loaded have an entry, and only for a while. The promise is that the
// engine gets the table as it was between 60 s before that time and 10 s after, or an error.
// So wherever the entry before would be too old, or there is none, the log has a *gap*: a
// snapshot outside the chain of parents, whose manifest list does not exist. DuckDB gets another log: see duckdb.go.

const (
	// maxStaleness is for how long after the table changed a snapshot still stands for it.
	// The rest of the 60 s is left for the difference between clocks.
	maxStaleness = 50 * time.Second
	// beginningOfTime, in Unix microseconds, starts the gap that stands for dropped snapshots.
	beginningOfTime = 1000
	// gapList is the name that the user finds in the engine's error. It is where an engine's keys may look.
	gapList = "iceberg/no-snapshot-is-kept-for-this-time.avro"
	// gapKey marks a gap's summary.
	gapKey = "turntable.gap"
)

// gapFrom returns the snapshot.GapFrom for snap's head, if the snapshot before shows after.
func (s *Server) gapFrom(ctx context.Context, snap *table.Snapshot, after table.Head) (int64, error) {
	if after.Version == 0 && snap.Head.Rows < int64(snap.Head.NextRow) {
		// Before the first snapshot DuckDB finds an empty table. Whoever looks there for
		// removed rows would conclude that they never existed.
		return beginningOfTime, nil
	}
	if snap.Head.Time-after.Time <= maxStaleness.Microseconds() {
		return 0, nil // A polled table's loads need not read its history.
	}
	for r, err := range s.cfg.Archive.History(ctx, *snap, after.Version) {
		if errors.Is(err, table.ErrExpired) {
			return after.Time + maxStaleness.Microseconds(), nil
		} else if err != nil {
			return 0, err
		}
		from := r.Time + maxStaleness.Microseconds()
		if from/1000 >= snap.Head.Time/1000 {
			break
		}
		if r.Kind != table.Checkpoint {
			return from, nil
		}
	}
	return 0, nil
}

// addGap adds the gap before s.
func (m *tableMetadata) addGap(s *snapshot) {
	entry := snapshotLogEntry{ID: s.ID + drawnIDs, Time: s.GapFrom / 1000}
	m.log(entry)
	m.Snapshots = append(m.Snapshots, snapshotMetadata{
		snapshotLogEntry: entry, SequenceNumber: s.Version - 1, SchemaID: s.schemaID(),
		ManifestList: m.Location + "/" + gapList,
		// It has no totals, from which an engine might answer count(*) without opening it.
		Summary: map[string]string{"operation": "overwrite", gapKey: "true"},
	})
}

// log ends the snapshot log with entry. It replaces entries that are no older, since
// engines differ in which of two equal times they take.
func (m *tableMetadata) log(entry snapshotLogEntry) {
	m.SnapshotLog = slices.DeleteFunc(m.SnapshotLog, func(e snapshotLogEntry) bool { return e.Time >= entry.Time })
	m.SnapshotLog = append(m.SnapshotLog, entry)
}
