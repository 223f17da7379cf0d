package maintain

import (
	"context"
	"maps"
	"sync"
	"time"

	"github.com/turntable-db/turntable/internal/table"
)

// sweepStaging deletes the files that outside engines staged over a grace period ago, whatever became of
// their commits and their tables. A statement that old can no longer count on the files that it read either.
//
// This alone goes by age and not by a mark, since engines choose the names. It can afford to: no table
// refers to a staged file, so deleting one too early fails at most the commit that has yet to read it.
// One listing covers all tables, and a file is in only a few before it goes.
func (c *collector) sweepStaging(ctx context.Context, now table.Epoch) {
	if now < c.nextSweep || !c.sweeping.CompareAndSwap(false, true) {
		return
	}
	c.nextSweep = now + c.listingEpochs()
	c.start(func() {
		defer c.sweeping.Store(false)
		c.note("delete", 0, c.delete(ctx, func(yield func(string, error) bool) {
			for o, err := range c.Store.List(ctx, table.StagingPrefix, "") {
				if (err != nil || o.Age > c.stagedFor() && table.IsStagedKey(o.Key)) && !yield(o.Key, err) {
					return
				}
			}
		}))
	})
}

// stagedFor is how long the last grace period has taken. An epoch lasts longer than EpochLength on a busy
// cluster, and through an outage. Views lapse by epochs, so the files staged for them must not go by the clock alone.
func (c *collector) stagedFor() time.Duration {
	return max(time.Duration(c.Limits.GraceEpochs)*c.EpochLength, c.recent.span())
}

// recentEpochs remembers when this node first saw each epoch of the last grace period.
type recentEpochs struct {
	mu   sync.Mutex
	seen map[table.Epoch]time.Time
}

func (r *recentEpochs) note(now, grace table.Epoch) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.seen == nil {
		r.seen = map[table.Epoch]time.Time{}
	}
	if _, ok := r.seen[now]; !ok {
		r.seen[now] = time.Now()
	}
	maps.DeleteFunc(r.seen, func(e table.Epoch, _ time.Time) bool { return e+grace < now })
}

// span is the time since the oldest of them was seen. Whatever is younger was made within the last grace period.
func (r *recentEpochs) span() (longest time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for _, at := range r.seen {
		longest = max(longest, time.Since(at))
	}
	return longest
}
