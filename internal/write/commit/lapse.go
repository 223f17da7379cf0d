package commit

import "github.com/turntable-db/turntable/internal/table"

// lapseEpochs is for how long after its pack's epoch a write may still be judged again, by a replay or from a late relay.
// It covers copies in later packs, the time until those close, and the time until they are deleted.
const lapseEpochs = 4 * table.OpenEpochs

// mayLapse reports whether a write's key is taken by so old a landing that a checkpoint may forget it while the write can still land.
// A refusal would then not be final. See journal/r5-replay-and-damage.md.
func (j *judge) mayLapse(w *waiting, landing table.Landing) bool {
	if w.Write.Name.Kind != table.ByKey || w.Change.Kind != table.Append || w.Inquiry {
		return false
	}
	x, until := &j.index, w.Epoch+lapseEpochs
	if epoch, isRecent := x.recent.epochOf(landing.Version); isRecent {
		return until > epoch+table.KeyEpochs
	}
	older, ok := x.older.(table.Aging)
	return ok && landing.Version <= older.ForgottenIn(until)
}
