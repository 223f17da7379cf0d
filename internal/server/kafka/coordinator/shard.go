package coordinator

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/turntable-db/turntable/internal/server/auth"
	"github.com/turntable-db/turntable/internal/server/kafka/group"
	"github.com/turntable-db/turntable/internal/table"
)

const (
	inboxLength = 4096
	// entryGap is the least time between the starts of a shard's entries. However many groups there are, and however
	// often they commit, the cluster thus makes at most 800 writes a second for them.
	entryGap = 20 * time.Millisecond
	// loadGap comes between a failed read of the log and the next.
	loadGap = 500 * time.Millisecond
	// maxStep is the most that a shard's clock advances at once. While the node was held up, its members could not be heard.
	maxStep = time.Second
)

// shard drives the groups that share one log. Only run touches its fields, but for the atomic ones and the inbox.
//
// A reply waits until an entry has landed that was made after it, even if that entry has no changes. So each reply
// is about stored state, and comes from a node that was still the coordinator. Only a challenge, and a heartbeat that succeeds, do not wait.
type shard struct {
	*Service
	number   int
	inbox    chan *call
	count    atomic.Int64
	trimming atomic.Bool

	now              time.Duration
	stepped, mayLoad time.Time
	term             *term // nil unless this node is the coordinator, and has read the log
}

// term is what a coordinator knows from one read of the log on. It is dropped whole after any doubt.
type term struct {
	self   table.Incarnation
	end    cursor
	groups map[string]*group.Group
	bytes  int
	paid   map[string]int // those bytes, by payer

	// changed and held go with the next entry.
	changed map[string]*group.Group
	held    []group.Reply
	// While an entry is on its way, landed is not nil, and riding has its replies. gap is not nil until the next may start.
	landed chan landing
	riding []group.Reply
	gap    <-chan time.Time
}

type landing struct {
	end cursor
	err error
}

func (s *shard) run(ctx context.Context) {
	for ticks := time.Tick(tickInterval); ; {
		var landed <-chan landing
		var gap <-chan time.Time
		if s.term != nil {
			s.writeIfDue(ctx)
			landed, gap = s.term.landed, s.term.gap
		}
		select {
		case <-ctx.Done():
			s.resign()
			return
		case c := <-s.inbox:
			s.handle(ctx, c)
		case <-ticks:
			s.tick(ctx)
		case l := <-landed:
			s.onLanded(l)
		case <-gap:
			s.term.gap = nil
		}
	}
}

// coordinates advances the clock, and begins or ends a term as the view demands.
func (s *shard) coordinates(ctx context.Context) bool {
	now := time.Now()
	s.now, s.stepped = s.now+max(min(now.Sub(s.stepped), maxStep), 1), now
	chosen := s.coordinatorOf(s.number)
	if s.term != nil && s.term.self != chosen.Incarnation {
		s.resign()
	}
	if s.term == nil && chosen.Address == s.Address && now.After(s.mayLoad) {
		s.load(ctx, chosen.Incarnation)
	}
	return s.term != nil
}

func (s *shard) load(ctx context.Context, self table.Incarnation) {
	groups, end, err := s.Logs.read(ctx, s.number)
	if err != nil {
		s.Log.Debug("could not read consumer groups", "shard", s.number, "error", err)
		s.mayLoad = time.Now().Add(loadGap)
		return
	}
	s.term = &term{self: self, end: end, groups: groups, paid: map[string]int{}, changed: map[string]*group.Group{}}
	for _, g := range groups {
		g.Resume(s.now)
		s.term.charge(g, g.Size())
	}
}

func (s *shard) resign() {
	if s.term == nil {
		return
	}
	for _, g := range s.term.groups {
		for _, c := range g.Waiting() {
			c.Caller.(*call).refuse(kerr.NotCoordinator)
		}
	}
	for _, r := range append(s.term.riding, s.term.held...) {
		r.To.Caller.(*call).refuse(kerr.NotCoordinator)
	}
	s.term = nil
	s.count.Store(0)
}

func (s *shard) tick(ctx context.Context) {
	if !s.coordinates(ctx) {
		return
	}
	for name, g := range s.term.groups {
		s.term.step(name, g, func() { g.Tick(s.now) })
	}
	s.count.Store(int64(len(s.term.groups)))
}

