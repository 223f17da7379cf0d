package maintain

import (
	"context"
	"errors"
	"strings"
	"time"

	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

// Bucket is what erasure needs of *store.S3, to reach the bytes that are in no object.
type Bucket interface {
	DropLeftovers(ctx context.Context, due store.Leftovers) error
	CheckVersions(ctx context.Context, folder string, age time.Duration) error
}

// A leftover may hold values that have waited for three quarters of the deadline. It is kept for a seventh, which
// is a day by default, and is then found within a sixth of a period.
const leftoversPerDeadline, leftoverSweepsPerPeriod = 7, 6

// sweepLeftovers drops the store's leftovers in the background, and warns of those that only an operator can.
func (c *collector) sweepLeftovers(ctx context.Context, now table.Epoch) {
	if c.Bucket == nil || now < c.nextLeftovers || !c.dropping.CompareAndSwap(false, true) {
		return
	}
	c.nextLeftovers = now + max(c.periods(0).Length/leftoverSweepsPerPeriod, c.listingEpochs())
	due := store.Leftovers{
		SetAside:  c.EraseWithin / leftoversPerDeadline,
		Abandoned: func(key string, age time.Duration) bool { return age > c.stagedFor() && isUseless(key, now) },
	}
	c.start(func() {
		defer c.dropping.Store(false)
		failures := []error{c.Bucket.DropLeftovers(ctx, due), c.Bucket.CheckVersions(ctx, table.TablesPrefix, c.EraseWithin)}
		if c.DropInPackStores != nil {
			failures = append(failures, c.DropInPackStores(ctx, due.SetAside))
		}
		for _, err := range failures {
			if errors.Is(err, store.ErrOutOfReach) {
				c.Log.Warn("erasure needs an operator's help", "error", err)
			} else {
				c.note("delete", 0, err)
			}
		}
	})
}

// isUseless reports whether an old upload is one of ours that would be garbage if it were finished.
func isUseless(key string, now table.Epoch) bool {
	if strings.HasPrefix(key, table.TablesPrefix) {
		return Garbage(key, now, nil) || strings.HasSuffix(key, table.StrayDeletesSuffix)
	}
	_, setAside := table.SetAsideIn(key)
	return setAside || table.IsStagedKey(key)
}
