package bench

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/bench/history"
)

// idleRun is the first of two shards, which has sent nothing.
func idleRun(t *testing.T) (*run, *fake) {
	f := new(fake)
	c := config(f.start(t))
	c.Shape.Shards = 2
	r, err := prepare(t.Context(), c)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(r.hangUp)
	return r, f
}

func TestALongHistoryKeepsAShardsOwnWritesAndCountsTheOthers(t *testing.T) {
	for _, versions := range []int{pageVersions, 2*pageVersions + 7} {
		r, f := idleRun(t)
		own := func(i int) history.Entry {
			write := int32(i % len(r.plan.Writes))
			if i%2 == 0 && r.plan.Writes[write].Sequence == 0 { // as a real depot's
				return history.Entry{Key: r.plan.Producer(write) + ":" + r.plan.Key(write), Rows: 3}
			}
			return history.Entry{Key: r.plan.Key(write), Rows: 3}
		}
		f.mu.Lock()
		for i := range versions {
			f.append(nil, history.Entry{Key: "depot-1-another/4", Rows: 10}, own(i), history.Entry{Key: "stranger", Rows: 20})
		}
		f.mu.Unlock()
		chain, err := r.readChain(t.Context(), 0)
		if err != nil || len(chain) != versions {
			t.Fatalf("got %d of %d versions, and %v", len(chain), versions, err)
		}
		for i, v := range chain {
			if v.Version != uint64(i+1) || !slices.Equal(v.Writes, []history.Entry{own(i), {Rows: 30}}) {
				t.Fatalf("version %d is %+v", i+1, v)
			}
		}
	}
}

func TestTheReadBackIsAsPatientAsItIsTold(t *testing.T) {
	t.Parallel()
	const refusals = 8
	for patience, outlasts := range map[time.Duration]bool{time.Nanosecond: false, time.Hour: true} {
		c := config(startFake(t, "none"))
		c.Patience = patience
		r, err := prepare(t.Context(), c)
		if err != nil {
			t.Fatal(err)
		}
		attempts := 0
		err = r.cluster.persist(t.Context(), time.Second, func(context.Context, int) error {
			if attempts++; attempts <= refusals {
				return &statusError{http.StatusServiceUnavailable, "the catalog did not answer"}
			}
			return nil
		})
		if r.hangUp(); outlasts != (err == nil) {
			t.Errorf("with a patience of %v: %v after %d attempts", patience, err, attempts)
		}
	}
}

// Each version is a window of its own. The follower's later sums all follow from its wrong one.
func TestAFollowerWithWrongRowsInAnyWindowIsCaught(t *testing.T) {
	const versions = 3
	for name, spoil := range map[string]func([]byte) []byte{
		"a row is missing":     func(text []byte) []byte { return text[2:] },
		"a row differs":        func(text []byte) []byte { return append([]byte("x"), text[1:]...) },
		"two rows are swapped": func(text []byte) []byte { return slices.Concat(text[2:4], text[:2], text[4:]) },
	} {
		for wrong := range versions + 1 {
			r, f := idleRun(t)
			var stream []byte
			f.mu.Lock()
			for i := range versions {
				text := bytes.Repeat(fmt.Appendf(nil, "%d\n%d\n", i, i+1), windowRows/2)
				if f.append(text, history.Entry{Rows: windowRows}); i == wrong {
					text = spoil(text)
				}
				stream = fmt.Appendf(stream, "%s%s%d}\n", text, markPrefix, i+1)
			}
			chain := f.versions
			f.mu.Unlock()
			got := &follower{marks: []mark{{}}}
			readMarks(bytes.NewReader(stream), mark{}, func(m mark) { got.marks = append(got.marks, m) })
			r.following.all = []*follower{got}

			text := newTableText(0, chain)
			windows, _ := splitIntoWindows(0, 0, chain)
			for i := range windows {
				eachLine(bytes.NewReader(f.bodies[i]), text.begin(&windows[i]))
			}
			if r.checkFollowers(0, text); len(windows) != versions || (len(r.findings.List()) > 0) != (wrong < versions) {
				t.Errorf("%s in version %d of %d: %v", name, wrong+1, len(windows), r.findings.List())
			}
		}
	}
}
