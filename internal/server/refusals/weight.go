package refusals

import (
	"hash/maphash"
	"math"
	"time"
)

// An entry's weight is its count, in which each event's share halves every halfLife. It is 0 once the trouble is over.

const (
	halfLife = 20 * time.Second
	// A key needs so many times an entry's weight to take its place, so that equals don't keep swapping.
	displacingFactor = 2
)

func decayed(weight float64, idle time.Duration) float64 {
	if idle > givesWayAfter {
		return 0
	}
	return weight * math.Exp2(-idle.Seconds()/halfLife.Seconds())
}

// contenders has the weights of keys that have no entry, in constant room and with none of their text.
// Keys that share a slot wear each other down, so a frequent key keeps it, and many rare ones add up to nothing.
type contenders [512]struct {
	hash   uint64
	weight float64
	at     time.Time
}

var seed = maphash.MakeSeed()

// slotOf keeps the keys with a token apart from those without. Each event counts towards one of each, and in one slot neither would ever rise.
func (c *contenders) slotOf(k Key) (index, hash uint64) {
	hash, half := maphash.Comparable(seed, k), uint64(len(c)/2)
	if k.Token == Others {
		return half + hash%half, hash
	}
	return hash % half, hash
}

// add returns the key's weight, or less.
func (c *contenders) add(k Key, weight float64, now time.Time) float64 {
	index, hash := c.slotOf(k)
	slot := &c[index]
	slot.weight, slot.at = decayed(slot.weight, now.Sub(slot.at)), now
	switch {
	case slot.hash == hash:
		slot.weight += weight
	case slot.weight > weight:
		slot.weight -= weight
		return 0
	default:
		slot.hash, slot.weight = hash, weight
	}
	return slot.weight
}

// take returns the weight that add has just returned for the key, and frees its slot.
func (c *contenders) take(k Key) (weight float64) {
	index, _ := c.slotOf(k)
	slot := &c[index]
	weight, slot.weight = slot.weight, 0
	return weight
}
