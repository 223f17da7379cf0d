package upload

import (
	"fmt"
	"slices"
	"testing"
)

// flood keeps so many writes of a size in progress, spread over the nodes. It counts the bytes that are stored.
func (c *cluster) flood(connections, size int) (stored *int) {
	stored = new(int)
	for i := range connections {
		n := c.nodes[i%len(c.nodes)]
		var next func()
		next = func() {
			c.submit(n, size)
			w := c.pending[c.lastID]
			w.then = func(ok bool) {
				if !ok {
					c.t.Fatal("a large write failed")
				}
				*stored += size
				next()
			}
			c.pending[c.lastID] = w
		}
		next()
	}
	return stored
}

func TestLargeWritesOnASlowLinkAtMostDoubleTheWaitOfSmallOnes(t *testing.T) {
	for _, v := range []struct {
		store  string
		size   int
		budget float64
		load   load
	}{
		{"cloud", 1e6, 0, load{times: 0.1}}, {"cloud", 1e6, 0, once}, {"s3", 1e6, 0, once},
		{"cloud", 1e6, 60, once}, {"cloud", 3e5, 60, once}, {"cloud", 1e5, 0, load{times: 0.1}}, {"cloud", 1e5, 0, once},
	} {
		t.Run(fmt.Sprintf("%+v", v), func(t *testing.T) {
			start := func() *cluster {
				c := newCluster(t, 3, v.budget, stores[v.store])
				c.link = 20e6
				c.measure(v.load, 14*sec)
				return c
			}
			alone, c := start().measure(v.load, 20*sec), start()
			stored := c.flood(64, v.size)
			f := c.measure(v.load, 20*sec)
			t.Logf("p99 was %v alone, and the large writes got %.1f MB/s", alone.wait(0.99), float64(*stored)/20e6)
			c.expect(f, f.wait(0.99) <= 2*alone.wait(0.99) && f.turnedAway == 0 && *stored > 20*3e6)
		})
	}
}

func TestOneNodeUploadsLargeWritesAtFiftyMegabytesASecond(t *testing.T) {
	c := newCluster(t, 1, 0, s3)
	stored := c.flood(64, 1e6)
	if c.run(10 * sec); *stored < 10*50e6 {
		t.Errorf("%d bytes in 10 s", *stored)
	}
}

// Counting the large writes as load would make it noisy, and split uploaders that have little to do.
func TestVeryUnevenWritesNeedOneUploader(t *testing.T) {
	l := load{times: 1, uneven: true}
	c := warm(t, 48, 0, cloud, l)
	for range 20 {
		f := c.measure(l, sec)
		for _, n := range c.nodes {
			if n.origin.splits > 0 {
				t.Fatalf("node %s has split: %v", n.Self, f)
			}
		}
	}
}

func TestBulkWritesAreBoundedInFlightAndNeitherHedgedNorTimed(t *testing.T) {
	const quick = 40
	s := newSolo(t, 0, append(slices.Repeat([]fate{{takes: 20 * ms}}, quick), slices.Repeat([]fate{slow}, 100)...)...)
	for id := range uint64(quick) {
		s.write(id, megabyte)
		s.run(50 * ms)
	}
	s.write(quick, megabyte)
	s.run(2 * sec)
	if len(s.packs) != quick+1 || s.origin.wait.value != 0 {
		t.Errorf("%d packs, and the usual wait is %v", len(s.packs), s.origin.wait.value)
	}
	s = newSolo(t, 0, s.fates...)
	for id := range uint64(quick + 60) {
		s.write(id, megabyte)
		s.run(40 * ms)
		if s.bulk.flyingBytes > 2*maxPackBytes {
			t.Fatalf("%d bytes are in flight", s.bulk.flyingBytes)
		}
	}
}
