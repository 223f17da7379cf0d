package table

import (
	"bytes"
	"encoding/binary"
	"maps"
	"math"
	"slices"
)

// A key that is removed again and again has a grave in many runs, and all runs together may be larger than the memory.
// Digests are spread evenly, so those below any bound are a fair sample of the keys, and are at the start of every run.

// sampledKeys is the most that a GraveCensus holds. Beyond it, its figures are estimates, with an error of about 0.3%.
const sampledKeys = 1 << 18

// GraveCensus counts the keys that have graves. The zero value is ready for use.
type GraveCensus struct {
	total    int64
	halvings uint             // of the share of all digests that is sampled
	graves   map[uint64]int32 // how many each sampled key has, by the start of its digest
}

func (g *Grave) prefix() uint64 { return binary.BigEndian.Uint64(g[:]) }

// Add counts a run.
func (c *GraveCensus) Add(run Graves) {
	if c.total += int64(run.Len()); c.graves == nil {
		c.graves = map[uint64]int32{}
	}
	for i := 0; i < run.Len() && c.samples(run.at(i).prefix()); i++ {
		if c.graves[run.at(i).prefix()]++; len(c.graves) > sampledKeys {
			c.halvings++
			maps.DeleteFunc(c.graves, func(prefix uint64, _ int32) bool { return !c.samples(prefix) })
		}
	}
}

func (c *GraveCensus) samples(prefix uint64) bool { return prefix <= math.MaxUint64>>c.halvings }

// Keys returns how many keys the runs have graves of.
func (c *GraveCensus) Keys() int64 {
	var sampled int64
	for _, n := range c.graves {
		sampled += int64(n)
	}
	return c.total * int64(len(c.graves)) / max(sampled, 1)
}

// Sample returns a copy of the graves of about one key in so many. Those are the same keys in all runs with one secret.
func (run Graves) Sample(oneIn uint64) Graves {
	var end Grave
	binary.BigEndian.PutUint64(end[:], math.MaxUint64/oneIn)
	return slices.Clone(run[:secretSize+run.search(&end)*graveSize])
}

// DropOutdone takes out of run, in place, the graves whose keys had a higher one in other by the version oldest. See Merge.
func (run Graves) DropOutdone(other Graves, oldest uint64) Graves {
	kept, above := run[:secretSize], 0
	for i := range run.Len() {
		g, outdone := run.at(i), false
		for above < other.Len() && bytes.Compare(other.at(above)[:], g[:]) <= 0 {
			above++
		}
		for j := above; !outdone && j < other.Len() && bytes.Equal(other.at(j).digest(), g.digest()); j++ {
			outdone = other.at(j).version() <= oldest
		}
		if !outdone {
			kept = append(kept, g[:]...)
		}
	}
	return kept
}
