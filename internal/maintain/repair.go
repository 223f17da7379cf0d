package maintain

import (
	"context"
	"slices"
	"time"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/table"
)

// A lost or damaged run of the dedup index is rebuilt by the node that found it so, which is
// usually the table's holder and not its owner. The repair is a compaction of that one run, with
// the history as its input, and a checkpoint brings it in like any other.

// maxRepairs keeps a batch short enough to be committed before its epoch closes.
const maxRepairs = 64

// Repair tells of a table in which a read has found a run damaged. It does not block.
func (m *Maintainer) Repair(id table.ID) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.table(id).damaged = true
}

// startRepair must be called with mu held.
func (m *Maintainer) startRepair(ctx context.Context, t *tableState, now time.Time) {
	if t.repairs.state == idle && !t.repairs.backoff.until.After(now) {
		lost := t.lostDerived
		t.damaged, t.lostDerived, t.repairs.state = false, nil, running
		m.start(func() { m.repair(ctx, t, lost) })
	}
}

func (m *Maintainer) repair(ctx context.Context, t *tableState, lostDerived []string) {
	var (
		batch, work []*compaction
		snap        table.Snapshot
		manifest    *archive.Manifest
	)
	// After a failure the next read of the run asks again.
	m.try("repair", t.id, func() (err error) {
		if snap, err = m.Catalog.ReadID(ctx, t.id, catalog.NoTail); err != nil {
			return err
		}
		if manifest, err = m.Archive.Manifest(ctx, snap.Root); err != nil {
			return err
		}
		if batch = m.repairs(manifest); batch != nil {
			m.Log.Warn("rebuilding runs of a table's dedup index from its history", "table", snap.Root.Name, "runs", len(batch))
		}
		if work = slices.Concat(batch, m.dropsOf(manifest, lostDerived)); len(work) == 0 { // Writes may be waiting for a repair.
			work = m.signings(ctx, manifest, snap.Root.Manifest)
		}
		return nil
	})
	m.runLane(ctx, t, &t.repairs, &snap, work, m.repairSlots)
	if batch != nil { // What has taken those runs may have taken others, which no write has needed yet.
		m.probeRuns(ctx, t.id, manifest, func(string) bool { return true })
	}
}

// probeRuns reads a little of each run in a suspect object, so that it is rebuilt if it is lost.
func (m *Maintainer) probeRuns(ctx context.Context, id table.ID, manifest *archive.Manifest, suspect func(object string) bool) {
	for _, p := range slices.Concat(manifest.Segments[archive.Keys], manifest.Segments[archive.Producers]) {
		if suspect(p.Object) && !m.Archive.Damaged(&p) {
			m.Archive.Probe(ctx, id, &p)
		}
	}
}

// repairs returns those that a manifest needs, newest first. A run that a reader missed only
// because a compaction had replaced it is in no newer manifest.
func (m *Maintainer) repairs(manifest *archive.Manifest) (batch []*compaction) {
	for _, s := range []archive.Series{archive.Keys, archive.Producers} {
		for i, p := range slices.Backward(manifest.Segments[s]) {
			if len(batch) < maxRepairs && m.Archive.Damaged(&p) {
				batch = append(batch, &compaction{base: manifest, window: window{i, i + 1, p.Final}, series: s, rebuild: true})
			}
		}
	}
	return batch
}
