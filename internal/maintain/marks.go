package maintain

import (
	"slices"

	"github.com/turntable-db/turntable/internal/table"
)

// This file decides what may be deleted. It does no I/O and reads no clock.
//
// A mark is one look at the catalog. An object is garbage by that mark if its epoch had
// closed before the look and the look did not reach it. No swap can bring it in any more,
// and a new manifest only keeps what the last one had, so it is garbage for good. That
// holds however late the delete is sent, whoever sends it, and whether the object was
// replaced, never committed, or uploaded long after the mark by a node that was paused.
//
// Readers that saw it did so before the mark, so the grace period counts from there.

// Garbage reports whether key is garbage by a mark in epoch e that reached just these objects.
// What is not named after an epoch is not ours, and is left alone.
func Garbage(key string, e table.Epoch, reached map[string]bool) bool {
	born, ok := table.EpochOf(key)
	return ok && born.ClosedAt(e) && !reached[key]
}

// mark is a look at the catalog, waiting for its grace period to pass.
type mark[T any] struct {
	epoch table.Epoch // in which the look began
	ripe  table.Epoch // from which it may be acted on
	saw   T
}

// markedRoot is what a mark keeps of a table's root. Through shows if another manifest has taken that one's place.
type markedRoot struct {
	Manifest string `json:"manifest"`
	Through  uint64 `json:"through"`
}

// marks are in the order that they were taken.
type marks[T any] []mark[T]

// due reports whether it is time for another mark.
func (ms marks[T]) due(now, every table.Epoch) bool {
	return len(ms) == 0 || now >= ms[len(ms)-1].epoch+every
}

// takeRipe returns the newest ripe mark. It drops the older ones too: all that is garbage
// by them is garbage by that one.
func (ms *marks[T]) takeRipe(now table.Epoch) (m mark[T], ok bool) {
	for i, m := range slices.Backward(*ms) {
		if now >= m.ripe {
			*ms = slices.Delete(*ms, 0, i+1)
			return m, true
		}
	}
	return m, false
}

// pendingMark is a mark of packs that waits for checkpoints, so as not to read all tails.
//
// A pack that was closed when the look began can only be in the versions that the look saw.
// Once a table's checkpoints have passed its head of that time, its tail has no such pack.
type pendingMark struct {
	epoch   table.Epoch
	waiting map[table.ID]uint64 // the heads of the tables that have not got that far
}

func newPendingMark(e table.Epoch, heads []table.Snapshot) pendingMark {
	p := pendingMark{e, map[table.ID]uint64{}}
	for i := range heads {
		if s := &heads[i]; !settled(s) {
			p.waiting[s.ID] = s.Head.Version
		}
	}
	return p
}

// update takes a later look at the heads.
func (p *pendingMark) update(heads []table.Snapshot) {
	for i := range heads {
		if s := &heads[i]; s.Root.Through >= p.waiting[s.ID] {
			delete(p.waiting, s.ID)
		}
	}
}
