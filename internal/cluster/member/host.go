package member

import (
	"time"

	"github.com/turntable-db/turntable/internal/table"
)

// A node that is late although it uses whole cores may only have a heavy role, and judgeLag leaves it alone. But a virtual machine
// can see how much CPU time its host withholds, and no role causes that. Nor does a role make a node fall behind its clients
// while it leaves its cores unfilled (behind.go), which shows a limit or a crowded host of any kind.
//
// Most hosts withhold some all the time, and much for a second or two. Under a light load a handover costs more than such a moment
// does, so only a spell that lasts counts. Under a heavy one each slow second leaves a backlog (journal/r7-roles-leave-a-starving-host.md).

// formatHosts adds Withheld, Unread and Writes to a Pace.
const formatHosts = table.FormatContracts

// badHost is a rule by which a host is bad: it withholds so many per cent, and margin more than a third of the sampled peers' hosts do,
// and makes the node's ticks so late. That counts once it has been so for this much longer than it has not.
type badHost struct {
	withheld, margin uint32
	lag, after       time.Duration
}

var (
	underLightLoad = badHost{50, 25, 10 * time.Millisecond, 3 * time.Second}
	underHeavyLoad = badHost{20, 15, 10 * time.Millisecond, time.Second}
)

const (
	// heavyLoad is in writes a second through this node.
	heavyLoad = 1000
	// Some hosts withhold much for minutes, and others hardly any. A node on one of the first kind may be on time until it gets
	// a role, so it says beforehand that its host is contended. That goes by an average over about contendedTicks.
	contendedWithheld, contendedTicks = 25, 64
)

type hostState struct {
	badFor, behindFor time.Duration
	usual             float64 // per cent withheld
	bad, contended    bool
}

func (m *Machine) judgeHost(behind bool) {
	if m.pace.Withheld = 0; m.view.Format.Allows(formatHosts) {
		m.pace.Withheld = m.tick.Withheld
	}
	h, rule, heavy := &m.host, underLightLoad, m.pace.Writes >= heavyLoad
	if heavy {
		rule = underHeavyLoad
	}
	harms := m.pace.Withheld >= rule.withheld && m.pace.Lag >= rule.lag && m.peersHostsAreBetter(m.pace.Withheld, rule.margin)
	h.bad = sustained(&h.badFor, harms, rule.after)
	h.bad = sustained(&h.behindFor, behind && !m.tick.FillsCores, underLightLoad.after) || h.bad
	h.usual += (float64(m.pace.Withheld) - h.usual) / contendedTicks
	h.contended = heavy && h.usual >= contendedWithheld && m.peersHostsAreBetter(uint32(h.usual), rule.margin)
}

func (m *Machine) peersHostsAreBetter(withheld, margin uint32) bool {
	better, others := 0, 0
	for p := range m.sample {
		switch p.watchUntil = max(p.watchUntil, m.now+probeAfter); {
		case !m.hears(p):
		case withheld >= p.pace.Withheld+margin:
			better++
		default:
			others++
		}
	}
	return better > 0 && 2*better >= others
}

// sustained counts one tick up or down, and reports whether a condition has held for so much longer than it has not.
func sustained(count *time.Duration, holds bool, after time.Duration) bool {
	if holds {
		*count = min(*count+TickInterval, after)
	} else {
		*count = max(min(*count, after)-TickInterval, 0)
	}
	return *count == after
}
