package admission

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/turntable-db/turntable/internal/sys/limit"
	"github.com/turntable-db/turntable/internal/sys/tuning"
)

// blocked returns a listener that someone else is passing, until leave is called.
func blocked(t *testing.T) (l *Listener, leave func()) {
	l = NewListener()
	leave, err := l.inside.Take(t.Context(), int64(tuning.Cores))
	if err != nil {
		t.Fatal(err)
	}
	l.paused.Store(true)
	return l, leave
}

func TestAClosedConnectionLeavesTheQueueAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, _ := blocked(t)
		conn, closeIt := context.WithCancel(t.Context())
		go func() {
			synctest.Wait()
			closeIt()
		}()
		if l.Pass(conn, limit.Client{}, true, patient) {
			t.Error("it passed")
		}
	})
}

func TestAQueueOfVeryManyCountsAsLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, _ := blocked(t)
		conns, closeAll := context.WithCancel(t.Context())
		for range manyWaiting + 1 {
			go l.Pass(conns, limit.Client{}, true, patient)
		}
		synctest.Wait()
		crowded := l.Wait()
		closeAll()
		if synctest.Wait(); crowded != longWait || l.Wait() != 0 {
			t.Errorf("the wait was %v, and then %v", crowded, l.Wait())
		}
	})
}

func patient() bool { return false }

func TestAClientThatGaveUpWhileItQueuedIsNotServedAndCountsAsALongWait(t *testing.T) {
	for _, wait := range []time.Duration{burstTime / 2, 2 * burstTime} {
		synctest.Test(t, func(t *testing.T) {
			l, leave := blocked(t)
			time.AfterFunc(wait, leave)
			// After a short wait it has more likely closed only its own side.
			short := wait < burstTime
			if passed := l.Pass(t.Context(), limit.Client{}, true, func() bool { return true }); passed != short || short == (l.Wait() == longWait) {
				t.Errorf("after %v: %v, and the wait counts as %v", wait, passed, l.Wait())
			}
		})
	}
}

func TestAWaitNearThatOfAClientThatGaveUpCountsAsLongForAWhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := NewListener()
		l.paused.Store(true)
		long := func(wait time.Duration, hungUp bool) bool {
			leave, err := l.inside.Take(t.Context(), int64(tuning.Cores))
			if err != nil {
				t.Fatal(err)
			}
			time.AfterFunc(wait, leave)
			l.Pass(t.Context(), limit.Client{}, true, func() bool { return hungUp })
			return l.Wait() >= longWait
		}
		if long(700*ms, false) || !long(900*ms, true) || !long(700*ms, false) || long(500*ms, false) {
			t.Error("only a wait of over 600 ms is long, and only once a client has given up after 900")
		}
		time.Sleep(longWait)
		if long(700*ms, false) {
			t.Error("that client is never forgotten")
		}
	})
}

func TestRequestsThatAreStillInTheKernelMayBeVeryMany(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, _ := blocked(t)
		for range 2 * manyWaiting {
			go l.Pass(t.Context(), limit.Client{}, false, patient)
		}
		if synctest.Wait(); l.Wait() != 0 {
			t.Errorf("the wait is %v", l.Wait())
		}
	})
}
