package node

import (
	"testing"
	"time"
)

func TestNoSingleClockExpiresRows(t *testing.T) {
	right := time.Unix(1e9, 0)
	ahead, behind := right.Add(24*time.Hour), right.Add(-24*time.Hour)
	for name, got := range map[string]time.Time{
		"its own clock is ahead":               expiryTime(ahead, right, right, 3),
		"it is alone, and ahead":               expiryTime(ahead, ahead, right, 1),
		"the store tells no time":              expiryTime(right, right, time.Time{}, 1),
		"the store is behind three nodes":      expiryTime(right, right, behind, 3),
		"a reject on a node that is behind":    later(behind, right),
		"a reject, and no time from the store": later(right, time.Time{}),
	} {
		if !got.Equal(right) {
			t.Errorf("%s: it goes by %v", name, got)
		}
	}
}
