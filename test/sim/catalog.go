package sim

import (
	"cmp"
	"maps"
	"strconv"
	"time"

	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write/commit"
	"github.com/turntable-db/turntable/internal/write/machine"
)

// callTimeout is how long package catalog waits for an answer.
const callTimeout = 2 * time.Second

// catalogSteps is how often a call to the catalog queues for a CPU: to be written, to be read and
// to be handed to its caller. A ping is answered by the goroutine that reads it.
const catalogSteps = 3

// catalog is a linearizable store that a request may reach late or never, and whose
// replies may be lost. It applies the shipped condition, table.Swap.Check.
type catalog struct {
	*world
	latency time.Duration

	view     member.View
	hostOf   []*host // by incarnation
	records  map[table.Incarnation]member.HeartbeatRecord
	requests int64 // for heartbeat records
	epoch    table.Epoch
	groups   [table.MaxGroups]group
	raises   []snapshot // of the number of groups
	tables   []*history
	lists    lists
	names
	past
	// page is the most records that a load brings of one table, unless it asks for them all.
	page int

	// A sluggish catalog takes longer each way, and stands still for the first part of each period.
	extra, standstill, period time.Duration
	disk                      time.Duration // added to each write

	stalled           bool
	queue             []func() // what reached it during a stall
	lostReplies, late float64  // chances
	lateReplies       float64  // the chance that one is slow, but in time
	lostLandings      float64  // the chance that the reply to a swap which has landed is lost

	lostViews float64 // the chance that a watch misses one, so that only a heartbeat brings it

	newest *request   // the swap sent last
	held   []*request // swaps that a script keeps in the network
}

// group is the tables that share a turn.
type group struct {
	// outdated is the last swap that was refused for its view. It counts once, however often it is sent.
	outdated *table.Swap

	head    table.GroupHead
	lane    int64
	serials map[table.Incarnation]uint64 // the last swap's that had one, by its holder
	holders []*incarnation               // those that believe they hold its turn
}

// history is a table, with every version that it ever had.
type history struct {
	id       table.ID
	name     string
	head     table.Head
	root     table.Root
	records  []table.Record
	first    table.Root     // before those
	roots    []table.Root   // after each of those
	kept     uint64         // the last version that the last rollback has left
	convoys  []table.Convoy // in all packs that were ever sent
	landings map[table.Name]table.Landing
	ends     map[table.Name][]table.Landing // every one that each stream has had
	ordered  *write                         // its ordered producer's newest
	changing *write                         // the newest change that was sent for it
	removed  table.RowSet

	damage
	long  time.Duration // when its tail was last at the bound
	stall time.Duration // the longest that an attempt at it has waited
}

// damage is what is wrong with one table, for every node alike.
type damage struct{ noLoads, noNames, noCheckpoints bool }

// tail returns the size of what is not archived yet.
func (t *history) tail() (s commit.TailSize) {
	for _, r := range t.records[t.root.Through:] {
		s.Versions, s.Writes = s.Versions+1, s.Writes+len(r.Writes)
	}
	return s
}

// request is one call on its way.
type request struct {
	serve          func(*request) (reply func())
	from           *process
	held, answered bool
	writes         bool
}

func newCatalog(w *world) catalog {
	c := catalog{
		world: w, latency: w.between(300*time.Microsecond, 8*time.Millisecond),
		hostOf: []*host{nil}, records: map[table.Incarnation]member.HeartbeatRecord{}, epoch: 1,
		names: names{released: map[string]int64{}, former: map[string][]*history{}},
		page:  2048 >> (3 * w.rand.IntN(4)), // short ones make long tails common
	}
	c.lists = newLists(uint64(c.latency))
	c.addTable(0)
	c.noteMoment()
	return c
}

func (c *catalog) addTable(g table.Group) {
	n := len(c.tables) + 1
	name := "t" + strconv.Itoa(n)
	c.tables = append(c.tables, &history{
		id: table.ID(n*c.groupCount) + table.ID(g), name: name, landings: map[table.Name]table.Landing{}, ends: map[table.Name][]table.Landing{},
		root: firstRoot(name), first: firstRoot(name),
	})
}

