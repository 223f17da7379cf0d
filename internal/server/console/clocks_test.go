package console

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/turntable-db/turntable/internal/cluster/member"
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
			got, _, err := w.monitors["a"].AgreedClock(t.Context())
			if (err != nil) != (c.want == none) || err == nil && got.Sub(now) != c.want {
				t.Errorf("%s: got %v and %v", name, got.Sub(now), err)
			}
		})
	}
}

// A reading is kept for a moment. One that a node took alone must not pass for a majority's once others have joined.
func TestALoneReadingIsKnownForOneAfterOthersJoin(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld()
		for _, m := range w.monitors {
			m.report = func() Report { return Report{Clock: time.Now()} }
		}
		a := w.monitors["a"]
		all := a.config.View
		a.config.View = func() member.View { return member.View{Members: all().Members[:1]} }
		for i, want := range []int{1, 1, 3} {
			if _, voters, err := a.AgreedClock(t.Context()); voters != want || err != nil {
				t.Errorf("reading %d is that of %d voters: %v", i, voters, err)
			}
			a.config.View = all
			time.Sleep(clocksFreshFor * 2 / 3)
		}
	})
}
