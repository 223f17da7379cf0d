package finders

import (
	"cmp"
	"hash/fnv"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/cluster/placement"
	"github.com/turntable-db/turntable/internal/read/rowindex"
	"github.com/turntable-db/turntable/internal/sys/tuning"
	"github.com/turntable-db/turntable/internal/table"
)

// This file decides which nodes are a table's finders, and which of them gets a lookup.

const (
	// A table gets finders once the cluster runs so many lookups of it a second.
	leastRate = 20
	// With three, two may restart one after the other while the third has the index.
	leastFinders = 3
	// There is one more finder for each so many lookups a second and core, which take about a twentieth of it. A finder takes its share of the
	// writes too, and those go first. And it gets twice as many if its neighbour is slow (journal/r7-where-a-lookup-runs.md).
	ratePerCore = 150
	// A finder stays one until the rate is lower by this factor than would make it one.
	stayFactor = 1.25
	// A finder that is silent, but still a member, is replaced only after so long. Its successor has gigabytes to copy.
	forgetAfter = 5 * time.Second
	// A finder gets lookups once it lacks at most a few runs, or one part in lackedShare, of what the best one has.
	lackedRows, lackedShare = 4 * rowindex.BlockRows, 50
	// A node prefers itself and its zone among the finders that owe it about as many answers, counted in steps of so many. A finder on
	// a starved machine then holds up only a few lookups, long before it knows that it is slow. A healthy one owes under a step on the peak day.
	// One that is not quick counts as owing sparedSteps more, so it gets lookups only once the quick ones are far behind.
	owedStep, sparedSteps = 32, 2
)

// candidate is a member, with its offer if it is a finder.
type candidate struct {
	*member.Member
	offer
	finds, ready bool
}

// candidates returns all members. Of the finders that have been heard within some time, those with nearly the best index are ready.
func (t *busyTable) candidates(view *member.View, me member.Member, now time.Time, within time.Duration) []candidate {
	all, best := make([]candidate, len(view.Members)), int64(0)
	for i := range view.Members {
		c := &all[i]
		c.Member = &view.Members[i]
		if c.offer, c.finds = t.offers[c.Address]; c.Incarnation == me.Incarnation {
			c.offer, c.finds = t.ownOffer(now), t.finds()
		}
		if c.finds = c.finds && now.Sub(c.heard) <= within; c.finds {
			best = max(best, c.indexed)
		}
	}
	for i := range all {
		c := &all[i]
		wasFinder := c.Incarnation == me.Incarnation && c.indexed > 0 // It may have been out of the view for a moment, and still has the index.
		c.ready = (c.finds || wasFinder) && c.indexed >= best-max(lackedRows, best/lackedShare)
	}
	return all
}

// before orders those for which something holds first.
func before(a, b bool) int {
	switch {
	case a == b:
		return 0
	case a:
		return -1
	}
	return 1
}

// burdensOf weighs the members' other roles. A hot table's holder and owner count twice.
func burdensOf(view *member.View, hot placement.Hot) map[table.Incarnation]int {
	burdens, holders := map[table.Incarnation]int{}, hot.Roles.Holders
	for _, role := range slices.Concat(holders, hot.Roles.Uploaders) {
		burdens[role]++
	}
	for _, id := range hot.Tables {
		if burdens[hot.Owner(view, id).Incarnation] += 2; len(holders) > 0 {
			burdens[holders[id.Group(len(holders))]]++
		}
	}
	return burdens
}

// shouldFind reports whether this node is among the first of a list that takes one member from each zone in turn.
// Finders come first in their zones, so that the role moves only when one leaves. The others go by their burdens, and then by a hash.
func (t *busyTable) shouldFind(name string, view *member.View, me member.Member, burdens map[table.Incarnation]int, now time.Time) bool {
	score := func(c candidate) uint64 {
		h := fnv.New64a()
		_, _ = h.Write([]byte(c.Name + "/" + name))
		return (h.Sum64() ^ h.Sum64()>>32) * 0x9e3779b97f4a7c15
	}
	all := t.candidates(view, me, now, forgetAfter)
	slices.SortFunc(all, func(a, b candidate) int {
		return cmp.Or(before(a.ready, b.ready), before(a.finds, b.finds),
			cmp.Compare(burdens[a.Incarnation], burdens[b.Incarnation]), cmp.Compare(score(a), score(b)))
	})
	zones, round := map[string]int{}, map[*member.Member]int{}
	for _, c := range all {
		round[c.Member] = zones[c.Zone]
		zones[c.Zone]++
	}
	slices.SortStableFunc(all, func(a, b candidate) int { return cmp.Compare(round[a.Member], round[b.Member]) })
	rate := t.lasting
	if t.finds() {
		rate *= stayFactor
	}
	inZone := int(math.Ceil(rate / float64(len(zones)*ratePerCore*tuning.Cores))) // Lookups stay in their zones.
	wanted := max(leastFinders, len(zones)*max(inZone, 1))
	return slices.IndexFunc(all, func(c candidate) bool { return c.Incarnation == me.Incarnation }) < wanted
}

// choose returns the addresses of the finders to ask about a table, the best first. It is empty if this node should run the lookup.
// orItself says that this node is a ready finder too.
func (s *Service) choose(name string) (addresses []string, orItself bool) {
	ownReads := s.config.OwnReads()
	s.mu.Lock()
	defer s.mu.Unlock()
	t := s.tables[name]
	if t == nil || len(t.offers) == 0 {
		return nil, false
	}
	view, me, _ := s.standing()
	if view == nil {
		return nil, false
	}
	steps := func(c candidate) int64 {
		owed := s.owed[c.Address]
		if c.Address == me.Address {
			owed = ownReads
		}
		if !c.quick {
			owed += sparedSteps * owedStep
		}
		return owed / owedStep
	}
	ready := slices.DeleteFunc(t.candidates(view, me, time.Now(), staleAfter), func(c candidate) bool { return !c.finds || !c.ready })
	rand.Shuffle(len(ready), func(i, j int) { ready[i], ready[j] = ready[j], ready[i] })
	slices.SortStableFunc(ready, func(a, b candidate) int {
		return cmp.Or(cmp.Compare(steps(a), steps(b)), before(a.quick, b.quick),
			before(a.Address == me.Address, b.Address == me.Address), before(a.Zone == me.Zone, b.Zone == me.Zone))
	})
	for _, c := range ready {
		if c.Address == me.Address {
			return addresses, true
		}
		addresses = append(addresses, c.Address)
	}
	return addresses, false
}

// owe changes the number of lookups for which this node is waiting on another.
func (s *Service) owe(address string, more int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.owed[address] += more; s.owed[address] == 0 {
		delete(s.owed, address)
	}
}

// isHeard reports whether any of some nodes still offers to find in a table.
func (s *Service) isHeard(name string, addresses []string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	t := s.tables[name]
	return t != nil && slices.ContainsFunc(addresses, func(address string) bool { return time.Since(t.offers[address].heard) <= staleAfter })
}
