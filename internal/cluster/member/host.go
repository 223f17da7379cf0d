package member

import (
	"time"

	"github.com/turntable-db/turntable/internal/table"
)

// A node that is late although it uses whole cores may only have a heavy role, and judgeLag leaves it alone. But a virtual machine
// can see how much CPU time its host withholds, and no role causes that. Most hosts withhold some all the time, and much for a second
// or two. A handover costs more than such a moment does, so only a spell that lasts counts (journal/r7-roles-leave-a-starving-host.md).

// formatWithheld adds Pace.Withheld.
const formatWithheld = table.FormatContracts

const (
	// A host is bad while it withholds so many per cent, and withheldMargin more than a third of the sampled peers' hosts do.
	mostlyWithheld, withheldMargin = 50, 25
	// That does no harm unless it makes the node's ticks so late.
	harmfulLag = 10 * time.Millisecond
	// It counts once it has been so for this much longer than it has not.
	badHostAfter = 3 * time.Second
)

func (m *Machine) judgeHost() {
	if m.pace.Withheld = 0; m.view.Format.Allows(formatWithheld) {
		m.pace.Withheld = m.tick.Withheld
	}
	better, others := 0, 0
	if m.pace.Withheld >= mostlyWithheld && m.pace.Lag >= harmfulLag {
		for p := range m.sample {
			switch p.watchUntil = max(p.watchUntil, m.now+probeAfter); {
			case !m.hears(p):
			case m.pace.Withheld >= p.pace.Withheld+withheldMargin:
				better++
			default:
				others++
			}
		}
	}
	if better > 0 && 2*better >= others {
		m.badHostFor = min(m.badHostFor+TickInterval, badHostAfter)
	} else {
		m.badHostFor = max(m.badHostFor-TickInterval, 0)
	}
}
