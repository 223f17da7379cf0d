package iceberg

import (
	"context"
	"slices"
	"sync"

	spec "github.com/apache/iceberg-go"

	"github.com/turntable-db/turntable/internal/table"
)

// A stream that starts from a time begins at the oldest snapshot that is no older, and its requests do not show that time. But one
// snapshot has all the rows of a gap (timetravel.go), so a start inside the gap would also give the rows from before it.
//
// Spark opens the snapshot at which a stream starts, and passes over any later `replace` without opening it. So Java's readers are shown two
// of those before such a snapshot. A start up to the gap's beginning finds the first, which adds nothing. A start inside the gap finds
// the second, whose manifest list does not exist.
//
// A writer's checks open the list of every `replace` after its first load. So there the second has a list, and what does not exist is the
// manifest in it. That is said to hold only files of earlier snapshots, which makes the checks skip it. A stream still opens it.

// noStartFile is the name that the user finds in the engine's error.
const noStartFile = "no-stream-can-start-exactly-at-this-time.avro"

func beforeID(snapshot int64) int64 { return snapshot + drawnIDs/4 }
func insideID(snapshot int64) int64 { return snapshot + drawnIDs/2 }

// guardTimes makes m, which shows p, safe for Java's streams. The client may commit onto the version loaded, or a later one.
func (s *Server) guardTimes(ctx context.Context, m *tableMetadata, p *publication, now table.Epoch, loaded uint64) error {
	m.countOnlyAppendedFiles()
	err := s.guardStarts(ctx, m, p, now, loaded)
	m.breakTies()
	return err
}

// breakTies is for jobs that take the snapshot with the latest time for the newest. That must be no guard, which comes before its gap's rows.
func (m *tableMetadata) breakTies() {
	for i := 1; i < len(m.Snapshots); i++ {
		v, later := &m.Snapshots[i], m.Snapshots[i+1:]
		switch {
		case m.Snapshots[i-1].ID != insideID(v.ID):
		case len(later) == 0: // Only the published chain ends so, and its times are not exact.
			for j := i - 1; j >= 0 && m.Snapshots[j].Time == v.Time; j-- {
				m.Snapshots[j].Time--
			}
		case later[0].Time != v.Time:
		case len(later) == 1 || later[1].Time > v.Time+1:
			v.Time++ // No search by time notices, since it stops at the child.
		}
	}
}

// countOnlyAppendedFiles is for Spark's asynchronous planner. From the snapshot at which a stream starts, that takes as many files
// as the summary says were added, whatever the operation. A base adds all the table's files anew.
func (m *tableMetadata) countOnlyAppendedFiles() {
	for _, v := range m.Snapshots {
		if v.Summary["operation"] != "append" {
			v.Summary["added-data-files"] = "0"
		}
	}
}

func (v *snapshotMetadata) addsRows() bool {
	return v.Summary["operation"] == "append" && v.count("added-records") > 0
}

// guardStarts adds the two snapshots for each gap.
func (s *Server) guardStarts(ctx context.Context, m *tableMetadata, p *publication, now table.Epoch, loaded uint64) (err error) {
	gaps := p.gaps()
	writersList := sync.OnceValues(func() (string, error) { return s.putStarts(ctx, p, now) })
	for i, v := range slices.Backward(slices.Clone(m.Snapshots)) {
		if gaps[v.ID] == 0 || !v.addsRows() || p.startsOnTime(v.Time-gaps[v.ID]) {
			continue
		}
		list := m.noStartList()
		if v.SequenceNumber > loaded {
			if list, err = writersList(); err != nil {
				return err
			}
		}
		// Java's library searches from the newest snapshot, and stops at one whose time equals the start. That must be v's child, or the guard.
		if i+1 < len(m.Snapshots) && m.Snapshots[i+1].Time == v.Time+1 {
			m.Snapshots[i].Time++
		}
		m.insertParent(i, insideID(v.ID), v.Time, list)
		m.insertParent(i, beforeID(v.ID), gaps[v.ID], v.ManifestList)
	}
	return nil
}

// guardOldest is guardStarts for the published chain's metadata file, whose only gap is before its oldest snapshot. Any engine may read
// that file, and one might travel by the snapshots' times in place of the log's. So these guards share no time with another snapshot.
func (m *tableMetadata) guardOldest(p *publication) {
	gaps := p.gaps()
	if i := slices.IndexFunc(m.Snapshots, func(v snapshotMetadata) bool { return gaps[v.ID] != 0 && v.addsRows() }); i >= 0 {
		v := m.Snapshots[i]
		m.insertParent(i, insideID(v.ID), v.Time-1, m.noStartList())
		m.insertParent(i, beforeID(v.ID), gaps[v.ID]-1, v.ManifestList)
	}
}

func (m *tableMetadata) noStartList() string { return m.Location + "/iceberg/" + noStartFile }

// insertParent puts a `replace` that adds no file between the i-th and its parent.
func (m *tableMetadata) insertParent(i int, id, time int64, list string) {
	parent := m.Snapshots[i]
	parent.ID, parent.Time, parent.ManifestList = id, time, list
	parent.Summary = map[string]string{"operation": "replace", "added-data-files": "0", gapKey: "true"}
	m.Snapshots[i].Parent = &id
	m.Snapshots = slices.Insert(m.Snapshots, i, parent)
}

// putStarts stores the list that a writer's second guards share. It is the same whatever a client has loaded, since each takes only its own manifest from it.
func (s *Server) putStarts(ctx context.Context, p *publication, now table.Epoch) (url string, _ error) {
	var manifests []spec.ManifestFile
	for _, v := range p.Snapshots {
		manifests = append(manifests, s.missingManifest(p.Table, noStartFile, insideID(v.ID), v.Version).ExistingFiles(1).ExistingRows(1).Build())
	}
	return s.putList(ctx, p.Table, now, manifests)
}
