package upload

import (
	"fmt"
	"testing"
	"time"
)

// These tests run whole clusters. Their limits are the targets for a write, less the 15 ms that
// its commit takes, or else a little above what the model gave when they were written.

func (c *cluster) expect(f *figures, ok bool) {
	c.t.Helper()
	if c.t.Log(f); !ok || f.failed > 0 {
		c.t.Error("those figures are out of bounds")
	}
}

// warm returns a cluster that has been under a load for a few seconds.
func warm(t *testing.T, nodes int, budget float64, s store, l load) *cluster {
	c := newCluster(t, nodes, budget, s)
	c.measure(l, 4*sec)
	return c
}

var once = load{times: 1}

func TestPutsStayWithinTheirBudgetAndNoFileStarves(t *testing.T) {
	for _, want := range []struct {
		store         string
		load          load
		p99, longest  time.Duration
		packs, copies float64
	}{
		{"cloud", load{times: 0.01}, 50 * ms, 100 * ms, 110, 4.5},
		{"cloud", load{times: 0.1}, 50 * ms, 100 * ms, 280, 6.1},
		{"cloud", once, 50 * ms, 100 * ms, 280, 6.1},
		{"s3", once, 80 * ms, 150 * ms, 280, 8.1},
		{"cloud", load{times: 1, sticky: true}, 50 * ms, 100 * ms, 280, 6.1},
		{"cloud", load{times: 1, uneven: true}, 60 * ms, 200 * ms, 300, 2.5},
		{"cloud", load{times: 10}, 70 * ms, 150 * ms, 280, 3.5},
		{"cloud", load{times: 22}, 80 * ms, 150 * ms, 280, 2.5},
	} {
		for _, nodes := range []int{3, 48} {
			t.Run(fmt.Sprintf("%s,%+v,%d nodes", want.store, want.load, nodes), func(t *testing.T) {
				t.Parallel()
				c := warm(t, nodes, 0, stores[want.store], want.load)
				f := c.measure(want.load, time.Duration(max(5, 1/want.load.times))*sec)
				c.expect(f, f.wait(0.99) <= want.p99 && f.wait(1) <= want.longest && f.packRate() <= want.packs && f.copies() <= want.copies &&
					f.messages <= 2*f.writes)
				c.finish()
			})
		}
	}
}

func TestThereIsNoCliffAtAnyLatencyOfTheStore(t *testing.T) {
	for _, median := range []time.Duration{ms, 5 * ms, 75 * ms, 150 * ms, 500 * ms} {
		c := warm(t, 48, 0, logNormal(median), once)
		f := c.measure(once, 10*sec)
		c.expect(f, f.wait(0.99) <= 2*median+10*ms && f.packRate() <= max(280, min(2.2/median.Seconds(), 1000)) && f.uploaders() <= 4)
	}
}

func TestAHighLoadGetsMoreCopiesOnlyIfTheLinkHasRoom(t *testing.T) {
	for link, p99 := range map[float64]time.Duration{0: 105 * ms, 70 << 20: 135 * ms} {
		t.Run(fmt.Sprint(link), func(t *testing.T) {
			t.Parallel()
			c, l := newCluster(t, 4, 0, s3), load{times: 10}
			c.link = link
			c.measure(l, 10*sec)
			f := c.measure(l, 5*sec)
			c.expect(f, f.waitInOrder(0.99) <= p99)
		})
	}
}

func TestAQuickStoreGetsNoCopies(t *testing.T) {
	c := warm(t, 12, 0, steady(2*ms), once)
	f := c.measure(once, 2*sec)
	c.expect(f, f.copies() < 1.1)
}

func TestUploadersFollowTheLoadAndThenHoldStill(t *testing.T) {
	c := newCluster(t, 12, 0, steady(25*ms))
	for _, step := range []struct {
		times     float64
		uploaders int
	}{{1, 1}, {10, 2}, {20, 4}, {10, 4}, {1, 1}} {
		c.measure(load{times: step.times}, 5*sec)
		f := c.measure(load{times: step.times}, 3*sec)
		c.expect(f, f.uploaders() == step.uploaders)
	}
}

