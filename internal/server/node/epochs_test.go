package node

import (
	"context"
	"math/rand/v2"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/turntable-db/turntable/internal/table"
)

// epochKeeper is a catalog whose calls each take up to delay on the way there and again on the way back.
// They land even if their sender has died. It fails the test if an epoch is short.
type epochKeeper struct {
	t     *testing.T
	delay time.Duration

	mu           sync.Mutex
	epoch, noted table.Epoch
	began        time.Time
	age          time.Duration
	calls        int
}

func newEpochKeeper(t *testing.T, delay time.Duration) *epochKeeper {
	return &epochKeeper{t: t, delay: delay, epoch: 1, began: time.Now()}
}

func (k *epochKeeper) call(apply func()) error {
	time.Sleep(rand.N(k.delay))
	k.mu.Lock()
	k.calls++
	apply()
	k.mu.Unlock()
	time.Sleep(rand.N(k.delay))
	return nil
}

func (k *epochKeeper) current() table.Epoch {
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.epoch
}

func (k *epochKeeper) EpochAge(_ context.Context, e table.Epoch) (age time.Duration, _ error) {
	err := k.call(func() {
		if k.noted == e {
			age = k.age
		}
	})
	return age, err
}

func (k *epochKeeper) NoteEpochAge(_ context.Context, e table.Epoch, age time.Duration) error {
	return k.call(func() {
		if k.epoch != e {
			return
		}
		if k.noted, k.age = e, age; age > time.Since(k.began) {
			k.t.Errorf("epoch %d is said to be %v old, but is %v", e, age, time.Since(k.began))
		}
	})
}

func (k *epochKeeper) AdvanceEpoch(_ context.Context, from table.Epoch) error {
	return k.call(func() {
		if k.epoch != from {
			return
		}
		if lasted := time.Since(k.began); lasted < table.EpochLength {
			k.t.Errorf("epoch %d lasted only %v", from, lasted)
		}
		k.epoch, k.began = from+1, time.Now()
	})
}

// live plays one life of a node that always thinks that it is on duty.
func (k *epochKeeper) live(d time.Duration) {
	ctx, kill := context.WithTimeout(k.t.Context(), d)
	defer kill()
	relayEpochs(ctx, k, table.EpochLength, k.current, func() bool { return true })
}

func TestEpochsEndWhileTheOnlyNodeKeepsRestarting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k := newEpochKeeper(t, time.Millisecond)
		for range 30 {
			k.live(10500 * time.Millisecond)
			time.Sleep(time.Second)
		}
		if ended := k.current() - 1; ended < 9 {
			t.Errorf("%d epochs ended in lives as long as 10", ended)
		}
	})
}

func TestNoEpochIsShortHoweverLivesOverlapAndCallsAreDelayed(t *testing.T) {
	for _, delay := range []time.Duration{time.Millisecond, time.Second, time.Minute} {
		synctest.Test(t, func(t *testing.T) {
			k := newEpochKeeper(t, delay)
			var nodes sync.WaitGroup
			for range 8 {
				nodes.Go(func() {
					for range 100 {
						k.live(rand.N(table.EpochLength))
					}
				})
			}
			nodes.Wait()
		})
	}
}

func TestANodeStopsNotingAnEpochsAge(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		k := newEpochKeeper(t, time.Millisecond)
		if k.live(time.Hour); k.calls > youngEpochs*(notesPerEpoch+1)+1 {
			t.Errorf("it made %d calls", k.calls)
		}
	})
}
