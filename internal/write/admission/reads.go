package admission

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/turntable-db/turntable/internal/sys/limit"
	"github.com/turntable-db/turntable/internal/sys/tuning"
)

// A store allows only so many reads a second of one table, and writes need some of them, for dedup lookups and checkpoints.
// It refuses reads at random, so clients that ask for too many would stop the table's writes. While it refuses many, a node therefore
// halves the places of those who read most. Their reads then wait at the door, or are refused there.
const (
	// MaxReads, for each GiB, bounds the memory that streams hold. A follower counts only while it reads by itself.
	MaxReads   = 32
	leastReads = 4
	// A store may refuse a few requests at any load. It is overloaded once it refuses one in manyRefusedOf, and at least leastRefused.
	manyRefusedOf, leastRefused = 20, 4
)

// Reads is the places for clients' reads.
type Reads struct {
	*limit.Limit
	sent, refused atomic.Int64 // GETs, since fitted
	shedder       shedder

	mu         sync.Mutex
	most, size int64
	fitted     time.Time
}

func newReads() *Reads {
	most := tuning.Grown[int64](MaxReads)
	full := busy(fmt.Sprintf("it takes only %d reads at once, and fewer while the store throttles them", most))
	return &Reads{Limit: places(most, full), most: most, size: most}
}

// Sent counts a GET to the store, whoever it is for.
func (r *Reads) Sent() { r.sent.Add(1) }

// Throttled counts one that the store has told to slow down.
func (r *Reads) Throttled() { r.refused.Add(1) }

func (r *Reads) fit(now time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if now.Sub(r.fitted) < burstTime {
		return
	}
	size := min(r.size+1+r.size/16, r.most)
	if sent, refused := r.sent.Swap(0), r.refused.Swap(0); refused >= max(sent/manyRefusedOf, leastRefused) {
		size = max(min(r.size, r.Held())/2, leastReads)
	}
	if r.fitted = now; size != r.size {
		r.size = size
		r.SetCut(r.most - size)
	}
}
