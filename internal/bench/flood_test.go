package bench

import (
	"testing"
	"time"
)

func TestRecoveryIsTheLastSecondThatWasNotNormal(t *testing.T) {
	second := func(due, acknowledged, refused int64, wait time.Duration) Second {
		s := Second{Due: due, Acknowledged: acknowledged, Refused: refused, Waits: newWaits(coarse)}
		for range min(due, acknowledged) {
			s.Waits.add(wait)
		}
		return s
	}
	normal, flooded := second(10, 10, 0, time.Millisecond), second(90, 30, 60, time.Second)
	for name, odd := range map[string]Second{
		"slow": second(10, 10, 0, time.Second), "refused": second(10, 10, 1, 0), "never sent": second(10, 9, 0, 0),
	} {
		r := Report{Warmup: 1, FloodSeconds: 2, Duration: 6, Seconds: []Second{normal, flooded, flooded, normal, odd, normal, normal}}
		if got, want := *r.floodReport(), (FloodReport{Offered: 90, Goodput: 30, Recovery: 2, Recovered: true}); got != want {
			t.Errorf("%s: got %+v, want %+v", name, got, want)
		}
		later := r
		later.FloodAfter, later.Duration, later.Seconds = 1, 7, append([]Second{normal}, r.Seconds...)
		if got, want := *later.floodReport(), *r.floodReport(); got != want {
			t.Errorf("%s, a second later: got %+v, want %+v", name, got, want)
		}
		if r.Seconds[6] = odd; r.floodReport().Recovered {
			t.Errorf("%s to the end, and yet recovered", name)
		}
	}
}
