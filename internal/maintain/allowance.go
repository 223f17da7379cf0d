package maintain

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/turntable-db/turntable/internal/cluster/member"
)

// Every PUT that a checkpoint takes of a small --put-budget is one pack less, and so a longer wait for all writes. Checkpoints therefore
// get an allowance, which goes to the tails that have waited most. The others may wait up to thrift times as long as usual.
// Then they are archived whatever it costs, as are those that are full or urgent. journal/r7-the-bill-follows-the-load.md has the figures.

const (
	// Checkpoints get one of so many parts of the budget.
	partsOfBudget = 10
	// checkpointPuts is what a small one costs, with its part of the compactions that follow.
	checkpointPuts = 4
	// A budget of ampleBudget is not worth longer tails, and one of half as much is worth twice as long ones.
	ampleBudget = 150
	// An allowance is saved, or overdrawn, by what it gains in allowanceLasts at most.
	allowanceLasts = 10 * time.Second
)

// allowance is how many checkpoints this node can pay for.
type allowance struct {
	checkpoints float64
	at          time.Time
}

// thriftFor returns the most by which any node lets tails age more slowly, to keep within a budget.
func thriftFor(budget float64) float64 {
	if budget == 0 {
		return 1
	}
	return min(math.Ceil(ampleBudget/budget), maxSlowdown)
}

// spendAllowance hurries as many checkpoints as this node can pay for, of those that would be due without a budget.
func (m *Maintainer) spendAllowance(now time.Time, view *member.View) {
	if m.Limits.thrift == 1 {
		return
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	a, rate := &m.allowance, m.PutBudget/partsOfBudget/checkpointPuts/float64(max(len(view.Members), 1))
	most := max(rate*allowanceLasts.Seconds(), 1)
	a.checkpoints, a.at = min(max(a.checkpoints, -most)+rate*now.Sub(a.at).Seconds(), most), now
	if a.checkpoints < 1 {
		return
	}
	usual := m.Limits.slowedBy(float64(m.slowdownForTables()))
	usual.thrift = 1
	var due []*tableState
	for _, t := range m.tables {
		if !t.checkpointing && !t.backoff.until.After(now) && usual.due(&t.backlog, now, m.EpochLength) {
			due = append(due, t)
		}
	}
	waited := func(t *tableState) float64 { return float64(t.backlog.writes) * now.Sub(t.backlog.since).Seconds() }
	slices.SortFunc(due, func(a, b *tableState) int { return cmp.Compare(waited(b), waited(a)) })
	for _, t := range due[:min(len(due), int(a.checkpoints))] {
		m.table(t.id).backlog.hurry(t.id, now)
	}
}
