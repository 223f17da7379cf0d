package sim

import (
	"bytes"
	"fmt"
	"reflect"
	"slices"
	"time"

	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write/commit"
	"github.com/turntable-db/turntable/internal/write/machine"
	"github.com/turntable-db/turntable/internal/write/upload"
)

// The promised bounds.
const (
	refusesWithin  = 5 * time.Second
	recoversWithin = 15 * time.Second
	budgetWindow   = time.Minute
)

// Rule is a promise, or an invariant that the promises rest on.
type Rule string

// What a run can find broken.
const (
	ExactlyOnce     Rule = "promise 1: an acknowledged write is in exactly one version"
	OneChain        Rule = "promise 2: one gapless chain, in the order of real time"
	Readable        Rule = "promise 3: an acknowledged write can be read"
	BoundedStall    Rule = "promise 4: a failed peer delays others by at most 15 s"
	MajorityWrites  Rule = "promise 4: while the faults last, a healthy majority acknowledges writes within 15 s"
	Refuses         Rule = "promise 4: a node that cannot reach its peers refuses writes within 5 s"
	TrueAnswers     Rule = "promise 5: an attempt that was turned down never lands, and none is turned down wrongly"
	Recovers        Rule = "promise 5: once faults end, writes land and claims are cleared without an operator"
	ExactDeletes    Rule = "a delete removes, and counts, just those of its rows that the table still has"
	WholeUpdates    Rule = "an update lands with all its parts, and only if every row that it removes is still there"
	OneHolder       Rule = "at most one unfenced node holds a group's turn"
	AllAcknowledged Rule = "every swap has the acknowledgment of every live peer"
	Fencing         Rule = "nothing of a fenced incarnation lands"
	InOrder         Rule = "an ordered producer's write lands only after the one before it"
	AsParsed        Rule = "a write lands only in the table, and under the columns, that it was parsed for"
	BoundedTail     Rule = "a table's tail stays bounded"
	WithinBudget    Rule = "in any minute the cluster keeps to its budget of PUTs, or reports by how much it has not"
	Admits          Rule = "a node refuses writes as overloaded only under load, and its account forgets those that have ended"
	Stamped         Rule = "the store has a stamp of each swap that was acknowledged, and of none that has not landed"
	Outlives        Rule = "every answer stays true if the catalog goes back, all nodes crash, and the packs are replayed"
	Protocol        Rule = "the machines keep to their interfaces"
	Expected        Rule = "the script's expectation"
	Enough          Rule = "a run does enough to prove something"
)

// Violation is a broken rule.
type Violation struct {
	Rule   Rule
	At     time.Duration
	Detail string
}

func (v *Violation) Error() string { return fmt.Sprintf("%s: at %v, %s", v.Rule, v.At, v.Detail) }

func (w *world) violate(rule Rule, format string, args ...any) {
	panic(&Violation{Rule: rule, At: w.now, Detail: fmt.Sprintf(format, args...)})
}

// watch holds the checks that apply to every run. They trust only the model catalog and
// what the model network delivered, never a machine's own account.
type watch struct {
	*world
	disturbed  time.Duration   // when a fault last began or ended
	puts       []time.Duration // when each was sent, within budgetWindow
	overBudget float64         // the requests that nodes have reported as such
}

func (w *watch) checkHolders(c *incarnation, id table.Group) {
	g := &w.catalog.groups[id]
	held := (len(c.swaps[id]) > 0 || c.holds(id)) && w.catalog.alive(c.Self)
	g.holders = slices.DeleteFunc(g.holders, func(h *incarnation) bool { return h == c || !w.catalog.alive(h.Self) })
	if held {
		if g.holders = append(g.holders, c); len(g.holders) > 1 {
			w.violate(OneHolder, "incarnations %d and %d both hold group %d", g.holders[0].Self, c.Self, id)
		}
	}
}

func (w *watch) onPut() {
	if w.counts[Puts]++; w.budget == 0 {
		return
	}
	for w.puts = append(w.puts, w.now); w.puts[0] <= w.now-budgetWindow; {
		w.puts = w.puts[1:]
	}
	if float64(len(w.puts)) > w.budget*budgetWindow.Seconds()+w.overBudget {
		w.violate(WithinBudget, "%d PUTs since %v, at %v a second, and %.0f reported", len(w.puts), w.puts[0], w.budget, w.overBudget)
	}
}

