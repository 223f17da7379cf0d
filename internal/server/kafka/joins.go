package kafka

import (
	"errors"
	"io"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/turntable-db/turntable/internal/cluster/member"
)

// A producer asks for metadata only after an error, or every few minutes. Any node takes any batch, so
// a node that joins causes no error by itself. That would do harm to two kinds of producer:
//
//   - One that knows only one or two nodes is stranded when those stop.
//   - One without an id is kept in order only within a connection. When it goes over to a new
//     leader, its batches there overtake those that the old one still has. So its partitions stay where they are (kept.go).
//
// After a join, the connections of the first kind are dismissed: the node reads no more, answers what it has read, and
// hangs up. The producer then asks again at once, while the new node holds back batches without an id.
// Refusing batches would not do. librdkafka sends those again behind newer ones, even with retries=0.
//
// It does that with the unsent requests of a lost connection too, and it may hear of the new leader from one node while another
// is still answering. So for librdkafka the new node's partitions have no leader at first, and it sorts its records meanwhile.

const (
	// brokersPoll is how soon a join is noticed.
	brokersPoll = 100 * time.Millisecond
	// enoughBrokers is how many a producer should know.
	enoughBrokers = 3
	// handoverWait is how long a node that has joined holds back batches without an id.
	handoverWait = 2 * time.Second
	// lingerWait is how long a producer may take to read its last answers. By then it would have given them up.
	lingerWait = time.Minute
	// readingWait comes between the last answer and the end of the stream. kafka-python drops what it reads together with that.
	readingWait = 500 * time.Millisecond
	// kafkajsProduce is the newest version of a Produce request that kafkajs has.
	kafkajsProduce = 7
)

var errDismissed = errors.New("a node has joined, so the producer is to ask for metadata again")

// roster is the brokers at one time. It never changes.
type roster struct {
	member.View
	// joins counts the times that new addresses have appeared.
	joins int
	// since has the value of joins from which on each address has been listed without a break.
	since map[string]int
	// sortsUntil is handoverWait after the last dismissal of librdkafka without an id. leadsFrom has its value as of each address's
	// join, and until then librdkafka is not told that the address leads. A node often joins twice, as it refuses writes at first.
	sortsUntil time.Time
	leadsFrom  map[string]time.Time
	former     []int32 // see former.go
}

// outgrows reports whether a producer that was told of the brokers in known should hear of r's.
func (r *roster) outgrows(known *roster, enough int) bool {
	if r.joins == known.joins {
		return false
	}
	left := 0
	for _, since := range r.since {
		if since <= known.joins {
			left++
		}
	}
	return left < min(enough, len(r.since))
}

// joins is a server's part.
type joins struct {
	roster atomic.Pointer[roster]
	// absentAt is when this node last took no writes, and noneServedAt when no other did either.
	absentAt, noneServedAt atomic.Pointer[time.Time]

	mu    sync.Mutex
	conns map[*conn]*roster // each with the roster from when it signed in
}

// habits is what a connection has shown of its producer. Each but unfamiliar is set once.
type habits struct {
	// plain: it has no id. unanswered: it uses acks=0, and would lose records unseen with its connection.
	plain, unanswered atomic.Bool
	// idempotent: it has an id, and is not kafkajs.
	idempotent atomic.Bool
	// dated: it may be kafkajs, which goes back to its first addresses by itself, and whose retries do harm.
	dated atomic.Bool
	// librdkafka: it has said so, in its ApiVersions request.
	librdkafka atomic.Bool
	// java: it has said that it is Apache's own client.
	java atomic.Bool
	// unfamiliar: it may be librdkafka under another name.
	unfamiliar atomic.Bool
	// forgetsBootstrap: it is kafka-python, which never goes back to the addresses that it was given.
	forgetsBootstrap atomic.Bool
	// heldJoin: it may be kafka-go's consumer, and has waited for an outage to end. See parting.go.
	heldJoin atomic.Bool
	// kafkaPython: it may be that library's consumer. See parting.go.
	kafkaPython atomic.Bool
}

