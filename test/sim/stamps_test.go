//go:build !race

package sim

import "testing"

func TestSeedsWithATrustedCatalog(t *testing.T) {
	t.Parallel()
	onEveryCore(max(*seeds/4, 1), func(n uint64) {
		o := options(*firstSeed + n)
		o.TrustCatalog = true
		if _, err := Run(Draw(o.Seed), o); err != nil {
			t.Errorf("seed %d, %s: %v", o.Seed, o.Mode, err)
		}
	})
}