// onLoad checks what package catalog demands of a load.
func (w *watch) onLoad(e commit.Load) {
	for _, asked := range e.Tables {
		if !w.catalog.hasBeenIn(asked.Table, e.Group) || asked.Version > w.catalog.table(asked.Table).head.Version || len(e.Tables) > 40 {
			w.violate(Protocol, "the catalog cannot serve %+v", e)
		}
	}
}

// onSwapSent checks that etcd would take the swap, and that all its rows are durable already.
func (w *watch) onSwapSent(s *table.Swap, groups int) {
	operations, naming := 1, 0
	for _, v := range s.Versions {
		if operations++; v.Root != nil {
			operations++
		}
		if c := &v.Record.Change; c.Name != "" || c.Releases() != "" {
			operations, naming = operations+4, naming+1
		}
		if v.Table.Group(groups) != s.Group || operations > 512 || naming > 1 {
			w.violate(Protocol, "the catalog cannot take %s", describe(commit.Swap{Swap: s}))
		}
		for i := range v.Record.Writes {
			if write := &v.Record.Writes[i]; v.Record.Kind == table.Append && !w.ofEdit(write) {
				w.checkRows(write)
			}
		}
	}
}

func (w *watch) checkRows(write *table.Write) {
	f := write.File
	attempt, o := w.clients.attempts[write.Attempt], w.store.objects[f.Object]
	switch {
	case attempt == nil:
		w.violate(ExactlyOnce, "a swap has %+v, which no one sent", write)
	case o == nil || !o.durable || !slices.Contains(attempt.named, o) && !o.describes(write):
		w.violate(Readable, "attempt %v is in a swap, and its pack %q is not durable", attempt.id, f.Object)
	case f.Offset+f.Length > int64(len(o.bytes)) || !bytes.Equal(o.bytes[f.Offset:][:f.Length], attempt.rows) ||
		f.Checksum != table.Checksum(attempt.rows):
		w.violate(Readable, "%+v does not hold the rows of attempt %v", f, attempt.id)
	}
	attempt.name(o)
}

// reaches reports whether a tail is at least so many quarters of a bound.
func reaches(tail, bound commit.TailSize, quarters int) bool {
	return tail.Writes >= bound.Writes*quarters/4 || tail.Versions >= bound.Versions*quarters/4
}

// tailReaches spares the runs with the default bound, which none gets near, the counting.
func (w *watch) tailReaches(t *history, quarters int) bool {
	return w.maxTail != commit.DefaultMaxTail && reaches(t.tail(), w.maxTail, quarters)
}

func (w *watch) noteTail(t *history) {
	if w.tailReaches(t, 4) {
		t.long = w.now
	}
}

func (w *watch) onView(old, next member.View) {
	if next.Format != table.NewestFormat() {
		w.violate(Protocol, "view %d is at format %d, and not at the newest", next.ID, next.Format)
	}
	for _, m := range next.Members {
		if _, known := old.Find(m.Incarnation); !known {
			if int(m.Incarnation) < len(w.catalog.hostOf) {
				w.violate(Fencing, "incarnation %d is given out again", m.Incarnation)
			}
			w.tracef("view %d: %s joins as %d", next.ID, m.Address, m.Incarnation)
			w.counts[Joins]++
		}
	}
	for _, m := range old.Members {
		if _, stays := next.Find(m.Incarnation); stays {
			continue
		}
		h := w.host(m.Address)
		if p := h.process; p == nil || p.id != m.Process || !p.leaving {
			h.evictions++
			w.counts[Evictions]++
		}
		last := next.Departures[len(next.Departures)-1]
		w.tracef("view %d: %s (%d) is removed by %s: %s", next.ID, m.Address, m.Incarnation, last.By, last.Reason)
	}
}

