package console

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/table"
)

// clocksFreshFor is for how long one poll of the clocks serves, however many tables expire rows. An old reading only delays that.
const clocksFreshFor = 250 * time.Millisecond

var errFewClocks = fmt.Errorf("%w: most members did not tell it the time", table.ErrUnavailable)

// AgreedClock returns the latest time that the clocks of more than half of the members have reached.
// So while most clocks are right, it is never in the future. A member that is silent has reached no time.
// It also returns how many had a vote in that reading, which may be from before the present view.
func (m *Monitor) AgreedClock(ctx context.Context) (_ time.Time, voters int, _ error) {
	asked := time.Now()
	m.gathering.Lock()
	defer m.gathering.Unlock()
	if asked.Sub(m.clocksPolled) >= clocksFreshFor {
		members := m.config.View().Members
		var clocks []time.Time
		for _, report := range m.poll(ctx, m.config.Self.Address, members) {
			clocks = append(clocks, report.Clock.Round(0))
		}
		slices.SortFunc(clocks, func(a, b time.Time) int { return b.Compare(a) })
		m.agreed, m.clocksPolled = time.Time{}, time.Now()
		// A node that is no member counts as one more.
		m.voters = len(members)
		if !slices.ContainsFunc(members, func(p member.Member) bool { return p.Address == m.config.Self.Address }) {
			m.voters++
		}
		if len(clocks) > m.voters/2 {
			m.agreed = clocks[m.voters/2]
		}
	}
	if m.agreed.IsZero() {
		return m.agreed, m.voters, errFewClocks
	}
	return m.agreed, m.voters, nil
}
