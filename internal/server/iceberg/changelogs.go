package iceberg

import (
	"context"
	"fmt"
	"path"
	"slices"

	spec "github.com/apache/iceberg-go"

	"github.com/turntable-db/turntable/internal/sys/contain"
	"github.com/turntable-db/turntable/internal/table"
)

// Spark's changelog has the snapshots whose times lie between its bounds. A bound inside a gap (timetravel.go) would put all of
// the gap's changes on one side of it. Such a changelog must fail, but one that spans the gap must not.
//
// So Java's readers are shown each gap between two *brackets*, which are appends of no file. A bound inside the gap takes only one of them.
// Each bracket adds two manifests that do not exist: one that is said to drop a file, and the other bracket's, which it says to be empty.
// A changelog goes by the first description of a manifest that one of its snapshots has given, and those of empty ones come first.
// With both brackets it therefore opens neither, and with one it fails. Streams, incremental reads and writers' checks open no manifest that only drops files.
// Nor does a scan, which would find a bracket empty. So their lists have one more manifest, at which it fails.

const (
	noBoundFile = "no-changelog-can-start-or-end-exactly-at-this-time.avro"
	// About gapsPerList gaps share a manifest list. Java keeps a copy of it for each bracket, and a node stores maxListsAtOnce at a time.
	gapsPerList, maxListsAtOnce = 16, 16
)

func openingID(snapshot int64) int64 { return snapshot + drawnIDs/8*5 }
func closingID(snapshot int64) int64 { return snapshot + drawnIDs/8*6 }

// bracketGaps adds the brackets to m, which shows p and has the guards of streams.go.
func (s *Server) bracketGaps(ctx context.Context, m *tableMetadata, p *publication, now table.Epoch) error {
	gaps := p.gaps()
	ends := slices.DeleteFunc(slices.Clone(m.Snapshots), func(v snapshotMetadata) bool {
		mayChangeRows := v.addsRows() || v.Summary["operation"] == "delete" || v.Parent == nil
		return gaps[v.ID] == 0 || !mayChangeRows
	})
	lists, err := s.putBrackets(ctx, p.Table, now, ends)
	if err != nil {
		return err
	}
	for i, v := range slices.Backward(slices.Clone(m.Snapshots)) {
		if gaps[v.ID] != 0 && v.Summary["operation"] == "overwrite" { // Any changelog fails at its barrier.
			m.Snapshots[i-len(barrier)].Time = min(gaps[v.ID], m.Snapshots[i-len(barrier)].Time)
		}
		if lists[v.ID] == nil {
			continue
		}
		m.insertParent(i, closingID(v.ID), v.Time, "append", *lists[v.ID])
		if i > 0 && m.Snapshots[i-1].ID == insideID(v.ID) {
			i--
		}
		m.insertParent(i, openingID(v.ID), gaps[v.ID], "append", *lists[v.ID])
	}
	return nil
}

// putBrackets stores the manifest lists for the gaps before some snapshots, and returns their URLs by those snapshots' ids.
// The ids also decide where a list ends, so that only the first and the last differ from one publication to the next.
func (s *Server) putBrackets(ctx context.Context, id table.ID, now table.Epoch, ends []snapshotMetadata) (map[int64]*string, error) {
	g, ctx := contain.WithContext(ctx)
	g.SetLimit(maxListsAtOnce)
	lists := map[int64]*string{}
	endsList := func(v snapshotMetadata) bool { return table.Digest(fmt.Append(nil, v.ID))%gapsPerList == 0 }
	for len(ends) > 0 {
		n, url := slices.IndexFunc(ends, endsList)+1, new(string)
		if n == 0 {
			n = len(ends)
		}
		manifests := []spec.ManifestFile{s.unscannable(id, path.Base(gapList))}
		for _, v := range ends[:n] {
			lists[v.ID], manifests = url, append(manifests, s.bracketManifests(id, &v)...)
		}
		g.Go(func() (err error) {
			*url, err = s.putList(ctx, id, now, manifests)
			return err
		})
		ends = ends[n:]
	}
	return lists, g.Wait()
}

func (s *Server) bracketManifests(id table.ID, end *snapshotMetadata) []spec.ManifestFile {
	opening, closing := openingID(end.ID), closingID(end.ID)
	describe := func(of, by int64) *spec.ManifestBuilder { return s.bracketManifest(id, end, of, by) }
	return []spec.ManifestFile{
		describe(opening, closing).Build(), describe(closing, opening).Build(),
		describe(opening, opening).DeletedFiles(1).Build(), describe(closing, closing).DeletedFiles(1).Build(),
	}
}

// bracketManifest begins to describe the manifest of one bracket, as added by another snapshot or by itself.
func (s *Server) bracketManifest(id table.ID, end *snapshotMetadata, of, by int64) *spec.ManifestBuilder {
	return s.missingManifest(id, fmt.Sprintf("gap-%d.%s", of, noBoundFile), by, end.SequenceNumber)
}
