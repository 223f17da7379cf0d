package maintain

import (
	"context"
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

func (c *collector) stagedFor() time.Duration {
	return time.Duration(c.Limits.GraceEpochs) * c.EpochLength
}
