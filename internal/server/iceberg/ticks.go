package iceberg

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"path"
	"slices"
	"strings"

	spec "github.com/apache/iceberg-go"

	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/sys/contain"
	"github.com/turntable-db/turntable/internal/table"
)

// A changelog with both bounds inside one gap has neither bracket (changelogs.go). If no snapshot's time lies between them, Spark
// opens no file, and finds it empty. So each change inside a gap gets a *tick*: a snapshot of its time that adds nothing, and
// at which a changelog fails unless it has both brackets.
//
// Ticks cost every stream a request each. But before Spark loads a table for its changelog, it asks for a table called
// "changes" inside that one. A node notes that, and only that token's loads of the next epoch or two get ticks.

const (
	// The last tickedVersions get a tick each. Before those, ticks lie apart by at most their age divided by ticksPerAge.
	tickedVersions, ticksPerAge = 256, 8
	// ticksPerList bounds the copies that Java keeps of each one's manifest.
	ticksPerList = 64
)

// tickID leaves room for those of the two guards around it. No other id is in this range.
func tickID(time int64) int64 { return drawnIDs/8*7 + 3*time }

func changelogNote(ctx context.Context, id table.ID, e table.Epoch) string {
	return fmt.Sprintf("%s%d-changelog-%x", table.IcebergPrefix(id), e, table.Digest([]byte(callerOf(ctx).Name)))
}

// noteChangelog notes r, which asks for a table that there cannot be, if it is how Spark begins a changelog.
func (s *Server) noteChangelog(r *http.Request) error {
	if !strings.EqualFold(r.PathValue("table"), "changes") || table.CheckName(TableName(r)) != nil {
		return nil
	}
	ctx := r.Context()
	t, err := s.cfg.Catalog.Read(ctx, TableName(r), noTail)
	if err != nil {
		return err
	}
	return errors.Join(s.note(ctx, changelogNote(ctx, t.ID, t.Epoch)), s.note(ctx, changelogNote(ctx, t.ID, t.Epoch+1)))
}

// addTicks adds them to m, which shows p and has its brackets, if the caller may be about to read a changelog.
func (s *Server) addTicks(ctx context.Context, m *tableMetadata, p *publication, now table.Epoch) error {
	gaps := p.gaps()
	if !slices.ContainsFunc(p.Snapshots, func(v snapshot) bool { return gaps[v.ID] != 0 }) {
		return nil
	}
	if _, err := s.cfg.Store.Get(ctx, changelogNote(ctx, p.Table, now), 0, -1); errors.Is(err, store.ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	times, err := s.tickTimes(ctx, p)
	if err != nil {
		return err
	}
	puts, ctx := contain.WithContext(ctx)
	puts.SetLimit(maxListsAtOnce)
	lists := map[int64]*string{}
	for _, end := range slices.Clone(m.Snapshots) {
		if gaps[end.ID] == 0 {
			continue
		}
		inside := slices.DeleteFunc(slices.Clone(times), func(t int64) bool { return t <= gaps[end.ID] || t >= end.Time })
		for ticks := range slices.Chunk(m.insertTicks(&end, inside), ticksPerList) {
			url, manifests := new(string), []spec.ManifestFile{s.unscannable(p.Table, path.Base(gapList))}
			for _, id := range ticks {
				lists[id], manifests = url, append(manifests, s.bracketManifest(p.Table, &end, openingID(end.ID), id).DeletedFiles(1).Build())
			}
			puts.Go(func() (err error) {
				*url, err = s.putList(ctx, p.Table, now, manifests)
				return err
			})
		}
	}
	err = puts.Wait()
	for i, v := range m.Snapshots {
		if url := lists[v.ID]; url != nil {
			m.Snapshots[i].ManifestList = *url
		}
	}
	return err
}

// insertTicks puts one for each time into the gap before a snapshot, and returns their ids. They have no manifest lists yet.
func (m *tableMetadata) insertTicks(end *snapshotMetadata, times []int64) (ids []int64) {
	index := func(id int64) int {
		return slices.IndexFunc(m.Snapshots, func(v snapshotMetadata) bool { return v.ID == id })
	}
	first, operation := index(openingID(end.ID)), "append"
	if end.Summary["operation"] == "overwrite" {
		first, operation = index(end.ID)-len(barrier), barrier[0]
	}
	if first < 0 {
		return nil // The gap has changed no row.
	}
	// A stream that starts just before a tick, or at its very time, must still find a guard: see streams.go.
	guarded := index(insideID(end.ID)) >= 0
	guard := func(id, time int64) {
		if guarded {
			m.insertParent(first+1, id, time, "replace", m.noStartList())
		}
	}
	for _, t := range slices.Backward(times) {
		guard(tickID(t)+1, t)
		m.insertParent(first+1, tickID(t), t, operation, "")
		guard(tickID(t)-1, t)
		ids = append(ids, tickID(t))
	}
	return ids
}

// tickTimes returns them in milliseconds, oldest first.
func (s *Server) tickTimes(ctx context.Context, p *publication) (times []int64, _ error) {
	after := p.Version - min(p.Version, tickedVersions)
	snap, err := s.cfg.Catalog.ReadID(ctx, p.Table, after)
	if err != nil {
		return nil, err
	}
	manifest, err := s.cfg.Archive.Manifest(ctx, snap.Root)
	if err != nil {
		return nil, err
	}
	after = max(after, manifest.Trimmed)
	newest := p.Time / 1000
	known := newest
	for r, err := range s.cfg.Archive.History(ctx, snap, after) {
		if err != nil {
			return nil, err
		} else if r.Version > p.Version {
			break
		}
		if known = min(known, r.Time/1000); r.Rows()+r.Removed() > 0 {
			times = append(times, r.Time/1000)
		}
	}
	for t := known; after > 0 && t > 0; t -= max((newest-t)/ticksPerAge, 1) {
		times = append(times, t)
	}
	slices.Sort(times)
	return slices.Compact(times), nil
}
