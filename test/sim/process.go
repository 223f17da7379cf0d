package sim

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"strconv"
	"time"

	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write/admission"
	"github.com/turntable-db/turntable/internal/write/commit"
	"github.com/turntable-db/turntable/internal/write/machine"
	"github.com/turntable-db/turntable/internal/write/upload"
)

// host is an address, at which processes come and go.
type host struct {
	name    string   // n1, n2, ...; also its address
	process *process // nil while none runs
	faults
	asked     time.Duration // when a peer last sent it rows to upload
	evictions int           // of its incarnations
	stall     time.Duration // the longest that an attempt here has waited
}

// faults is what is wrong with a host.
type faults struct {
	destroyed bool // nothing answers, not even to refuse a connection
	noCatalog bool
	noStore   bool
	noReads   bool // of the store, whose PUTs work
	noLarge   bool // likewise, but its probes, which are tiny, pass too
	zone      string
	slowStore time.Duration // added to each request to the store
	lag       time.Duration // how long whatever arrives waits for a CPU
	starved   time.Duration // likewise, at most: each wait is drawn anew, and ticks wait too
	busy      bool          // its process fills a core
	withheld  uint32        // as in member.Tick
	arrivals  uint32        // likewise, its Writes
	unread    time.Duration // likewise
	filled    bool          // likewise, its FillsCores
	// These are added each way to its messages, and to its calls to the catalog.
	farPeers, farCatalog time.Duration
	drops                float64 // the chance that a packet to or from it is lost, and TCP sends it again
	hung                 bool    // heartbeats reach the catalog, but commits' requests don't
	swapsHang            bool    // likewise, but loads do
	fullSwapsHang        bool    // likewise, but trial swaps do too
}

func (f faults) losesSwaps() bool { return f.noCatalog || f.hung || f.swapsHang }

// process drives the machines that ship, as packages node and write do. It decides nothing.
type process struct {
	*world
	restartsSeen int64 // of the store

	host    *host
	id      uint64
	history int // as in past.histories
	members *member.Machine
	writes  *machine.Machine
	account account
	status  member.Status
	epoch   table.Epoch
	skew    time.Duration // of its wall clock

	timerAt      time.Duration
	late         time.Duration // how long the tick that is due waits for a CPU
	requests     uint64        // PUTs so far
	parts        int           // of edits, being stored
	incarnations []*incarnation
	attempts     []*attempt // taken, and not yet answered

	swapsSent []machine.Effect // in this step. They leave in the same instant as its effects, which tell the checks of their writes.
	line      []machine.Event  // see stepInLine

	dead, paused, draining, leaving bool
	drainStep                       time.Duration // when the drain, or the leaving, began
	backlog                         []func()      // what arrived during a pause
	minoritySince                   time.Duration // 0 unless it is in a minority
}

// incarnation is what the checks need to know of one, whatever its machine believes.
type incarnation struct {
	process *process
	Self    table.Incarnation
	swaps   [table.MaxGroups][]*table.Swap // in each group, those that have had no definite answer
	acks    map[claim]incarnations         // as delivered by the network
	sent    map[*table.Swap]sending        // of those swaps
}

// sending is what a holder knew when it first sent a swap.
type sending struct {
	hadLaterView, isBehind bool
}

// explains reports whether the holder could not have known that the swap would be refused. A view may change while a swap is
// in flight, and a swap that is refused for its lane, which needs no fault, has those behind it refused for their heads.
func (s sending) explains(refusal table.Refusal) bool {
	return refusal == table.ViewMoved && !s.hadLaterView || refusal == table.HeadMoved && s.isBehind
}

type claim struct {
	group  table.Group
	ticket table.Ticket
}

func (p *process) incarnation(self table.Incarnation) *incarnation {
	i := slices.IndexFunc(p.incarnations, func(c *incarnation) bool { return c.Self == self })
	if i < 0 {
		i = len(p.incarnations)
		p.incarnations = append(p.incarnations, &incarnation{process: p, Self: self, acks: map[claim]incarnations{}})
	}
	return p.incarnations[i]
}

func (c *incarnation) noteSending(s *table.Swap) {
	if c.sent == nil {
		c.sent = map[*table.Swap]sending{}
	}
	maps.DeleteFunc(c.sent, func(old *table.Swap, _ sending) bool { return !slices.Contains(c.swaps[old.Group], old) })
	c.sent[s] = sending{hadLaterView: c.process.status.View.ID > s.View, isBehind: len(c.swaps[s.Group]) > 0}
}

