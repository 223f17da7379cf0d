package admission

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"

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
		if err := l.Pass(conn, limit.Client{}); !errors.Is(err, context.Canceled) {
			t.Errorf("got %v", err)
		}
	})
}

func TestAQueueOfVeryManyCountsAsLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, _ := blocked(t)
		conns, closeAll := context.WithCancel(t.Context())
		for range manyWaiting + 1 {
			go l.Pass(conns, limit.Client{})
		}
		synctest.Wait()
		crowded := l.Wait()
		closeAll()
		if synctest.Wait(); crowded != longWait || l.Wait() != 0 {
			t.Errorf("the wait was %v, and then %v", crowded, l.Wait())
		}
	})
}