func TestNodesDoWithoutABadUploader(t *testing.T) {
	for _, fault := range []string{"killed", "paused", "lag400", "storeless", "draining"} {
		for _, budget := range []float64{0, 60} {
			t.Run(fmt.Sprint(fault, budget), func(t *testing.T) {
				t.Parallel()
				l := load{times: 1, maintenance: 15}
				c := warm(t, 48, budget, cloud, l)
				// What becomes of the bad node's own writes is another matter.
				bad := c.nodes[0]
				c.elsewhere = bad
				c.measure(l, sec)
				faults[fault](c)
				f := c.measure(l, 2*sec)
				c.expect(f, f.wait(1) <= 235*ms && f.uploaders() <= 3)
				f = c.measure(l, 5*sec)
				c.expect(f, f.wait(1) <= 250*ms && f.wait(0.99) <= 50*ms+time.Duration(budget)*ms && f.packRate() <= 280)
				if !bad.dead {
					bad.lag, bad.storeless, bad.draining = 0, false, false
					c.measure(l, 8*sec+2*attemptTimeout)
					for _, n := range c.nodes {
						if n.origin.peers[bad.Self].avoidFor > sec {
							t.Errorf("node %s has not come back to it", n.Self)
						}
					}
				}
				c.finish()
			})
		}
	}
}

// An uploader that is only a little far away must cost no more than its distance, until it finds itself slow.
func TestAnUploaderThatIsALittleFarAwayCostsOnlyItsRoundTrip(t *testing.T) {
	c := warm(t, 48, 0, cloud, once)
	faults["lag40"](c)
	f := c.measure(once, 5*sec)
	c.expect(f, f.wait(1) <= 350*ms && f.wait(0.99) <= 50*ms+40*ms && f.packRate() <= 280)
	c.finish()
}

func TestWritesSurviveTwoDeadUploaders(t *testing.T) {
	c := warm(t, 12, 0, cloud, once)
	faults["two-dead"](c)
	f := c.measure(once, 6*sec)
	c.expect(f, f.wait(1) <= 1200*ms)
	c.finish()
}

func TestAPackThatFailsOnTheUploaderVouchesForNothing(t *testing.T) {
	c := newCluster(t, 4, 0, func(*cluster, int) (time.Duration, bool) { return ms, false })
	c.submit(c.nodes[3], 1000)
	if c.run(2 * sec); c.failed != 1 || !c.nodes[0].troubled || !c.nodes[3].troubled {
		t.Errorf("%v", &c.figures)
	}
}

func TestAnUploaderWithNoWritesOfItsOwnNoticesThatItHasLostTheStore(t *testing.T) {
	c := newCluster(t, 4, 0, steady(25*ms))
	c.nodes[0].storeless = true
	for range 100 {
		c.submit(c.nodes[2], 1000)
		c.run(sec)
	}
	c.expect(&c.figures, c.slowerThan(30*ms) <= 3 && c.nodes[0].troubled)
}

func TestPatienceComesBackDownAfterASlowSpell(t *testing.T) {
	c := newCluster(t, 4, 0, steady(800*ms))
	c.measure(load{times: 0.03}, 30*sec)
	c.store = steady(25 * ms)
	c.measure(load{times: 4.0 / harrowgate}, 300*sec)
	c.run(sec)
	c.kill(c.nodes[0])
	c.submit(c.nodes[2], 1000)
	c.run(5 * sec)
	c.expect(&c.figures, len(c.waits) > 0 && c.wait(1) <= 200*ms)
}

func TestAHiccupOfTheStoreDoesNotMakeEveryNodeUpload(t *testing.T) {
	c := warm(t, 48, 0, cloud, once)
	faults["hiccup"](c)
	f := c.measure(once, sec)
	c.expect(f, f.uploaders() <= 3 && f.packRate() <= 280)
}

func TestAHungStoreFailsWritesWithinFiveSecondsAndIsSoonUsedAgain(t *testing.T) {
	c := warm(t, 48, 0, cloud, once)
	c.store = hungUntil(c.now + 8*sec)
	c.measure(once, 5100*ms)
	for _, n := range c.nodes {
		if !n.troubled {
			t.Fatalf("node %s has not noticed", n.Self)
		}
	}
	c.measure(once, 2900*ms+2*sec)
	f := c.measure(once, 2*sec)
	c.expect(f, f.wait(1) <= 250*ms && f.turnedAway == 0)
	c.finish()
}

func TestAStoreThatCannotKeepUpGetsFullerPacks(t *testing.T) {
	c := newCluster(t, 1, 0, narrow(80*ms))
	f := c.measure(load{times: 60.0 / harrowgate}, 10*sec)
	c.finish()
	c.expect(f, c.failed+f.turnedAway == 0)

	for _, fault := range []string{"narrow", "throttle"} {
		for _, l := range []load{once, {times: 10}} {
			c := warm(t, 48, 0, cloud, l)
			faults[fault](c)
			f := c.measure(l, 10*sec)
			c.expect(f, f.wait(1) <= 2*sec && f.turnedAway <= f.writes/100)
		}
	}
}

