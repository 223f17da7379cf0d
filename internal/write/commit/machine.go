// Package commit gets durable writes into table versions, as a pure state machine. It does
// group commit under a Ricart-Agrawala turn: every node forwards its writes to whoever holds
// the turn of their table's group, and the holder puts all that is waiting into one swap.
//
// Turns give progress and the catalog gives safety. Whatever this machine believes may be
// out of date by the time a swap arrives, so each swap carries its beliefs as conditions
// (see table.Swap), and the worst that a stale machine can do is be refused.
//
// A group is made of parts that do not know of each other, and group.go connects them:
//
//   - outbox.go has this node's own writes, until they are answered. overtaken.go has the results that came before their writes.
//   - turns.go has its claims. roles.go says who should claim, and trial.go who may.
//   - queue.go has the writes that wait for its next swap, and lookups.go their reads of the store.
//   - copies.go has what it knows of each table.
//   - convoys.go has the queue's writes that are to land together, in their lane's order.
//   - holds.go has the tables whose writes wait for a delete, and placeholders.go gives that a place in the lane.
//   - ranks.go tells whether a write that is sent again has searched all later rows.
//   - pipeline.go has the swaps that a busy group sends behind one in flight.
//   - pace.go has the tables that take fewer writes, and backlog.go those that take no more.
//
// judge.go decides about one write, given its table's copy, and draft.go fills a swap with those that pass.
// regroup.go moves tables to other groups. replay.go uses both to make again the versions that a catalog has forgotten.
//
// One Machine serves one incarnation. Once fenced it only settles the writes that it had
// taken; the node joins again with a new one.
package commit

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write/stage"
)

// resendAfter is how long a claim, a forward or a late swap goes unanswered before it is sent again.
const resendAfter = 500 * time.Millisecond

// Mode is a way of taking turns.
type Mode string

const (
	// Classic is plain Ricart-Agrawala: one claim for each swap, of the holder's own writes.
	// See --turns in cmd/turntable/node.go for why it is not the default.
	Classic Mode = "classic"
	// Shared keeps a turn until another claim comes, and swaps everyone's writes in it.
	Shared Mode = "shared"
)

// DefaultTurnLength is how long a shared turn lasts on one ticket.
const DefaultTurnLength = 10 * time.Second

// Config is what a Machine starts from.
type Config struct {
	Self table.Incarnation
	Name string
	Mode Mode
	// These have their defaults if zero.
	Groups       int // until a view raises it
	TurnLength   time.Duration
	MaxTail      TailSize
	SwapBytes    int // at which a swap is full
	PipelineFrom int // see pipeline.go
	// DigestKey, unless it is nil, returns the cluster's, or nil while that is not known.
	DigestKey func() *table.DigestKey
	// Stages, unless it is nil, counts what writes wait for on their holder.
	Stages *stage.Times
	// SendSwap, unless it is nil, is given each Swap in place of the effect, so that this need not wait for the end of the step.
	// It must not block, nor touch the machine.
	SendSwap func(table.Incarnation, Swap)
}

// membership is what this incarnation may do.
type membership uint8

const (
	// active: it is in the view, and reaches most of its peers and the catalog.
	active membership = iota
	// cutOff: it is in the view as far as it knows, but takes no writes, claims and swaps nothing.
	cutOff
	// fenced: it has left the view, so none of its writes can land any more. This is final.
	fenced
)

// env is what every part may read, and where it puts its effects.
type env struct {
	Config
	now   time.Duration
	wall  int64
	epoch table.Epoch
	view  ViewChanged
	peers []table.Incarnation

	membership membership
	changed    time.Duration // when membership last did

	overtaken overtaken

	effects []Effect
	answers []Result
}

func (e *env) alive(p table.Incarnation) bool {
	_, found := slices.BinarySearch(e.view.Members, p)
	return found
}

func (e *env) since(t time.Duration) time.Duration { return e.now - t }

// age is since for a time that is 0 while there is nothing to count.
func (e *env) age(t time.Duration) time.Duration { return e.since(cmp.Or(t, e.now)) }

func (e *env) emit(effect Effect) { e.effects = append(e.effects, effect) }

// Machine is one incarnation's commits, for all tables.
type Machine struct {
	env
	roles  roles
	trial  trial
	groups []group

	briefing briefing
	// leastTail is MaxTail as it was given, for the smallest nodes.
	leastTail TailSize
}

// New returns a machine that is active, and needs a ViewChanged first.
func New(c Config) *Machine {
	c.TurnLength, c.MaxTail = cmp.Or(c.TurnLength, DefaultTurnLength), cmp.Or(c.MaxTail, DefaultMaxTail)
	c.Groups, c.SwapBytes = cmp.Or(c.Groups, table.DefaultGroups), cmp.Or(c.SwapBytes, maxSwapBytes)
	c.PipelineFrom = cmp.Or(c.PipelineFrom, DefaultPipelineFrom)
	m := &Machine{env: env{Config: c}, leastTail: c.MaxTail}
	m.roles.env, m.trial.env = &m.env, &m.env
	m.addGroups()
	return m
}

