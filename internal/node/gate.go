package node

import (
	"fmt"
	"sync/atomic"

	"github.com/turntable-db/turntable/internal/table"
)

const (
	maxWrites     = 1024
	maxWriteBytes = 64 << 20
)

var (
	errDraining = fmt.Errorf("%w: it is shutting down", table.ErrUnavailable)
	errFull     = fmt.Errorf("%w: it has as many writes in progress as it can hold", table.ErrBusy)
)

// gate bounds the writes in progress, by number and by size.
type gate struct {
	closed        atomic.Bool
	writes, bytes atomic.Int64
}

func (g *gate) admit(bytes int64) (release func(), err error) {
	release = func() {
		g.writes.Add(-1)
		g.bytes.Add(-bytes)
	}
	// A body above the whole budget is let in alone, in case --max-body allows one.
	if writes, total := g.writes.Add(1), g.bytes.Add(bytes); writes > maxWrites || total > maxWriteBytes && total > 2*bytes {
		release()
		return nil, errFull
	}
	return release, nil
}

func (g *gate) close() { g.closed.Store(true) }

func (g *gate) empty() bool { return g.writes.Load() == 0 }
