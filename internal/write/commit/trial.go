package commit

import "time"

// A node can answer pings and heartbeats while its swaps hang. If it gets a turn, it keeps everyone
// waiting until it is evicted, and the waits for several such nodes add up. So a node claims only
// if a swap of its own has just been answered, and sends a trial swap first if none has. Nodes that
// wait in a line repeat the trial, so that all who hang are found out together and not in turn.
// A holder whose swap is late sends one too, which tells a swap that is lost from a catalog that is slow.

// provenFor is how long the answer to a swap entitles a node to claim.
const provenFor = time.Second

// trial is this node's evidence that its swaps get answers. One serves all groups. A trial swap is sent
// again until some copy is answered, or else one lost request would get a node evicted.
type trial struct {
	*env
	asked       time.Duration // when the first copy was sent, or 0 if none awaits an answer
	passed      time.Duration // the same for the last trial that was answered
	due         time.Duration // when the next copy is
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
	if t.asked == 0 {
		t.asked = t.now
		t.send()
	}
}

func (t *trial) send() {
	t.due = t.now + resendAfter
	t.emit(TrialSwap{t.asked})
}

// prove takes the answer to any swap.
func (t *trial) prove() { t.provenUntil = t.now + provenFor }

func (t *trial) onDone(e TrialDone) {
	switch {
	case e.Asked != t.asked: // Another copy was answered first. This one is too old to have overtaken a later swap.
	case e.Failed:
		t.due = t.now
	default:
		t.passed, t.asked = t.asked, 0
		t.prove()
	}
}

func (t *trial) tick() {
	if t.asked != 0 && t.now >= t.due {
		t.send()
	}
}
