package maintain

import (
	"math"

	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/table"
)

// forgetKeys lets the old keys of next lapse. The checkpoint must land while the epoch that it returns is open.
func (m *Maintainer) forgetKeys(next *archive.Manifest, now table.Epoch) table.Epoch {
	if view, _, _ := m.Node.Standing(); view == nil {
		return math.MaxInt64
	} else if !view.Format.Allows(archive.FormatLapses) {
		next.Segments[archive.Keys] = next.Segments[archive.Keys][next.ExpiredKeys(now):]
		return math.MaxInt64
	}
	// The manifest is about to be named after this epoch, so it could land no later anyway.
	open := max(now, m.Node.Epoch()) + m.Limits.LeadEpochs
	next.LapseKeys(now, open+table.OpenEpochs)
	return open
}
