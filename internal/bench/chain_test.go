package bench

import (
	"bytes"
	"fmt"
	"hash/crc32"
	"slices"
	"testing"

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

// Each version is a stretch of its own. The follower's later sums all follow from its wrong one.
func TestAFollowerThatMissesARowInAnyStretchIsCaught(t *testing.T) {
	const versions = 3
	for wrong := range versions + 1 {
		r, f := idleRun(t)
		marks := []mark{{}}
		f.mu.Lock()
		for i := range versions {
			text := bytes.Repeat(fmt.Appendln(nil, i), windowRows)
			if f.append(text, history.Entry{Rows: windowRows}); i == wrong {
				text = text[2:]
			}
			marks = append(marks, mark{version: uint64(i + 1), sum: crc32.Update(marks[i].sum, castagnoli, text)})
		}
		chain := f.versions
		f.mu.Unlock()
		r.following.all = []*follower{{marks: marks}}
		if err := r.checkFollowers(t.Context(), 0, chain); err != nil || (len(r.findings.List()) > 0) != (wrong < versions) {
			t.Errorf("with a row missing from version %d of %d: %v, %v", wrong+1, versions, err, r.findings.List())
		}
	}
}
