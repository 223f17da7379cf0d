package machine

import (
	"time"

	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write/commit"
)

// A probe is tiny, and can pass where a manifest does not, as on a route that loses large packets.
// So the reads that writes wait for are also judged by themselves. A node that does not get one
// delivered is unfit for a while, and another node tries. It goes on taking writes if another
// can commit them, since it needs those reads only as a holder. An object that is missing or damaged
// does not count: it would be so on every node. The same goes for a long tail that the catalog does not deliver:
// that may rightly take long, so it is the one request to the catalog for which no node is evicted.

const (
	// stalledAfter is the time for one attempt of the store's client.
	stalledAfter = 2 * time.Second
	// stalledFor keeps a role from coming straight back, since a node without one reads little.
	stalledFor = 10 * time.Second
)

// read is a load of a table's archived names or, with an attempt, a lookup in them.
type read struct {
	session table.Incarnation
	table   table.ID
	attempt table.Attempt
}

func readOf(session table.Incarnation, request commit.Effect) read {
	if l, ok := request.(commit.Lookup); ok {
		return read{session, l.Table, l.Attempt}
	}
	return read{session: session, table: request.(commit.LoadNames).Table}
}

// namesReads counts time in ticks, like direction.
type namesReads struct {
	flying map[read]flight
	unfit  time.Duration // for how much longer
	// refusing is the same, but counts from when the read was sent. Its fault may have ended right
	// then, and a client that backs off must still get its write in within 15 s of that.
	refusing time.Duration
	missed   *read // the last one that ended undelivered, until a repeat of it is delivered
}

// flight is how a read that has not ended is doing.
type flight struct {
	copies  int           // the same read may be sent again while it is under way
	waited  time.Duration // by the last of them
	spent   bool          // it can start no refusal: it has started one, or probes were late too while it was under way
	excused bool          // it was under way while the store was lost, so how it ends says nothing about this node
}

func (n *namesReads) began(r read) {
	f := n.flying[r]
	f.copies, f.waited = f.copies+1, 0
	n.flying[r] = f
}

func (n *namesReads) ended(r read, undelivered bool) {
	f, missedBefore := n.flying[r], n.missed != nil && *n.missed == r
	if undelivered {
		n.findWanting(f)
		n.missed = new(r)
	} else if missedBefore {
		n.missed = nil
	}
	if f.copies--; f.copies > 0 {
		n.flying[r] = f
	} else {
		delete(n.flying, r)
	}
	if (f.spent || missedBefore) && !undelivered {
		n.deliveredAfterAll()
	}
}

// deliveredAfterAll ends a refusal unless another read is late. A node that is only slow can still commit its writes.
func (n *namesReads) deliveredAfterAll() {
	for _, f := range n.flying {
		if f.spent {
			return
		}
	}
	n.refusing = 0
}

func (n *namesReads) findWanting(f flight) {
	if f.excused {
		return
	}
	if n.unfit = stalledFor; !f.spent {
		n.refusing = max(n.refusing, stalledFor-f.waited)
	}
}

func (n *namesReads) tick(store *storeHealth) {
	n.unfit = max(n.unfit-member.TickInterval, 0)
	n.refusing = max(n.refusing-member.TickInterval, 0)
	// What an outage explains must not be held against the node once that is over.
	outage := store.reads.state(store.patience()) == lost
	if outage {
		n.unfit = 0
	}
	for r, f := range n.flying {
		f.excused, f.spent = f.excused || outage, f.spent || store.reads.state(store.patience()) == late
		if f.waited += member.TickInterval; f.waited > stalledAfter+3*store.usual {
			n.findWanting(f)
			f.spent = true
		}
		n.flying[r] = f
	}
}

// cannotHoldItsOwn reports whether the node should send its clients elsewhere. Under classic turns it is the holder of
// all its own writes. If no peer is fit, the trouble may be one table's, and refusing would stop the others too.
func (m *Machine) cannotHoldItsOwn() bool {
	return m.config.Commit.Mode == commit.Classic && min(m.reads.unfit, m.reads.refusing) > 0 && m.anyPeerIsFit()
}
