package sim

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write/commit"
)

// stage is the state of the script. README.md describes the language.
type stage struct {
	line     string
	over     bool
	heals    int  // so far
	mixed    bool // the load has repeats, races and changes in it
	unnamed  bool // most of its writes have no name, and are sent only once
	altered  bool // and alterations too
	groups   map[string][]*host
	writes   map[string]*write
	attempts map[string]*attempt // the latest of each labelled write

	phases []Phase

	awaited moment
	actor   *process // who brought the awaited moment about
}

// moment is a point at which a script can strike.
type moment string

const (
	momentSwap     moment = "swap"     // sent, and not yet at the catalog
	momentLanding  moment = "landing"  // taken by the catalog, and the holder doesn't know
	momentReply    moment = "reply"    // the holder knows, and its messages are on their way
	momentLoad     moment = "load"     // served by the catalog, and its answer is on its way
	momentPut      moment = "put"      // of a pack: sent, and not yet durable
	momentUploaded moment = "uploaded" // a write: its origin knows that it is durable, and forwards it
	momentProposal moment = "proposal" // of a view: sent, and not yet at the catalog
)

func (s *stage) happen(m moment, p *process) {
	if s.awaited == m {
		s.awaited, s.actor = "", p
	}
}

type scriptError string

func (e scriptError) Error() string { return string(e) }

func (w *world) reject(why string) { panic(scriptError(fmt.Sprintf("%q: %s", w.stage.line, why))) }

func (w *world) play(script string) {
	w.stage = stage{groups: map[string][]*host{}, writes: map[string]*write{}, attempts: map[string]*attempt{}}
	for line := range strings.Lines(script) {
		line, _, _ = strings.Cut(line, "#")
		for command := range strings.SplitSeq(line, ";") {
			a := &words{w, strings.Fields(command)}
			if len(a.rest) == 0 {
				continue
			}
			w.stage.line = strings.TrimSpace(command)
			w.tracef("> %s", w.stage.line)
			if verb := a.word(); !a.direct(verb) {
				a.disturb(verb)
				w.watch.onDisturbance()
			}
			if len(a.rest) > 0 {
				w.reject("too many words")
			}
		}
	}
}

// direct carries out a command that is no fault, and reports whether it was one.
func (a *words) direct(verb string) bool {
	switch verb {
	case "nodes":
		a.found(a.number(), a.accept("cold"))
	case "turns":
		a.Mode, a.turnLength = commit.Mode(a.word()), a.duration()
	case "groups":
		a.groupCount, a.catalog.tables = a.number(), nil
		a.catalog.addTable(0)
	case "more-groups":
		a.catalog.raiseGroups(a.number())
	case "zones":
		a.zones, a.zoneRun = a.number(), 1
		if a.accept("of") {
			a.zoneRun = a.number()
		}
	case "tables":
		a.addTables()
	case "busy":
		a.stamps.revision += int64(a.number())
		a.stamps.ofGroup[table.MaxGroups-1] = a.stamps.revision
	case "pack-stores":
		a.usePackStores()
	case "lapses":
		a.store.lapses = true
	case "budget":
		a.budget, a.budgetGiven = float64(a.number()), true
	case "pipeline":
		a.pipelineFrom = a.number()
	case "tail":
		a.maxTail = commit.TailSize{Writes: a.number(), Versions: a.number()}
		a.clients.maintain()
	case "swaps":
		a.swapBytes = a.number()
	case "line":
		a.lineWait = a.duration()
	case "linger":
		a.clients.linger, a.clients.exactly = a.duration(), a.accept("exactly")
	case "repeats":
		a.clients.repeats = a.percent()
	case "rows":
		a.clients.size = a.number()
	case "invite":
		a.each(a.invite)
	case "offer":
		a.each(a.offer)
	case "latency":
		a.network.latency, a.catalog.latency, a.store.latency = a.duration()/2, a.duration()/2, a.duration()
	case "load":
		rate := a.number()
		a.stage.unnamed = a.accept("unnamed")
		altered := a.accept("altered")
		if altered && !a.stage.altered {
			a.clients.tendDropped()
		}
		a.stage.mixed, a.stage.altered = altered || a.accept("mixed"), altered || a.stage.altered
		a.clients.load(rate)
	case "demand":
		a.demand.start()
	case "deletes":
		a.clients.deletes(a.number())
	case "edits":
		a.clients.edits(a.number())
	case "producer":
		a.clients.startProducer(a.number())
	case "write":
		a.write(a.word(), a.hosts())
	case "checkpoint":
		a.each(func(p *process) { a.clients.checkpoint(a.catalog.tables[0], p) })
	case "epochs":
		a.catalog.epoch += table.Epoch(a.number())
		a.catalog.noteMoment()
	case "gc":
		a.store.collect()
	case "wait":
		a.runUntil(a.duration(), nil)
	case "until":
		a.until(moment(a.word()))
	case "let":
		name := a.word()
		a.stage.groups[name] = a.hosts()
	case "expect":
		a.expect()
	case "reset":
		a.stage.phases = append(a.stage.phases, Phase{a.counts, a.clients.waits, a.clients.uploads, a.now})
		a.counts, a.clients.waits, a.clients.uploads = Counts{}, nil, nil
		for _, h := range a.world.hosts {
			h.evictions, h.stall = 0, 0
		}
		for _, t := range a.catalog.tables {
			t.stall = 0
		}
	default:
		return false
	}
	return true
}

