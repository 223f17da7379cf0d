package node

import (
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/table"
)

func TestOnlyAClockThatIsSetForwardCountsAsAStep(t *testing.T) {
	var steps clockSteps
	now, up := time.Unix(18e8, 0), time.Minute
	for i, c := range []struct {
		passed, set time.Duration
		want        table.Epoch
	}{{0, 0, 0}, {100 * time.Hour, 0, 0}, {time.Hour, time.Minute, 0}, {0, -time.Hour, 0}, {time.Minute, time.Hour, 4}, {time.Hour, 0, 4}} {
		now, up = now.Add(c.passed+c.set), up+c.passed
		if got := steps.look(now, up, table.Epoch(i)); got != c.want {
			t.Errorf("in epoch %d the last step is that of %d, want %d", i, got, c.want)
		}
	}
}
