package admission

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/turntable-db/turntable/internal/sys/limit"
)

// overloadReads sends three times as many reads as the places serve. It returns how long each of the last took to be let in, or to be refused.
func overloadReads(t *testing.T, a *Account) (served, refused []time.Duration) {
	const lasts = 200 * ms
	var running sync.WaitGroup
	var mu sync.Mutex
	for began := time.Now(); time.Since(began) < 20*sec; time.Sleep(lasts / 3 / time.Duration(a.Reads.most)) {
		running.Go(func() {
			came := time.Now()
			release, err := a.Reads.enter(limit.WithRequest(t.Context(), limit.Client{Token: "reader"}, nil), a.ShortOfCPU)
			mu.Lock()
			if came.Sub(began) >= 10*sec && err == nil {
				served = append(served, time.Since(came))
			} else if came.Sub(began) >= 10*sec {
				refused = append(refused, time.Since(came))
			}
			if mu.Unlock(); err == nil {
				time.Sleep(lasts)
				release()
			}
		})
	}
	running.Wait()
	time.Sleep(sec)
	return served, refused
}

func TestANodeThatIsShortOfCPUServesWhatReadsItCanAndRefusesTheRestAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a := New(0, 0)
		a.Listener.longest.Store(int64(100 * ms))
		served, refused := overloadReads(t, a)
		if len(refused) == 0 || len(served) < len(refused)*45/100 {
			t.Fatalf("%d were served, and %d refused", len(served), len(refused))
		}
		if slices.Max(served) > shedFrom || slices.Max(refused) > 0 {
			t.Errorf("reads waited up to %v to be served, and %v to be refused", slices.Max(served), slices.Max(refused))
		}
	})
}

func TestANodeWithCPUToSpareLetsReadsWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if _, refused := overloadReads(t, New(0, 0)); slices.Min(refused) < placeWait {
			t.Errorf("one was refused after %v", slices.Min(refused))
		}
	})
}

func TestOtherWorkIsRationedOnlyWhileWritesQueue(t *testing.T) {
	a, now := New(0, 0), time.Now()
	if a.Listener.longest.Store(int64(rationFrom)); a.writesQueue(now) {
		t.Error("reads are rationed on a node that has nothing else to do")
	}
	if a.gate.writes = leastWork; !a.writesQueue(now) {
		t.Error("reads are not rationed")
	}
	if a.Listener.longest.Store(0); !a.writesQueue(now.Add(rationFor/2)) || a.writesQueue(now.Add(rationFor)) {
		t.Error("the ration must outlast a short gap, but then end")
	}
}

func TestANodeThatIsBehindSendsItsReadersAwayAndLaterItsFollowers(t *testing.T) {
	defer limit.Ration(false)
	synctest.Test(t, func(t *testing.T) {
		a := New(0, 0)
		expect := func(after time.Duration, reads, followers bool) {
			t.Helper()
			for range after / (100 * ms) {
				time.Sleep(100 * ms)
				a.Observe(0, false, 0)
			}
			if (a.DivertRead() != nil) != reads || (a.DivertFollowers() != nil) != followers {
				t.Errorf("reads get %v, and followers %v", a.DivertRead(), a.DivertFollowers())
			}
		}
		a.Listener.longest.Store(int64(divertWait))
		expect(2*followersStay, false, false) // Its peers have no room.
		a.Divert(true)
		expect(followersStay/2, true, false)
		expect(followersStay, true, true)
		a.Listener.longest.Store(0)
		expect(longestGap, false, false)
	})
}
