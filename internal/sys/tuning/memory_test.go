package tuning

import "testing"

func TestANodeCountsOnNoMoreMemoryThanItHas(t *testing.T) {
	for name, c := range map[string]struct{ given, container, machine, want uint64 }{
		"a machine that may be shared":         {0, 0, 32, 16},
		"a container":                          {0, 2, 32, 2},
		"a container larger than its machine":  {0, 64, 32, 16},
		"the operator's word":                  {24, 0, 32, 24},
		"a part of a container":                {1, 2, 32, 1},
		"more than the container would permit": {24, 2, 32, 2},
	} {
		if got := usable(c.given, c.container, c.machine); got != c.want {
			t.Errorf("%s: %d, not %d", name, got, c.want)
		}
	}
}

func TestLimitsGrowInProportionWithinBounds(t *testing.T) {
	for memory, want := range map[int64]int{0: 100, 1 << 29: 100, 1 << 30: 100, 3 << 29: 150, 8 << 30: 800, 1 << 40: 800} {
		if got := GrownFor(memory, 100); got != want {
			t.Errorf("with %d MiB, 100 grows to %d, not %d", memory>>20, got, want)
		}
	}
}
