//go:build !race

package sim

import (
	"errors"
	"testing"
)

// drawWithPackStores is Draw on pack stores, of which one is in trouble at any time. No expectation is relaxed for that.
func drawWithPackStores(seed uint64) string {
	return "pack-stores troubled\n" + Draw(seed)
}

func TestSeedsWithPackStores(t *testing.T) {
	t.Parallel()
	sweep(t, drawWithPackStores)
}

func TestWrongQuorumsAreCaught(t *testing.T) {
	t.Parallel()
bugs:
	for _, bug := range []Bug{OneCopy, HastyAbsence} {
		for seed := range uint64(200) {
			o := options(seed)
			o.Bug = bug
			_, err := Run(drawWithPackStores(seed), o)
			if v, ok := errors.AsType[*Violation](err); ok && v.Rule == Readable {
				continue bugs
			}
		}
		t.Errorf("no seed caught that %s", bug)
	}
}
