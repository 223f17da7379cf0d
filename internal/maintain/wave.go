package maintain

import (
	"slices"
	"time"

	"github.com/turntable-db/turntable/internal/table"
)

// Jitter spreads the tails that grow old by themselves. But when room gets short, the slowdown falls in one step, and thousands of
// short tails are due at once. So those are archived at most catchUp times as fast as their age would have them at fairSlowdown, or at the
// present one if that is less.

const catchUp = 1.5

// breakWave leaves out those of the due tables that must wait for a later tick. It must be called with mu held.
func (m *Maintainer) breakWave(due []*tableState, slowdown float64, epoch table.Epoch, now time.Time) []*tableState {
	if m.slowdownForTables() <= 1 { // The standbys would not wait.
		return due
	}
	a, perEpoch := &m.quietAllowance, catchUp*float64(len(m.tables))/float64(m.Limits.TailEpochs)/min(slowdown, fairSlowdown)
	a.checkpoints, a.at = min(a.checkpoints+perEpoch*float64(now.Sub(a.at))/float64(m.EpochLength), 1+perEpoch/10), now
	slices.SortFunc(due, func(a, b *tableState) int { return a.backlog.since.Compare(b.backlog.since) })
	free := maxCheckpointsAtOnce - m.checkpoints
	return slices.DeleteFunc(due, func(t *tableState) bool {
		b := &t.backlog
		if b.urgent || b.writes >= quietWrites || b.bytes >= m.Limits.TailBytes || t.small.expiring(epoch) {
			return false
		}
		if a.checkpoints < 1 || free <= 0 {
			return true
		}
		a.checkpoints, free = a.checkpoints-1, free-1
		return false
	})
}
