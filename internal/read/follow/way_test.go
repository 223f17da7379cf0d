package follow

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/table"
)

func TestOnlyHeavyFeedsGiveWayToWritesAndOnlyForAWhile(t *testing.T) {
	inWorld(t, func(w *world) {
		var needed atomic.Bool
		w.config.Needed = needed.Load
		heavy, light := w.follow(0, all, 0), w.follow(1, all, 0)
		for _, spell := range []time.Duration{2 * time.Second, time.Hour} {
			for range 2 {
				w.write(0, 17, heavyBytes/32)
				settle()
			}
			needed.Store(true)
			had := len(heavy.got())
			w.write(0, 1, 1)
			w.write(1, 1, 1)
			settle()
			w.expectAll(light)
			if time.Sleep(min(spell, longestWay-3*time.Second)); len(heavy.got()) != had {
				t.Error("the heavy feed has gone on")
			}
			needed.Store(spell > longestWay)
			time.Sleep(min(spell, 3*time.Second) / 10 * 9)
			w.expectAll(heavy)
		}
	})
}

func TestANodeThatDivertsEndsItsStreams(t *testing.T) {
	inWorld(t, func(w *world) {
		w.config.Divert = func() error { return table.ErrUnavailable }
		c := w.follow(0, all, 0)
		w.write(0, 1, 1)
		settle()
		c.mu.Lock()
		defer c.mu.Unlock()
		if !errors.Is(c.err, table.ErrUnavailable) {
			t.Errorf("the stream has ended: %v, with %v", c.ended, c.err)
		}
	})
}

func TestFollowersGiveWayForAPartOfALongSpell(t *testing.T) {
	var w way
	var given time.Duration
	began := time.Now()
	for at := time.Duration(0); at < time.Hour; at += wayStep {
		if _, ok := w.step(began.Add(at)); ok {
			given += wayStep
		}
	}
	if given < time.Hour/wayShare || given > time.Hour/wayShare+longestWay {
		t.Errorf("they gave way for %v of an hour", given)
	}
}
