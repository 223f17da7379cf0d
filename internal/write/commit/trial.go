package commit

import "time"

// A node can answer pings and heartbeats while its swaps hang. If it gets a turn, it keeps everyone
// waiting until it is evicted, and the waits for several such nodes add up. So a node claims only
// if a swap of its own has just been answered, and sends a trial swap first if none has. Nodes that
// wait in a line repeat the trial, so that all who hang are found out together and not in turn.
// A holder whose swap is late sends one too, which tells a swap that is lost from a catalog that is slow.

// provenFor is how long the answer to a swap entitles a node to claim.
const provenFor = time.Second

// trial is this node's evidence that its swaps get answers. One serves all groups. A trial swap is sent again
// until some copy gets an answer, or else one lost request would get a node evicted.
type trial struct {
	*env
	open        bool          // no copy of the last one has been answered
	asked       time.Duration // when its first copy was sent, or 0
	passed      time.Duration // the same for the last trial that was answered
	sent        time.Duration // when the last copy was, or 0 if one has failed since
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
	if !t.open {
		t.open, t.asked = true, t.now
		t.send()
	}
}

func (t *trial) send() {
	t.sent = t.now
	t.emit(TrialSwap{})
}

// prove takes the answer to any swap.
func (t *trial) prove() { t.provenUntil = t.now + provenFor }

func (t *trial) onDone(failed bool) {
	switch {
	case !t.open: // Another copy was answered first.
	case failed:
		t.sent = 0
	default:
		t.open, t.passed, t.asked = false, t.asked, 0
		t.prove()
	}
}

func (t *trial) tick() {
	if t.open && (t.sent == 0 || t.since(max(t.sent, t.provenUntil)) >= resendAfter) {
		t.send()
	}
}
