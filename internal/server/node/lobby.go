package node

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/turntable-db/turntable/internal/sys/tuning"
)

// A node that is starting refuses writes at once, so that their clients try another. But after a restart of the whole cluster no other
// is any better, and a refused client stays away for a second, however soon the cluster is back. So those writes wait in a lobby.
const (
	// A write waits up to lobbyWait, which leaves time to answer a client that gives up after 5 s.
	lobbyWait = 3 * time.Second
	// The lobby closes after lobbyOpenFor at the latest, since the other nodes may have gone on without this one.
	lobbyOpenFor = 10 * time.Second
	// It has room for so many requests in each GiB.
	lobbyRoom = 4096
)

type lobby struct {
	once   sync.Once
	closed atomic.Pointer[chan struct{}] // nil unless the lobby is open
	inside atomic.Int64
}

// open does nothing but the first time. The lobby closes once ready is true.
func (l *lobby) open(ctx context.Context, ready func() bool) {
	l.once.Do(func() {
		closed := make(chan struct{})
		l.closed.Store(&closed)
		go func() {
			waitUntil(lobbyOpenFor, func() bool { return ready() || ctx.Err() != nil })
			l.closed.Store(nil)
			close(closed)
		}()
	})
}

// Wait returns at once unless the lobby is open, and has room.
func (l *lobby) Wait(ctx context.Context) {
	closed := l.closed.Load()
	if closed == nil {
		return
	}
	defer l.inside.Add(-1)
	if l.inside.Add(1) > tuning.Grown[int64](lobbyRoom) {
		return
	}
	select {
	case <-*closed:
	case <-ctx.Done():
	case <-time.After(lobbyWait):
	}
}