// Step applies one event. The effects are valid until the next call.
func (m *Machine) Step(now Now, event Event) []Effect {
	clear(m.effects)
	m.now, m.wall, m.effects, m.answers = now.Monotonic, now.Wall, m.effects[:0], m.answers[:0]
	switch e := event.(type) {
	case Submit:
		if !m.briefing.done {
			m.briefing.held = append(m.briefing.held, e.Entries...)
		} else {
			m.submit(e.Entries)
		}
	case Relay:
		m.each(func(g *group) { g.relay(e) })
	case Expect:
		m.groups[e.Table.Group(m.Groups)].expect(e.Table)
	case Message:
		if int(e.Group) < m.Groups && m.membership != fenced && e.From != m.Self && m.alive(e.From) {
			m.groups[e.Group].receive(e.From, &e)
			m.briefing.heard[e.Group] = m.briefing.heard[e.Group] || e.Kind == Backlog
		}
	case Swapped:
		m.groups[e.Swap.Group].onSwapped(e)
	case TrialDone:
		m.trial.onDone(e)
		m.each((*group).advance)
	case Loaded:
		m.groups[e.Load.Group].copies.onLoaded(&e)
		for i := range e.Tables { // Another holder may have landed what their writes wait for.
			m.groups[e.Load.Group].queue.wake(e.Tables[i].ID)
		}
		m.groups[e.Load.Group].advance()
	case NamesLoaded:
		m.groups[e.Group].onNamesLoaded(e)
	case Sifted:
		m.groups[e.Sift.Group].onSifted(e)
	case LookedUp:
		m.groups[e.Lookup.Group].onLookedUp(e)
	case Wake:
		m.each((*group).advance)
	case Tick:
		m.trial.tick()
		m.each((*group).tick)
	case ViewChanged:
		m.adopt(e)
	case QuorumChanged:
		m.onQuorum(e.HasQuorum)
	case FitnessChanged:
		m.roles.unfit, m.roles.owners = e.Unfit, e.Owners
		m.each((*group).relieve)
	case HistoryBegan:
		m.overtaken = overtaken{}
		m.each((*group).onNewHistory)
	case EpochSeen:
		m.epoch = max(m.epoch, e.Epoch)
	}
	m.brief()
	m.each(func(g *group) { g.lookups.sendSifts() })
	if len(m.answers) > 0 {
		m.emit(Answer{m.answers})
	}
	return m.effects
}

// Next returns when the machine needs a Wake, unless another event comes first.
func (m *Machine) Next() time.Duration {
	next := time.Duration(math.MaxInt64)
	for i := range m.groups {
		g := &m.groups[i]
		for _, at := range [...]time.Duration{g.gathered, g.again} {
			if !g.inFlight() && at > m.now {
				next = min(next, at)
			}
		}
		if g.pipeline.next > m.now && g.mayPipeline() {
			next = min(next, g.pipeline.next)
		}
	}
	return next
}

func (m *Machine) each(do func(*group)) {
	for i := range m.groups {
		do(&m.groups[i])
	}
}

func (m *Machine) submit(entries []Entry) {
	var taken [table.MaxGroups][]*attempt
	for i := range entries {
		e := &entries[i]
		result, landed := m.overtaken.landed(e)
		switch id := e.Table.Group(m.Groups); {
		case m.membership != active:
			m.answers = append(m.answers, Result{Attempt: e.Write.Attempt, Outcome: NotWritten})
		case landed:
			m.answers = append(m.answers, result)
		case e.LengthensTail() && !e.InLane && m.Backlogged(e.Table):
			m.answers = append(m.answers, Result{Attempt: e.Write.Attempt, Outcome: Backlogged})
		default:
			taken[id] = append(taken[id], m.groups[id].outbox.add(e))
		}
	}
	for id, attempts := range taken[:m.Groups] {
		if len(attempts) > 0 {
			m.groups[id].onSubmitted(attempts)
		}
	}
}

func (m *Machine) onQuorum(has bool) {
	next := cutOff
	if has {
		next = active
	}
	if m.membership != fenced && m.membership != next {
		m.membership, m.changed = next, m.now
	}
}

func (m *Machine) adopt(v ViewChanged) {
	if m.membership == fenced && v.Groups > m.view.Groups { // It needs loads that count, to settle its writes.
		m.regroup(v.Groups)
		m.view.Groups = v.Groups
		m.each((*group).onFenced)
	}
	if v.ID <= m.view.ID || m.membership == fenced {
		return
	}
	if m.view.ID == 0 {
		m.briefing.joined = m.now
	}
	old, regrouped := m.peers, v.Groups != m.view.Groups
	if regrouped {
		m.regroup(v.Groups)
	}
	m.roles.rememberZones()
	m.view, m.peers = v, difference(v.Members, []table.Incarnation{m.Self})
	m.MaxTail = m.leastTail.grownFor(v.Memory)
	if !m.alive(m.Self) {
		m.membership, m.changed = fenced, m.now
		m.each((*group).onFenced)
		return
	}
	joined, gone := difference(m.peers, old), difference(old, m.peers)
	m.each(func(g *group) { g.onView(joined, gone) })
	if regrouped {
		m.each((*group).forwardAgain)
	}
	m.each((*group).advance)
}

// difference returns what is in a but not in b, which is sorted.
func difference(a, b []table.Incarnation) []table.Incarnation {
	return slices.DeleteFunc(slices.Clone(a), func(p table.Incarnation) bool {
		_, found := slices.BinarySearch(b, p)
		return found
	})
}

// assert stops the node at the cause of a bug, before it can turn into a wrong answer.
func assert(holds bool, invariant string) {
	if !holds {
		panic("commit: broken invariant: " + invariant)
	}
}
