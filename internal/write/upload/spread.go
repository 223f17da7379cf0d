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
//
// A second split is dearer still, and under an uneven load it takes little off the busiest uploader. So nodes that are large enough
// stay with two uploaders for up to mostRoom times that load (journal/r7-two-uploaders.md).

const (
	joinAfter = 3 * time.Second
	mostRoom  = 4
	// An uploader has one room for each roomMemory. The view does not tell of cores, but such a share of memory usually comes with two.
	roomMemory = 2 << 30
)

// FormatRoom is the format from which all nodes split as SetMemory says. Any that split sooner would undo the others' choice.
const FormatRoom = table.FormatContracts

type spread struct {
	inUse bool // this node has seen a described write
	round uint64
	heard time.Duration // when that last rose
	room  int64         // see SetMemory
	// bytes is what each group has sent this uploader since its load was last counted.
	bytes [table.MaxGroups]int64
	// earlier is the two loads before that one.
	earlier [2]int64
}

// IsSplit reports whether the cluster's load is too high for one uploader.
func (m *Machine) IsSplit() bool { return m.origin.splits > 0 }

// SetMemory takes the memory of the cluster's smallest node, by which all judge how much an uploader can carry.
func (m *Machine) SetMemory(least int64) { m.spread.room = min(least/roomMemory, mostRoom) }

// limit returns the bytes a second above which an uploader splits, after so many splits.
func (s *spread) limit(splits int) int64 {
	if splits == 0 {
		return splitAbove
	}
	return splitAbove * max(s.room, 1)
}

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
	case load > s.limit(o.splits) && o.splits < o.mostSplits() && min(sides[0], sides[1]) > max(sides[0], sides[1])/8:
		o.splits++
	case o.splits == 0:
		return
	case load >= s.limit(o.splits-1)*15/32:
	case quiet < joinAfter:
		return
	default:
		o.splits--
	}
	s.round, s.heard = s.round+1, m.now
}