// step answers one of its calls.
func (c *incarnation) step(event commit.Event) {
	if e, ok := event.(commit.Swapped); ok && !e.Unknown {
		awaited := slices.Contains(c.swaps[e.Swap.Group], e.Swap)
		c.swaps[e.Swap.Group] = slices.DeleteFunc(c.swaps[e.Swap.Group], func(s *table.Swap) bool { return settles(&e, awaited, s) })
	}
	c.process.step(machine.Returned{Session: c.Self, Event: event})
}

// settles reports whether an answer is about a swap, shows that it has landed, or shows that it has nothing to land on.
func settles(e *commit.Swapped, awaited bool, s *table.Swap) bool {
	if e.Refusal == table.NotRefused {
		return s.Parent.Sequence <= e.Swap.Parent.Sequence
	}
	if mayYetLand := e.Refusal == table.TooEarly && e.Lane <= e.Swap.Lane; mayYetLand || !awaited {
		return false
	}
	return s == e.Swap || s.Parent.Sequence > e.Swap.Parent.Sequence && e.Head.Sequence <= e.Swap.Parent.Sequence
}

func (c *incarnation) turn(g table.Group) (t commit.Turn) {
	if session := c.process.writes.Session(c.Self); session != nil {
		t = session.Turn(g)
	}
	return t
}

func (c *incarnation) holds(g table.Group) bool {
	session := c.process.writes.Session(c.Self)
	return session != nil && session.Holds(g)
}

func (w *world) addHost() *host {
	h := &host{name: "n" + strconv.Itoa(len(w.hosts)+1)}
	if w.zones > 0 {
		h.zone = "z" + strconv.Itoa(len(w.hosts)/w.zoneRun%w.zones+1)
	}
	w.hosts = append(w.hosts, h)
	return h
}

// host returns the host with this name, or nil.
func (w *world) host(name string) *host {
	if n, err := strconv.Atoi(name[1:]); err == nil && name[0] == 'n' && n >= 1 && n <= len(w.hosts) {
		return w.hosts[n-1]
	}
	return nil
}

func (w *world) start(h *host, name string) {
	p := &process{world: w, host: h, id: w.rand.Uint64(), history: w.catalog.histories, timerAt: upload.Never}
	uploads := upload.Config{Self: h.name, Budget: w.Bug.onBudget(w.budget), Sparing: !w.budgetGiven}
	p.account.gate = admission.NewGate(2 * uploads.SlowestGap())
	commits := commit.Config{Name: h.name, Mode: w.Mode, Groups: w.groupCount, TurnLength: w.turnLength, MaxTail: w.Bug.onMaxTail(w.maxTail)}
	commits.PipelineFrom = w.pipelineFrom
	if commits.SwapBytes = w.swapBytes; w.swapBytes != 0 {
		commits.SendSwap = func(self table.Incarnation, s commit.Swap) {
			p.swapsSent = append(p.swapsSent, machine.Call{Session: self, Effect: s})
		}
	}
	p.writes = machine.New(machine.Config{Commit: commits, Upload: uploads, Random: w.rand.Uint64()})
	p.members = member.New(member.Member{Process: p.id, Name: name, Address: h.name, Zone: h.zone, NewestFormat: table.NewestFormat()}, w.now)
	h.process, h.destroyed = p, false
	var tick func()
	tick = func() {
		if !p.dead {
			w.after(member.TickInterval, tick)
		}
		if !p.dead && !p.paused {
			p.tickWhenScheduled()
		}
	}
	w.after(w.between(0, member.TickInterval), tick)
}

func (p *process) kill() {
	p.dead, p.host.process = true, nil
	for len(p.attempts) > 0 {
		p.clients.answer(p.attempts[0], commit.Result{Outcome: commit.Unknown})
	}
}

// do takes a step of this process, now or when it wakes.
func (p *process) do(step func()) {
	switch {
	case p.dead:
	case p.paused:
		p.backlog = append(p.backlog, step)
	default:
		step()
	}
}

// resume lets the backlog and the next tick race, as a woken process's goroutines do.
func (p *process) resume() {
	p.paused = false
	for _, step := range append(p.backlog, p.tick) {
		p.after(p.between(0, 5*time.Millisecond), func() { p.do(step) })
	}
	p.backlog = nil
}

func (p *process) ready() bool { return p.writes.Ready() == nil }

