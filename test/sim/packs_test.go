//go:build !race

package sim

import "testing"

// drawWithPackStores is Draw on pack stores, of which one is in trouble at any time. No expectation is relaxed for that.
func drawWithPackStores(seed uint64) string {
	return "pack-stores troubled\n" + Draw(seed)
}

func TestSeedsWithPackStores(t *testing.T) {
	t.Parallel()
	sweep(t, drawWithPackStores)
}
