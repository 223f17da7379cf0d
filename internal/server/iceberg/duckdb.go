package iceberg

import (
	"cmp"
	"math"
	"net/http"
	"slices"
	"strings"
	"time"
)

// DuckDB reads a table as of the start of its transaction, by looking that time up in the snapshot log, just as it
// does when it travels to a time. A node cannot tell which of the two a load is for. A plain read needs the table as it was
// then or later, and time travel needs it exactly as it was, or an error.
//
// DuckDB itself tells them apart: time travel takes the columns of the snapshot that it finds, and a plain read takes
// the current ones. So wherever no snapshot shows exactly what the table was, DuckDB's log has a *stand-in*: the newest
// snapshot again, with a schema that does not exist. A plain read gets the newest rows from it, and time travel fails.

const (
	// duckDBLead is how far back even historyBase offers only the newest rows, so that a client whose clock is a little slow gets them too.
	duckDBLead = 20 * time.Second
	// noSuchSchema is the stand-in's.
	noSuchSchema = math.MaxInt32
)

func fromDuckDB(r *http.Request) bool {
	return strings.Contains(strings.ToLower(r.UserAgent()), "duckdb")
}

// pastUntil returns the last time at which r's client may find an earlier snapshot. A plain read by a slow clock looks like
// travel to that time, and must get the newest rows. So only the base URI for history has any such time.
func pastUntil(r *http.Request) time.Time {
	if strings.HasPrefix(r.URL.Path, historyBase+"/") {
		return time.Now().Add(-duckDBLead)
	}
	return time.Time{}
}

// logForDuckDB replaces the snapshot log of m, which shows p. No snapshot but the newest stands for a time after pastUntil.
func (m *tableMetadata) logForDuckDB(p *publication, pastUntil time.Time) {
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
	var landed int64
	for i, v := range p.Snapshots {
		if i > 0 && v.Version > p.Snapshots[i-1].Version {
			m.log(snapshotLogEntry{ID: standIn.ID, Time: cmp.Or(v.Changed/1000, landed)})
		}
		landed = v.Time / 1000
		m.log(snapshotLogEntry{ID: v.ID, Time: landed})
	}
	m.log(snapshotLogEntry{ID: standIn.ID, Time: min(max(pastUntil.UnixMilli(), beginning), landed)})
	m.log(snapshotLogEntry{ID: *m.CurrentSnapshotID, Time: landed})
}