func firstRoot(name string) table.Root {
	return table.NewRoot(name, table.Schema{{Name: "parcel", Type: table.Type{Primitive: table.String}}})
}

func (c *catalog) table(id table.ID) *history { return c.tables[int(id)/c.groupCount-1] }

// call sends a request. Its sender gets either the reply or, in time, fail.
func (c *catalog) call(p *process, timeout time.Duration, cutOff bool, fail func(), serve func(*request) (reply func())) *request {
	c.counts[CatalogCalls]++
	r := &request{serve: serve, from: p}
	c.after(timeout, func() { c.answer(r, fail) })
	switch {
	case cutOff:
	case c.chance(c.late):
		c.after(c.between(callTimeout/4, 4*callTimeout), func() { c.arrive(r) })
	default:
		c.after(c.around(c.latency)+c.extra+p.host.farCatalog+c.network.resends(p.host, nil), func() { c.arrive(r) })
	}
	return r
}

// confirm always finds the same history, since no node outlives a rollback.
func (c *catalog) confirm(p *process, e machine.Confirm) {
	c.call(p, callTimeout, p.host.noCatalog, func() { p.step(machine.Confirmed{Confirm: e, Failed: true}) }, func(*request) func() {
		return func() { p.step(machine.Confirmed{Confirm: e}) }
	})
}

func (c *catalog) arrive(r *request) {
	switch {
	case r.held, r.from.history != c.histories:
	case c.stalled:
		c.queue = append(c.queue, func() { c.arrive(r) })
	case c.period > 0 && c.now%c.period < c.standstill:
		c.after(c.standstill-c.now%c.period+c.around(c.latency), func() { c.arrive(r) })
	default:
		versions := c.counts[Versions]
		reply := r.serve(r)
		landingLost := c.lostLandings > 0 && c.counts[Versions] > versions && c.chance(c.lostLandings)
		if r.from.host.noCatalog || c.chance(c.lostReplies) || landingLost {
			c.counts[LostReplies]++
			return
		}
		delay := c.around(c.latency) + c.extra + catalogSteps*r.from.host.lag + r.from.host.farCatalog + c.network.resends(nil, r.from.host)
		for range catalogSteps {
			delay += c.cpuWait(r.from.host)
		}
		if r.writes {
			delay += c.disk
		}
		if c.chance(c.lateReplies) {
			delay = c.between(0, callTimeout/4)
		}
		c.after(delay, func() { c.answer(r, reply) })
	}
}

func (c *catalog) answer(r *request, step func()) {
	if !r.answered {
		r.answered = true
		r.from.do(step)
	}
}

// release lets go of all that a stall or a script has kept back, in any order.
func (c *catalog) release() {
	for _, r := range c.held {
		r.held = false
		c.queue = append(c.queue, func() { c.arrive(r) })
	}
	for _, step := range c.queue {
		c.after(c.between(2*c.latency, 10*c.latency), step)
	}
	c.stalled, c.queue, c.held = false, nil, nil
}

func (c *catalog) heartbeat(p *process, e member.Heartbeat) {
	fail := func() { p.tellMember(member.HeartbeatDone{Failed: true}) }
	if e.Record != nil || e.ReadRecords {
		c.counts[HeartbeatWrites]++
	}
	c.call(p, e.Timeout, p.host.noCatalog, fail, func(r *request) func() {
		r.writes = e.Record != nil || e.ReadRecords
		reply := member.HeartbeatDone{Request: c.requests}
		if view := c.view; view.ID != e.View {
			reply.View = &view
		} else if e.ReadRecords {
			reply.Records = maps.Clone(c.records)
			c.requests++
		}
		if reply.View == nil && e.Record != nil {
			c.records[e.Self] = *e.Record
		}
		epoch := c.epoch
		return func() {
			p.onEpoch(epoch)
			p.tellMember(reply)
		}
	})
}

