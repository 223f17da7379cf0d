package maintain

import (
	"context"
	"iter"
	"time"

	"github.com/turntable-db/turntable/internal/table"
)

// garbageSetAside yields the copies that a restore made over half a period of erasure ago.
//
// No round reaches into them, and they may hold a row that was deleted two periods before the restore, or a table that
// had been dropped for three quarters of the deadline. Half a period keeps the deadline for both.
func (c *collector) garbageSetAside(ctx context.Context, now table.Epoch) iter.Seq2[string, error] {
	periods := c.periods(0)
	kept := time.Duration(periods.Length) * c.EpochLength / 2
	return func(yield func(string, error) bool) {
		for key, err := range c.keysUnder(ctx, table.SetAsidePrefix) {
			restore, ours := table.SetAsideIn(key)
			due := ours && periods.Past.Lasted(restore, now, c.EpochLength) > kept
			if (due || err != nil) && !yield(key, err) {
				return
			}
		}
	}
}