// found starts the first nodes. Unless cold, they are in a view from the start, which
// spares large runs the joins.
func (a *words) found(n int, cold bool) {
	view := member.View{ID: 1, Issued: table.Incarnation(n), Format: table.NewestFormat()}
	for i := range n {
		h := a.addHost()
		a.start(h, h.name)
		view.Members = append(view.Members, member.Member{
			Incarnation: table.Incarnation(i + 1), Process: h.process.id, Name: h.name, Address: h.name, Zone: h.zone, NewestFormat: view.Format,
		})
	}
	if !cold {
		a.catalog.install(view)
	}
	a.await(Recovers, "the cluster has started", a.whole)
	a.runUntil(member.TickInterval, nil)
}

// addTables puts about half of the tables in the first one's group, unless it is told where.
func (a *words) addTables() {
	n, together, apart := a.number(), a.accept("together"), a.accept("apart")
	for i := len(a.catalog.tables); i < n; i++ {
		var g table.Group
		if apart || !together && a.chance(0.5) {
			g = table.Group(i % a.groupCount)
		}
		a.catalog.addTable(g)
	}
}

// offer has a node claim the first table's turn, as when a peer takes it for the holder's successor.
func (a *words) offer(p *process) {
	peers := slices.DeleteFunc(p.status.View.Incarnations(), func(peer table.Incarnation) bool { return peer == p.status.Self })
	p.step(commit.Message{From: peers[0], To: p.status.Self, Kind: commit.Forward, HolderGone: true})
}

// invite waits until the node has that turn. In classic turns each claims for its own writes anyway.
func (a *words) invite(p *process) {
	if a.Mode == commit.Classic {
		return
	}
	a.offer(p)
	a.await(BoundedStall, p.host.name+" has the turn", func() bool {
		turn := p.incarnation(p.status.Self).turn(0)
		if turn.Held.IsZero() && p.writes.Report().OpenClaims == 0 { // The holder has renewed its claim just then, which voids an offer.
			a.offer(p)
		}
		return !turn.Held.IsZero()
	})
}

// labelled returns the write with a label, which is new if the label is.
func (a *words) labelled(label string, t *history, kind table.NameKind) *write {
	if a.stage.writes[label] == nil {
		a.stage.writes[label] = a.clients.newWrite(t, kind)
	}
	return a.stage.writes[label]
}