func (w *watch) onLanding(by *incarnation, s *table.Swap) {
	if !w.catalog.alive(by.Self) || s.Ticket.Incarnation != by.Self {
		w.violate(Fencing, "incarnation %d swapped group %d under ticket %s", by.Self, s.Group, s.Ticket)
	}
	acks := by.acks[claim{s.Group, s.Ticket}]
	for _, m := range w.catalog.view.Members {
		if m.Incarnation != by.Self && !acks.has(m.Incarnation) {
			w.violate(AllAcknowledged, "swap %d of group %d lacks that of incarnation %d", s.Head().Sequence, s.Group, m.Incarnation)
		}
	}
	switch last := w.catalog.groups[s.Group].head.Ticket; {
	case s.Ticket.Less(last) || len(s.Versions) == 0:
		w.violate(OneChain, "group %d's ticket %s is followed by %s", s.Group, last, describe(commit.Swap{Swap: s}))
	case last.IsZero() || last == s.Ticket:
	case last.Incarnation == by.Self:
		w.counts[Renewals]++
	default:
		w.counts[Handovers]++
	}
	if len(s.Versions) > 1 {
		w.counts[JointSwaps]++
	}
}

// onVersion is what stands between a stale copy and a fork: the catalog compares no table's head.
func (w *watch) onVersion(t *history, s *table.Swap, v table.Version) {
	r := v.Record
	if r.Version != t.head.Version+1 || r.Ticket != s.Ticket || r.Ticket.Less(t.head.Ticket) || r.Time < t.head.Time ||
		len(r.Writes) == 0 || r.FirstRow != t.head.NextRow || r.TableRows != t.head.Rows+r.Rows()-r.Removed() {
		w.violate(OneChain, "%s's head %+v is followed by %+v", t.name, t.head, r)
	}
	switch {
	case r.Kind == table.Delete || r.Kind == table.Update:
		w.checkRemoval(t, v)
	case r.Kind != table.Append:
		w.checkChange(t, v)
	case v.Root != nil:
		w.violate(OneChain, "an append replaces the root of %s", t.name)
	case w.tailReaches(t, 5) && r.Node != table.Replayer:
		w.violate(BoundedTail, "%s takes more writes with a tail of %+v", t.name, t.tail())
	}
	for i := 0; i < len(r.Writes); i++ {
		w.checkWrite(t, r, &r.Writes[i])
		i += w.checkParts(r, i)
	}
}

func (w *watch) checkChange(t *history, s table.Version) {
	root, err := t.root.Apply(s.Record.Change)
	if err != nil || !reflect.DeepEqual(&root, s.Root) || len(s.Record.Writes) != 1 || root.Through > t.head.Version {
		w.violate(OneChain, "%s's root %+v is followed by %+v (%v)", t.name, t.root, s.Root, err)
	}
	if s.Record.Kind == table.Checkpoint {
		w.counts[Checkpoints]++
	} else if s.Record.Kind == table.EraseTable {
		w.counts[Erasures]++
	} else if s.Record.Kind.Alters() {
		w.counts[Alterations]++
	} else {
		w.counts[Columns]++
	}
}

func (w *watch) checkWrite(t *history, r *table.Record, landing *table.Write) {
	attempt := w.clients.attempts[landing.Attempt]
	if attempt != nil && attempt.rows != nil { // A convoy may land it from another pack than the one that its origin hears of.
		attempt.object = w.store.objects[landing.File.Object]
	}
	switch {
	case attempt == nil || attempt.write.table != t || attempt.write.name != landing.Name || attempt.digest != landing.Digest ||
		r.Change != attempt.write.change && r.Kind != table.Append && r.Change.Removal == nil:
		w.violate(ExactlyOnce, "version %d of %s has %+v, which no one sent", r.Version, t.name, landing)
	case attempt.write.landed != nil:
		w.violate(ExactlyOnce, "%s is in versions %d and %d of %s", landing.Name, attempt.write.landed.landedIn, r.Version, t.name)
	case attempt.outcome != 0 && !attempt.mayLandDespite(attempt.outcome) && !attempt.landsAgainIn(r):
		w.violate(TrueAnswers, "attempt %v of %s lands after outcome %d", attempt.id, landing.Name, attempt.outcome)
	case r.Kind == table.Append && (attempt.generation != t.root.Generation || t.root.Dropped != 0 ||
		attempt.lastField != 0 && attempt.lastField != t.root.LastField):
		w.violate(AsParsed, "attempt %v of generation %d lands in %+v", attempt.id, attempt.generation, t.root)
	case !w.catalog.alive(attempt.id.Origin) && r.Node != table.Replayer:
		w.violate(Fencing, "attempt %v lands after its origin was fenced", attempt.id)
	case attempt.object.deleted:
		w.violate(Readable, "attempt %v lands with an object that garbage collection has deleted", attempt.id)
	case r.Epoch < min(attempt.object.epoch, w.partsEpoch(attempt)):
		w.violate(Readable, "version %d of %s is of an older epoch than its objects", r.Version, t.name)
	case attempt.write.before != nil && attempt.write.before.landed == nil:
		w.violate(InOrder, "%s lands before %s", landing.Name, attempt.write.before.name)
	}
	if b := attempt.write.batch; b != nil {
		b.onLanding(t)
	}
	if attempt.write.before != nil {
		w.counts[Ordered]++
	}
	if attempt.object.by != attempt.process.host {
		w.counts[PeerUploads]++
	}
	attempt.write.landed, attempt.write.landedAt, attempt.landedIn = attempt, w.now, r.Version
}

