// Package coordinator runs Kafka's consumer groups. docs/kafka.md is the user's side.
//
// Groups are divided into shards by their names, and every node works out each shard's coordinator from the view.
// Any node takes any group's requests, and relays them there (relay.go). The coordinator gives them to the state machines
// of package group (shard.go), and stores what changes in an ordinary table before it answers (log.go).
// The view only spreads the work. What keeps two coordinators from contradicting each other is that log.
package coordinator

import (
	"context"
	"crypto/rand"
	"errors"
	"log/slog"
	"sync"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
	"golang.org/x/sync/semaphore"

	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/cluster/placement"
	"github.com/turntable-db/turntable/internal/format/pb"
	"github.com/turntable-db/turntable/internal/server/auth"
	"github.com/turntable-db/turntable/internal/server/kafka/group"
	"github.com/turntable-db/turntable/internal/server/quota"
	"github.com/turntable-db/turntable/internal/sys/metric"
	"github.com/turntable-db/turntable/internal/table"
)

// formatMore lets a stored offset say on which connection it was committed, and a member that it may not know its id.
const formatMore = table.FormatContracts

// shards is part of the stored form.
const shards = 16

func shardOf(name string) int { return int(table.Checksum([]byte(name)) % shards) }

const (
	// tickInterval is how soon a timeout or a change of the view is noticed.
	tickInterval = 100 * time.Millisecond
	// The requests that a node has yet to answer as a coordinator may take maxOpenBytes. Each takes requestBytes beside its body.
	maxOpenBytes, requestBytes = 64 << 20, 1 << 10
)

// Config is what a Service stands on.
type Config struct {
	Logs   *Logs
	Access *Access
	Quotas *quota.Meter // optional
	// Candidates returns the members that may be coordinators, or none while this node refuses writes.
	Candidates func() []member.Member
	// Format, if set, returns the cluster's.
	Format func() table.Format
	// Address is where peers dial this node. Send takes a message to another's Receive, or loses it.
	Address string
	Send    func(address string, m *pb.GroupMessage)

	Registerer prometheus.Registerer // optional
	Log        *slog.Logger
}

// Service is safe for concurrent use.
type Service struct {
	Config
	shards [shards]*shard
	room   *semaphore.Weighted
	// relayed has the *Pending of each request that this node has sent on, by its serial. serving has the origin of each that it has been sent.
	relayed, serving sync.Map
	entries          *prometheus.CounterVec
}

// New returns a service that coordinates nothing until Run is called.
func New(c Config) *Service {
	s := &Service{Config: c, room: semaphore.NewWeighted(maxOpenBytes)}
	for i := range s.shards {
		s.shards[i] = &shard{Service: s, number: i, inbox: make(chan *call, inboxLength)}
	}
	s.entries = metric.Counters(c.Registerer, "turntable_kafka_group_writes_total", "Writes of consumer groups' offsets and members, by whether they were stored, fenced or failed.", "outcome")
	metric.Gauge(c.Registerer, "turntable_kafka_groups", "Consumer groups that this node coordinates.", func() (n int64) {
		for _, each := range s.shards {
			n += each.count.Load()
		}
		return n
	})
	return s
}

// Run returns once ctx has ended.
func (s *Service) Run(ctx context.Context) {
	var running sync.WaitGroup
	for _, each := range s.shards {
		running.Go(func() { each.run(ctx) })
	}
	running.Wait()
}

// Find returns a group's coordinator, or the zero Member if this node can't tell.
func (s *Service) Find(name string) member.Member { return s.coordinatorOf(shardOf(name)) }

// AtThisBroker returns a test of whether a group's coordinator has this node's Kafka address, as all have behind one balancer.
// It returns nil if this node can't tell.
func (s *Service) AtThisBroker() func(name string) bool {
	view := &member.View{Members: s.Candidates()}
	for _, self := range view.Members {
		if self.Address == s.Address {
			return func(name string) bool { return placement.Pick(view, uint64(shardOf(name))).Kafka == self.Kafka }
		}
	}
	return nil
}

func (s *Service) coordinatorOf(shard int) member.Member {
	return placement.Pick(&member.View{Members: s.Candidates()}, uint64(shard))
}

// Request is a client's request about one group.
type Request struct {
	Group                 string
	Body                  kmsg.Request
	Token, ClientID, Host string
	// These are as in a group.Call.
	Confirms, Connection uint64
}

// call is a request at its coordinator.
type call struct {
	group.Call
	name, token string
	came        time.Time
	// done is called once, and does not block.
	done func(group.Reply)
}

func (c *call) refuse(why *kerr.Error) {
	c.done(group.Reply{Response: group.Answer(c.Request, why.Code)})
}

// serve does not block. A group's requests are handled in the order of these calls.
func (s *Service) serve(q Request, size int, done func(group.Reply)) {
	c := &call{name: q.Group, token: q.Token, came: time.Now(), done: done}
	c.Call = group.Call{Request: q.Body, ClientID: q.ClientID, Host: q.Host, Unique: rand.Text(), Confirms: q.Confirms, Connection: q.Connection, Caller: c}
	c.MayStoreMore = s.Format != nil && s.Format().Allows(formatMore)
	weight := int64(requestBytes + size + len(q.ClientID))
	if !s.room.TryAcquire(weight) {
		c.refuse(kerr.CoordinatorNotAvailable)
		return
	}
	c.done = func(r group.Reply) {
		s.room.Release(weight)
		done(r)
	}
	select {
	case s.shards[shardOf(q.Group)].inbox <- c:
	default:
		c.refuse(kerr.CoordinatorNotAvailable)
	}
}

// CodeOf returns what a client is told of an error. Unless it is about the token, the client looks for the coordinator and retries.
func CodeOf(err error) *kerr.Error {
	isAboutToken := errors.Is(err, auth.ErrForbidden) || errors.Is(err, auth.ErrUnauthenticated)
	if isAboutToken && !errors.Is(err, auth.ErrExpired) { // The client comes back with a new JWT.
		return kerr.GroupAuthorizationFailed
	}
	return kerr.CoordinatorNotAvailable
}
