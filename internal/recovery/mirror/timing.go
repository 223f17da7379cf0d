package mirror

import (
	"cmp"
	"context"
	"time"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/maintain"
	"github.com/turntable-db/turntable/internal/table"
)

// The first region keeps a replaced file for over 50 epochs, and still meets its deadline for erasure. In that time a mirror makes a round,
// waits up to 11 epochs for the file's own to close, and sweeps twice.
const roundEpochs, sweepEpochs, overdueEpochs = 4, 8, 40

// timing is the cluster's.
type timing catalog.Timing

func readTiming(ctx context.Context, c *catalog.Client) (timing, error) {
	t, err := c.Timing(ctx)
	return timing{cmp.Or(t.EpochLength, table.EpochLength), cmp.Or(t.EraseWithin, maintain.DefaultEraseWithin)}, err
}

// interval returns the least time between two rounds.
func (t timing) interval(wanted time.Duration) time.Duration {
	return min(wanted, roundEpochs*t.EpochLength)
}

func (t timing) sweepInterval() time.Duration { return sweepEpochs * t.EpochLength }

// sweepAllowance is how old head.Swept may get.
func (t timing) sweepAllowance() time.Duration { return overdueEpochs * t.EpochLength }

// bundleEpochs is how long a bundle may stay. It has values that users may have deleted as soon as it was made.
func (t timing) bundleEpochs() table.Epoch { return table.Epoch(t.EraseWithin / t.EpochLength / 4) }