func TestTheBudgetHoldsInEveryMinute(t *testing.T) {
	for _, want := range []struct {
		store  string
		nodes  int
		budget float64
		load   load
		p99    time.Duration
		fits   bool
	}{
		{"cloud", 48, 60, load{times: 1, maintenance: 15}, 145 * ms, true},
		{"s3", 48, 60, load{times: 1, maintenance: 15}, 145 * ms, true},
		{"s3", 3, 60, load{times: 1, maintenance: 15}, 145 * ms, true},
		{"cloud", 48, 60, load{times: 1, maintenance: 15, uneven: true}, 145 * ms, true},
		{"cloud", 3, 10, once, 220 * ms, true},
		{"cloud", 48, 1, load{times: 0.1}, 1200 * ms, true},
		{"cloud", 48, 60, load{times: 0.1, maintenance: 80}, 300 * ms, false},
		{"cloud", 48, 1, load{times: 0.1, maintenance: 15}, longestGap + 200*ms, false},
	} {
		t.Run(fmt.Sprintf("%+v", want), func(t *testing.T) {
			t.Parallel()
			c := warm(t, want.nodes, want.budget, stores[want.store], want.load)
			f := c.measure(want.load, 90*sec)
			t.Logf("the worst minute: %.2f", c.worstMinute())
			// A minute's requests are whole, so it may have one more than its share.
			c.expect(f, f.wait(0.99) <= want.p99 && c.worstMinute() <= want.budget+1.0/60 && (f.confessed == 0) == want.fits)
		})
	}
}

func TestLargeWritesOnEveryNodeAreCountedAgainstTheBudget(t *testing.T) {
	c := newCluster(t, 48, 60, cloud)
	c.poisson(100, 70*sec, func() { c.submit(c.nodes[c.random.IntN(48)], 1<<20+1) })
	c.run(70 * sec)
	t.Logf("the worst minute: %.2f", c.worstMinute())
	c.expect(&c.figures, c.worstMinute() <= 60)
}

func TestTheBudgetHoldsWhateverBecomesOfMessages(t *testing.T) {
	for _, maintenance := range []float64{15, 80} {
		l := load{times: 0.1, maintenance: maintenance}
		c := newCluster(t, 12, 60, cloud)
		c.loss, c.repeats = 0.2, 0.2
		f := c.measure(l, 130*sec)
		t.Logf("the worst minute: %.2f", c.worstMinute())
		c.expect(f, c.worstMinute() <= 60 && f.confessed/130 <= max(f.requestRate()-50, 0))
	}
}

// Stores in three zones answer in about 7 ms, and cost several requests a pack.
func TestAQuickStoreWithoutHedging(t *testing.T) {
	config := Config{Gap: 10 * ms, Copies: 1, RequestsPerPack: 3, MinLate: 30 * ms}
	c := newClusterWith(t, 48, config, steady(7*ms))
	c.measure(once, 2*sec)
	f := c.measure(once, 5*sec)
	c.expect(f, f.wait(0.99) <= 20*ms && f.packRate() <= 101 && f.copies() < 1.01)
	faults["killed"](c)
	f = c.measure(once, 5*sec)
	c.expect(f, f.wait(1) <= 70*ms)

	config.Budget = 150
	c = newClusterWith(t, 48, config, steady(7*ms))
	f = c.measure(load{times: 1, maintenance: 15}, 70*sec)
	c.expect(f, c.worstMinute() <= 150 && f.confessed == 0 && f.wait(0.99) <= 45*ms)
}

func TestHedgingFollowsTheStoreAndTheLoad(t *testing.T) {
	measure := func(s store, l load, length time.Duration) (*cluster, *figures) {
		c := warm(t, 48, 0, s, l)
		return c, c.measure(l, length)
	}
	c, f := measure(stores["1ms"], load{times: 0.01}, time.Minute)
	c.expect(f, f.copies() < 1.1)
	c, f = measure(stores["150ms"], once, 10*sec)
	c.expect(f, f.packRate() <= 115)
	c, f = measure(cloud, load{times: 10}, 5*sec)
	c.expect(f, f.copies() >= 1.6)
}
