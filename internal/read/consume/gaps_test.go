package consume

import "testing"

func TestGapsJoinAndAreBounded(t *testing.T) {
	var g gaps
	for _, gap := range []span{{10, 20}, {30, 40}, {50, 60}, {20, 35}} {
		g.note(gap)
	}
	for position, want := range map[int64]int64{9: 9, 10: 40, 39: 40, 40: 40, 49: 49, 50: 60} {
		if got := g.end(position); got != want {
			t.Errorf("%d leads to %d, not to %d", position, got, want)
		}
	}
	for i := range int64(2 * maxGaps) {
		g.note(span{100 + 2*i, 101 + 2*i})
		g.note(span{10, 40}) // It is in use.
	}
	if len(g) != maxGaps || g.end(10) != 40 {
		t.Errorf("the gaps are %v", g)
	}
}
