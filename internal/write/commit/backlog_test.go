package commit

import (
	"testing"

	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/table"
)

// scans is a table of group 0.
const scans table.ID = table.DefaultGroups

var scansRoot = table.NewRoot("scans", table.Schema{{Name: "parcel", Type: table.Type{Primitive: table.String}}})

func effectOf[E Effect](t *testing.T, effects []Effect) E {
	t.Helper()
	for _, effect := range effects {
		if e, ok := effect.(E); ok {
			return e
		}
	}
	t.Fatalf("no %T among %v", *new(E), effects)
	panic("unreachable")
}

// loadedWith answers a load of scans alone.
func loadedWith(l Load, head table.GroupHead, s table.Snapshot) Loaded {
	s.ID, s.Epoch = scans, 1
	return Loaded{Load: l, GroupSnapshot: table.GroupSnapshot{Head: head, Tables: []table.Snapshot{s}}}
}

func TestAWriterHearsOfALongTailForAWhile(t *testing.T) {
	for tail, want := range map[int]bool{DefaultMaxTail.Writes - 2: false, DefaultMaxTail.Writes - 1: true} {
		var now Now
		view := ViewChanged{ID: 1, Members: []table.Incarnation{1, 2}}
		holder, writer := New(Config{Self: 1, Mode: Shared}), New(Config{Self: 2, Mode: Shared})
		holder.Step(now, view)
		writer.Step(now, view)
		// pass delivers the messages among some effects, and returns the effects of the last.
		pass := func(to *Machine, effects []Effect) (next []Effect) {
			for _, effect := range effects {
				if sent, ok := effect.(Message); ok {
					received, err := table.Unmarshal(table.Marshal(sent.Proto()), MessageFromProto)
					if err != nil {
						t.Fatal(err)
					}
					next = to.Step(now, received)
				}
			}
			return next
		}
		entry := sampleEntry(table.Attempt{Origin: 2, Serial: 1})
		old := table.Record{Version: 1, Kind: table.Append, Writes: make([]table.Write, tail)}

		trial := holder.Step(now, Message{From: 2, Kind: Forward, Entries: []Entry{entry}})
		sent := effectOf[TrialSwap](t, trial)
		load := effectOf[Load](t, trial)
		pass(holder, pass(writer, holder.Step(now, TrialDone{TrialSwap: sent})))
		snapshot := table.Snapshot{Head: old.Head(), Root: scansRoot, Tail: []table.Record{old}}
		effectOf[Swap](t, holder.Step(now, loadedWith(load, table.GroupHead{Sequence: 1}, snapshot)))
		pass(writer, holder.Step(now, Swapped{Swap: flying(holder)}))

		if got := writer.Backlogged(scans); got != want {
			t.Errorf("with a tail of %d, backlogged is %v", tail+1, got)
		}
		if h, w := holder.Health(), writer.Health(); len(h.HalfFull) != 1 || len(w.HalfFull) != 0 || (len(w.Backlogged) == 1) != want {
			t.Errorf("with a tail of %d, maintenance is told %+v and %+v", tail+1, h, w)
		}
		now.Monotonic += backlogLasts
		if writer.Step(now, Tick{}); writer.Backlogged(scans) {
			t.Error("the advice never lapses")
		}
	}
}

func TestAHolderDoesNotVouchForABacklogThatItCannotSee(t *testing.T) {
	r := newRig(t, Shared)
	r.do(Message{From: 3, Kind: Backlog, Tables: []table.ID{2 * scans}})
	r.holds = is[Load]
	r.wait(member.TickInterval)
	r.do(Loaded{Load: effectOf[Load](t, r.log), Failed: true})
	r.wait(member.TickInterval)
	r.check(!r.Backlogged(2*scans), "the table's writes are refused for a reason that may have ended long ago")
}

// Two nodes that have not heard each other's claims both speak for the group. Each message of one
// once made the other send several, to everyone.
func TestWordOfABacklogIsNotAnswered(t *testing.T) {
	r := newRig(t, Classic)
	r.holds = func(e Effect) bool { return is[Answer](e) || isClaim(e) }
	r.submit(r.write(scans, atRow(20)))
	r.do(Message{From: 3, Kind: Backlog, Tables: []table.ID{scans}})
	r.check(len(r.sent(Backlog)) == 0, "it answers at once")
	r.wait(member.TickInterval)
	r.check(!r.Backlogged(scans), "it never puts the word right")
}
