package peercache

import (
	"math/bits"
	"runtime"

	"github.com/turntable-db/turntable/internal/table"
)

// places finds the copies on a shelf. It is an open-addressed hash table, and not a map, so that the cache misses of
// a batch can overlap. With a map they were a tenth of a hot table's owner's CPU (journal/r7-an-owner-that-keeps-up.md).
type places struct {
	slots []placeSlot // a power of two, at most three quarters full
	count int
}

// placeSlot is free if its length is 0. No copy is empty.
type placeSlot struct {
	key table.Attempt
	place
}

const leastSlots = 4

// home needs no seed, since nodes number the attempts, and clients don't.
func (t *places) home(key table.Attempt) int {
	high, low := bits.Mul64(key.Serial+uint64(key.Origin)*0xbf58476d1ce4e5b9, 0x9e3779b97f4a7c15)
	return int((high^low)*0x94d049bb133111eb>>32) & (len(t.slots) - 1)
}

// find returns the slot that has a key, or else the free one for it.
func (t *places) find(key table.Attempt) int {
	i := t.home(key)
	for t.slots[i].length != 0 && t.slots[i].key != key {
		i = (i + 1) & (len(t.slots) - 1)
	}
	return i
}

// prefetch brings the slots of so many keys into the CPU's cache. The loop is short enough for their misses to overlap.
func (t *places) prefetch(n int, key func(int) table.Attempt) {
	var touched uint32
	for i := 0; i < n && t.count > 0; i++ {
		touched |= t.slots[t.home(key(i))].length
	}
	runtime.KeepAlive(touched)
}

func (t *places) get(key table.Attempt) (place, bool) {
	if t.count == 0 {
		return place{}, false
	}
	p := t.slots[t.find(key)].place
	return p, p.length != 0
}

// add takes a key that is not there.
func (t *places) add(key table.Attempt, p place) {
	if t.count++; 4*t.count > 3*len(t.slots) {
		t.resize(max(2*len(t.slots), leastSlots))
	}
	t.slots[t.find(key)] = placeSlot{key, p}
}

// remove takes a key that is there. It moves up the keys that have had to pass its slot.
func (t *places) remove(key table.Attempt) {
	free, mask := t.find(key), len(t.slots)-1
	for i := (free + 1) & mask; t.slots[i].length != 0; i = (i + 1) & mask {
		if passed := (i-t.home(t.slots[i].key))&mask >= (i-free)&mask; passed {
			t.slots[free], free = t.slots[i], i
		}
	}
	t.slots[free] = placeSlot{}
	if t.count--; 16*t.count < len(t.slots) && len(t.slots) > 2*leastSlots {
		t.resize(len(t.slots) / 4)
	}
}

func (t *places) resize(slots int) {
	old := t.slots
	t.slots = make([]placeSlot, slots)
	for _, s := range old {
		if s.length != 0 {
			t.slots[t.find(s.key)] = s
		}
	}
}
