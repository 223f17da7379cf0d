package consume

import "github.com/turntable-db/turntable/internal/table"

// A keyed table's replaced rows fade with time alone (scan/faded.go). No version says so, so the caches here must look at the epoch.

// dropFaded drops a keyed table's chunks whenever more of its rows may have faded.
func (l *log) dropFaded() {
	if l.config.Epoch == nil || l.view == nil || !l.view.Root.Keyed {
		return
	}
	if now := l.config.Epoch(); now != l.fadedIn {
		if periods := l.config.Scanner.Fading(l.view.ID); l.fadedIn != 0 && periods.Of(now) != periods.Of(l.fadedIn) {
			l.onRemoval(&table.Removal{Large: true})
		}
		l.fadedIn = now
	}
}

// mayHaveFaded reports whether a view's recent records are old enough for that, as those of a quiet table can be.
func (all *Logs) mayHaveFaded(v *view) bool {
	return all.config.Epoch != nil && v.Root.Keyed && len(v.Tail) > 0 && all.config.Scanner.Fading(v.ID).Due(v.Tail[0].Epoch+1, all.config.Epoch())
}
