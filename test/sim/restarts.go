package sim

import (
	"slices"
	"time"

	"github.com/turntable-db/turntable/internal/table"
)

// restarts is what Options.Restarts adds to a run. The store restarts on snapshots that pass the nodes' check, since they lack
// only objects that have yet to land. The catalog notes each restart, and a holder looks as in write/restarts.go.
type restarts struct {
	noted int64
	looks map[*table.Swap]look // which all copies of a swap share
}

// look is how many restarts a swap's objects are known to have survived, or else those that may not have.
type look struct {
	survived int64
	missing  []string
}

func (w *world) restartStore() {
	if w.stage.over {
		return
	}
	w.restarts.noted++
	w.tracef("the store restarts")
	for _, o := range w.store.uncollected {
		o.lost = o.lost || o.durable && !o.landed && w.chance(0.5)
	}
	w.after(w.between(0, 2*time.Second), w.restartStore)
}

// broughtIn returns the packs and table.SparedObjects of a swap.
func broughtIn(s *table.Swap) (keys []string) {
	for _, v := range s.Versions {
		keys = append(keys, table.SparedObjects(&v.Record.Change, v.Record.Writes)...)
		for _, w := range v.Record.Writes {
			if w.Name.Kind != table.ByPart && w.File.Object != "" {
				keys = append(keys, w.File.Object)
			}
		}
	}
	return keys
}

func (p *process) lookFor(s *table.Swap) look {
	l, looked := p.restarts.looks[s]
	if looked || !p.Restarts {
		return l
	}
	doubts := slices.DeleteFunc(broughtIn(s), func(key string) bool {
		o := p.store.objects[key] // A manifest has none, and is named ahead.
		return p.restartsSeen == 0 || o != nil && o.restarts >= p.restartsSeen
	})
	l = look{survived: p.restartsSeen}
	if slices.ContainsFunc(doubts, func(key string) bool {
		o := p.store.objects[key]
		return o != nil && o.lost || p.host.noStore || p.host.noReads || p.chance(p.store.failures)
	}) {
		l = look{missing: doubts}
		p.counts[FailedLooks]++
	}
	p.restarts.looks[s] = l
	return l
}

func (w *watch) checkSurvived(s *table.Swap) {
	if !w.Restarts {
		return
	}
	for _, key := range broughtIn(s) {
		if o := w.store.objects[key]; o != nil && o.lost {
			w.violate(Readable, "%s lands, and the store has restarted without it", key)
		} else if o != nil {
			o.landed = true
		}
	}
}
