package upload

import (
	"cmp"
	"time"

	"github.com/turntable-db/turntable/internal/table"
)

// All of a group's writes must go to the uploader that has its lane, so with lanes the origins cannot each choose their own
// splits. The uploaders choose, and each choice has a round. Every request and answer carries the newest that its sender knows.
//
// An uploader that is too busy splits, if that would move a good part of its bytes. One that is fairly busy repeats the
// choice every second. An uploader undoes a split once no one has done that for joinAfter.
//
// Each split doubles the gap between an uploader's packs, so one too many is dear (journal/r5-ten-times.md). The load that
// counts is therefore one that has lasted a second, and uploaders join as soon as they would together be below splitAbove.

const joinAfter, joinBelow = 3 * time.Second, splitAbove * 15 / 32

type spread struct {
	inUse bool // this node has seen a described write
	round uint64
	heard time.Duration // when that last rose
	// bytes is what each group has sent this uploader since its load was last counted.
	bytes [table.MaxGroups]int64
	// earlier is the two loads before that one.
	earlier [2]int64
}

// IsSplit reports whether the cluster's load is too high for one uploader.
func (m *Machine) IsSplit() bool { return m.origin.splits > 0 }

// hearSplits takes a peer's choice if it is newer.
func (m *Machine) hearSplits(msg *Message) {
	splits := min(int(msg.Splits), m.origin.mostSplits())
	if msg.Round > 0 && cmp.Or(cmp.Compare(msg.Round, m.spread.round), splits-m.origin.splits) > 0 {
		m.spread.inUse, m.spread.round, m.spread.heard, m.origin.splits = true, msg.Round, m.now, splits
	}
}

// chooseSplits takes this uploader's load in bytes a second.
func (m *Machine) chooseSplits(load int64) {
	s, o := &m.spread, &m.origin
	var sides [2]int64 // of one more split
	for g, bytes := range s.bytes {
		sides[g>>o.splits&1] += bytes
	}
	s.bytes, load = [table.MaxGroups]int64{}, load/int64(o.thrift())
	lasting := min(load, s.earlier[0], s.earlier[1])
	s.earlier, load = [2]int64{load, s.earlier[0]}, max(lasting, load/2) // A flood can't wait.
	switch quiet := m.now - s.heard; {
	case sides == [2]int64{} || quiet < recent:
		return
	case load > splitAbove && o.splits < o.mostSplits() && min(sides[0], sides[1]) > max(sides[0], sides[1])/8:
		o.splits++
	case o.splits == 0:
		return
	case load >= joinBelow:
	case quiet < joinAfter:
		return
	default:
		o.splits--
	}
	s.round, s.heard = s.round+1, m.now
}
