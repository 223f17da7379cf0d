package member

import (
	"slices"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/table"
)

const sec = time.Second

type rules map[string]func(*rig)

func (cases rules) run(t *testing.T, nodes int) {
	for name, play := range cases {
		t.Run(name, func(t *testing.T) { play(newRig(t, nodes)) })
	}
}

func TestStuckPeers(t *testing.T) {
	rules{
		"prompt-catalog": func(r *rig) {
			r.await(2)
			r.nodes[2].pong.Stuck = true
			r.evicts(2, CannotCommit, 1400*ms)
		},
		"sluggish-catalog": func(r *rig) {
			r.catalog = 450 * ms
			r.run(sec)
			r.await(2)
			r.nodes[2].pong.Stuck = true
			r.proposesNothing(2 * sec)
			r.evicts(2, CannotCommit, 1500*ms)
		},
		"together": func(r *rig) {
			r.nodes[2].pong.Stuck = true
			r.run(2 * sec)
			r.nodes[3].pong.Stuck = true
			r.evicts(3, CannotCommit, 3*sec)
		},
		"stuck-judge": func(r *rig) {
			r.nodes[2].pong.Stuck, r.tick.CatalogWait = true, StuckAfter
			r.proposesNothing(10 * sec)
		},
		"old-word": func(r *rig) {
			r.nodes[2].pong.Stuck = true
			r.run(2500 * ms)
			r.silence(2, 3)
			r.proposesNothing(3 * sec)
		},
		"outage": func(r *rig) {
			r.nodes[2].pong.Stuck, r.catalog = true, 0
			r.run(10 * sec)
			r.catalog = 5 * ms
			r.proposesNothing(3 * sec)
		},
		"judge-after-trouble": func(r *rig) {
			r.catalog = 450 * ms
			r.run(sec)
			r.await(2)
			r.catalog, r.nodes[2].lost = 5*ms, r.now
			r.proposesNothing(2 * sec)
		},
		"judge-whose-swaps-hang": func(r *rig) {
			r.await(2)
			r.tick.HungFor, r.nodes[2].lost = 500*ms, r.now
			r.proposesNothing(2 * sec)
		},
		"absurd-lag": func(r *rig) {
			r.await(2)
			r.nodes[2].pong.Pace.Lag, r.nodes[2].pong.Stuck = time.Hour, true
			r.evicts(2, CannotCommit, 4*sec)
		},
		"starved-peer": func(r *rig) {
			r.await(2)
			r.nodes[2].pong.Pace.Lag, r.nodes[2].lost = 100*ms, r.now
			r.proposesNothing(2 * sec)
			r.nodes[2].pong.Stuck = true
			r.proposesNothing(1200 * ms)
			r.evicts(2, CannotCommit, 400*ms)
		},
		"two-silences": func(r *rig) {
			r.await(2)
			r.nodes[2].lost = r.now
			r.run(400 * ms)
			r.tick.Awaited, r.nodes[2].roundTrip = nil, 0
			r.run(600 * ms)
			r.await(2)
			r.catalog, r.nodes[2].roundTrip, r.nodes[2].lost = 0, ms, r.now-520*ms
			r.proposesNothing(sec)
		},
	}.run(t, 3)
}

func TestASlowCatalog(t *testing.T) {
	rules{
		"is-waited-for": func(r *rig) {
			r.catalog = 1800 * ms
			r.run(5 * sec)
			for range 100 {
				r.run(TickInterval)
				r.expect(!r.status.NoCatalog, "it takes writes")
			}
		},
		"is-named": func(r *rig) {
			r.expect(!r.status.SlowCatalog, "a quick catalog is not called slow")
			r.catalog = 150 * ms
			r.run(3 * sec)
			r.expect(r.status.SlowCatalog, "the catalog is called slow")
			r.catalog = 5 * ms
			r.run(time.Minute)
			r.expect(!r.status.SlowCatalog, "that ends")
		},
		"excuses-a-stuck-peer-but-not-for-ever": func(r *rig) {
			r.catalog = 1100 * ms
			r.run(6 * sec)
			r.await(2)
			r.nodes[2].pong.Stuck = true
			r.proposesNothing(25 * sec)
			r.evicts(2, CannotCommit, 5*sec)
		},
	}.run(t, 3)
}