// write sends one attempt of a labelled write to each host, and never retries.
func (a *words) write(label string, hosts []*host) {
	t := a.catalog.tables[0]
	if a.accept("to") {
		t = a.table()
	}
	if a.accept("after") {
		before := a.labelled(a.word(), t, table.ByStream)
		a.labelled(label, t, table.ByStream).follow(before)
	}
	if a.accept("resuming") {
		a.resume(a.labelled(label, t, table.ByStream), hosts)
		return
	}
	a.labelled(label, t, table.ByKey)
	otherBody := a.accept("changed")
	for _, h := range hosts {
		a.stage.attempts[label] = a.clients.send(a.stage.writes[label], h.process, otherBody)
	}
}

// resume sends a write from the middle of a stream, as the Kafka door does once a topic has passed to another table.
func (a *words) resume(w *write, hosts []*host) {
	w.name = table.StreamName(w.name.Key, table.PlaceOf(0, rowsInAWrite))
	for _, h := range hosts {
		h.process.readHead(w.table, func(head uint64, err error) {
			if t := a.clients.prepare(w, h.process, false); err == nil {
				t.resumesBefore = head + 1
				a.clients.start(t)
			}
		})
	}
}

// until stops at the next such moment and names its node "holder". With "maybe" it makes
// do with any node if none comes soon.
func (a *words) until(m moment) {
	maybe, limit := a.accept("maybe"), recoversWithin
	if maybe {
		limit = time.Second
	}
	a.stage.awaited = m
	switch {
	case a.runUntil(limit, func() bool { return a.stage.awaited == "" }):
		a.stage.groups["holder"] = []*host{a.stage.actor.host}
	case maybe:
		a.stage.groups["holder"] = []*host{a.world.hosts[a.rand.IntN(len(a.world.hosts))]}
	default:
		a.violate(BoundedStall, "no %s came for %v", m, limit)
	}
}

func (a *words) disturb(verb string) {
	switch verb {
	case "kill":
		a.each((*process).kill)
	case "go-back":
		a.goBack()
	case "destroy":
		a.each(func(p *process) { p.kill(); p.host.destroyed = true })
	case "restart":
		for _, h := range a.hosts() {
			if h.process != nil {
				h.process.kill()
			}
			a.start(h, h.name)
		}
	case "join":
		h := a.addHost()
		name := h.name
		if a.accept("as") {
			name = a.word()
		}
		a.start(h, name)
	case "drain":
		a.each(func(p *process) { p.draining = true; p.do(p.drain) })
	case "pause":
		a.each(func(p *process) { p.paused = true })
	case "resume":
		a.each((*process).resume)
	case "hang":
		hosts, onlyFull, onlySwaps := a.hosts(), a.accept("full"), a.accept("swaps")
		for _, h := range hosts {
			if onlyFull {
				h.fullSwapsHang = true
			} else if h.process != nil {
				h.hung, h.swapsHang = h.hung || !onlySwaps, true
			}
		}
	case "hang-pack-stores":
		a.hangPackStores()
	case "stutter":
		a.need("catalog")
		a.catalog.standstill = a.duration()
		a.need("in")
		a.catalog.period = a.duration()
	case "step-clock":
		hosts, step := a.hosts(), a.duration()
		for _, h := range hosts {
			if h.process != nil {
				h.process.skew += step
			}
		}
	case "cut":
		a.cut()
	case "flap":
		a.flap()
	case "links":
		a.spoilLinks()
	case "stall":
		a.need("catalog")
		a.catalog.stalled = true
	case "hold":
		if a.accept("put") {
			a.store.newest.held = true
			break
		}
		a.need("swap")
		if r := a.catalog.newest; r != nil && a.stage.awaited == "" {
			r.held, a.catalog.held = true, append(a.catalog.held, r)
		}
	case "release":
		a.catalog.release()
		a.store.release()
	case "slow":
		if a.accept("catalog") {
			if delay := a.duration(); a.accept("writes") {
				a.catalog.disk = delay
			} else {
				a.catalog.extra = delay / 2
			}
			break
		}
		hosts, delay := a.hosts(), a.duration()
		for _, h := range hosts {
			h.slowStore = delay
		}
	case "lag", "starve", "move":
		a.delayHosts(verb, a.hosts(), a.duration())
	case "withhold":
		hosts, share := a.hosts(), a.percent()
		for _, h := range hosts {
			h.busy, h.withheld = true, uint32(100*share)
		}
	case "arrive":
		hosts, rate, unread, filled := a.hosts(), a.number(), a.duration(), a.accept("filled")
		for _, h := range hosts {
			h.arrivals, h.unread, h.filled = uint32(rate), unread, filled
		}
	case "drop":
		hosts, chance := a.hosts(), a.percent()
		for _, h := range hosts {
			h.drops = chance
		}
	case "break":
		t := a.table()
		part := map[string]*bool{"loads": &t.noLoads, "names": &t.noNames, "checkpoints": &t.noCheckpoints}[a.word()]
		if part == nil {
			a.reject("a table has no such part")
		}
		*part = true
	case "heal":
		a.heal()
	default:
		a.setChance(verb)
	}
}

