package store

import (
	"context"
	"net"
	"net/http"
	"sync/atomic"

	"github.com/turntable-db/turntable/internal/sys/socket"
)

// A store that restarts on a snapshot of a moment ago has the required object. So a client can also be given a
// check that is too dear for every request. It makes it before the first change after all its connections have ended.

type restarts struct {
	check atomic.Pointer[func(context.Context) error]
	// seen counts the times that the last connection has ended, and checked is what it was when the last good check began.
	seen, checked atomic.Uint64
	checking      chan struct{}
}

func (r *restarts) watch(t *http.Transport) {
	r.checking = make(chan struct{}, 1)
	dial, open := t.DialContext, &socket.Open{Parted: func() { r.seen.Add(1) }}
	t.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		conn, err := dial(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return open.Add(conn), nil
	}
}

// CheckAfterRestarts makes uploads, deletes and the absences that Confirmed finds fail with check's error, from when
// the store may have restarted until check succeeds. check may only read, and not through Confirmed.
func (s *S3) CheckAfterRestarts(check func(context.Context) error) {
	if !s.amazon {
		s.restarts.check.Store(&check)
	}
}

// allow must come before a change is sent, since the change might itself make the store look new enough.
func (r *restarts) allow(ctx context.Context) error {
	check, due := r.check.Load(), r.seen.Load()
	if check == nil || r.checked.Load() >= due {
		return nil
	}
	select {
	case r.checking <- struct{}{}:
		defer func() { <-r.checking }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if r.checked.Load() >= due {
		return nil
	}
	due = r.seen.Load()
	err := (*check)(ctx)
	if err == nil {
		r.checked.Store(due)
	}
	return err
}
