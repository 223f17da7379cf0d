package maintain

import (
	"time"

	"github.com/turntable-db/turntable/internal/table"
)

// lead decides how far ahead a recurring job names its objects. A key is chosen before its upload,
// and the commit is refused once the key's epoch has closed. No fixed lead suits every size of
// file and length of epoch, so it follows the time that the job took last. It should be no longer
// than that calls for: an object cannot be deleted, and so not erased, until its epoch has closed.
type lead struct {
	began table.Epoch // of the newest attempt
	extra table.Epoch // is added to Limits.LeadEpochs
}

// maxLeadGrowth keeps one long pause of a node from putting its next objects far into the future.
const maxLeadGrowth = 4

// compactionRate is a hopeful guess, in bytes a second. It only saves a first attempt that could
// hardly have been in time.
const compactionRate = 64 << 20

// allowFor makes room for a compaction of so many bytes.
func (l *lead) allowFor(bytes int64, epochLength time.Duration) {
	l.extra = max(l.extra, table.Epoch(float64(bytes)/compactionRate/epochLength.Seconds()))
}

// after takes the outcome of an attempt, given Limits.LeadEpochs.
func (l *lead) after(committed bool, now, least table.Epoch) {
	was, took := least+l.extra, max(now, l.began)-l.began
	switch {
	case committed:
		l.extra = max(min(2*took, was), least) - least
	case took >= was:
		l.extra = min(2*took, maxLeadGrowth*was) - least
	}
}
