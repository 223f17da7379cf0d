package sim

import (
	"maps"
	"math/bits"
	"slices"
	"time"

	"github.com/turntable-db/turntable/internal/recovery/packs"
)

// The bugs that are planted in the pack stores' driver.
const (
	OneCopy      Bug = "a pack store's failure counts as a copy"
	HastyAbsence Bug = "one pack store's \"not found\" is the answer"
)

// noticeWithin is how long a node may take to find a pack store away.
const noticeWithin = 2500 * time.Millisecond

// packStores models three stores, and drives the shipped packs.Quorum over them.
type packStores struct {
	*world
	zones [packs.Zones]zone
	// victim is the one store that may lose data in this run. spec/packs.pml has one loss after another.
	victim int
	// holds has a bit for each store that has a pack now, and took for each that ever had it.
	holds, took map[string]uint
}

type zone struct {
	hung      bool
	noticed   time.Duration // when nodes find it away, if it hangs
	extra     time.Duration
	lacking   bool
	abandoned int64
}

func (a *words) usePackStores() {
	a.store.packs = &packStores{
		world: a.world, victim: a.rand.IntN(packs.Zones), holds: map[string]uint{}, took: map[string]uint{},
	}
	if a.accept("troubled") {
		a.store.packs.trouble()
	}
}

// trouble keeps one store or another hung or slow, and has the victim lose data now and then.
func (s *packStores) trouble() {
	if s.heal(); s.stage.over {
		return
	}
	switch z := &s.zones[s.rand.IntN(packs.Zones)]; s.rand.IntN(4) {
	case 0:
		s.hang(z)
	case 1:
		z.extra = s.between(0, uploadTimeout)
	default:
		s.lose(s.rand.Float64() * 2)
	}
	s.after(s.between(0, 4*time.Second), s.trouble)
}

func (a *words) hangPackStores() {
	for i := range a.number() {
		a.store.packs.hang(&a.store.packs.zones[i])
	}
}

func (s *packStores) hang(z *zone) { z.hung, z.noticed = true, s.now+s.between(0, noticeWithin) }

func (s *packStores) heal() {
	for i := 0; s != nil && i < packs.Zones; i++ {
		s.zones[i].hung, s.zones[i].extra = false, 0
	}
}

// lose takes a share of the victim's packs, which nodes may never notice, and then reads every pack that a table needs.
func (s *packStores) lose(share float64) {
	s.zones[s.victim].lacking = s.chance(0.5)
	for _, key := range slices.Sorted(maps.Keys(s.catalog.reached())) {
		if s.took[key] == 0 {
			continue // the version has no rows
		}
		if s.chance(share) {
			s.holds[key] &^= 1 << s.victim
		}
		// Without the victim, the pack must be found. Without another store too, it must not be called absent.
		silent := s.rand.IntN(packs.Zones)
		if got := s.read(key, silent); got == packs.Absent && s.zones[s.victim].lacking || got != packs.Succeeded && silent == s.victim {
			s.violate(Readable, "the pack %q, which stores %03b hold, could not be read without store %d: answer %d", key, s.holds[key], silent, got)
		}
	}
}

func (s *packStores) read(key string, silent int) packs.Answer {
	q := packs.Read(key, s.standings())
	for i, ok := q.Next(); ok; i, ok = q.Next() {
		switch {
		case i == silent:
			q.Answered(i, packs.Failed)
		case s.holds[key]>>i&1 == 1:
			q.Answered(i, packs.Succeeded)
		case s.Bug == HastyAbsence:
			return packs.Absent
		default:
			q.Answered(i, packs.Absent)
		}
	}
	answer, _ := q.Outcome()
	return answer
}

func (s *packStores) standings() (all [packs.Zones]packs.Standing) {
	for i, z := range s.zones {
		all[i] = packs.Standing{Away: z.hung && s.now >= z.noticed, Lacking: z.lacking, Behind: z.abandoned}
	}
	return all
}

// out reports whether nodes have found two stores away.
func (s *packStores) out() bool {
	if s == nil {
		return false
	}
	away := 0
	for _, z := range s.standings() {
		if z.Away {
			away++
		}
	}
	return away > packs.Zones-packs.Copies
}

// put has done told what the quorum decided, and whether two stores did take the pack.
func (s *packStores) put(p *process, key string, done func(ok, durable bool)) {
	q, over, running := packs.Write(key, s.standings()), false, [packs.Zones]int64{}
	var advance func()
	ask := func(i int) {
		z := &s.zones[i]
		delay, ok := s.store.draw(p, uploadTimeout)
		if delay += z.extra; z.hung || delay > uploadTimeout {
			delay, ok = uploadTimeout, false
		}
		running[i] = 1
		s.after(delay, func() {
			if ok || !z.hung && !p.host.noStore && s.chance(0.5) {
				s.holds[key], s.took[key] = s.holds[key]|1<<i, s.took[key]|1<<i
			}
			if running[i] = 0; over {
				z.abandoned--
				return
			}
			q.Answered(i, map[bool]packs.Answer{true: packs.Succeeded}[ok || s.Bug == OneCopy])
			advance()
		})
	}
	advance = func() {
		answer, decided := q.Outcome()
		if over = decided; over {
			for i := range s.zones {
				s.zones[i].abandoned += running[i]
			}
			done(answer == packs.Succeeded, bits.OnesCount(s.took[key]) >= packs.Copies)
			return
		}
		for i, ok := q.Next(); ok; i, ok = q.Next() {
			ask(i)
		}
	}
	s.after(0, advance)
	s.after(1+s.store.latency*7/5, func() {
		if q.Widen(); !over {
			advance()
		}
	})
}
