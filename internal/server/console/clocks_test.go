package console

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestTheAgreedClockIsThatOfAMajority(t *testing.T) {
	const day, none = 24 * time.Hour, time.Duration(-1)
	for name, c := range map[string]struct {
		ahead  [3]time.Duration // of the asking node first
		silent []string
		want   time.Duration
	}{
		"its own is ahead":                {[3]time.Duration{day, time.Second, 0}, nil, time.Second},
		"a peer's is ahead":               {[3]time.Duration{0, day, 0}, nil, 0},
		"a peer's is behind":              {[3]time.Duration{0, -day, 0}, nil, 0},
		"its own is ahead, and one's out": {[3]time.Duration{day, 0, 0}, []string{"c"}, 0},
		"it hears no one":                 {[3]time.Duration{day, 0, 0}, []string{"b", "c"}, none},
	} {
		synctest.Test(t, func(t *testing.T) {
			w, now := newWorld(), time.Now()
			for i, name := range []string{"a", "b", "c"} {
				w.monitors[name].report = func() Report { return Report{Clock: now.Add(c.ahead[i])} }
			}
			for _, name := range c.silent {
				w.monitors[name].send = func(string, []byte) {}
			}
			got, err := w.monitors["a"].AgreedClock(t.Context())
			if (err != nil) != (c.want == none) || err == nil && got.Sub(now) != c.want {
				t.Errorf("%s: got %v and %v", name, got.Sub(now), err)
			}
		})
	}
}
