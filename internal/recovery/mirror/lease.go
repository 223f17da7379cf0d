package mirror

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/sys/duration"
)

// A store has no request that depends on another object than its own. So a mirror sends bytes only within leaseLength of
// a read of the head that showed no promotion, and a promotion waits for longer than that. No data depends on this timing.
const (
	leaseLength = 4 * time.Second
	leasePoll   = 20 * time.Millisecond
)

var errNoLease = errors.New("nothing is sent while the mirror can't read its head, since the store may have been promoted")

type lease struct {
	began atomic.Pointer[time.Time]
	ended <-chan struct{}
}

// renew takes the time at which such a read was sent.
func (l *lease) renew(sent time.Time) { l.began.Store(&sent) }

// isHeld asks both clocks. One may be set back, and the other stands still while the machine is suspended.
func (l *lease) isHeld() bool {
	began := l.began.Load()
	return began != nil && max(time.Since(*began), time.Since(began.Round(0))) < leaseLength
}

// await fails unless the lease is held, or soon will be.
func (l *lease) await() error {
	for began := time.Now(); !l.isHeld(); {
		if time.Since(began) > leaseLength {
			return errNoLease
		}
		select {
		case <-l.ended:
			return errNoLease
		case <-time.After(leasePoll):
		}
	}
	return nil
}

// keep renews the lease until ctx ends or the store is promoted. It needs nothing of the first region.
func (l *lease) keep(ctx context.Context, s store.Store) error {
	for next := time.Now(); duration.Sleep(ctx, time.Until(next)); {
		next = time.Now().Add(tick)
		if _, err := l.read(ctx, s); isRefused(err) {
			l.began.Store(nil)
			return err
		}
	}
	return ctx.Err()
}

// read returns the head, if a mirror may go on with it.
func (l *lease) read(ctx context.Context, s store.Store) (*head, error) {
	sent := time.Now()
	h, err := readHead(ctx, s)
	if err == nil {
		err = h.checkOpen()
	}
	if err != nil {
		return nil, err
	}
	l.renew(sent)
	return h, nil
}