// take starts on a client's request. Maintenance stores what a change brings in on its own, without packs.
func (p *process) take(t *attempt) {
	if t.write.parts > 0 && t.parts == nil && (!p.ready() || p.parts >= maxParts) {
		p.clients.answer(t, commit.Result{Outcome: commit.NotWritten})
		return
	}
	if len(t.parts) < t.write.parts && !t.inquiry {
		p.uploadPart(t)
		return
	}
	a := &machine.Attempt{Entry: p.Bug.onEntry(t.entry(), p), Rows: t.rows, Caller: t}
	switch {
	case t.rows != nil && p.ready() && !p.admit(t):
		p.clients.answer(t, commit.Result{Outcome: commit.NotWritten})
	case t.rows != nil || t.inquiry:
		a.Epoch = p.epoch
		p.step(a)
	case !p.ready():
		p.clients.answer(t, commit.Result{Outcome: commit.NotWritten})
	default:
		t.object = p.store.put(p, p.epoch, nil, func(key string) {
			a.Epoch = t.object.epoch
			if key == "" {
				p.clients.answer(t, commit.Result{Outcome: commit.NotWritten})
			} else {
				p.step(a)
			}
		})
	}
}

// cpuWait is how long one thing waits for a CPU on a host that is starved.
func (w *world) cpuWait(h *host) time.Duration {
	if h.starved == 0 {
		return 0
	}
	return w.between(0, h.starved)
}

// tickWhenScheduled drops a tick while the last is still waiting, as a ticker does.
func (p *process) tickWhenScheduled() {
	if p.late > 0 {
		return
	}
	if p.late = p.cpuWait(p.host); p.late == 0 {
		p.tick()
		return
	}
	p.after(p.late, func() { p.do(func() { p.tick(); p.late = 0 }) })
}

func (p *process) tick() {
	p.step(upload.Tick{Requests: p.requests})
	report := p.writes.Report()
	report.Late, report.Busy, report.Withheld = p.late, p.host.busy, p.host.withheld
	report.Writes, report.Unread, report.FillsCores = p.host.arrivals, p.host.unread, p.host.filled
	p.account.gate.Observe(report.Early, report.Throttled)
	p.tellMember(report.Tick)
	switch waited := p.now - p.drainStep; {
	case p.drainStep == 0:
	case p.leaving && (p.status.Self == 0 || waited > 2*time.Second):
		p.kill()
	case !p.leaving && (report.Drained || waited > machine.DrainWait):
		p.leaving, p.drainStep = true, p.now
		p.tellMember(member.Leave{})
	}
}

func (p *process) drain() {
	p.drainStep = p.now
	p.step(machine.Drain{})
}

func (p *process) step(event machine.Event) {
	routine := false
	switch event.(type) {
	case upload.Tick, commit.Wake:
		routine = true
	}
	if p.Trace != nil && !routine {
		p.tracef("%s gets %s", p.host.name, describe(event))
	}
	// Carrying out an effect can give this process its next event at once.
	effects := p.writes.Step(commit.Now{Monotonic: p.now, Wall: (time.Hour + p.now + p.skew).Microseconds()}, event)
	effects, p.swapsSent = slices.Concat(effects, p.swapsSent), nil
	p.lastReplays = p.lastReplays[:0]
	for _, effect := range effects {
		if p.Trace != nil {
			p.tracef("%s does %s", p.host.name, describe(effect))
		}
		p.carryOut(effect)
	}
	p.setTimer(event == commit.Wake{})
	if p.status.Self != 0 && (!routine || len(effects) > 0) {
		c := p.incarnation(p.status.Self)
		for g := range table.Group(p.groupsIn(p.status.View)) {
			p.watch.checkHolders(c, g)
		}
	}
}

// stepInLine is step for an event that a holder's events may overtake (write/inbox.go). Such events keep their order.
func (p *process) stepInLine(event machine.Event) {
	if p.lineWait == 0 {
		p.step(event)
		return
	}
	p.line = append(p.line, event)
	p.after(p.between(0, p.lineWait), func() {
		p.do(func() {
			first := p.line[0]
			p.line = p.line[1:]
			p.step(first)
		})
	})
}

