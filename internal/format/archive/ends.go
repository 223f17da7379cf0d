package archive

import (
	"context"

	"github.com/turntable-db/turntable/internal/table"
)

// A manifest says where each Kafka partition ends, so that nobody has to search the history for a quiet partition's last record.
// It says the same of the history that has been trimmed, by which a consumer that has missed records is told from one that has merely had none.

// maxTrimmedVersions bounds how many of the versions that it trims a checkpoint reads.
const maxTrimmedVersions = 4096

// KnownEnds returns those of the archived versions.
func (m *Manifest) KnownEnds() table.Ends {
	ends := m.ends
	if ends.Through != m.Through {
		ends.Skip(m.Through, m.Head.Position())
	}
	return ends
}

func (m *Manifest) extendEnds(records []table.Record, keyed bool) {
	if records[len(records)-1].MadeIn == 0 && m.ends.Through == 0 {
		return // The cluster is not yet at table.FormatConsumers.
	}
	for i := range records {
		m.ends.Add(&records[i], keyed)
	}
}

// TrimHistory is Manifest.TrimHistory, and keeps TrimmedEnds up to date. If the history can't be read, they are left behind, and so count as unknown.
func (a *Archive) TrimHistory(ctx context.Context, m *Manifest, keyed bool) {
	before := Manifest{Segments: m.Segments, Trimmed: m.Trimmed}
	if m.TrimHistory(); m.Trimmed == before.Trimmed || m.ends.Through != m.Through {
		return
	}
	ends, after := m.TrimmedEnds, m.Trimmed-min(m.Trimmed-before.Trimmed, maxTrimmedVersions)
	err := a.archived(ctx, &before, after, func(r table.Record) bool {
		if r.Version > after {
			ends.Add(&r, keyed)
		}
		return r.Version < m.Trimmed
	})
	for partition, end := range m.ends.Positions {
		ends.Positions[partition] = min(ends.Positions[partition], end)
	}
	if err == nil {
		m.TrimmedEnds = ends
	}
}