func (a *words) delayHosts(verb string, hosts []*host, delay time.Duration) {
	onlyPeers, onlyCatalog := a.accept("peers"), a.accept("catalog")
	for _, h := range hosts {
		switch {
		case verb == "lag":
			h.lag = delay
		case verb == "starve":
			h.starved = delay
		case onlyPeers:
			h.farPeers = delay / 2
		case onlyCatalog:
			h.farCatalog = delay / 2
		default:
			h.farPeers, h.farCatalog = delay/2, delay/2
		}
	}
}

func (a *words) percent() float64 {
	n, err := strconv.Atoi(strings.TrimSuffix(a.word(), "%"))
	if err != nil {
		a.reject("no such command")
	}
	return float64(n) / 100
}

func (a *words) setChance(verb string) {
	percent := a.percent()
	chance := map[string]*float64{
		"lose messages": &a.network.loss, "repeat messages": &a.network.repeats, "delay messages": &a.network.delays,
		"lose replies": &a.catalog.lostReplies, "delay requests": &a.catalog.late, "lose views": &a.catalog.lostViews,
		"fail objects": &a.store.failures, "delay objects": &a.store.slow, "delay replies": &a.catalog.lateReplies,
		"lose landings": &a.catalog.lostLandings,
	}[verb+" "+a.word()]
	if chance == nil {
		a.reject("no such command")
	}
	*chance = percent
}

func (a *words) cut() {
	from, oneWay := a.hosts(), a.accept("->")
	noCatalog, noStore, noReads := a.accept("catalog"), a.accept("store"), a.accept("reads")
	noLarge := a.accept("large-reads")
	var to []*host
	switch {
	case noCatalog || noStore || noReads || noLarge:
	case a.accept("others"):
		to = without(a.world.hosts, from)
	default:
		to = a.hosts()
	}
	for _, f := range from {
		f.noCatalog, f.noStore, f.noReads = f.noCatalog || noCatalog, f.noStore || noStore, f.noReads || noReads
		f.noLarge = f.noLarge || noLarge
		for _, t := range to {
			a.network.cut(f, t)
			if !oneWay {
				a.network.cut(t, f)
			}
		}
	}
}

// heal ends every fault. Killed processes stay dead: no one must need them back.
func (w *world) heal() {
	w.stage.heals++
	w.network.cuts, w.network.poor, w.network.weather = nil, nil, weather{}
	w.catalog.lostReplies, w.catalog.lostLandings, w.catalog.late, w.catalog.lostViews = 0, 0, 0, 0
	w.store.failures, w.store.slow = 0, 0
	w.clients.linger = 0
	w.store.packs.heal()
	w.catalog.lateReplies, w.catalog.extra, w.catalog.disk, w.catalog.period = 0, 0, 0, 0
	w.catalog.release()
	w.store.release()
	for _, t := range w.catalog.tables {
		t.damage = damage{}
	}
	for _, h := range w.hosts {
		h.faults = faults{destroyed: h.destroyed}
		if p := h.process; p != nil && p.paused {
			p.resume()
		}
	}
	w.watch.onDisturbance()
}
