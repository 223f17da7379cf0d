package sim

import (
	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/table"
)

// lapseAfter gives m the runs of the manifest before it, if any, and one more. Then it lets the old ones lapse.
func (m *manifest) lapseAfter(base *manifest) {
	run := archive.Segment{First: 1, Last: m.through}
	if m.keys = new(archive.Manifest); base != nil {
		m.keys, run.First = base.keys.Clone(), base.through+1
	}
	for _, r := range m.history.records[run.First-1 : run.Last] {
		run.Epoch = max(run.Epoch, r.Epoch)
	}
	m.keys.Segments[archive.Keys] = append(m.keys.Segments[archive.Keys], run)
	m.keys.LapseKeys(m.epoch, m.epoch+table.OpenEpochs)
}

// hasDropped reports whether m lacks the keys of an archived version.
func (m *manifest) hasDropped(version uint64) bool {
	if m.keys == nil {
		return m.epoch > m.history.records[version-1].Epoch+table.KeyEpochs
	}
	return version < m.keys.Segments[archive.Keys][0].First
}

// ForgottenIn is that of table.Aging.
func (m *manifest) ForgottenIn(e table.Epoch) uint64 {
	if m.keys == nil || m.keys.ExpiredKeys(e) == 0 {
		return 0
	}
	return m.keys.Segments[archive.Keys][m.keys.ExpiredKeys(e)-1].Last
}

// LapseOf is that of table.Aging.
func (m *manifest) LapseOf(version uint64) table.Epoch {
	if m.keys == nil {
		return 0
	}
	return m.keys.KeysFreeFrom(version)
}
