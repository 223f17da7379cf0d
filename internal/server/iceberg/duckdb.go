package iceberg

import (
	"math"
	"net/http"
	"slices"
	"strings"
)

// DuckDB reads a table as of the start of its transaction, by looking that time up in the snapshot log, just as it
// does when it travels to a time. A node cannot tell which of the two a load is for, and the client's clock may be slow by
// any amount. So no time may lead to an earlier snapshot, and time travel to a time before the newest must fail.
//
// DuckDB itself tells them apart: time travel takes the columns of the snapshot that it finds, and a plain read takes
// the current ones. So until the newest snapshot, DuckDB's log has a *stand-in*: that snapshot again, with a schema that
// does not exist. A plain read gets the newest rows from it, and time travel fails.

// noSuchSchema is the stand-in's.
const noSuchSchema = math.MaxInt32

func fromDuckDB(r *http.Request) bool {
	return strings.Contains(strings.ToLower(r.UserAgent()), "duckdb")
}

// logForDuckDB replaces the snapshot log of m, which shows p.
func (m *tableMetadata) logForDuckDB(p *publication) {
	const beginning = beginningOfTime / 1000
	m.LastUpdated, m.SnapshotLog = beginning, []snapshotLogEntry{}
	if len(p.Snapshots) == 0 {
		return
	}
	m.Snapshots = slices.DeleteFunc(m.Snapshots, func(s snapshotMetadata) bool { return s.Summary[gapKey] != "" })
	newest := m.Snapshots[len(m.Snapshots)-1]
	standIn := newest
	standIn.ID, standIn.SchemaID = *m.CurrentSnapshotID+drawnIDs, noSuchSchema
	m.Snapshots = slices.Insert(m.Snapshots, 0, standIn)

	m.log(snapshotLogEntry{ID: standIn.ID, Time: beginning})
	m.log(snapshotLogEntry{ID: *m.CurrentSnapshotID, Time: p.Snapshots[len(p.Snapshots)-1].Time / 1000})
}