func TestOwnTrouble(t *testing.T) {
	rules{
		"commits-hang": func(r *rig) {
			r.tick.CatalogWait = StuckAfter
			r.run(200 * ms)
			r.expect(r.ping("n2").Stuck, "it says that it is stuck")
			r.expect(len(r.heartbeats) == 2 && r.heartbeats[0].Record != nil, "each tick has a heartbeat that writes")
		},
		"write-service-hangs": func(r *rig) {
			r.tick.Late = StuckAfter
			r.run(100 * ms)
			r.expect(r.ping("n2").Stuck, "it says that it is stuck")
		},
		"no-catalog": func(r *rig) {
			r.catalog = 0
			r.run(1700 * ms)
			r.expect(r.ping("n2").Stuck && r.heartbeats[1].Record != nil, "it says that it is stuck, and tries a write")
			r.run(sec)
			r.expect(r.status.NoCatalog, "it refuses writes")
		},
		"starved": func(r *rig) {
			r.tick.Late = 400 * ms
			r.run(sec)
			r.catalog = 1300 * ms
			r.run(10 * sec)
			r.expect(!r.status.NoCatalog, "it takes writes")
			r.catalog = 1310 * ms
			for range 2000 {
				r.run(ms)
				r.expect(r.m.catalog.state == inFlight, "each heartbeat follows the last without waiting for a tick")
			}
		},
		"short-pause": func(r *rig) {
			r.await(2)
			r.silence(2)
			r.testify(2, 3)
			r.catalog = 0
			r.run(400 * ms)
			r.pause(400 * ms)
			r.expect(r.ping("n3").CatalogSilence == 0, "it does not report its pause as the catalog's silence")
			r.proposesNothing(50 * ms)
		},
		"pause-is-no-slow-pong": func(r *rig) {
			r.await(2)
			r.nodes[2].roundTrip = 50 * ms
			r.run(100 * ms)
			r.pause(600 * ms)
			r.silence(2)
			r.testify(2, 3)
			r.evicts(2, Silent, 900*ms)
		},
		"long-pause": func(r *rig) {
			r.silence(2, 3)
			r.run(sec)
			r.pause(5 * sec)
			r.run(800 * ms)
			r.expect(!r.status.Isolated, "it counts its peers' silence afresh")
		},
		"request-for-records": func(r *rig) {
			r.request++
			r.run(200 * ms)
			r.expect(slices.ContainsFunc(r.heartbeats, func(h Heartbeat) bool { return h.Record != nil }), "it writes its record at once")
		},
		"newer-view": func(r *rig) {
			r.run(300 * ms)
			r.view = r.view.without(verdicts{3: Drained}, "n3")
			r.step(Received{"n2", Probe{View: r.view.ID}})
			r.run(10 * ms)
			r.expect(r.status.View.ID == r.view.ID, "it fetches the view that a peer has")
			r.run(100 * ms)
			r.expect(len(r.heartbeats) == 1, "it repeats the heartbeat, which did nothing else")
		},
	}.run(t, 3)
}

