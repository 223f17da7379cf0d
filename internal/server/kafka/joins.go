package kafka

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/cluster/placement"
)

// A producer asks for metadata only after an error, or every few minutes. Any node takes any batch, so
// a node that joins causes no error by itself. That would do harm in two ways, and so this file makes one.
//
// A producer that knows only one or two nodes is stranded when those stop. So it is made to ask again.
//
// A producer without an id is kept in order only within one connection. If it went over to a new leader
// unprompted, its batches there would overtake those that the old one still has. So the old leader
// refuses them, as a broker does, and the new one waits until those from before the refusal have had time to land.

const (
	// brokersPoll is how soon a join is noticed.
	brokersPoll = 100 * time.Millisecond
	// enoughBrokers is how many a producer should know.
	enoughBrokers = 3
	// quietWait is how long a connection must have been unused before it is closed to make its producer ask.
	quietWait = 500 * time.Millisecond
	// handoverWait is how long after a join a new stream without an id waits.
	handoverWait = 2 * time.Second
	// refusalWait ends the refusals for a partition that has moved. Nodes may disagree about who takes
	// writes, and a producer that is still here by then has been sent here.
	refusalWait = 3 * time.Second
	// kafkajsProduce is the newest version of a Produce request that kafkajs has.
	kafkajsProduce = 7
)

var errJoined = errors.New("a node has joined: ask for the partition's leader again")

// roster is the brokers at one time. It never changes.
type roster struct {
	member.View
	// joins counts the times that new addresses have appeared, and joinedAt is the last of them.
	joins    int
	joinedAt time.Time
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

	mu sync.Mutex
	// conns has the connections that follow leaders. behind has those that may have yet to hear of a join.
	conns, behind map[*conn]bool
}

// follower is a connection's part. Only a client that asks for ApiVersions, as every producer
// library does, is taken to follow leaders. Any other may have no way to go elsewhere.
type follower struct {
	// opened is the roster from when it asked. Only the reading goroutine uses it.
	opened *roster
	// known is the newest roster that its producer has been made to ask about.
	known atomic.Pointer[roster]
	// reading is set while a request is being read or started. usedAt is when one was last answered, in Unix nanoseconds.
	reading atomic.Bool
	usedAt  atomic.Int64
	// unanswered is set once it has produced with acks=0. An error would then lose records unseen.
	unanswered atomic.Bool
}

// brokers brings the roster up to date.
func (s *Server) brokers() *roster {
	s.joins.mu.Lock()
	defer s.joins.mu.Unlock()
	old, members := s.joins.roster.Load(), s.Brokers()
	if slices.EqualFunc(old.Members, members, func(a, b member.Member) bool { return a.Incarnation == b.Incarnation }) {
		return old
	}
	r := &roster{View: member.View{Members: members}, joins: old.joins, joinedAt: old.joinedAt, since: map[string]int{}}
	for _, m := range members {
		if r.since[m.Kafka] = old.since[m.Kafka]; r.since[m.Kafka] == 0 {
			r.joins, r.joinedAt, r.since[m.Kafka] = old.joins+1, time.Now(), old.joins+1
		}
	}
	s.joins.roster.Store(r)
	if r.joins > old.joins {
		for c := range s.joins.conns {
			s.joins.behind[c] = true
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
			s.closeQuiet(s.brokers(), time.Now())
		}
	}
}

// closeQuiet hangs up on the producers that should ask again, but send nothing that could be refused.
func (s *Server) closeQuiet(r *roster, now time.Time) {
	s.joins.mu.Lock()
	defer s.joins.mu.Unlock()
	for c := range s.joins.behind {
		c.mu.Lock()
		quiet := !c.reading.Load() && len(c.replies) == 0 && now.Sub(time.Unix(0, c.usedAt.Load())) >= quietWait
		c.mu.Unlock()
		if !r.outgrows(c.known.Load()) || c.unanswered.Load() {
			delete(s.joins.behind, c)
		} else if quiet {
			c.close()
		}
	}
}

func (c *conn) follow() {
	if c.opened != nil {
		return
	}
	c.opened = c.brokers()
	c.known.Store(c.opened)
	c.joins.mu.Lock()
	defer c.joins.mu.Unlock()
	c.joins.conns[c] = true
}

func (c *conn) unfollow() {
	c.joins.mu.Lock()
	defer c.joins.mu.Unlock()
	delete(c.joins.conns, c)
	delete(c.joins.behind, c)
}

// prompt returns an error for all batches of one Produce request, if its producer should ask again.
// It spares kafkajs, which goes back to its first addresses by itself, and whose retries do harm.
func (c *conn) prompt(version, acks int16) error {
	if acks == 0 {
		c.unanswered.Store(true)
	}
	r := c.joins.roster.Load()
	if c.opened == nil || acks == 0 || version <= kafkajsProduce || !r.outgrows(c.known.Load()) {
		return nil
	}
	c.known.Store(r)
	return errJoined
}

// handover is what a stream without an id knows of its partition's leader.
type handover struct {
	seen    *roster // the last under which it went on
	refused time.Time
}

// handOver decides about a batch without an id, and may wait.
func (c *conn) handOver(h *handover, version int16, topic string, partition int32) error {
	if c.opened == nil || c.unanswered.Load() {
		return nil
	}
	r := c.joins.roster.Load()
	if h.seen == nil {
		if h.seen = c.opened; len(r.since) > 1 {
			select {
			case <-time.After(time.Until(r.joinedAt.Add(handoverWait))):
			case <-c.ctx.Done():
			}
		}
	}
	if r.joins > h.seen.joins {
		metadata := int16(kafkajsMetadata) // The two kinds of request are of one age.
		if version > kafkajsProduce {
			metadata++
		}
		job := c.dealtBy(metadata, topic, partition)
		if leader := placement.Pick(&r.View, job).Kafka; leader != placement.Pick(&h.seen.View, job).Kafka && leader != c.Address {
			if h.refused.IsZero() {
				h.refused = time.Now()
			}
			if time.Since(h.refused) < refusalWait {
				return errJoined
			}
		}
	}
	*h = handover{seen: r}
	return nil
}
