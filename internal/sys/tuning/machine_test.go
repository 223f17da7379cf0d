package tuning

import (
	"testing"
	"time"
)

func TestWithheldIsAShareOfWhatTheMachineAskedFor(t *testing.T) {
	var h host
	cpu, now := MachineCPU{Busy: 1000, Idle: 9000, Withheld: 5000}, time.Unix(1e9, 0)
	for _, step := range []struct {
		busy, withheld float64
		want           uint32
	}{{0, 0, 0}, {1, 3, 75}, {3, 1, 25}, {0.01, 0.05, 0}, {2, -1, 0}} {
		now, cpu.Busy, cpu.Withheld = now.Add(time.Second), cpu.Busy+step.busy, cpu.Withheld+step.withheld
		if h.look(now, func() MachineCPU { return cpu }); Withheld() != step.want {
			t.Errorf("after %+v it is %d", step, Withheld())
		}
	}
}