func (c *catalog) propose(p *process, e member.Propose) {
	fail := func() { p.tellMember(member.Proposed{}) }
	e.Next = c.Bug.onProposal(p, e)
	c.call(p, callTimeout, p.host.noCatalog, fail, func(*request) func() {
		if e.Next.ID == c.view.ID+1 {
			c.install(e.Next)
			if len(e.Removed) > 0 {
				clear(c.records)
			}
		}
		view := c.view
		return func() { p.tellMember(member.Proposed{View: &view}) }
	})
	c.stage.happen(momentProposal, p)
}

// install makes next the view, and tells those who watch it.
func (c *catalog) install(next member.View) {
	c.watch.onView(c.view, next)
	c.view = next
	c.noteMoment()
	for _, m := range next.Members {
		if int(m.Incarnation) == len(c.hostOf) {
			c.hostOf = append(c.hostOf, c.host(m.Address))
		}
	}
	c.watch.noteMinorities()
	for _, h := range c.hosts {
		if p := h.process; p != nil && !h.noCatalog && !c.chance(c.lostViews) {
			c.after(c.around(2*c.latency)+c.extra, func() { p.do(func() { p.tellMember(member.ViewSeen{View: next}) }) })
		}
	}
}

func (c *catalog) alive(inc table.Incarnation) bool {
	_, ok := c.view.Find(inc)
	return ok
}

func (c *catalog) snapshot(t *history, after uint64) table.Snapshot {
	from := min(max(after, t.root.Through), t.head.Version)
	return table.Snapshot{ID: t.id, Head: t.head, Root: t.root, Tail: t.records[from:], Epoch: c.epoch, Changed: c.stamps.of(t.id, t.head.Version)}
}

// reached returns the objects that the tails refer to.
func (c *catalog) reached() map[string]bool {
	keys := map[string]bool{}
	for _, t := range c.tables {
		for _, r := range c.snapshot(t, 0).Tail {
			for i := range r.Writes {
				keys[r.Writes[i].File.Object] = true
			}
		}
	}
	return keys
}

func (c *catalog) load(by *incarnation, e commit.Load) {
	p := by.process
	c.watch.onLoad(e)
	c.counts[LoadedTables] += len(e.Tables)
	fail := func() { by.step(commit.Loaded{Load: e, Failed: true}) }
	c.call(p, callTimeout, p.host.noCatalog || p.host.hung, fail, func(*request) func() {
		reply := commit.Loaded{Load: e, GroupSnapshot: table.GroupSnapshot{Head: c.groups[e.Group].head, Lane: c.groups[e.Group].lane}, LastSwap: c.stamps.ofGroup[e.Group]}
		if reply.Groups = c.view.Groups; reply.Groups != 0 {
			reply.LastSwap = max(reply.LastSwap, c.raises[len(c.raises)-1].revision)
		}
		for _, asked := range e.Tables {
			switch t := c.table(asked.Table); {
			case t.noLoads:
				c.counts[Unreadable]++
			case t.root.Erased && t.id%2 == 0: // The others keep their keys.
				reply.Tables = append(reply.Tables, table.Forgotten(t.id, c.epoch))
			case !e.Whole && len(c.snapshot(t, asked.Version).Tail) > c.page:
				c.counts[TooLong]++
				reply.TooLong = append(reply.TooLong, t.id)
			default:
				if reply.Tables = append(reply.Tables, c.stored(c.snapshot(t, asked.Version))); c.isKept(t, t.head.Version) || c.Bug == AllKept {
					reply.Kept = append(reply.Kept, t.id)
				}
			}
		}
		c.stage.happen(momentLoad, p)
		return func() {
			if reply.Head != c.groups[e.Group].head {
				c.counts[OvertakenLoads]++
			}
			by.step(c.Bug.onLoaded(reply, by, c))
		}
	})
}

func (c *catalog) trialSwap(by *incarnation, e commit.TrialSwap) {
	c.counts[TrialSwaps]++
	fail := func() { by.step(commit.TrialDone{TrialSwap: e, Failed: true}) }
	c.call(by.process, callTimeout, by.process.host.losesSwaps(), fail, func(r *request) func() {
		r.writes = true
		return func() { by.step(commit.TrialDone{TrialSwap: e}) }
	})
}

