package backup

import (
	"math/rand/v2"
	"time"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/table"
)

// A store that may be an old copy says nothing of what came after it. Tables may have been made in that time, and tokens revoked.
// There may even have been another restore from the same copy, which had the same epoch as this one.

const (
	// skippedIDs are left for the tables of that time. Nodes go through all ids, so they can't be many more.
	skippedIDs = 1000
	// offsetsPerSecond is more than a table takes, and keeps an offset's last six digits.
	offsetsPerSecond = 1_000_000
)

// lostTime is what a restore adds to the numbers that come from its epoch, so that they differ from all that clients have seen.
type lostTime struct {
	generations uint64
	offsets     int64
}

// allowForLostTime follows weighEvidence, and does nothing unless that has a doubt about the main store.
func (s *sources) allowForLostTime(all *catalog.Contents, o Options, report *Report) (skips lostTime, ids table.ID) {
	if len(report.Evidence) == 0 || report.Evidence[0].Doubt == "" {
		return lostTime{}, 0
	}
	main := &report.Evidence[0]
	// A generation also tells its restore's epoch, so there is room only below the next epoch's. Half of that is left for alterations.
	skips.generations = rand.Uint64N(table.RestoredGenerations / 2)
	if !main.Until.IsZero() {
		skips.offsets = int64(max(time.Since(main.Until), 0)/time.Second) * offsetsPerSecond
	}
	if s.knowsTheEnd(o.FailedAt) {
		return skips, 0
	}
	if isKnownOld := !o.FailedAt.IsZero() && !main.Until.IsZero(); !isKnownOld {
		main.Doubt += " Tokens that were revoked later would work again."
		return skips, skippedIDs
	}
	// The settings log ends with the store, which is a gap like any other.
	logged := all.Logged()
	before := len(logged)
	if logged.RemoveAllTokens(); len(logged) < before {
		all.SetLogged(logged)
		main.Doubt += " Any token may have been revoked in that time, so all are left out. A --failed-at that is too late looks the same, so check it first."
	}
	return skips, skippedIDs
}

// knowsTheEnd reports whether the newest source is from the time of the failure.
func (s *sources) knowsTheEnd(failedAt time.Time) bool {
	if newest := s.newest(); newest != s.present {
		return !failedAt.IsZero() && !newest.Time.Before(failedAt.Add(-evidenceSlack))
	}
	return !s.behind
}
