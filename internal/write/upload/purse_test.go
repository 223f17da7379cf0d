package upload

import (
	"fmt"
	"testing"
	"time"
)

func TestPacksFollowTheLoadOnAStoreThatCharges(t *testing.T) {
	for _, want := range []struct {
		store         string
		writes, packs float64
		p50, p99      time.Duration
	}{
		{"s3", 2, 10, 55 * ms, 80 * ms},
		{"s3", 5, 21, 55 * ms, 100 * ms},
		{"s3", 30, 21, 90 * ms, 145 * ms},
		{"s3", 200, 21, 90 * ms, 145 * ms},
		{"s3", 500, 75, 70 * ms, 105 * ms},
		{"s3", 1500, 251, 56 * ms, 78 * ms},
		{"s3", 3000, 251, 56 * ms, 78 * ms},
		{"cloud", 200, 28, 65 * ms, 150 * ms},
		{"5ms", 200, 400, 7 * ms, 20 * ms},
	} {
		t.Run(fmt.Sprint(want.store, ",", want.writes), func(t *testing.T) {
			t.Parallel()
			c, l := newClusterWith(t, 3, Config{Sparing: true}, stores[want.store]), load{times: want.writes / harrowgate, lanes: true}
			c.measure(l, 10*sec)
			f := c.measure(l, 18*sec)
			c.expect(f, f.packRate() <= want.packs && f.wait(0.5) <= want.p50 && f.wait(0.99) <= want.p99)
			c.finish()
		})
	}
}

func TestABurstAfterALightLoadSoonHasAllItsPacks(t *testing.T) {
	c := newClusterWith(t, 3, Config{Sparing: true}, s3)
	c.measure(load{times: 200.0 / harrowgate}, 10*sec)
	c.measure(once, 200*ms)
	f := c.measure(once, sec)
	c.expect(f, f.packRate() >= 240)
}

func TestASparingClusterDoesWithoutItsUploader(t *testing.T) {
	for _, l := range []load{{times: 200.0 / harrowgate}, once} {
		c := newClusterWith(t, 12, Config{Sparing: true}, s3)
		c.measure(l, 5*sec)
		faults["killed"](c)
		f := c.measure(l, 5*sec)
		c.expect(f, f.wait(1) <= 450*ms)
		c.finish()
	}
}

func TestFewWritesWithManyBytesAreNoLightLoad(t *testing.T) {
	c := newClusterWith(t, 3, Config{Sparing: true}, s3)
	c.poisson(200, 10*sec, func() { c.submit(c.nodes[c.random.IntN(3)], 30<<10) })
	c.run(10 * sec)
	c.expect(&c.figures, c.wait(0.5) <= 70*ms)
}

func TestAStampThatAClientWaitsForPaysForItsPacks(t *testing.T) {
	for _, awaited := range []bool{false, true} {
		c := newClusterWith(t, 3, Config{Sparing: true}, s3)
		c.poisson(20, 20*sec, func() {
			c.lastID++
			c.pending[c.lastID] = submitted{on: c.nodes[1], then: func(bool) {}}
			c.step(c.nodes[1], Submit{ID: c.lastID, Rows: []byte{}, Awaited: awaited})
		})
		f := c.measure(load{times: 200.0 / harrowgate}, 19*sec)
		c.expect(f, f.packRate() > 60 == awaited)
	}
}
