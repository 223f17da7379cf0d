package packs

import (
	"cmp"
	"hash/crc32"
	"slices"
)

// This file decides which stores to ask, and what their answers prove. It does no I/O and reads
// no clock, so that the simulator runs it.

// A pack is durable once Copies of the Zones stores have it.
const Zones, Copies = 3, 2

// Standing is what a node knows of one store.
type Standing struct {
	// Away: it has not lately shown that it is this cluster's store. Whatever answers at its address counts for nothing.
	Away bool
	// Lacking: it may have lost packs that it acknowledged.
	Lacking bool
	// Suspect: it may be on an old disk, with whose removal its packs will go.
	Suspect bool
	// Behind measures its requests that are still running although their outcome has been decided.
	Behind int64
}

// Answer is what a store made of a request.
type Answer uint8

// The answers.
const (
	Failed Answer = iota
	Succeeded
	Absent // it has no such object
)

// Quorum is one request on its way to the stores. Its driver asks each store that Next names,
// reports each answer, and calls Widen if they are late.
type Quorum struct {
	stores  [Zones]Standing
	unasked []int
	// It needs so many successes, and keeps width requests either running or successful.
	needs, width       int
	running, successes int
	absent, trusted    int // trusted counts the absences at stores that are neither away nor lacking
	// hearsAll makes it wait for every store that it has asked.
	hearsAll bool
}

// Write starts a PUT, which needs two stores that are not away. While stores are suspect it goes to all three, and
// waits for each to succeed or fail, since nothing shows which one is going to keep its disk.
func Write(key string, stores [Zones]Standing) *Quorum {
	q := start(key, stores, Copies)
	q.unasked = slices.DeleteFunc(q.unasked, func(i int) bool { return stores[i].Away })
	if slices.ContainsFunc(stores[:], func(s Standing) bool { return s.Suspect }) {
		q.width, q.hearsAll = Zones, true
	}
	return q
}

// Read starts a GET. Any store will do, since no key ever has two contents.
func Read(key string, stores [Zones]Standing) *Quorum { return start(key, stores, 1) }

// start orders the stores by the key. That spreads the packs, and while all is well it has a
// reader ask first where the writer did.
func start(key string, stores [Zones]Standing, needs int) *Quorum {
	q := &Quorum{stores: stores, needs: needs, width: needs}
	first := int(crc32.ChecksumIEEE([]byte(key)) % Zones)
	for i := range Zones {
		q.unasked = append(q.unasked, (first+i)%Zones)
	}
	rank := func(i int) int64 {
		if stores[i].Away {
			return 1 << 62
		}
		if onlySound(stores, i) {
			return -1
		}
		return stores[i].Behind
	}
	slices.SortStableFunc(q.unasked, func(a, b int) int { return cmp.Compare(rank(a), rank(b)) })
	return q
}

// onlySound reports whether both other stores are lacking. They may be on old disks, and what only they
// have would be lost when the right ones come back. So every pack is to have a copy in this one.
func onlySound(stores [Zones]Standing, i int) bool {
	return !stores[i].Lacking && stores[(i+1)%Zones].Lacking && stores[(i+2)%Zones].Lacking
}

// Next returns a store that is to be asked now, if there is one.
func (q *Quorum) Next() (store int, ok bool) {
	if len(q.unasked) == 0 || q.running+q.successes >= q.width {
		return 0, false
	}
	store, q.unasked = q.unasked[0], q.unasked[1:]
	q.running++
	return store, true
}

// Widen has one more store asked than is needed so far.
func (q *Quorum) Widen() { q.width++ }

// WidenIfAllKeepUp is Widen, unless a store has fallen behind. Each further request to that one would only be cancelled.
func (q *Quorum) WidenIfAllKeepUp() {
	const usuallyBehind = 4
	if !slices.ContainsFunc(q.stores[:], func(s Standing) bool { return s.Behind > usuallyBehind }) {
		q.Widen()
	}
}

// Answered takes the one answer of a store that Next has named.
func (q *Quorum) Answered(store int, a Answer) {
	q.running--
	switch s := q.stores[store]; {
	case a == Succeeded:
		q.successes++
	case a == Absent && !s.Away && !s.Lacking:
		q.absent, q.trusted = q.absent+1, q.trusted+1
	case a == Absent:
		q.absent++
	}
}

// Outcome returns the answer of the stores together, once it is decided.
//
// One store's "not found" proves nothing, since it may be the one that the pack never went to. Two
// prove it only if neither has lost packs. Even then the third is heard out, in case one of them has, unnoticed.
func (q *Quorum) Outcome() (a Answer, decided bool) {
	switch {
	case q.hearsAll && q.running > 0:
		return Failed, false
	case q.successes >= q.needs:
		return Succeeded, true
	case q.successes+q.running+len(q.unasked) >= q.needs:
		return Failed, false
	case q.absent == Zones || q.trusted > Zones-Copies:
		return Absent, true
	}
	return Failed, true
}
