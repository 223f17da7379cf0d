package store

import (
	"testing"
	"time"
)

func TestASlowListingGivesTheFirstRequestsOfOtherKindsTime(t *testing.T) {
	s := new(S3)
	listing := &exchange{pace: &s.readPace}
	listing.work.Store(int64(time.Second))
	s.learn(listing, 6*time.Second)
	if read, change := s.readPace.allowance(0), s.changePace.allowance(0); read != 10*time.Second || change != read {
		t.Errorf("a read gets %v, and a change %v", read, change)
	}
	s.learn(&exchange{pace: &s.changePace}, time.Millisecond)
	if s.learn(listing, 6*time.Second); s.changePace.allowance(0) != attemptTimeout {
		t.Error("a listing outweighs what changes have shown")
	}
}

type fourTimesSlower struct{ Store }

func (fourTimesSlower) Slowness() float64 { return 4 }

func TestASlowUploadIsNoCopy(t *testing.T) {
	for s, longest := range map[Store]time.Duration{&Memory{}: copiedAfter, fourTimesSlower{}: 9 * time.Second} {
		body := Dated(s)
		date := whenStored(body, time.Now().Add(time.Hour))
		for took, want := range map[time.Duration]bool{longest: false, longest + time.Second: true} {
			if copied := whenStored(body, date.Add(took)).Equal(date); copied != want {
				t.Errorf("%q, taken after %v, is a copy: %v", body, took, copied)
			}
		}
	}
}