func TestSilentPeers(t *testing.T) {
	silentHolder := func(r *rig) {
		r.await(2)
		r.silence(2)
		r.testify(2, 3, 4)
	}
	rules{
		"absurd-lag": func(r *rig) {
			r.await(2)
			r.nodes[2].pong.Pace.Lag, r.nodes[2].pong.Stuck = time.Hour, true
			r.evicts(2, CannotCommit, 4*sec)
		},
		"starved-peer": func(r *rig) {
			r.nodes[2].pong.Pace.Lag = 200 * ms
			r.run(sec)
			silentHolder(r)
			r.proposesNothing(sec)
			r.evicts(2, Silent, 400*ms)
		},
		"slow-pongs": func(r *rig) {
			r.nodes[2].roundTrip = 350 * ms
			r.run(sec)
			silentHolder(r)
			r.proposesNothing(sec)
		},
		"slow-long-ago": func(r *rig) {
			r.await(4) // which is no neighbour, and so is not pinged at rest
			r.nodes[4].roundTrip = 280 * ms
			r.run(100 * ms)
			r.tick.Awaited = nil
			r.run(12 * sec)
			r.await(4)
			r.silence(4)
			r.testify(4, 2, 3)
			r.evicts(4, Silent, 800*ms)
		},
		"old-testimony": func(r *rig) {
			r.silence(2)
			r.testify(2, 3, 4)
			r.run(1600 * ms)
			r.nodes[2].roundTrip = ms
			r.silence(4)
			r.run(100 * ms)
			r.silence(2)
			r.proposesNothing(2 * sec)
		},
		"closed-port": func(r *rig) {
			r.silence(2)
			r.testify(2, 3, 4)
			r.step(Refused{"n2"})
			r.evicts(2, PortClosed, 10*ms)
		},
		"closed-port-of-no-neighbour": func(r *rig) {
			r.step(Refused{"n4"})
			r.expect(!r.m.probing(), "it leaves the probe to the neighbours")
		},
		"another-probes": func(r *rig) {
			r.await(4)
			r.silence(4)
			for range 15 {
				r.ping("n2", 4)
				r.run(100 * ms)
			}
			r.expect(!r.m.probing(), "it leaves the probe to the other")
		},
		"a-cut-off-node-probes": func(r *rig) {
			r.await(4)
			r.silence(4)
			for range 5 {
				r.ping("n2", 1, 3, 4, 5, 6)
				r.run(100 * ms)
			}
			r.expect(r.m.probing(), "it probes for itself")
		},
		"witness": func(r *rig) {
			r.silence(4)
			r.run(ms)
			r.ping("n2", 4)
			r.run(doubtAfter)
			r.expect(slices.Contains(r.ping("n2", 4).Unheard, 4), "it has a doubt of its own by the time that it is needed")
		},
		"watched": func(r *rig) {
			r.tick.Watched = []table.Incarnation{4}
			r.run(100 * ms)
			r.expect(r.pinged("n4"), "it pings a peer that owes an answer")
		},
		"urgent-probe-refuses-no-sooner": func(r *rig) {
			r.await(2)
			r.silence(2, 3, 4, 5)
			r.run(1500 * ms)
			r.expect(!r.status.Isolated, "it takes writes")
			r.run(500 * ms)
			r.expect(r.status.Isolated, "it refuses writes")
		},
	}.run(t, 5)
}

func TestProofsOfDeath(t *testing.T) {
	allDie := func(r *rig) {
		r.silence(2, 3)
		r.nodes[2].dead, r.nodes[3].dead = true, true
	}
	rules{
		"another-process": func(r *rig) {
			r.nodes[2].pong.Process = 99
			r.evicts(2, Replaced, 400*ms)
		},
		"stray-pongs": func(r *rig) {
			r.view = r.view.without(verdicts{3: Drained}, "n3")
			r.view.admit(Member{Process: 99, Address: "n3"})
			r.step(ViewSeen{r.view})
			r.silence(3)
			r.run(300 * ms)
			r.step(Received{"n3", Probe{Pong: true, Process: 3, Sent: r.now - 400*ms}})
			r.step(Received{"n2", Probe{Pong: true, Process: 98, Sent: r.now - sec}})
			r.step(Received{"n2", Probe{Pong: true, Process: 98, Sent: r.now + sec}})
			r.proposesNothing(ms)
		},
		"record-stands-still": func(r *rig) {
			allDie(r)
			r.tick.CatalogWait = TickInterval // so it reads the records at every tick
			r.proposesNothing(2 * sec)
			r.evicts(2, NoHeartbeat, sec)
		},
		"slow-catalog": func(r *rig) {
			allDie(r)
			r.catalog = 990 * ms
			r.proposesNothing(5500 * ms)
			r.evicts(2, NoHeartbeat, sec)
		},
	}.run(t, 3)
}

