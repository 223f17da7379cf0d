package maintain

import (
	"context"
	"slices"
	"time"

	"github.com/turntable-db/turntable/internal/table"
)

// unpublished returns those of a table's garbage objects that no lasting snapshot needs, or none if that is not known.
func (c *collector) unpublished(ctx context.Context, id table.ID, garbage []string) []string {
	if c.Needs == nil || len(garbage) == 0 {
		return garbage
	}
	needed, err := c.Needs(ctx, id, c.Node.Epoch())
	if c.note("delete", id, err) {
		return nil
	}
	return slices.DeleteFunc(garbage, needed)
}

// EraseEpochs is for how long after a removal its values may still be in use, if garbage collection is to keep the deadline.
func (m *Maintainer) EraseEpochs() table.Epoch { return m.epochsInUse(m.EpochLength) }

func (m *Maintainer) epochsInUse(length time.Duration) table.Epoch {
	return m.epochsToErase(length) - afterRound
}

// MustErase reports whether that time is up for the values that were removed in an epoch, whatever the settings have been since.
func (m *Maintainer) MustErase(removed, now table.Epoch) bool {
	return m.usedUp(m.Calendar().Guessed(m.EpochLength), removed, now, m.epochsInUse)
}