// mayLandDespite reports whether an outcome promises nothing. A Kafka producer never hears of
// Superseded: it is asked to send the batch again, and kafka.go holds that to its promises.
func (t *attempt) mayLandDespite(o commit.Outcome) bool {
	return o == commit.Unknown || o == commit.Forgotten || o == commit.Outdated || o == commit.Superseded && t.write.batch != nil
}

func (w *watch) onAnswer(t *attempt, r commit.Result) {
	write, landed := t.write, t.write.landed
	if t.mayLandDespite(r.Outcome) {
		return
	}
	switch r.Outcome {
	case commit.Landed, commit.Duplicate:
		if landed == nil || landed.landedIn != r.Version || landed.digest != t.digest {
			w.violate(ExactlyOnce, "%s is acknowledged in version %d, which does not hold it", write.name, r.Version)
		}
		// Only one attempt lands, so at most one is told that it is no duplicate.
		if (r.Outcome == commit.Landed) != (landed == t) {
			w.violate(ExactlyOnce, "attempt %v of %s has outcome %d, and attempt %v landed", t.id, write.name, r.Outcome, landed.id)
		}
		if write.change.Kind == 0 && landed.object.deleted && r.Version > write.table.root.Through {
			w.violate(Readable, "%s is acknowledged, and its file is gone", write.name)
		}
		if r.Version <= write.after {
			w.violate(OneChain, "%s began at version %d and is in version %d", write.name, write.after, r.Version)
		}
		return
	case commit.NotWritten, commit.Blocked:
	case commit.Backlogged:
		if long := write.table.long; long == 0 || w.now-max(long, w.disturbed) > recoversWithin {
			w.violate(TrueAnswers, "%s is refused, and the tail of %s is only %+v", write.name, write.table.name, write.table.tail())
		}
	case commit.Stale:
		if !w.isStale(t) && !t.inquiry {
			w.violate(TrueAnswers, "attempt %v of %s is called stale, but fits %+v", t.id, write.name, write.table.root)
		}
	case commit.NameReused: // What a Kafka producer is then told is checked in kafka.go.
		if (landed == nil || landed.digest == t.digest) && write.batch == nil {
			w.violate(TrueAnswers, "%s was not used for another body", write.name)
		}
	case commit.Superseded, commit.ColumnExists, commit.Invalid:
		if _, err := write.table.root.Apply(write.change); err == nil {
			w.violate(TrueAnswers, "%+v has outcome %d, but fits", write.change, r.Outcome)
		}
	}
	if landed == t {
		w.violate(TrueAnswers, "attempt %v of %s has outcome %d, but is in version %d", t.id, write.name, r.Outcome, t.landedIn)
	}
}

func (w *watch) onDisturbance() {
	w.disturbed = w.now
	w.noteMinorities()
	w.demand.review()
}