func TestCuts(t *testing.T) {
	wins := func(r *rig) {
		r.silence(5)
		r.evicts(5, BrokenLink, 3*sec)
		r.accept()
	}
	wonAgainstMembers := func(r *rig, names ...string) {
		r.view.ID++
		for _, name := range names {
			r.view.Issued++
			r.view.Departures = append(r.view.Departures, Departure{Incarnation: r.view.Issued, Name: name, Reason: BrokenLink, By: "n1"})
		}
		r.step(ViewSeen{r.view})
	}
	rules{
		"second-link": func(r *rig) {
			wins(r)
			r.silence(2)
			r.evicts(1, SmallerSide, 4*sec)
		},
		"third-link-after-both-losers-are-back": func(r *rig) {
			wonAgainstMembers(r, "n3", "n4")
			r.silence(2)
			r.evicts(1, SmallerSide, 4*sec)
		},
		"third-link-after-one-loser-twice": func(r *rig) {
			wonAgainstMembers(r, "n3", "n3")
			wins(r)
		},
		"third-link-much-later": func(r *rig) {
			wonAgainstMembers(r, "n3", "n4")
			r.run(10 * time.Minute)
			wins(r)
		},
		"even-split": func(r *rig) {
			r.evict(verdicts{5: Drained}, "n5")
			r.silence(2, 3)
			r.testify(2, 4)
			r.evicts(2, Silent, 2500*ms)
		},
		"link-before-the-others-answer": func(r *rig) {
			r.await(2)
			r.silence(2, 4)
			r.proposesNothing(sec)
		},
		"link-before-the-probe-is-answered": func(r *rig) {
			r.silence(4)
			for range 24 {
				r.ping("n2", 4)
				r.proposesNothing(100 * ms)
			}
			r.evicts(4, BrokenLink, 1500*ms)
		},
		"two-links": func(r *rig) {
			r.silence(2, 3)
			r.evicts(1, SmallerSide, 4*sec)
		},
		"dead-peers-are-no-cut": func(r *rig) {
			r.silence(2, 3)
			r.catalog, r.nodes[2].dead, r.nodes[3].dead = 900*ms, true, true
			r.nodes[4].dead = true
			r.evicts(2, NoHeartbeat, 7*sec)
			r.expect(!slices.Contains(r.proposals[0].Removed, 4), "a peer that answers stays, whatever its record")
		},
		"largest-side": func(r *rig) {
			r.silence(3, 4, 5)
			r.proposesNothing(5 * sec)
			r.evicts(3, SmallerSide, 2*sec)
		},
		"smaller-side": func(r *rig) {
			r.silence(3, 4, 5)
			r.nodes[3].record.Reach = 3
			r.evicts(1, SmallerSide, 7*sec)
		},
		"alone": func(r *rig) {
			r.silence(2, 3, 4, 5)
			r.proposesNothing(20 * sec)
		},
	}.run(t, 5)
}

func TestJoining(t *testing.T) {
	// rejoin has n1 evicted, and returns how long it stays out.
	rejoin := func(r *rig) time.Duration {
		began := r.now
		r.evict(verdicts{r.status.Self: Silent}, "n2")
		r.tick = Tick{}
		r.proposes(10 * sec)
		r.accept()
		return r.now - began
	}
	lockedOut := func(r *rig) {
		r.evict(verdicts{r.status.Self: Silent, 3: Silent}, "n2")
		r.silence(2)
		r.nodes[3].record.Address = "n3"
	}
	rules{
		"probation": func(r *rig) {
			first, second := rejoin(r), rejoin(r)
			r.run(forgiveAfter)
			r.expect(first >= firstProbation && second >= 2*firstProbation && rejoin(r) < 2*firstProbation, "it doubles, and is forgiven")
		},
		"hung": func(r *rig) {
			r.tick.HungFor = 600 * ms
			r.run(100 * ms)
			r.expect(rejoin(r) >= maxProbation, "it serves the longest probation")
		},
		"hung-nodes-take-turns": func(r *rig) {
			r.tick.HungFor = 600 * ms
			r.run(100 * ms)
			r.evict(verdicts{1: LostCatalog}, "n2")
			r.catalog = 500 * ms
			r.run(maxProbation - sec/2)
			r.evict(verdicts{}, "n2")
			r.proposesNothing(1400 * ms)
			r.proposes(300 * ms)
		},
		"paused": func(r *rig) {
			r.pause(sec)
			r.expect(rejoin(r) < firstProbation, "it serves no probation")
		},
		"member-not-yet-heard": func(r *rig) {
			r.silence(2)
			r.pause(sec)
			r.evict(verdicts{1: Silent}, "n2")
			r.proposesNothing(5 * sec)
		},
		"takeover": func(r *rig) {
			lockedOut(r)
			r.proposesNothing(2 * sec)
			r.evicts(2, Outnumbered, sec)
		},
		"takeover-with-a-stuck-node": func(r *rig) {
			lockedOut(r)
			r.nodes[3].pong.Stuck = true
			r.proposesNothing(10 * sec)
		},
		"our-side-takes-over": func(r *rig) {
			rejoin(r)
			rejoin(r)
			lockedOut(r)
			r.view = r.view.without(verdicts{2: Outnumbered}, "n3")
			r.view.admit(Member{Process: 3, Address: "n3"})
			r.step(ViewSeen{r.view})
			r.proposes(TickInterval)
		},
	}.run(t, 3)
}