func (p *process) carryOut(effect machine.Effect) {
	switch e := effect.(type) {
	case *machine.Attempt:
		if done, ok := e.Caller.(stampWaiter); ok {
			p.after(0, func() { p.do(func() { done(e.Err == nil && e.Result.Outcome == commit.Landed) }) })
			return
		}
		if e.Err != nil && p.Bug == GloomyLane {
			e.Result.Outcome = commit.NotWritten
		} else if e.Err != nil {
			e.Result.Outcome = cmp.Or(e.Result.Outcome, commit.NotWritten)
		}
		e.Caller.(*attempt).inLane = e.InLane
		p.clients.answer(e.Caller.(*attempt), e.Result)
		p.checkStamp(e)
		p.checkAnswerOutlives(e.Caller.(*attempt), e.Result)
	case machine.Described:
		if p.clients.onNumbered(e.Attempt); e.Write.File.Object != "" {
			e.Caller.(*attempt).name(p.store.objects[e.Write.File.Object])
		}
	case machine.OpenLanes:
		p.catalog.openLanes(p, e)
	case machine.Committing:
		p.stage.happen(momentUploaded, p)
		for _, a := range e.Attempts {
			p.clients.onCommitting(a)
			p.clients.uploads = append(p.clients.uploads, p.now-a.Caller.(*attempt).began)
		}
	case machine.Send:
		p.network.sendMessage(p, e)
		p.Bug.onSend(p, e)
	case upload.Send:
		p.network.sendUploadMessage(p, e)
	case machine.Notify:
		p.network.sendNotice(p, e)
	case upload.OverBudget:
		p.watch.overBudget += e.Requests
	case upload.Put:
		p.counts[Packs]++
		p.store.newest = p.putPack(e, bytes.Join(e.Parts, nil))
		p.stage.happen(momentPut, p)
	case machine.Probe:
		p.store.probe(p, e)
	case machine.Confirm:
		p.catalog.confirm(p, e)
	case machine.Call:
		p.call(p.incarnation(e.Session), e.Effect)
	}
}

func (p *process) call(c *incarnation, request commit.Effect) {
	switch e := request.(type) {
	case commit.Load:
		p.catalog.load(c, e)
	case commit.Swap:
		if !slices.Contains(c.swaps[e.Group], e.Swap) {
			c.noteSending(e.Swap)
			c.swaps[e.Group] = append(c.swaps[e.Group], e.Swap)
		}
		p.catalog.swap(c, e.Swap)
	case commit.TrialSwap:
		p.catalog.trialSwap(c, e)
	case commit.LoadNames:
		p.store.loadNames(c, e)
	case commit.Lookup:
		p.store.lookup(c, e)
	}
}

func (p *process) setTimer(woken bool) {
	next := p.writes.Next()
	if woken && next <= p.now {
		p.violate(Protocol, "%s asks to be woken for ever", p.host.name)
	}
	if next >= p.timerAt {
		return
	}
	p.timerAt = next
	p.after(max(next-p.now, 0), func() {
		p.do(func() {
			if p.timerAt == next {
				p.timerAt = upload.Never
				p.step(commit.Wake{})
			}
		})
	})
}

func (p *process) tellMember(event member.Event) {
	for _, effect := range p.members.Step(p.now, event) {
		switch e := effect.(type) {
		case member.Send:
			p.network.sendProbe(p, e)
		case member.Heartbeat:
			p.catalog.heartbeat(p, e)
		case member.Propose:
			p.tracef("%s proposes view %d without %v", p.host.name, e.Next.ID, e.Removed)
			p.catalog.propose(p, e)
		case member.Changed:
			p.onStatus(p.Bug.onStatus(e.Status))
		}
	}
}

func (p *process) onStatus(s member.Status) {
	p.tracef("%s is incarnation %d in view %d, isolated %v, no catalog %v, slow %v",
		p.host.name, s.Self, s.View.ID, s.Isolated, s.NoCatalog, s.Slow)
	if s.Slow && !p.status.Slow {
		p.counts[SlowNodes]++
	}
	p.status = s
	p.step(member.Changed{Status: s})
}

func (p *process) onEpoch(e table.Epoch) {
	if e > p.epoch {
		p.epoch = e
		p.step(commit.EpochSeen{Epoch: e})
	}
}

func (p *process) receive(e commit.Message) {
	c := p.incarnation(e.To)
	if key := (claim{e.Group, e.Ticket}); e.Kind == commit.Ack {
		c.acks[key] = c.acks[key].with(e.From)
	}
	e = p.Bug.onReceive(c, e)
	if session := p.writes.Session(e.To); session != nil && e.Kind == commit.Convoys {
		e.Relay.Prepare(session.Archived)
	}
	if e.Kind == commit.Results {
		p.stepInLine(e)
	} else {
		p.step(e)
	}
}
