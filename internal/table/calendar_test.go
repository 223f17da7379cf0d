package table

import (
	"testing"
	"time"
)

func TestEachEpochCountsAtTheLengthThatItHad(t *testing.T) {
	c := Calendar{}.Then(Era{10, time.Second}).Then(Era{20, time.Minute}).Then(Era{20, time.Hour}).Then(Era{30, 0})
	for _, want := range []struct {
		first, end Epoch
		lasted     time.Duration
	}{
		{2, 5, 3 * time.Second},
		{8, 12, 2*time.Second + 2*time.Minute},
		{19, 32, time.Minute + 2*time.Hour},
		{22, 30, 0},
		{40, 41, time.Hour},
		{12, 8, 0},
		{41, 40, 0},
	} {
		if got := c.Lasted(want.first, want.end, time.Hour); got != want.lasted {
			t.Errorf("the epochs from %d to %d lasted %v, not %v", want.first, want.end, want.lasted, got)
		}
	}
}

func TestAFullCalendarNeverOverstates(t *testing.T) {
	var c Calendar
	var lasted time.Duration
	for e := Epoch(1); e < 3*maxEras; e++ {
		length := time.Duration(1+e%3) * time.Second
		c, lasted = c.Then(Era{e, length}), lasted+length
		if got := c.Lasted(0, e, time.Hour); got > lasted || e <= maxEras && got != lasted || len(c) > maxEras || c.Changed() != e {
			t.Fatalf("after %d changes, %d eras say %v for %v", e, len(c), got, lasted)
		}
	}
}
