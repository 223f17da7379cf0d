package kafka

import (
	"errors"
	"io"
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
//     leader, its batches there overtake those that the old one still has.
//
// So after a join, their connections are dismissed: the node reads no more, answers what it has read, and
// hangs up. The producer then asks again at once, while the new node holds back batches without an id.
// Refusing batches would not do. librdkafka sends those again behind newer ones, even with retries=0.

const (
	// brokersPoll is how soon a join is noticed.
	brokersPoll = 100 * time.Millisecond
	// enoughBrokers is how many a producer should know.
	enoughBrokers = 3
	// handoverWait is how long a node that has joined holds back batches without an id.
	handoverWait = 2 * time.Second
	// lingerWait lets a producer read its last answers. Closing with requests unread resets the connection, which may lose them.
	lingerWait = 200 * time.Millisecond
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
}

// outgrows reports whether a producer that was told of the brokers in known should hear of r's.
func (r *roster) outgrows(known *roster) bool {
	if r.joins == known.joins {
		return false
	}
	left := 0
	for _, since := range r.since {
		if since <= known.joins {
			left++
		}
	}
	return left < min(enoughBrokers, len(r.since))
}

// joins is a server's part.
type joins struct {
	roster atomic.Pointer[roster]
	// absentAt is when this node last took no writes.
	absentAt atomic.Pointer[time.Time]

	mu    sync.Mutex
	conns map[*conn]*roster // each with the roster from when it signed in
}

// habits is what a connection has shown of its producer. Each is set once.
type habits struct {
	// plain: it has no id. unanswered: it uses acks=0, and would lose records unseen with its connection.
	plain, unanswered atomic.Bool
	// dated: it may be kafkajs, which goes back to its first addresses by itself, and whose retries do harm.
	dated atomic.Bool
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
	s.joins.roster.Store(r)
	if r.joins > old.joins {
		for c, known := range s.joins.conns {
			if !c.unanswered.Load() && (c.plain.Load() || !c.dated.Load() && r.outgrows(known)) {
				c.dismiss()
			}
		}
	}
	return r
}

func (s *Server) watchBrokers() {
	for tick := time.Tick(brokersPoll); ; {
		select {
		case <-s.ctx.Done():
			return
		case <-tick:
			if s.brokers(); s.Writes.Ready() != nil {
				s.joins.absentAt.Store(new(time.Now()))
			}
		}
	}
}

// follow is for a client that asks for ApiVersions, as every producer library does. Any other may have no way to go elsewhere.
func (c *conn) follow() {
	if c.follows || !c.asksVersions || c.token == "" { // A client that is cut off while it signs in may blame its token.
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

func (c *conn) linger() {
	_ = c.wire.SetReadDeadline(time.Now().Add(lingerWait))
	_, _ = io.Copy(io.Discard, c.wire.Conn)
}

// awaitHandover is for a batch without an id.
func (c *conn) awaitHandover() {
	c.plain.Store(true)
	wait := time.Until(c.joins.absentAt.Load().Add(handoverWait))
	if wait > 0 && c.follows && len(c.joins.roster.Load().since) > 1 {
		select {
		case <-time.After(wait):
		case <-c.ctx.Done():
		}
	}
}
