package commit

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/table"
)

// rig is incarnation 2 of three, which is the first choice for the turn of scans. Its peers, the catalog
// and the store answer at once, but for swaps, lookups and whatever else the test holds back.
type rig struct {
	*Machine
	t        *testing.T
	clock    time.Duration
	serial   uint64
	catalog  table.GroupHead
	stored   map[table.ID]table.Snapshot // any other table is empty
	names    table.OlderNames
	holds    func(Effect) bool
	raisedTo int // the catalog's number of groups, or 0

	log     []Effect // until a test takes them
	results map[uint64]Result
}

func newRig(t *testing.T, mode Mode) *rig {
	r := &rig{
		Machine: New(Config{Self: 2, Mode: mode}), t: t, clock: time.Minute, stored: map[table.ID]table.Snapshot{},
		names: noNames{}, holds: is[Answer], results: map[uint64]Result{},
	}
	r.do(ViewChanged{ID: 1, Members: []table.Incarnation{1, 2, 3}})
	for g := range table.Group(r.Groups) {
		r.do(Message{From: 1, Kind: Backlog, Group: g}) // A joiner waits to hear that there is none.
	}
	r.log = nil
	return r
}

// newHolder returns a rig that has the turn, and has landed version 1 of scans.
func newHolder(t *testing.T) *rig {
	r := newRig(t, Shared)
	r.submit(r.write(scans))
	r.land()
	r.log = nil
	return r
}

func is[E Effect](effect Effect) bool {
	_, ok := effect.(E)
	return ok
}

func isClaim(effect Effect) bool { return is[Message](effect) && effect.(Message).Kind == Claim }

func (r *rig) do(events ...Event) {
	for ; len(events) > 0; events = events[1:] {
		for _, effect := range r.Step(Now{Monotonic: r.clock}, events[0]) {
			r.log = append(r.log, effect)
			if a, ok := effect.(Answer); ok {
				for _, result := range a.Results {
					r.results[result.Attempt.Serial] = result
				}
			}
			if reply := r.reply(effect); reply != nil && !r.holds(effect) {
				events = append(events, reply)
			}
		}
		if len(r.log) > 10_000 {
			r.t.Fatal("it never comes to rest")
		}
	}
}

func (r *rig) reply(effect Effect) Event {
	switch e := effect.(type) {
	case TrialSwap:
		return TrialDone{TrialSwap: e}
	case LoadNames:
		return NamesLoaded{Group: e.Group, Table: e.Table, Root: e.Root, Names: r.names}
	case Message:
		if isClaim(e) {
			return Message{From: e.To, Kind: Ack, Group: e.Group, Ticket: e.Ticket}
		}
	case Load:
		loaded := Loaded{Load: e, GroupSnapshot: table.GroupSnapshot{Head: r.catalog, Groups: r.raisedTo}}
		for _, asked := range e.Tables {
			s, ok := r.stored[asked.Table]
			if !ok {
				s.Root = scansRoot
			}
			s.ID, s.Epoch = asked.Table, cmp.Or(s.Epoch, 1)
			loaded.Tables = append(loaded.Tables, s)
		}
		return loaded
	}
	return nil
}

// trialDone answers the latest trial swap.
func (r *rig) trialDone(failed bool) {
	r.do(TrialDone{TrialSwap{cmp.Or(r.trial.asked, r.trial.passed)}, failed})
}

func (r *rig) wait(d time.Duration) {
	for end := r.clock + d; r.clock < end; {
		r.clock += member.TickInterval
		r.do(Tick{})
	}
}

// write returns an entry of this node's, after any edits.
func (r *rig) write(id table.ID, edits ...func(*Entry)) Entry {
	r.serial++
	e := sampleEntry(table.Attempt{Origin: r.Self, Serial: r.serial})
	e.Table, e.Write.Rows = id, 20
	for _, edit := range edits {
		edit(&e)
	}
	return e
}

// writes returns one for each of so many tables of one group, which come after scans.
func (r *rig) writes(tables int, edits ...func(*Entry)) (entries []Entry) {
	for i := range table.ID(tables) {
		entries = append(entries, r.write((i+2)*scans, edits...))
	}
	return entries
}

func changing(c table.Change) func(*Entry) { return func(e *Entry) { e.Change, e.Write.Rows = c, 0 } }

func removing(removal table.Removal) func(*Entry) {
	return changing(table.Change{Kind: table.Delete, Removal: &removal})
}

func atRow(row int32) func(*Entry) {
	return func(e *Entry) { e.Write.Name = table.StreamName("s", table.PlaceOf(0, row)) }
}

func ofPeer(e *Entry) { e.Write.Attempt.Origin = 3 }

func (r *rig) submit(entries ...Entry) { r.do(Submit{entries}) }

func (r *rig) forward(entries ...Entry) { r.do(Message{From: 3, Kind: Forward, Entries: entries}) }

func (r *rig) claimBy(p table.Incarnation, g table.Group, counter uint64) {
	r.do(Message{From: p, Kind: Claim, Group: g, Ticket: table.Ticket{Counter: counter, Incarnation: p}})
}

// land answers the swap in flight, and returns it.
func (r *rig) land() *table.Swap {
	r.t.Helper()
	s := effectOf[Swap](r.t, take[Swap](r)).Swap
	r.catalog = s.Head()
	r.do(Swapped{Swap: s})
	return s
}

// flying returns the swap in flight for scans.
func flying(m *Machine) *table.Swap {
	return m.groups[scans.Group(table.DefaultGroups)].flights[0].Swap
}

// store puts a table with these records into the catalog.
func (r *rig) store(id table.ID, root table.Root, tail ...table.Record) {
	s := table.Snapshot{Root: root, Head: table.Head{Version: root.Through}, Tail: tail}
	for i := range tail {
		tail[i].Follow(s.Head)
		s.Head = tail[i].Head()
	}
	r.stored[id] = s
}

func appended(writes ...table.Write) table.Record {
	return table.Record{Kind: table.Append, Change: table.Change{Kind: table.Append}, Writes: writes}
}

func archivedRoot(through uint64) table.Root {
	root := scansRoot
	root.Manifest, root.Through = "m", through
	return root
}

func (r *rig) takeIf(match func(Effect) bool) (taken []Effect) {
	r.log = slices.DeleteFunc(r.log, func(e Effect) bool {
		if match(e) {
			taken = append(taken, e)
		}
		return match(e)
	})
	return taken
}

func take[E Effect](r *rig) []Effect { return r.takeIf(is[E]) }

// sent takes the messages of one kind.
func (r *rig) sent(kind MessageKind) []Message {
	return all[Message](r.takeIf(func(e Effect) bool { return is[Message](e) && e.(Message).Kind == kind }))
}

func (r *rig) outcome(e Entry) Outcome { return r.results[e.Write.Attempt.Serial].Outcome }

func (r *rig) check(holds bool, otherwise string) {
	r.t.Helper()
	if !holds {
		r.t.Fatal(otherwise)
	}
}
