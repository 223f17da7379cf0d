package aged_test

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/turntable-db/turntable/internal/read/scan"
	"github.com/turntable-db/turntable/internal/table"
)

// sluggish is a node whose files take long to upload, in a world whose epochs pass and close.
type sluggish struct {
	*world
	*scan.Scanner
	perFile time.Duration
}

func (s sluggish) Epoch() table.Epoch {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.snap.Epoch
}

func (s sluggish) Change(ctx context.Context, id table.ID, c table.Change, oldest table.Epoch) (uint64, error) {
	if oldest.ClosedAt(s.Epoch()) {
		return 0, table.ErrUnavailable
	}
	return s.world.Change(ctx, id, c, oldest)
}

func (s sluggish) Compact(ctx context.Context, id table.ID, root table.Root, key func() string, files []table.DataFile, tail []table.Record) (table.DataFile, error) {
	defer time.Sleep(s.perFile)
	return s.Scanner.Compact(ctx, id, root, key, files, tail)
}

func (s sluggish) Rewrite(ctx context.Context, id table.ID, root table.Root, key func() string, files []table.DataFile, without table.RowSet) (table.DataFile, error) {
	defer time.Sleep(s.perFile)
	return s.Scanner.Rewrite(ctx, id, root, key, files, without)
}

// runUntil maintains the table for at most so many epochs, and reports whether done came true.
func (s sluggish) runUntil(t *testing.T, n *node, epochs int, done func(table.Snapshot) bool) bool {
	n.maintainer.Node, n.maintainer.Compactor, n.maintainer.Rows = s, s, s
	ctx, stop := context.WithCancel(t.Context())
	stopped := make(chan struct{})
	go func() { defer close(stopped); n.maintainer.Run(ctx) }()
	defer func() { stop(); <-stopped }()
	n.maintainer.Notice(scans, 1, 1)
	for range epochs {
		time.Sleep(table.EpochLength)
		s.mu.Lock()
		s.snap.Epoch++
		snap := s.snap
		if s.mu.Unlock(); done(snap) {
			return true
		}
	}
	return false
}

func TestMaintenanceGetsOnHoweverLongAFileTakes(t *testing.T) {
	const files = 10
	for _, epochs := range []int{7, 15, 100} {
		t.Run(fmt.Sprint(epochs, " epochs"), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				w := newWorld(t)
				w.limits.FileBytes = 1 << 20 // so that they are all planned for one batch
				n := w.node()
				s := sluggish{w, n.scanner, time.Duration(epochs) * table.EpochLength}
				w.add(t, files, 5)
				if !s.runUntil(t, n, 4*epochs+20, func(snap table.Snapshot) bool { return snap.Root.Through >= files }) {
					t.Fatal("no checkpoint has landed")
				}
				n.delete(t, w, "event.eq.sorted", "depot.lt.150")
				n.maintain(t, w)
				w.snap.Epoch += untilRound
				w.add(t, 1, 5)
				// That is one file at a time, and a few attempts to learn how long one takes.
				if !s.runUntil(t, n, (files+8)*(epochs+2), func(snap table.Snapshot) bool { return snap.Root.Unerased == 0 }) {
					t.Fatalf("erasure has not ended: %d rows are left", w.manifest(t).Removed.Rows())
				}
				if problems := w.problems(t); problems != "" {
					t.Error(problems)
				}
			})
		})
	}
}