// patrol checks the two time bounds.
func (w *watch) patrol() {
	w.after(member.TickInterval, w.patrol)
	if w.foul() {
		w.disturbed = w.now
	}
	for _, t := range w.catalog.tables {
		w.noteTail(t)
	}
	for _, h := range w.hosts {
		p := h.process
		if p == nil {
			continue
		}
		if p.minoritySince != 0 && w.now-p.minoritySince >= refusesWithin && p.ready() {
			w.violate(Refuses, "%s has been in a minority since %v", h.name, p.minoritySince)
		}
		if !p.paused && h.faults == (faults{}) {
			w.checkWaits(p)
		}
	}
}

func (w *watch) checkWaits(p *process) {
	if len(p.attempts) == 0 {
		return
	}
	if t := p.attempts[0]; w.now-max(t.began, w.disturbed) > recoversWithin {
		w.violate(BoundedStall, "%s has not answered attempt %v of %v, at %s", p.host.name, t.id, t.began, t.write.table.name)
	}
}

// foul reports whether there is a fault for which no bound on waiting is promised.
func (w *watch) foul() bool {
	c := &w.catalog
	return c.stalled || c.lostReplies+c.late+c.lateReplies+w.store.failures+w.store.slow+w.network.loss+w.network.delays > 0
}

// noteMinorities follows each change of the cuts, the pauses or the view.
func (w *watch) noteMinorities() {
	for _, h := range w.hosts {
		switch p := h.process; {
		case p == nil:
		case p.paused || !w.inMinority(p):
			p.minoritySince = 0
		case p.minoritySince == 0:
			p.minoritySince = w.now
		}
	}
}

// inMinority reports whether cuts keep a process from more than half of the members.
func (w *watch) inMinority(p *process) bool {
	if w.network.cuts == nil {
		return false
	}
	unreachable := 0
	for _, m := range w.catalog.view.Members {
		if h := w.catalog.hostOf[m.Incarnation]; !w.network.passes(p.host, h) || !w.network.passes(h, p.host) {
			unreachable++
		}
	}
	return 2*unreachable > len(w.catalog.view.Members)
}

// finish heals everything, and demands that the cluster comes back by itself.
func (w *world) finish() {
	w.stage.over = true
	w.clients.load(0)
	w.heal()
	if !slices.ContainsFunc(w.hosts, func(h *host) bool { return h.process != nil && !h.process.draining }) {
		h := w.addHost()
		w.start(h, h.name)
	}
	w.await(Recovers, "every node is a member and takes writes", w.whole)

	if len(w.clients.attempts) == 0 {
		w.violate(Enough, "there were no writes")
	}
	for _, t := range w.catalog.tables[:min(len(w.catalog.tables), 4)] {
		w.clients.persist(w.clients.newWrite(t, table.ByKey), w.clients.anyProcess())
	}
	if w.Slack {
		w.awaitEachWrite()
	}
	w.await(Recovers, "every write is acknowledged, and no claim is open", w.idle)
}

// awaitEachWrite gives each write the promised time, but stops its clock while the model holds it up.
// The clock of the claims stops while any write's does, and that of progress never.
func (w *world) awaitEachWrite() {
	waited, claims, progress := map[*write]time.Duration{}, w.now, w.now
	for open := w.clients.open; !w.idle(); w.runUntil(member.TickInterval, nil) {
		if w.clients.open < open {
			open, progress = w.clients.open, w.now
		}
		var stopped, longest time.Duration
		held := map[*write]bool{}
		for _, write := range w.clients.writes {
			if write.retried && w.watch.heldUp(write, held) {
				stopped, held[write] = member.TickInterval, write.landed == nil
			} else if write.retried {
				longest = max(longest, waited[write])
				waited[write] += member.TickInterval
			}
		}
		if max(longest, w.now-claims, w.now-progress) >= recoversWithin {
			w.violate(Recovers, "a write has waited %v, the claims since %v, and the last acknowledgment was at %v", longest, claims, progress)
		}
		claims += stopped
	}
}

// heldUp reports whether only the model can move a write on: its client backs off after a full tail
// has refused it, or the tail is full and no checkpoint is on its way. A write of a stream is held up
// while the one before it is, so the cluster has the promised time for the whole stream and not for each.
func (w *watch) heldUp(write *write, held map[*write]bool) bool {
	t := write.table
	return write.pending == 0 && write.outcome == commit.Backlogged || held[write.before] ||
		w.tailReaches(t, 4) && (t.changing == nil || t.changing.pending == 0)
}