func TestSlowness(t *testing.T) {
	// move makes its round trips to peers take d, while theirs to each other take 1 ms.
	move := func(r *rig, d time.Duration) {
		for i := range r.nodes {
			r.nodes[i].roundTrip, r.nodes[i].pong.Pace.Peer = d, ms
		}
	}
	rules{
		"briefly": func(r *rig) {
			move(r, 60*ms)
			r.run(1500 * ms)
			r.expect(!r.status.Slow, "it is not slow")
		},
		"now-and-then": func(r *rig) {
			move(r, 60*ms)
			r.run(3 * sec)
			move(r, ms)
			r.run(5 * sec)
			r.expect(r.status.Slow, "it is still slow")
		},
		"most-of-the-time": func(r *rig) {
			for range 4 {
				move(r, 60*ms)
				r.run(1800 * ms)
				move(r, ms)
				r.run(700 * ms)
			}
			r.expect(r.status.Slow, "it is slow")
		},
		"some-round-trips-are-quick": func(r *rig) {
			for range 20 {
				move(r, 60*ms)
				r.run(2 * pingEvery)
				move(r, ms)
				r.run(pingEvery)
			}
			r.expect(!r.status.Slow, "it is not slow")
		},
		"on-a-busy-machine": func(r *rig) {
			r.tick.Late = 5 * ms
			move(r, 60*ms)
			r.nodes[2].pong.Pace.Peer, r.nodes[3].pong.Pace.Peer = 20*ms, 20*ms
			r.run(3 * sec)
			r.expect(r.status.Slow, "it is slow")
		},
		"scattered": func(r *rig) {
			move(r, 2*ms)
			r.run(2 * sec)
			move(r, 60*ms)
			for r.m.pace.Peer == 2*ms {
				r.run(TickInterval)
			}
			r.expect(r.m.pace.Peer < 30*ms, "one tick's round trips move its figure only part of the way")
		},
		"near-the-limit": func(r *rig) {
			move(r, 24*ms)
			r.run(3 * sec)
			move(r, 20*ms)
			r.run(20 * sec)
			r.expect(r.status.Slow, "it is still slow")
		},
		"short-of-cpu": func(r *rig) {
			r.tick.Late = 60 * ms
			move(r, 100*ms)
			r.run(5 * sec)
			r.expect(!r.status.Slow, "it is not slow")
		},
		"absurd-round-trips": func(r *rig) {
			r.nodes[2].pong.Pace.Peer, r.nodes[3].pong.Pace.Peer = -time.Hour, 1<<62
			r.run(5 * sec)
			r.expect(!r.status.Slow, "it is not slow")
		},
		"slow-disks": func(r *rig) {
			r.nodes[2].pong.Pace.Catalog, r.tick.CatalogWait, r.catalog = 5*ms, TickInterval, 200*ms
			r.run(5 * sec)
			r.expect(!r.status.Slow, "it is not slow")
		},
	}.run(t, 3)
}
