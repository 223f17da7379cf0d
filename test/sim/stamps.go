package sim

import (
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write/commit"
	"github.com/turntable-db/turntable/internal/write/machine"
	"github.com/turntable-db/turntable/internal/write/upload"
)

// stamps is what the checks know of them. The model's revision counts the swaps of all groups.
type stamps struct {
	revision int64
	ofGroup  [table.MaxGroups]int64
	ofTable  map[table.ID][]int64 // that of each version, from 1
	durable  int64                // the highest stamp that the store has acknowledged
}

func (s *stamps) onLanding(swap *table.Swap) {
	s.revision++
	s.ofGroup[swap.Group] = s.revision
	for _, v := range swap.Versions {
		s.ofTable[v.Table] = append(s.ofTable[v.Table], s.revision)
	}
}

func (p *process) putPack(e upload.Put, body []byte) *object {
	if e.Stamp > p.stamps.revision {
		p.violate(Stamped, "%s stamps a pack with %d, and the catalog is at %d", p.host.name, e.Stamp, p.stamps.revision)
	}
	var o *object
	o = p.store.putStamped(p, e.Epoch, e.Stamp, body, func(key string) {
		p.stamps.durable = max(p.stamps.durable, table.StampOf(key))
		p.stepInLine(upload.Stored{Pack: e.Pack, Object: key, Never: p.isTurnedDown(o, key)})
	})
	p.noteConvoys(o)
	return o
}

// stampWaiter is the Caller of an attempt that only waits for a stamp.
type stampWaiter func(stamped bool)

// readHead returns a table's version as a reader gets it: once the store has the stamp of its anchor.
func (p *process) readHead(t *history, done func(version uint64, err error)) {
	head := t.head.Version
	anchor := p.anchorOf(t, head)
	if anchor <= p.stamps.durable || p.Bug == UnstampedHead {
		done(head, nil)
		return
	}
	p.step(&machine.Attempt{Entry: commit.Entry{Epoch: p.catalog.epoch}, Stamp: anchor, Caller: stampWaiter(func(stamped bool) {
		if stamped {
			done(head, nil)
		} else {
			done(0, table.ErrUnavailable)
		}
	})})
}

func (p *process) checkStamp(a *machine.Attempt) {
	landed, kind := a.Result.Outcome == commit.Landed || a.Result.Outcome == commit.Duplicate, a.Change.Kind
	if !landed || kind == table.Checkpoint || kind == table.Expire || kind == table.EraseTable {
		return
	}
	if swap := p.anchorOf(p.catalog.table(a.Table), a.Result.Version); swap > p.stamps.durable {
		p.violate(Stamped, "%s acknowledges the swap at %d, and the store knows only of %d", p.host.name, swap, p.stamps.durable)
	}
}

// isTurnedDown says of half the PUTs which have failed and stored nothing that their nodes know so.
func (p *process) isTurnedDown(o *object, key string) bool {
	return key == "" && p.store.packs == nil && len(o.bytes)%2 == 0 && (!o.durable || p.Bug == GloomyPut)
}
