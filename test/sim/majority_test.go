//go:build !race

package sim

import (
	"testing"
)

// sweepSome is for scripts that are several times as long as those of Draw. It plays one seed for every share of -seeds.
func sweepSome(t *testing.T, share uint64, draw func(seed uint64) string) {
	t.Parallel()
	onEveryCore(max(*seeds/share, 1), func(n uint64) {
		o := options(*firstSeed + n)
		if _, err := Run(draw(o.Seed), o); err != nil {
			t.Errorf("seed %d, %s: %v\n%s", o.Seed, o.Mode, err, draw(o.Seed))
		}
	})
}

func TestAMajorityWritesWhileFaultsLast(t *testing.T) { sweepSome(t, 4, DrawLasting) }

func TestAMajorityWritesWhileNodesFlap(t *testing.T) { sweepSome(t, 20, DrawFlapping) }

func TestAMajorityIsNeverLockedOut(t *testing.T) { sweepSome(t, 4, DrawLockout) }