// await looks ten times a second.
func (w *world) await(rule Rule, what string, holds func() bool) {
	for end := w.now + recoversWithin; !holds(); w.runUntil(member.TickInterval, nil) {
		if w.now >= end {
			w.violate(rule, "after %v it is still not so that %s", recoversWithin, what)
		}
	}
}

func (w *world) whole() bool {
	running := 0
	for _, h := range w.hosts {
		if p := h.process; p != nil {
			if running++; !p.ready() || p.status.View.ID != w.catalog.view.ID {
				return false
			}
		}
	}
	return running == len(w.catalog.view.Members)
}

func (w *world) idle() bool {
	return w.clients.open == 0 && !slices.ContainsFunc(w.clients.producers, (*producer).busy) && w.whole() && !slices.ContainsFunc(w.hosts, func(h *host) bool {
		p := h.process
		return p != nil && (len(p.attempts) > 0 || p.writes.Report().OpenClaims > 0)
	})
}

// describe leaves out pointers, which differ from run to run.
func describe(v any) string {
	switch e := v.(type) {
	case commit.Swap:
		text := fmt.Sprintf("Swap of group %d after %+v in view %d:", e.Group, e.Parent, e.View)
		for _, version := range e.Versions {
			record := *version.Record
			record.Change.Removal = nil
			text += fmt.Sprintf(" %d %+v", version.Table, record)
		}
		return text
	case commit.Swapped:
		return fmt.Sprintf("Swapped %+v of group %d: unknown %v, %v, %+v", e.Swap.Head(), e.Swap.Group, e.Unknown, e.Refusal, e.Head)
	case commit.Loaded:
		text := fmt.Sprintf("Loaded %+v: failed %v, %+v, too long %v", e.Load, e.Failed, e.Head, e.TooLong)
		for _, s := range e.Tables {
			text += fmt.Sprintf(", %d at %d in epoch %d", s.ID, s.Head.Version, s.Epoch)
		}
		return text
	case *machine.Attempt:
		return fmt.Sprintf("Attempt %v of %v at %d, %d bytes: %+v %v", e.Write.Attempt, e.Write.Name, e.Table, len(e.Rows), e.Result, e.Err)
	case machine.Described:
		return "Described " + describe(e.Attempt)
	case machine.Committing:
		return fmt.Sprintf("Committing %d", len(e.Attempts))
	case upload.Put:
		return fmt.Sprintf("Put %d with %d writes", e.Pack, len(e.Parts))
	case machine.Call:
		return fmt.Sprintf("for %d %s", e.Session, describe(e.Effect))
	case machine.Returned:
		return fmt.Sprintf("for %d %s", e.Session, describe(e.Event))
	case machine.Notify:
		return describe(e.Notice)
	case *machine.Notice:
		return fmt.Sprintf("Notice from %d: fitness %d", e.From, e.Fitness)
	case member.Changed:
		return "its status"
	case upload.Send:
		return "Send to " + e.To + describeUpload(e.Message)
	case upload.Received:
		return "Received from " + e.From + describeUpload(e.Message)
	case commit.Lookup:
		e.In = nil
		v = e
	case commit.LookedUp:
		e.Lookup.In = nil
		v = e
	case commit.NamesLoaded:
		return fmt.Sprintf("NamesLoaded %d %s: %v", e.Table, e.Root.Manifest, e.Names != nil)
	case machine.Send:
		e.Swap = nil
		v = e
	case commit.Message:
		e.Swap, e.Relay = nil, commit.Relay{Convoys: e.Relay.Convoys, Patience: e.Relay.Patience} // A trace must have no addresses.
		v = e
	}
	return fmt.Sprintf("%s%+v", reflect.TypeOf(v).Name(), v)
}

// describeUpload leaves out the rows.
func describeUpload(m *upload.Message) string {
	return fmt.Sprintf(": ids %v, splits %d, object %q, offsets %v, refused %v, load %d, requests %d",
		m.GetIds(), m.GetSplits(), m.GetObject(), m.GetOffsets(), m.GetRefused(), m.GetLoad(), m.GetRequests())
}
