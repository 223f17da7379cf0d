package admission

import (
	"context"
	"errors"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	"github.com/turntable-db/turntable/internal/sys/limit"
	"github.com/turntable-db/turntable/internal/sys/tuning"
	"github.com/turntable-db/turntable/internal/table"
)

func TestOnlyACrowdIsRefusedBeforeItsWaitIsLong(t *testing.T) {
	for _, c := range []struct {
		others, tokens int
		wait           time.Duration
		long, swamped  bool
	}{
		{2000, 2000, 2 * sec, false, false},
		{3000, 1, 2 * sec, false, false},
		{3000, 3000, 350 * ms, false, false},
		{3000, 3000, 450 * ms, true, false},
		{3000, 3000, 550 * ms, true, true},
	} {
		synctest.Test(t, func(t *testing.T) {
			l, leave := blocked(t)
			// One passes at a time, and the others stay behind it.
			l.inside.SetSize(1, 0)
			others, giveUp := context.WithCancel(t.Context())
			defer giveUp()
			go func() {
				time.Sleep(ms)
				for i := range c.others {
					go l.inside.TakeFor(others, limit.Client{Token: strconv.Itoa(i % c.tokens)}, 1)
				}
			}()
			time.AfterFunc(c.wait, leave)
			l.Pass(t.Context(), limit.Client{Token: "first"}, false, patient)
			if long := l.Wait() >= longWait; long != c.long || l.swamped.Load() != c.swamped {
				t.Errorf("%+v: long is %v, and swamped %v", c, long, l.swamped.Load())
			}
		})
	}
}

func TestRefusedDepotsComeBackAFewAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, gateway := New(0, 0), writeOf("gateway/hot")
		for range 100 {
			w := writeOf("gateway/hot")
			if a.Admit(w, 100) != nil || a.Begin(context.Background(), w) != nil {
				t.Fatal("refused")
			}
		}
		a.Listener.longest.Store(int64(longWait))
		if err := a.Screen(writeOf("depot/cold").Client); err != nil {
			t.Fatalf("a small holder got %v", err)
		}
		a.Listener.swamped.Store(true)
		if err := a.Screen(gateway.Client); !errors.Is(err, table.ErrBusy) || errors.As(err, new(Rest)) {
			t.Fatalf("a token with many writes got %#v", err)
		}
		perSecond := returnsPerCore * tuning.Cores
		for i := range perSecond + 10 {
			if i == perSecond {
				a.rested = a.rested.Add(time.Hour)
			}
			rest, _ := errors.AsType[Rest](a.Screen(writeOf(strconv.Itoa(i) + "/cold").Client))
			want := min(time.Duration(i+1)*sec/time.Duration(perSecond), longestRest)
			if i >= perSecond {
				want = longestRest
			}
			if !errors.Is(rest, table.ErrBusy) || (rest.For-want).Abs() > ms {
				t.Fatalf("depot %d is to rest for %v, want %v", i, rest.For, want)
			}
		}
		time.Sleep(sec) // for the refusals to be forgiven
	})
}

func TestAQueueOfOthersRequestsGetsNoDepotRefused(t *testing.T) {
	for tokens, want := range map[int]error{12: nil, 1: errNoCPU} {
		synctest.Test(t, func(t *testing.T) {
			a := New(0, 0)
			for i := range 120 {
				if name := strconv.Itoa(i % tokens); a.Admit(writeOf(name+"/"+name), 100) != nil {
					t.Fatal("refused")
				}
			}
			a.Listener.longest.Store(int64(2 * longWait))
			if err := a.Screen(writeOf("0/0").Client); !errors.Is(err, want) {
				t.Errorf("one of %d tokens got %v", tokens, err)
			}
			time.Sleep(sec) // for the refusal to be forgiven
		})
	}
}

// crowdAt has a crowd of tokens wait at a listener. Its function passes some requests that have each waited so long, of which some are given up.
func crowdAt(t *testing.T) (l *Listener, pass func(requests, gone int, wait time.Duration) (long bool)) {
	l = NewListener()
	l.paused.Store(true)
	return l, func(requests, gone int, wait time.Duration) bool {
		l.inside = limit.New(1, 0, nil)
		leave, err := l.inside.Take(t.Context(), 1)
		if err != nil {
			t.Fatal(err)
		}
		others, giveUp := context.WithCancel(t.Context())
		defer giveUp()
		for i := range requests {
			go l.Pass(t.Context(), limit.Client{Token: "first" + strconv.Itoa(i)}, false, func() bool { return i < gone })
			synctest.Wait()
		}
		time.Sleep(ms)
		for i := range crowd + 1 {
			go l.inside.TakeFor(others, limit.Client{Token: strconv.Itoa(i)}, 1)
		}
		time.Sleep(wait)
		l.batchEnds = time.Now().Add(time.Hour)
		leave()
		synctest.Wait()
		return l.Wait() >= longWait
	}
}

func TestACrowdThatHasShownPatienceIsLeftToWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		_, pass := crowdAt(t)
		if !pass(scouts, 0, sec) {
			t.Fatal("a crowd is taken to be patient before its scouts are back")
		}
		time.Sleep(longWait)
		if pass(judgedEvery, 0, 2*sec) || pass(judgedEvery, judgedEvery/20, 2*sec) {
			t.Fatal("a patient crowd is refused, or is so once a few close their connections")
		}
		if !pass(judgedEvery, 0, longWait+ms) {
			t.Fatal("it is not refused after a long wait")
		}
		if pass(judgedEvery, judgedEvery/2, sec); !pass(1, 0, sec) {
			t.Fatal("it is not refused after half have given up")
		}
	})
}

func TestACrowdWhoseScoutsGiveUpIsRefusedEarlyAndTriedAgainLater(t *testing.T) {
	var p patience
	now := time.Now()
	for _, gone := range []int{scouts, scouts / 4, 1} {
		for range scouts {
			if !p.wantsScout(now) {
				t.Fatal("too few scouts")
			}
		}
		for i := range scouts {
			if p.wantsScout(now) || p.state == shownPatient {
				t.Fatal("it does not wait for all scouts")
			}
			p.scoutIsBack(now, i < gone)
		}
		if patient := p.state == shownPatient; patient != (gone == 1) || p.wantsScout(now.Add(scoutAgainAfter-ms)) {
			t.Fatalf("after %d have given up: %+v", gone, p)
		}
		now = now.Add(scoutAgainAfter)
	}
}
