package tuning

import (
	"testing"
	"time"
)

func TestOnlyCollectionsThatFollowEachOtherCloselyKeepTheCores(t *testing.T) {
	var c collecting
	for _, step := range []struct {
		second, cycles uint64
		often          bool
	}{{0, 3, false}, {8, 4, false}, {9, 4, false}, {11, 5, true}, {20, 6, true}, {22, 6, false}} {
		if c.isOften(time.Unix(1e9+int64(step.second), 0), step.cycles) != step.often {
			t.Errorf("%+v is not so", step)
		}
	}
}