// brokers brings the roster up to date, and acts on a join.
func (s *Server) brokers() *roster {
	s.joins.mu.Lock()
	defer s.joins.mu.Unlock()
	old, members := s.joins.roster.Load(), s.Brokers()
	if slices.EqualFunc(old.Members, members, func(a, b member.Member) bool { return a.Incarnation == b.Incarnation }) {
		return old
	}
	r := &roster{View: member.View{Members: members}, joins: old.joins, since: map[string]int{}}
	for _, m := range members {
		if r.since[m.Kafka] = old.since[m.Kafka]; r.since[m.Kafka] == 0 {
			r.joins, r.since[m.Kafka] = old.joins+1, old.joins+1
		}
	}
	r.sortsUntil, r.leadsFrom = old.sortsUntil, map[string]time.Time{}
	if r.joins > old.joins && s.dismissHarmed(r) {
		r.sortsUntil = time.Now().Add(handoverWait)
	}
	for address, since := range r.since {
		if r.leadsFrom[address] = old.leadsFrom[address]; since > old.joins {
			r.leadsFrom[address] = r.sortsUntil
		}
	}
	r.former = old.formerAfter(r)
	s.joins.roster.Store(r)
	return r
}

// dismissHarmed reports whether librdkafka without an id is among the producers that it has dismissed.
func (s *Server) dismissHarmed(r *roster) (requeues bool) {
	for c, known := range s.joins.conns {
		if !c.unanswered.Load() && !c.dated.Load() && !c.isRecovering() && r.outgrows(known, c.brokersToKnow()) {
			c.dismiss()
			requeues = requeues || c.plain.Load() && c.librdkafka.Load()
		}
	}
	return requeues
}

// brokersToKnow is all for a producer that would be stranded once those that it knows had died, unless a retry could do it harm.
func (c *conn) brokersToKnow() int {
	if c.forgetsBootstrap.Load() && c.idempotent.Load() {
		return math.MaxInt
	}
	return enoughBrokers
}

// withholds reports whether the client is not yet to know that a member leads.
func (c *conn) withholds(r *roster, leader member.Member) bool {
	return c.librdkafka.Load() && time.Now().Before(r.leadsFrom[leader.Kafka])
}

func (s *Server) watchBrokers() {
	for tick := time.Tick(brokersPoll); ; {
		select {
		case <-s.ctx.Done():
			return
		case <-tick:
			if s.brokers(); s.Writes.Ready() != nil {
				if s.joins.absentAt.Store(new(time.Now())); len(s.others(s.Brokers())) == 0 {
					s.joins.noneServedAt.Store(new(time.Now()))
				}
			}
		}
	}
}

// follow is for a client that asks for ApiVersions, as every producer library does. Any other may have no way to go elsewhere.
func (c *conn) follow() {
	if c.follows || !c.asksVersions || c.token() == "" { // A client that is cut off while it signs in may blame its token.
		return
	}
	c.brokers()
	c.joins.mu.Lock()
	defer c.joins.mu.Unlock()
	c.joins.conns[c], c.follows = c.joins.roster.Load(), true
}

func (c *conn) unfollow() {
	c.joins.mu.Lock()
	defer c.joins.mu.Unlock()
	delete(c.joins.conns, c)
}

// dismiss ends the reading of requests. next looks at the flag after it has set a deadline of its own.
func (c *conn) dismiss() {
	c.dismissed.Store(true)
	_ = c.wire.SetReadDeadline(time.Now())
}

// linger leaves it to the producer to close. A request that met a closed socket would reset the connection, and with it
// would go the answers that are still on their way, so that batches which have landed would be sent again.
func (c *conn) linger() {
	if len(c.streams) == 0 || c.unanswered.Load() { // It is owed no answers, and may never read.
		return
	}
	c.unfollow() // or the next join would cut this short
	end := time.Now().Add(lingerWait)
	for c.ctx.Err() == nil && !c.wire.Delivered() && time.Now().Before(end) {
		c.sleep(brokersPoll)
	}
	c.sleep(readingWait)
	c.wire.CloseWrite()
	_ = c.wire.SetReadDeadline(end)
	_, _ = io.Copy(io.Discard, c.wire.Conn)
}

// awaitHandover is for a batch without an id.
func (c *conn) awaitHandover() {
	c.plain.Store(true)
	wait := time.Until(c.joins.absentAt.Load().Add(handoverWait))
	if wait > 0 && c.follows && len(c.joins.roster.Load().since) > 1 {
		c.sleep(wait)
	}
}

func (c *conn) sleep(wait time.Duration) {
	select {
	case <-time.After(wait):
	case <-c.ctx.Done():
	}
}