func (s *shard) handle(ctx context.Context, c *call) {
	if !s.coordinates(ctx) {
		c.refuse(kerr.NotCoordinator)
		return
	}
	t := s.term
	g, known := t.groups[c.name]
	if !known {
		holder, _ := s.Access.Auth.Identify(c.token) // The check below refuses a token that is not valid.
		g = group.New(auth.IDOf(holder.Principal(c.token)))
	}
	topics := g.Topics()
	if join, ok := c.Request.(*kmsg.JoinGroupRequest); ok {
		topics = append(topics, group.Subscription(join)...)
	}
	if err := s.Access.check(ctx, c.token, topics, g.Offsets, c.came); err != nil {
		c.refuse(CodeOf(err))
		return
	}
	if asksToStore(c.Request) && !s.Quotas.GroupsMayStore(c.token) {
		c.refuse(kerr.CoordinatorLoadInProgress) // which clients try again
		return
	}
	if !known {
		t.groups[c.name] = g
		t.charge(g, g.Size())
	}
	c.Room = t.roomFor(g)
	t.step(c.name, g, func() {
		before := g.ChangeSize()
		g.Handle(s.now, &c.Call)
		if added := g.ChangeSize() - before; added > 0 {
			s.Quotas.GroupsStored(c.token, len(c.name)+added)
		}
	})
}

// step takes what one event has done to a group.
func (t *term) step(name string, g *group.Group, event func()) {
	before := g.Size()
	event()
	t.charge(g, g.Size()-before)
	for _, r := range g.TakeReplies() {
		beat, isBeat := r.Response.(*kmsg.HeartbeatResponse)
		if heard := isBeat && beat.ErrorCode == 0; heard || r.Challenge != 0 {
			r.To.Caller.(*call).done(r)
		} else {
			t.held = append(t.held, r)
		}
	}
	if g.Changed() {
		t.changed[name] = g
	} else if g.Unused() {
		t.charge(g, -g.Size())
		delete(t.groups, name)
	}
}

func (t *term) charge(g *group.Group, bytes int) {
	t.bytes += bytes
	if t.paid[g.Payer] += bytes; t.paid[g.Payer] == 0 {
		delete(t.paid, g.Payer)
	}
}

func (s *shard) writeIfDue(ctx context.Context) {
	t := s.term
	if t.landed != nil || t.gap != nil || len(t.changed)+len(t.held) == 0 {
		return
	}
	changes, snapshot := map[string]group.Change{}, t.end.snapshotDue(t.bytes)
	for name, g := range t.changed {
		changes[name] = g.TakeChange()
	}
	if snapshot {
		clear(changes)
		for name, g := range t.groups {
			if g.Exists() {
				changes[name] = g.Whole()
			}
		}
	}
	e, landed := encode(t.end, snapshot, changes), make(chan landing, 1)
	clear(t.changed)
	t.riding, t.held, t.landed, t.gap = t.held, nil, landed, time.After(entryGap)
	go s.write(ctx, e, landed)
}

// write runs beside run.
func (s *shard) write(ctx context.Context, e entry, landed chan<- landing) {
	end, err := s.Logs.append(ctx, e)
	landed <- landing{end, err}
	if err == nil && e.snapshot && end.entry > 1 && s.trimming.CompareAndSwap(false, true) {
		defer s.trimming.Store(false)
		if err := s.Logs.trim(ctx, end); err != nil { // The next snapshot makes up for it.
			s.Log.Debug("could not trim the log of consumer groups", "shard", s.number, "error", err)
		}
	}
}

func (s *shard) onLanded(l landing) {
	if l.err != nil {
		outcome := "failed"
		if errors.Is(l.err, errDeposed) {
			outcome = "fenced"
		}
		s.entries.WithLabelValues(outcome).Inc()
		s.Log.Debug("could not store consumer groups", "shard", s.number, "error", l.err)
		s.resign()
		s.mayLoad = time.Now().Add(tickInterval)
		return
	}
	s.entries.WithLabelValues("stored").Inc()
	t := s.term
	for _, r := range t.riding {
		r.To.Caller.(*call).done(r)
	}
	t.end, t.riding, t.landed = l.end, nil, nil
}
