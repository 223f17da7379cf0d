package sim

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/turntable-db/turntable/internal/write/commit"
)

var outcomes = map[string]commit.Outcome{
	"waiting": 0, "landed": commit.Landed, "duplicate": commit.Duplicate, "name-reused": commit.NameReused,
	"not-written": commit.NotWritten, "unknown": commit.Unknown, "backlogged": commit.Backlogged,
}

// expect checks a condition now or, after "within", at some time before the limit.
func (a *words) expect() {
	var holds func() bool
	var got any
	subject := a.word()
	if counter := slices.Index(counterNames[:], subject); counter >= 0 {
		compare := a.comparison()
		n := a.number()
		holds = func() bool { got = a.counts[counter]; return compare(cmp.Compare(a.counts[counter], n)) }
	} else if t := a.stage.attempts[subject]; t != nil && a.accept("given-up") {
		holds = func() bool { got = t.outcome; return t.givenUp() }
	} else if t != nil {
		want, known := outcomes[a.word()]
		if !known {
			a.reject("no such outcome")
		}
		holds = func() bool { got = t.outcome; return t.outcome == want }
	} else if t := a.namedTable(subject); t != nil {
		measure := a.word()
		compare := a.comparison()
		switch measure {
		case "stall":
			limit := a.duration()
			holds = func() bool { a.noteStalls(); got = t.stall; return compare(cmp.Compare(t.stall, limit)) }
		case "tail":
			n := a.number()
			holds = func() bool { got = t.tail(); return compare(cmp.Compare(t.tail().Writes, n)) }
		default:
			a.reject("no such expectation")
		}
	} else {
		hosts := a.resolve(subject)
		test := a.hostTest()
		holds = func() bool {
			at := slices.IndexFunc(hosts, func(h *host) bool { return !test(h) })
			if at >= 0 {
				got = fmt.Sprintf("%s with %d evictions and a stall of %v", hosts[at].name, hosts[at].evictions, hosts[at].stall)
			}
			return at < 0
		}
	}
	var limit time.Duration
	if a.accept("within") {
		limit = a.duration()
	}
	for end := a.now + limit; !holds(); a.runUntil(10*time.Millisecond, nil) {
		if a.now >= end {
			a.violate(Expected, "%q fails on %v", a.stage.line, got)
		}
	}
}

// noteStalls counts the attempts that are still waiting too.
func (w *world) noteStalls() {
	for _, h := range w.hosts {
		if p := h.process; p != nil {
			for _, t := range p.attempts {
				t.noteStall(w.now)
			}
		}
	}
}

func (a *words) hostTest() func(*host) bool {
	switch state := a.word(); state {
	case "ready":
		return func(h *host) bool {
			return h.process != nil && h.process.ready() && a.catalog.alive(h.process.status.Self)
		}
	case "refusing":
		return func(h *host) bool { return h.process != nil && !h.process.ready() && len(h.process.attempts) == 0 }
	case "evicted":
		return func(h *host) bool { return h.evictions > 0 }
	case "kept":
		return func(h *host) bool { return h.evictions == 0 }
	case "slow":
		return func(h *host) bool { return h.process != nil && h.process.status.Slow }
	case "quick":
		return func(h *host) bool { return h.process != nil && !h.process.status.Slow }
	case "diverting":
		return func(h *host) bool { return h.process != nil && h.process.status.Diverting }
	case "keeping":
		return func(h *host) bool { return h.process != nil && !h.process.status.Diverting }
	case "resting", "awake":
		return func(h *host) bool {
			return !slices.ContainsFunc(a.world.hosts, func(peer *host) bool {
				return peer.process == nil || slices.Contains(peer.process.writes.Report().Roles.Resting, h.process.status.Self) != (state == "resting")
			})
		}
	case "relieved":
		return func(h *host) bool {
			return a.now-h.asked > time.Second/2 && a.turnsOf(func(holder *host) bool { return holder == h }) == 0
		}
	case "zone-turns":
		compare := a.comparison()
		n := a.number()
		return func(h *host) bool {
			return compare(cmp.Compare(a.turnsOf(func(holder *host) bool { return holder.zone == h.zone }), n))
		}
	case "gone":
		return func(h *host) bool { return h.process == nil }
	case "stall":
		compare := a.comparison()
		limit := a.duration()
		return func(h *host) bool {
			a.noteStalls()
			return compare(cmp.Compare(h.stall, limit))
		}
	}
	a.reject("no such expectation")
	return nil
}

// turnsOf counts the groups whose turn some hosts hold.
func (w *world) turnsOf(chosen func(*host) bool) (n int) {
	for _, g := range w.catalog.groups[:] {
		if slices.ContainsFunc(g.holders, func(c *incarnation) bool { return chosen(c.process.host) }) {
			n++
		}
	}
	return n
}
