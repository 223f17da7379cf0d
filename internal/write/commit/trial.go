package commit

import "time"

// A node can answer pings and heartbeats while its swaps hang. If it gets a turn, it keeps everyone
// waiting until it is evicted, and the waits for several such nodes add up. So a node claims only
// if a swap of its own has just been answered, and sends a trial swap first if none has. Nodes that
// wait in a line repeat the trial, so that all who hang are found out together and not in turn.
// A holder whose swap is late sends one too, which tells a swap that is lost from a catalog that is slow.

// provenFor is how long the answer to a swap entitles a node to claim.
const provenFor = time.Second

// call is the state of a trial swap, which is sent until it gets an answer.
type call uint8

const (
	// notSent: no copy of it awaits an answer.
	notSent call = iota
	// inFlight: an answer is on its way. If it is late another copy is sent, or one lost request would get a node evicted.
	inFlight
	// timedOut: a copy of it may yet arrive. The next tick sends another.
	timedOut
)

// trial is this node's evidence that its swaps get answers. One serves all groups.
type trial struct {
	*env
	state       call
	asked       time.Duration // when the first copy was sent, or 0
	passed      time.Duration // the same for the last trial that was answered
	sent        time.Duration // when the last copy was
	provenUntil time.Duration
}

// proven reports whether this node may claim. If not, it sees to it that a trial is on its way.
func (t *trial) proven() bool {
	if t.now < t.provenUntil || len(t.peers) == 0 { // a node alone keeps no one waiting
		return true
	}
	t.begin()
	return false
}

func (t *trial) begin() {
	if t.state == notSent {
		t.asked = t.now
		t.send()
	}
}

func (t *trial) send() {
	t.state, t.sent = inFlight, t.now
	t.emit(TrialSwap{})
}

// prove takes the answer to any swap.
func (t *trial) prove() { t.provenUntil = t.now + provenFor }

func (t *trial) onDone(failed bool) {
	switch {
	case t.state == notSent: // Another copy was answered first.
	case failed:
		t.state = timedOut
	default:
		t.state, t.passed, t.asked = notSent, t.asked, 0
		t.prove()
	}
}

func (t *trial) tick() {
	if t.state == timedOut || t.state == inFlight && t.since(max(t.sent, t.provenUntil)) >= resendAfter {
		t.send()
	}
}
