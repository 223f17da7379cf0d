package socket

import (
	"io"
	"sync"

	"github.com/turntable-db/turntable/internal/sys/buffers"
)

// TLS hands its socket one record of 16 KiB at a time. Each is then a system call, and a packet of its own
// that wakes the other end. So the records of a long write are gathered below TLS, and leave together.
const (
	maxGathered = 128 << 10
	// recordSlack is more than TLS adds to so many bytes.
	recordSlack = 1 << 10
)

// Gatherer is for the Write method of a connection that lies below TLS. The zero value passes all writes on.
type Gatherer struct {
	mu   sync.Mutex // TLS also writes when it reads
	held []byte     // nil unless it is gathering
	// failure is final, since TLS has taken bytes for sent that were not.
	failure error
}

// Begin holds the writes back until End, which must follow. They will have about so many bytes.
func (g *Gatherer) Begin(bytes int) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.held = buffers.Get(min(bytes+recordSlack, maxGathered))
}

// Write is to.Write, now or later.
func (g *Gatherer) Write(to io.Writer, p []byte) (n int, _ error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.held == nil && g.failure == nil {
		return to.Write(p)
	}
	for g.failure == nil && n < len(p) {
		fits := min(len(p)-n, cap(g.held)-len(g.held))
		if g.held, n = append(g.held, p[n:n+fits]...), n+fits; n < len(p) {
			g.flush(to)
		}
	}
	return n, g.failure
}

// End writes what is held back.
func (g *Gatherer) End(to io.Writer) error {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.flush(to)
	buffers.Put(g.held)
	g.held = nil
	return g.failure
}

func (g *Gatherer) flush(to io.Writer) {
	if g.failure == nil && len(g.held) > 0 {
		_, g.failure = to.Write(g.held)
	}
	g.held = g.held[:0]
}
