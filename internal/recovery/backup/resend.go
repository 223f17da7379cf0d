package backup

import (
	"slices"
	"time"

	"github.com/turntable-db/turntable/internal/table"
)

// After a restore, clients send their writes again from a time that it gives. That time must be before every write that is lacking.
// A copy of the store may lack any of its last objects and have later ones, so the time goes by how far the version log is whole,
// and not only by the newest object. Each loss of older writes takes it back further.

// unknownTime is the Time of a loss that may be of any age.
const unknownTime = 0

// lacksWritesFrom notes that a table lacks writes which landed at a record's Time, or later.
func (d *damage) lacksWritesFrom(landed int64) {
	d.lacksFrom = earliest(d.lacksFrom, time.UnixMicro(landed))
}

// earliest passes over zero times.
func earliest(a, b time.Time) time.Time {
	if a.IsZero() || !b.IsZero() && b.Before(a) {
		return b
	}
	return a
}

// adviseResending completes report.Evidence.
func (r *roller) adviseResending(report *Report, all []restored, epochLength time.Duration) {
	if len(report.Evidence) == 0 {
		return
	}
	from, nameless := r.lacksUnnamedFrom(report), time.Time{}
	for _, result := range all {
		if result.table != nil {
			from = earliest(from, r.lacksFrom(result.table))
			if until := result.table.namelessUntil; until.After(nameless) {
				nameless = until
			}
		}
	}
	if from.IsZero() {
		return
	}
	main, resend := &report.Evidence[0], from.Add(-evidenceSlack)
	// A write that has survived would land again if its key is forgotten, or its name is lost.
	forgotten := main.Until.Sub(resend) > table.NameEpochs*epochLength || nameless.Add(evidenceSlack).After(resend)
	if main.ResendUnknown = from.UnixMicro() == unknownTime || forgotten; !main.ResendUnknown {
		main.ResendFrom = resend.UTC().Truncate(time.Second)
		report.ResendFrom = main.ResendFrom
	}
}

// lacksUnnamedFrom returns from when writes may be lacking of which no table's own losses tell, or zero.
func (r *roller) lacksUnnamedFrom(report *Report) (from time.Time) {
	unknown := time.UnixMicro(unknownTime)
	otherHistory := report.OtherCopy || slices.ContainsFunc(report.Foreign, func(f Foreign) bool { return f.Used })
	lostTable := slices.ContainsFunc(report.LeftOut, func(t LeftOut) bool { return !t.Already })
	switch {
	case otherHistory || lostTable || report.EmptyPackStores > 0 || report.StrayPacks > 0:
		return unknown
	case r.sources.upToDate():
		return time.Time{}
	case r.hole != "" || !r.reliesOnLog() && report.LostPacks > 0:
		from = time.UnixMicro(r.wholeUntil)
	}
	for _, e := range report.Evidence { // Markers name the log's last part, so it is whole until shortly before the last.
		if e.Until.IsZero() {
			return unknown
		}
		from = earliest(from, e.Until)
	}
	return from
}

// lacksFrom returns from when a table lacks writes, other than by a hole in the log, or zero.
func (r *roller) lacksFrom(t *rolled) time.Time {
	inHole := r.hole != "" && !r.sources.upToDate() && !slices.ContainsFunc(t.log.runs, func(logged run) bool {
		next := &logged.records[0]
		return next.Version > t.reached && next.Time < r.wholeUntil
	})
	if t.endsEarly && !inHole {
		return earliest(t.lacksFrom, time.UnixMicro(t.Head.Time))
	}
	return t.lacksFrom
}
