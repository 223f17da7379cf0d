package iceberg

import "slices"

// A stream that starts from a time begins at the oldest snapshot that is no older, and its requests do not show that time. But one
// snapshot has all the rows of a gap (timetravel.go), so a start inside the gap would also give the rows from before it.
//
// Spark opens the snapshot at which a stream starts, and passes over any later `replace` without opening it. So Java's readers are shown two
// of those before such a snapshot. A start up to the gap's beginning finds the first, which adds nothing. A start inside the gap finds
// the second, whose manifest list does not exist. A writer's checks open every `replace` after its first load, so one with a pin is shown only those up to that.

// noStartList is the name that the user finds in the engine's error.
const noStartList = "iceberg/no-stream-can-start-exactly-at-this-time.avro"

// guardStarts adds those snapshots to m, which shows p, up to a version.
func (m *tableMetadata) guardStarts(p *publication, through uint64) {
	gaps := map[int64]int64{}
	for i, v := range p.Snapshots {
		gaps[v.ID] = p.gapBefore(i) / 1000
	}
	for i, v := range slices.Backward(slices.Clone(m.Snapshots)) {
		if gaps[v.ID] == 0 || v.SequenceNumber > through || v.Summary["operation"] != "append" || v.count("added-records") == 0 {
			continue
		}
		before := v
		before.ID, before.Time = v.ID+drawnIDs/4, gaps[v.ID]
		before.Summary = map[string]string{"operation": "replace", gapKey: "true"}
		inside := before
		inside.ID, inside.Time, inside.Parent, inside.ManifestList = v.ID+drawnIDs/2, v.Time, &before.ID, m.Location+"/"+noStartList
		m.Snapshots[i].Parent = &inside.ID
		m.Snapshots = slices.Insert(m.Snapshots, i, before, inside)
	}
}
