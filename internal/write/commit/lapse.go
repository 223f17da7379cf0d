package commit

import "github.com/turntable-db/turntable/internal/table"

// This file judges a write whose key is so old that its table is about to forget it. Package archive says how it does that, in lapses.go.

// lapseEpochs is for how long after its pack's epoch a write may still be judged again, by a replay or from a late relay.
// It covers copies in later packs, the time until those close, and the time until they are deleted.
const lapseEpochs = 4 * table.OpenEpochs

// lapseOf returns the epoch from which requests find a landing's key free, or 0 if the names at hand have none.
func (j *judge) lapseOf(w *waiting, landing table.Landing) table.Epoch {
	older, ages := j.index.older.(table.Aging)
	if !ages || w.Write.Name.Kind != table.ByKey || w.Began == 0 || landing.Version == 0 || landing.Version > j.index.olderRoot.Through {
		return 0
	}
	return older.LapseOf(landing.Version)
}

// findUnlapsed is index.find, but for a key that had lapsed before the entry's request began.
// It goes by when that began, which is the same for every copy of the entry, wherever it is judged.
func (j *judge) findUnlapsed(w *waiting) (_ table.Landing, known bool) {
	landing, known := j.index.find(w)
	switch lapse := j.lapseOf(w, landing); {
	case lapse == 0:
	case landing == w.own.found && w.own.notUpTo < j.index.olderRoot.Through:
		w.own = archived{} // That was found in earlier names. The key may have landed anew since.
		return j.index.find(w)
	case w.Began >= lapse:
		return table.Landing{}, true
	}
	return landing, known
}

// mayYetLand reports whether a repeat could find its key free when it is judged again. It must then not be called a duplicate.
// That passes soon: its sender's next request begins later, and a holder loads a new checkpoint's names at once.
func (j *judge) mayYetLand(w *waiting, landing table.Landing) bool {
	if !w.isKeyedWrite() {
		return false
	}
	if lapse := j.lapseOf(w, landing); lapse != 0 {
		return w.Epoch+lapseEpochs > lapse+table.LapsedKeptEpochs
	}
	unseenNames := j.index.olderRoot.Manifest != j.root.Manifest && landing.Version <= j.root.Through
	return unseenNames && j.mayBeOldIn(w.Epoch, landing)
}

// mayLapse reports whether a write's key is taken by so old a landing that a checkpoint may forget it while the write can still land.
// A refusal would then not be final. See journal/r5-replay-and-damage.md.
func (j *judge) mayLapse(w *waiting, landing table.Landing) bool {
	return w.isKeyedWrite() && j.mayBeOldIn(w.Epoch+lapseEpochs, landing)
}

func (w *waiting) isKeyedWrite() bool {
	return w.Write.Name.Kind == table.ByKey && w.Change.Kind == table.Append && !w.Inquiry
}

// mayBeOldIn reports whether a landing's key need no longer be remembered in an epoch.
func (j *judge) mayBeOldIn(e table.Epoch, landing table.Landing) bool {
	if epoch, isRecent := j.index.recent.epochOf(landing.Version); isRecent {
		return e > epoch+table.KeyEpochs
	}
	older, ok := j.index.older.(table.Aging)
	return ok && landing.Version <= older.ForgottenIn(e)
}
