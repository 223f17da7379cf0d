package member

import (
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/turntable-db/turntable/internal/table"
)

func TestSides(t *testing.T) {
	// outside takes n1 and some others out of the view. Those say where they are, and whom they hear.
	outside := func(r *rig, hears map[table.Incarnation][]string) {
		gone := verdicts{1: Silent}
		for n, names := range hears {
			gone[n], r.nodes[n].record.Address = Silent, r.view.Members[n-1].Address
			for _, name := range names {
				r.nodes[n].record.Hears = append(r.nodes[n].record.Hears, idOf(name))
			}
		}
		r.evict(gone, "n5")
	}
	type hearing = map[table.Incarnation][]string
	rules{
		"keeps-the-members-that-it-can": func(r *rig) {
			r.silence(4, 5)
			r.nodes[4].record.Misses = []NodeID{idOf("n3"), idOf("n5")}
			outside(r, hearing{2: {"n3"}})
			r.evicts(4, Outnumbered, 4*sec)
			r.expect(slices.Equal(r.proposals[0].Removed, []table.Incarnation{4, 5}), "n3 stays")
		},
		"tie": func(r *rig) {
			r.silence(4, 5)
			outside(r, hearing{2: {"n3"}})
			r.proposesNothing(20 * sec)
		},
		"broken-side": func(r *rig) {
			r.silence(4, 5)
			outside(r, hearing{2: nil, 3: nil})
			r.proposesNothing(20 * sec)
		},
		"members-are-about-to-be-more": func(r *rig) {
			r.silence(3, 4, 5)
			outside(r, hearing{2: nil, 3: {"n5"}, 4: {"n3", "n5"}})
			r.proposesNothing(20 * sec)
		},
		"alone-with-the-store": func(r *rig) {
			r.silence(2, 3, 4, 5)
			for i := range r.nodes {
				r.nodes[i].record.NoStore = true
			}
			outside(r, nil)
			r.proposesNothing(20 * sec)
		},
		"first-to-get-the-store-back": func(r *rig) {
			r.silence(4, 5)
			r.tick.NoStore = true
			outside(r, hearing{2: {"n3"}, 3: nil})
			r.proposesNothing(10 * sec)
			r.tick.NoStore = false
			r.proposesNothing(storeProvenAfter)
			r.evicts(4, Outnumbered, 2*sec)
		},
		"stuck-and-slow": func(r *rig) {
			r.nodes[2].roundTrip, r.nodes[2].pong.Stuck = 950*ms, true
			r.evicts(2, CannotCommit, 7*sec)
		},
	}.run(t, 5)
}

func TestTheLargestSideIsFoundInSmallGraphs(t *testing.T) {
	const nodes = 10
	for seed := range uint64(200) {
		g, random := newGraph(nodes), rand.New(rand.NewPCG(seed, 0))
		for i := range nodes {
			for j := range i {
				g.set(i, j, random.Uint64N(10) <= seed%10)
			}
		}
		isSide := func(s uint64) bool {
			for i := range nodes {
				if s>>i&1 == 1 && !g[i].covers(nodeSet{s &^ (1 << i)}) {
					return false
				}
			}
			return true
		}
		want := 0
		for s := range uint64(1 << nodes) {
			if isSide(s) {
				want = max(want, bits.OnesCount64(s))
			}
		}
		if got := g.largestSide(nodeSet{1<<nodes - 1}); got.size() != want || !isSide(got[0]) {
			t.Fatalf("seed %d: got %b, want %d nodes", seed, got, want)
		}
	}
}

func TestADeathIsProvenOnACatalogThatStutters(t *testing.T) {
	r := newRig(t, 3)
	r.silence(2, 3)
	r.nodes[2].dead, r.nodes[3].dead = true, true
	for range 3 {
		r.catalog = 5 * ms
		r.run(2 * sec)
		r.catalog = 0
		r.run(sec)
	}
	r.evicts(2, NoHeartbeat, ms)
}
