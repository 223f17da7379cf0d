package maintain

import (
	"context"
	"errors"
	"time"

	"github.com/turntable-db/turntable/internal/read/scan"
	"github.com/turntable-db/turntable/internal/sys/contain"
	"github.com/turntable-db/turntable/internal/sys/limit"
	"github.com/turntable-db/turntable/internal/table"
)

// A keyed table is settled after each of its checkpoints, and at each poll that finds it changed. See table.Settlement.

const maxSettlingAtOnce = 8

// settling is what a node remembers of that. Maintainer.mu guards it.
type settling struct {
	through uint64 // no row up to this version is unsettled
	running bool
	backoff backoff
}

// startSettling must be called with mu held.
func (m *Maintainer) startSettling(ctx context.Context, snap *table.Snapshot) {
	if !snap.Root.Keyed || snap.Root.Erased || m.Settle == nil {
		return
	}
	t, name, head := m.table(snap.ID), snap.Root.Name, snap.Head.Version
	if t.settling.running || t.settling.through >= head || t.settling.backoff.until.After(time.Now()) {
		return
	}
	if snap.Root.Dropped != 0 { // It may be brought back, and the time of a dead row's erasure starts only when that is settled.
		name = scan.NoName
	}
	t.settling.running = true
	m.start(func() {
		err := m.settlingSlots.Acquire(ctx, 1)
		if err == nil {
			err = contain.Run(func() error { return m.Settle(limit.Background.With(ctx), t.id, name) })
			m.settlingSlots.Release(1)
		}
		failure := err
		if errors.Is(err, table.ErrStale) || errors.Is(err, table.ErrNotFound) { // It has just been altered.
			failure = nil
		}
		m.note("settle", t.id, failure)
		m.mu.Lock()
		defer m.mu.Unlock()
		t.settling.backoff.after(failure, m.EpochLength)
		if t.settling.running = false; err == nil {
			t.settling.through = head
		}
	})
}

// mayBeUnsettled reports whether the poll must go on reading a table's head, although that stands still.
func (m *Maintainer) mayBeUnsettled(snap *table.Snapshot) bool {
	if !snap.Root.Keyed {
		return false
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	t := m.tables[snap.ID]
	return t == nil || t.settling.through < snap.Head.Version
}