func (c *catalog) swap(by *incarnation, s *table.Swap) {
	p, g := by.process, &c.groups[s.Group]
	c.watch.onSwapSent(s, c.groupsOfView(s.View))
	look, sent := p.lookFor(s), by.sent[s]
	fail := func() { by.step(c.Bug.onTimeout(s)) }
	c.newest = c.call(p, callTimeout, p.host.losesSwaps() || p.host.fullSwapsHang, fail, func(r *request) func() {
		r.writes = true
		if r.answered {
			c.counts[LateSwaps]++
		}
		refusal := c.Bug.onSwap(s, c.view.ID, g.head).Check(c.view.ID, g.head, c.epoch)
		refusal = cmp.Or(refusal, c.Bug.onSwap(s, c.view.ID, g.head).CheckBehind(g.serials[by.Self]))
		refusal = cmp.Or(refusal, c.Bug.onSwap(s, c.view.ID, g.head).CheckLane(g.lane, c.stamps.lastSwap()))
		noted := c.restarts.noted
		if refusal == table.NotRefused && noted > look.survived {
			refusal = table.StoreRestarted
		} else if refusal == table.NotRefused && c.nameTaken(s) {
			refusal = table.NameTaken
			c.counts[NamesTaken]++
		} else if refusal == table.NotRefused {
			c.land(by, s)
		} else if refusal == table.LaneMoved {
			c.counts[LanesMoved]++
		} else if refusal == table.TooEarly {
			c.counts[TooEarly]++
		} else {
			c.tracef("the catalog refuses %s's swap %d of group %d: %s", p.host.name, s.Head().Sequence, s.Group, refusal)
			if c.counts[Refusals]++; refusal != table.ViewMoved || g.outdated != s {
				c.counts[Refusals+Counter(refusal)]++
			}
			if refusal == table.ViewMoved {
				g.outdated = s
			}
			if !sent.explains(refusal) {
				c.counts[Needless]++
			}
		}
		reply := commit.Swapped{Swap: s, Refusal: refusal, Head: g.head, Lane: g.lane, Missing: look.missing, LastSwap: c.stamps.lastSwap()}
		return func() {
			if refusal != table.NotRefused {
				p.restartsSeen = noted
			}
			by.step(reply)
			c.stage.happen(momentReply, p)
		}
	})
	c.stage.happen(momentSwap, p)
}

func (c *catalog) land(by *incarnation, s *table.Swap) {
	c.watch.onLanding(by, s)
	c.watch.checkSurvived(s)
	if s.Serial != 0 {
		c.groups[s.Group].serials = map[table.Incarnation]uint64{by.Self: s.Serial}
	}
	if s.Behind != 0 {
		c.counts[Pipelined]++
	}
	c.apply(by.process.host.name, s)
	c.stage.happen(momentLanding, by.process)
}

func (c *catalog) apply(by string, s *table.Swap) {
	c.stamps.onLanding(s)
	c.groups[s.Group].head = s.Head()
	for _, v := range s.Versions {
		t, r := c.table(v.Table), v.Record
		c.tracef("the catalog takes %s's version %d of %s", by, r.Version, t.name)
		c.watch.onVersion(t, s, v)
		c.checkParentIsKept(t, r)
		if c.counts[Versions]++; r.Anchor != 0 {
			c.counts[Foreseen]++
		} else {
			c.counts[Anchors]++
		}
		t.head, t.records = r.Head(), append(t.records, *r)
		if v.Root != nil {
			t.root = *v.Root
			c.onAltered(t, &r.Change)
		}
		t.roots = append(t.roots, t.root)
		for i := range r.Writes {
			w := &r.Writes[i]
			t.landings[w.Name] = table.Landing{Version: r.Version, Digest: w.Digest, Attempt: w.Attempt}
			if w.Name.Kind == table.ByStream {
				t.ends[w.Name.End()] = append(t.ends[w.Name.End()], w.EndLanding(r.Version))
			}
			c.mix(w.Digest)
		}
		c.watch.noteTail(t)
	}
	c.storeSwap(s)
}
