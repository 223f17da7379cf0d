package admission

import "time"

// A crowd that gives up after a second must be refused early, or its handshakes stop the node for good. But a refusal costs half
// as much as a write, so a patient crowd that is refused early can keep a node below its usual load for good too.
//
// So a node takes a crowd to be impatient until it has shown otherwise. It keeps a few requests, the scouts, waiting for
// longWait. If nearly all of their clients stay, the others are left to wait in the queue too, which costs nothing.
const (
	scouts = 16
	// Clients are impatient if one in so many hangs up. Fewer are only closing connections that they no longer need.
	oneGoneIn = 8
	// A patient crowd is judged again after every so many requests that have waited long.
	judgedEvery = 256
	// An impatient one gets new scouts after so long.
	scoutAgainAfter = 30 * time.Second
)

type crowdState uint8

const (
	// presumedImpatient: scouts leave from nextScouts on.
	presumedImpatient crowdState = iota
	// scouting: all scouts have left, and not all are back.
	scouting
	// shownPatient lasts until many clients hang up.
	shownPatient
)

// patience is what a Listener knows of how long its clients wait.
type patience struct {
	state      crowdState
	nextScouts time.Time
	sent       int
	// Of the scouts that are back, or else of a patient crowd's latest requests.
	seen, gone int
}

// wantsScout is asked about each request of a crowd.
func (p *patience) wantsScout(now time.Time) bool {
	if p.state != presumedImpatient || now.Before(p.nextScouts) {
		return false
	}
	if p.sent++; p.sent == scouts {
		p.state = scouting
	}
	return true
}

func (p *patience) scoutIsBack(now time.Time, gone bool) { p.count(now, gone, scouts) }

// notice takes a request that has waited long enough for its client to have given up.
func (p *patience) notice(now time.Time, gone bool) {
	if p.state == shownPatient {
		p.count(now, gone, judgedEvery)
	}
}

func (p *patience) count(now time.Time, gone bool, of int) {
	if p.seen++; gone {
		p.gone++
	}
	switch {
	case p.seen < of:
	case p.gone*oneGoneIn < p.seen:
		*p = patience{state: shownPatient}
	default:
		*p = patience{nextScouts: now.Add(scoutAgainAfter)}
	}
}
