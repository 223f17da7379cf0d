package write

import (
	"os"
	"sync"
	"time"

	"github.com/turntable-db/turntable/internal/write/machine"
)

// gatherFor is how long a write may wait for others on its way to the machine.
var gatherFor, _ = time.ParseDuration(os.Getenv("GATHER"))

// gatherer hands a busy node's writes to the machine several at a time. Each that came alone would wake
// a thread, and find the machine's state in no cache. A write that follows a lull does not wait.
type gatherer struct {
	post func(machine.Event)

	mu      sync.Mutex
	waiting []*machine.Attempt // Each is a write in progress, which bounds them.
	last    time.Duration      // when the last one came
}

func (g *gatherer) add(a *machine.Attempt, now time.Duration) {
	g.mu.Lock()
	busy := len(g.waiting) > 0 || max(now-g.last, 0) < gatherFor/4
	if g.last = now; busy {
		if g.waiting = append(g.waiting, a); len(g.waiting) == 1 {
			time.AfterFunc(gatherFor, g.flush)
		}
	}
	g.mu.Unlock()
	if !busy {
		g.post(a)
	}
}

func (g *gatherer) flush() {
	g.mu.Lock()
	waiting := g.waiting
	g.waiting = make([]*machine.Attempt, 0, len(waiting))
	g.mu.Unlock()
	for _, a := range waiting {
		g.post(a)
	}
}
