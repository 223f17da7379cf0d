package upload

import (
	"testing"
	"time"
)

// throttling drives a lone node whose store refuses every PUT with SlowDown until a time. It
// returns when the write got its result, and whether that was success.
func throttling(t *testing.T, until time.Duration) (ended time.Duration, stored bool) {
	m, began := New(Config{Self: "a"}), time.Minute
	events := []Event{Submit{ID: 1, Rows: make([]byte, 1000)}}
	for now := began; now < began+time.Minute; now += 100 * ms {
		var answers []Event
		for _, event := range append(events, Wake{}) {
			for _, effect := range m.Step(now, event) {
				switch e := effect.(type) {
				case Put:
					if now < began+until {
						answers = append(answers, HealthChanged{Throttled: true}, Stored{Pack: e.Pack})
					} else {
						answers = append(answers, Stored{Pack: e.Pack, Object: "pack"})
					}
				case Done:
					return now - began, e.Results[0].Object != ""
				}
			}
		}
		events = answers
	}
	t.Fatal("the write never ended")
	return 0, false
}

func TestAStoreThatThrottlesIsNotTakenForDown(t *testing.T) {
	if ended, stored := throttling(t, 3*sec); !stored {
		t.Errorf("the write failed after %v", ended)
	}
	if ended, stored := throttling(t, time.Hour); stored || ended > 5*sec {
		t.Errorf("with a store that takes nothing, it ended after %v (stored: %v)", ended, stored)
	}
}

func TestAThrottledUploaderMakesNoCopies(t *testing.T) {
	m, bytes := New(Config{Self: "a"}), 0
	for i := range uint64(4) {
		for _, event := range []Event{HealthChanged{Throttled: true}, Submit{ID: i, Rows: make([]byte, 1000)}} {
			for _, effect := range m.Step(sec+time.Duration(i)*10*ms, event) {
				if put, ok := effect.(Put); ok {
					bytes += 1000 * len(put.Parts)
				}
			}
		}
	}
	if bytes != 4000 {
		t.Errorf("uploaded %d bytes for 4,000", bytes)
	}
}

func TestAThrottledNodeWaitsLongerBeforeItAsksAnotherUploader(t *testing.T) {
	s := newOrigin(t)
	s.step(HealthChanged{Fit: true, Throttled: true})
	s.write(1, 1000)
	s.run(3 * sec)
	s.wantAsked("a")
}

func TestAFewRefusalsDoNotStopHedging(t *testing.T) {
	for _, l := range []load{{times: 0.01}, once, {times: 10}} {
		measure := func(share float64) (*cluster, *figures) {
			c := newCluster(t, 12, 0, refusing(share))
			c.saysSlowDown = true
			c.measure(l, 10*sec)
			return c, c.measure(l, time.Duration(min(18, 50/l.times))*sec)
		}
		_, usual := measure(0)
		for share, most := range map[float64]float64{0.01: 1.05, 0.1: 1.15} {
			c, f := measure(share)
			t.Logf("%v times the load, %v refused: p99 %v, and usually %v", l.times, share, f.wait(0.99), usual.wait(0.99))
			c.expect(f, f.wait(0.99).Seconds() <= usual.wait(0.99).Seconds()*most)
		}
	}
}

func TestManyRefusalsSoonStopHedgingUntilTheyEnd(t *testing.T) {
	c := warm(t, 12, 0, s3, once)
	c.store, c.saysSlowDown = refusing(0.5), true
	c.measure(once, 300*ms)
	f := c.measure(once, 2*sec)
	c.expect(f, f.copies() < 1.2 && c.nodes[0].IsHeldBack())
	c.store = s3
	c.measure(once, 5*sec)
	f = c.measure(once, 2*sec)
	c.expect(f, f.copies() > 4 && !c.nodes[0].IsHeldBack())
}
