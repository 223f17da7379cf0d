package member

import (
	"testing"
	"time"
)

func TestJitter(t *testing.T) {
	waits := func(r *rig, late time.Duration) {
		r.tick.Late = late
		r.run(TickInterval)
		r.tick.Late = 0
		r.run(5 * sec)
	}
	ownWait := func(r *rig) { waits(r, 150*ms) }
	longWait := func(r *rig) { waits(r, 300*ms) }
	peersWait := func(r *rig, node int) {
		r.nodes[node].pong.Pace.Lag = 75 * ms
		r.run(pingEvery)
		r.nodes[node].pong.Pace.Lag = 0
		r.run(5 * sec)
	}
	holderFallsSilent := func(r *rig) {
		r.await(2)
		r.silence(2)
		r.testify(2, 3)
	}
	goesLate := func(r *rig) {
		holderFallsSilent(r)
		r.proposesNothing(1400 * ms)
		r.evicts(2, Silent, 500*ms)
	}
	goesSoon := func(r *rig) {
		holderFallsSilent(r)
		r.evicts(2, Silent, 800*ms)
	}
	rules{
		"own-waits":           func(r *rig) { longWait(r); ownWait(r); goesLate(r) },
		"the-peers-waits":     func(r *rig) { peersWait(r, 2); peersWait(r, 2); goesLate(r) },
		"another-peers-waits": func(r *rig) { peersWait(r, 3); peersWait(r, 3); goesSoon(r) },
		"one-wait":            func(r *rig) { longWait(r); goesSoon(r) },
		"old-waits":           func(r *rig) { longWait(r); longWait(r); r.run(jitterKept); goesSoon(r) },
		"short-waits":         func(r *rig) { waits(r, 110*ms); waits(r, 110*ms); goesSoon(r) },
		"waits-have-just-begun": func(r *rig) {
			r.tick.Late = 40 * ms
			r.run(600 * ms)
			r.tick.Late = 0
			goesLate(r)
		},
		"middling-waits": func(r *rig) {
			waits(r, 200*ms)
			waits(r, 200*ms)
			holderFallsSilent(r)
			r.proposesNothing(900 * ms)
			r.evicts(2, Silent, 500*ms)
		},
		"a-long-wait-is-forgotten-among-short-ones": func(r *rig) {
			longWait(r)
			for range 14 {
				waits(r, 110*ms)
			}
			goesSoon(r)
		},
		"a-silent-link": func(r *rig) {
			longWait(r)
			longWait(r)
			r.await(2)
			r.silence(2)
			r.proposesNothing(1400 * ms)
			r.evicts(2, BrokenLink, 500*ms)
		},
		"a-busy-nodes-silent-link": func(r *rig) {
			r.tick.Busy = true
			r.await(2)
			r.silence(2)
			r.proposesNothing(2 * sec)
			r.evicts(2, BrokenLink, 600*ms)
		},
		"after-an-outage": func(r *rig) {
			ownWait(r)
			ownWait(r)
			r.nodes[2].pong.Stuck, r.catalog = true, 0
			r.run(5 * sec)
			r.catalog = 5 * ms
			r.proposesNothing(8 * sec)
			r.evicts(2, CannotCommit, 3*sec)
		},
		"a-busy-catalog": func(r *rig) {
			for range 2 {
				r.catalog = 300 * ms
				r.run(sec)
				r.catalog = 5 * ms
				r.run(5 * sec)
			}
			r.await(2)
			r.nodes[2].lost = r.now
			r.proposesNothing(1900 * ms)
			r.evicts(2, LostCatalog, sec)
		},
		"a-late-heartbeat": func(r *rig) {
			ownWait(r)
			ownWait(r)
			r.await(2)
			r.nodes[2].lost = r.now
			r.proposesNothing(stuckAfter)
			r.nodes[2].pong.Stuck = true
			r.evicts(2, CannotCommit, 1400*ms)
		},
	}.run(t, 3)
}

// The peer has been out of touch with the catalog, and needs the store before it may use that again.
func TestAPeerThatAnOutageOfTheStoreKeepsStuckStays(t *testing.T) {
	outage := func(r *rig) {
		r.tick.NoStore, r.nodes[2].pong.Stuck, r.nodes[2].lost = true, true, r.now
		r.proposesNothing(20 * sec)
		r.tick.NoStore = false
		r.proposesNothing(3 * sec)
		r.proposes(2 * sec)
	}
	rules{"idle": outage, "awaited": func(r *rig) { r.await(2); outage(r) }}.run(t, 3)
}

// Nodes under one CPU limit are all stuck now and then. To evict one would only give its work to another that is no better off.
func TestAStuckPeerIsSparedWhileBothEndsStarve(t *testing.T) {
	stuckAfterWaits := func(r *rig, own, peers time.Duration) {
		r.tick.Late, r.nodes[2].pong.Pace.Lag = own, peers
		r.run(4 * sec)
		r.tick.Late, r.nodes[2].pong.Pace.Lag = 0, 0
		r.run(6 * sec)
		r.await(2)
		r.nodes[2].pong.Stuck = true
	}
	rules{
		"both": func(r *rig) {
			stuckAfterWaits(r, 600*ms, 600*ms)
			r.proposesNothing(9 * sec)
			r.evicts(2, CannotCommit, 2*sec)
		},
		"only-the-peer": func(r *rig) {
			stuckAfterWaits(r, 0, 600*ms)
			r.evicts(2, CannotCommit, 2*sec)
		},
		"only-the-judge": func(r *rig) {
			stuckAfterWaits(r, 600*ms, 0)
			r.evicts(2, CannotCommit, 5*sec)
		},
	}.run(t, 3)
}
