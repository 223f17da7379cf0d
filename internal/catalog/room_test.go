package catalog

import "testing"

func TestGrowthIsLimitedAsTheDocumentsSay(t *testing.T) {
	for quota, want := range map[int64]int64{256 << 20: 64 << 20, assumedQuota: 512 << 20, 8 << 30: 512 << 20, 16 << 30: 1 << 30} {
		if got := growthLimit(quota); got != want {
			t.Errorf("a quota of %d allows %d, want %d", quota, got, want)
		}
	}
}
