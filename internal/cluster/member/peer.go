package member

import (
	"time"

	"github.com/turntable-db/turntable/internal/table"
)

const (
	doubtAfter   = 200 * time.Millisecond // of silence: we ask others about the peer, and tell those who ask
	unheardAfter = 400 * time.Millisecond // of silence: we count the peer as out of reach
	freshFor     = 800 * time.Millisecond // how long a pong counts as hearing the peer

	// answerWithin is the promise to a peer: while it answers in this time, it is not evicted.
	answerWithin = 500 * time.Millisecond
	// A peer that has lately been slow, as under overload, gets a multiple of its slowest answer.
	slowestFactor, slowestKept = 3, 10 * time.Second
)

// peer is what this node has observed of one member.
type peer struct {
	Member
	known      time.Duration // since when it is in our view
	neighbour  bool
	awaited    bool // writes were waiting for it at the last tick
	watchUntil time.Duration

	pinged     time.Duration // the latest ping
	unanswered time.Duration // the oldest ping with no pong since, or never
	excused    bool          // a gap of ours has restarted that count since its last pong
	heard      time.Duration // when the newest answered ping was sent
	took       time.Duration // its round trip
	tookBefore time.Duration // that of the one before
	slowest    time.Duration // round trip, as of slowestAt
	slowestAt  time.Duration
	missed     time.Duration       // when a ping was last found to be lost, or its pong late
	flapped    time.Duration       // when that last followed a short spell without one, or never
	refused    time.Duration       // since when its port is closed, or never
	replaced   bool                // another process has its address. This is final.
	accused    time.Duration       // when another's indirect probe last asked about it
	unheard    []table.Incarnation // its testimony, as of heard

	pace                  Pace   // as it last said
	jitter, catalogJitter jitter // of its ticks, and of its heartbeats

	trouble trouble
	record  seenRecord
}

// trouble is what a peer says of its own calls to the catalog, set against ours. Trouble that
// everyone has is the catalog's, and no reason to evict anyone.
type trouble struct {
	stuck time.Duration // since when it has said so in every pong, or never
	// stuckAlone is for how much of that time our own heartbeats were getting through, and we had the store.
	stuckAlone time.Duration

	silence  time.Duration // for how long its heartbeats had gone unanswered, as of heard
	reported time.Duration // when we first heard of that silence, or never
	// overtaken is when a heartbeat of ours, sent after that, came back; or never.
	overtaken time.Duration
	// ownSilence is the longest that we have gone without an answer ourselves, since we heard of its silence.
	ownSilence time.Duration
}

var noTrouble = trouble{stuck: never, reported: never, overtaken: never}

// seenRecord is a peer's heartbeat record, as our own heartbeats in a row have read it.
type seenRecord struct {
	HeartbeatRecord
	since    time.Duration // when we first had this value, or never
	repeats  int           // how often we have read it again
	stillFor time.Duration // for how long it is known not to have changed
}

// standsStill reports whether the peer no longer reaches the catalog, or no longer runs.
func (r *seenRecord) standsStill() bool { return r.repeats >= deadRepeats && r.stillFor >= deadAfter }

var noRecord = seenRecord{since: never}

func (m *Machine) newPeer(member Member) *peer {
	return &peer{
		Member: member, known: m.now, replaced: member.Address == m.me.Address,
		pinged: never, unanswered: never, heard: never, refused: never, accused: never, missed: never, flapped: never,
		took: freshFor, trouble: noTrouble, record: noRecord, jitter: noJitter, catalogJitter: noJitter,
	}
}

func (m *Machine) doubts(p *peer) bool {
	return p.refused != never || m.age(p.unanswered) >= m.eased(doubtAfter)
}

func (m *Machine) cannotHear(p *peer) bool {
	return p.refused != never || m.age(p.unanswered) >= m.eased(unheardAfter)
}

func (m *Machine) hears(p *peer) bool {
	return m.now-p.heard <= m.eased(freshFor) && p.refused == never
}

// answeredWithin goes by when a pong came, however long it took.
func (m *Machine) answeredWithin(p *peer, d time.Duration) bool {
	return m.now-(p.heard+p.took) <= m.eased(d) && p.refused == never
}

// allowance is how long a peer may take to answer, even while writes wait for it.
func (m *Machine) allowance(p *peer) time.Duration {
	slowest := m.slowest(p)
	if p.heard == never { // It has pinged the members in order to join, and says how far the nearest is.
		slowest = min(p.pace.Peer, freshFor)
	}
	return max(m.eased(answerWithin), slowestFactor*slowest) + m.starvation(p)
}

// catalogAllowance is how long its heartbeats may take. A peer that is short of CPU is slow with
// its pongs, and slower still with a call to the catalog, which passes through several goroutines.
func (m *Machine) catalogAllowance(p *peer) time.Duration {
	return answerWithin + slowestFactor*m.slowest(p) + m.catalogScatter(p)
}

// starvation allows for a peer that is short of CPU before any of its pongs has been slow, and for
// this node's being so, since it then reads the pongs late. Its last tick counts too, as an average lags behind a rise.
func (m *Machine) starvation(p *peer) time.Duration {
	return starvation(max(p.pace.Lag, m.pace.Lag, min(m.tick.Late, longGap)))
}

func (m *Machine) slowest(p *peer) time.Duration {
	if m.now-p.slowestAt > slowestKept {
		return 0
	}
	return p.slowest
}

// overdue is by how much a peer's silence exceeds its allowance. It is negative until then.
func (m *Machine) overdue(p *peer) time.Duration {
	return min(m.age(p.unanswered), m.now-m.woke) - m.allowance(p)
}

// onPong takes a pong from the peer's own process, to a newer ping than any answered before.
func (m *Machine) onPong(p *peer, pong Probe) {
	if p.unanswered >= m.woke && p.unanswered != never && (pong.Sent > p.unanswered || m.now-pong.Sent >= unheardAfter) {
		if since := m.now - p.missed; since >= probeAfter && since < slowestKept {
			p.flapped = m.now
		}
		p.missed = m.now
	}
	p.heard, p.refused, p.unheard = pong.Sent, never, pong.Unheard
	p.unanswered, p.excused = never, false
	if pong.Sent < p.pinged {
		p.unanswered = p.pinged
	}
	p.took, p.tookBefore = m.now-pong.Sent, p.took
	m.crowding.note(p.took)
	if pong.Sent >= m.woke && (p.took > p.slowest || m.now-p.slowestAt > slowestKept) {
		p.slowest, p.slowestAt = p.took, m.now
	}

	t := &p.trouble
	if m.mark(&t.stuck, pong.Stuck); !pong.Stuck {
		t.stuckAlone = 0
	}
	if pong.CatalogSilence < max(t.silence, TickInterval) || pong.Sent-pong.CatalogSilence > t.reported {
		t.reported, t.overtaken, t.ownSilence = never, never, 0 // any silence that it reports now is a new one
	}
	t.silence = pong.CatalogSilence
	m.mark(&t.reported, t.silence >= TickInterval)
}

// mayHaveLostCatalog reports whether writes wait for a peer that gets no answer from the
// catalog, while we have had no trouble with it or with the store ourselves.
func (m *Machine) mayHaveLostCatalog(p *peer) bool {
	return p.awaited && p.trouble.reported != never && m.catalogIsWell() && m.storeIsWell()
}
