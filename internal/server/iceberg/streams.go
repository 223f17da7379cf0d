package iceberg

import (
	"bytes"
	"context"
	"slices"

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

const (
	// noStartFile is the name that the user finds in the engine's error.
	noStartFile = "no-stream-can-start-exactly-at-this-time.avro"
	// startsInfix marks the list that all such snapshots of a publication share.
	startsInfix = ".starts"
)

// guardStarts adds those snapshots to m, which shows p. The client may commit onto the version loaded, or a later one.
func (s *Server) guardStarts(ctx context.Context, m *tableMetadata, p *publication, loaded uint64) error {
	gaps := map[int64]int64{}
	for i, v := range p.Snapshots {
		gaps[v.ID] = p.gapBefore(i) / 1000
	}
	list, checked := p.Stem+startsInfix+listSuffix, false
	for i, v := range slices.Backward(slices.Clone(m.Snapshots)) {
		if gaps[v.ID] == 0 || v.Summary["operation"] != "append" || v.count("added-records") == 0 || p.startsOnTime(v.Time-gaps[v.ID]) {
			continue
		}
		before := v
		before.ID, before.Time = v.ID+drawnIDs/4, gaps[v.ID]
		before.Summary = map[string]string{"operation": "replace", gapKey: "true"}
		inside := before
		inside.ID, inside.Time, inside.Parent, inside.ManifestList = insideID(v.ID), v.Time, &before.ID, m.Location+"/iceberg/"+noStartFile
		if v.SequenceNumber > loaded {
			inside.ManifestList, checked = s.url(list), true
		}
		// Java's library searches from the newest snapshot, and stops at one whose time equals the start. That must be v's child, or the guard.
		if i+1 < len(m.Snapshots) && m.Snapshots[i+1].Time == v.Time+1 {
			m.Snapshots[i].Time++
		}
		m.Snapshots[i].Parent = &inside.ID
		m.Snapshots = slices.Insert(m.Snapshots, i, before, inside)
	}
	if !checked {
		return nil
	}
	return s.putStarts(ctx, list, p)
}

func insideID(snapshot int64) int64 { return snapshot + drawnIDs/2 }

// putStarts stores that list. It is the same whatever a client has loaded, since each snapshot takes only its own manifest from it.
func (s *Server) putStarts(ctx context.Context, key string, p *publication) error {
	var manifests []spec.ManifestFile
	for _, v := range p.Snapshots {
		sequence := int64(v.Version)
		manifests = append(manifests, spec.NewManifestFile(formatVersion, s.url(table.IcebergPrefix(p.Table)+noStartFile), 1, 0, insideID(v.ID)).
			SequenceNum(sequence, sequence).ExistingFiles(1).ExistingRows(1).Build())
	}
	var list bytes.Buffer
	if err := spec.WriteManifestList(formatVersion, &list, 0, nil, new(int64(p.Version)), 0, manifests); err != nil {
		return err
	}
	return s.putOnce(ctx, key, list.Bytes())
}
