package commit

import (
	"testing"
	"time"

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
	r.do(Loaded{Load: effectOf[Load](t, r.log)}) // without the table
	r.wait(member.TickInterval)
	r.check(!r.Backlogged(2*scans), "the table's writes are refused for a reason that may have ended long ago")
}

func TestABacklogOutlastsALoadThatTimesOutUntilOneIsAnswered(t *testing.T) {
	r := newRig(t, Shared)
	r.do(Message{From: 3, Kind: Backlog, Tables: []table.ID{2 * scans}})
	r.holds = is[Load]
	r.wait(member.TickInterval)
	r.do(Loaded{Load: effectOf[Load](t, take[Load](r)), Failed: true})
	r.wait(member.TickInterval)
	r.check(r.Backlogged(2*scans), "a slow catalog lets writes into a full table")
	r.do(r.reply(effectOf[Load](t, take[Load](r))))
	r.wait(member.TickInterval)
	r.check(!r.Backlogged(2*scans), "the table's writes are refused although its tail is short")
}

func TestABacklogOutlastsAHolderThatIsSilentForSeconds(t *testing.T) {
	r := newRig(t, Shared)
	r.claimBy(3, 0, 1)
	r.do(Message{From: 3, Kind: Backlog, Tables: []table.ID{scans}})
	r.wait(8 * time.Second)
	r.check(r.Backlogged(scans), "a slow change of holder lets writes into a full table")
}

func TestAJoinersWritesWaitUntilItHasHeardOfTheBacklogs(t *testing.T) {
	view := ViewChanged{ID: 2, Members: []table.Incarnation{1, 2, 3, 4}, Format: table.FormatGuarded}
	join := func() (joiner *rig, full, other Entry) {
		joiner = &rig{Machine: New(Config{Self: 4, Mode: Shared}), t: t, holds: is[Answer], results: map[uint64]Result{}}
		full, other = joiner.write(scans), joiner.write(2*scans)
		joiner.do(view, Submit{[]Entry{full, other}})
		joiner.check(len(joiner.log) == 0 && joiner.Health().Unanswered == 2, "a write has left, so that it can no longer be refused")
		return joiner, full, other
	}

	older := newRig(t, Shared)
	older.do(Message{From: 3, Kind: Backlog, Tables: []table.ID{scans}}, view)
	joiner, full, other := join()
	for _, word := range older.sent(Backlog) {
		joiner.do(word)
	}
	joiner.check(joiner.outcome(full) == Backlogged, "a full table takes a write")
	joiner.check(joiner.outcome(other) == 0 && len(joiner.sent(Forward)) == 1, "another table's write does not go on")

	joiner, _, _ = join()
	joiner.wait(patience)
	joiner.check(len(joiner.sent(Forward)) == 1, "it waits for ever for a word that was lost")

	joiner, full, _ = join()
	joiner.do(ViewChanged{ID: 3, Members: []table.Incarnation{1, 2, 3}, Format: table.FormatGuarded})
	joiner.check(joiner.outcome(full) == NotWritten, "a fenced node keeps its writes")
}

func TestOnlySoManyLongTailsAreLoadedAtOnce(t *testing.T) {
	r := newHolder(t)
	r.holds = is[Load]
	r.submit(r.writes(maxLongLoads + 2)...)
	all := Loaded{Load: effectOf[Load](t, take[Load](r))}
	for _, asked := range all.Load.Tables {
		all.TooLong = append(all.TooLong, asked.Table)
	}
	r.do(all)
	apart := take[Load](r)
	r.check(len(apart) == maxLongLoads, "they have no bound")
	r.do(Loaded{Load: apart[0].(Load), Failed: true})
	r.check(effectOf[Load](t, take[Load](r)).Tables[0].Table == all.TooLong[maxLongLoads], "the next one does not follow")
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

// This shows an open bug, and is skipped for as long as it does. The holder needs every name in the tail to judge a write.
func TestAWriteIsExpectedToWaitForItsTablesWholeTail(t *testing.T) {
	r := newHolder(t)
	r.holds = is[Load]
	w := r.write(2 * scans)
	r.submit(w)
	r.do(Loaded{Load: effectOf[Load](t, take[Load](r)), GroupSnapshot: table.GroupSnapshot{Head: r.catalog, TooLong: []table.ID{w.Table}}})
	if r.wait(15 * time.Second); r.outcome(w) == 0 {
		t.Skip("it has no answer after 15 s")
	}
	t.Error("the bug is gone, so demand an answer, and take it off the known issues")
}

// No one holds a classic turn for long enough to say that a backlog is over.
func TestUnderClassicTurnsABacklogLapsesSoon(t *testing.T) {
	r := newRig(t, Classic)
	r.claimBy(3, 0, 1)
	r.do(Message{From: 3, Kind: Backlog, Tables: []table.ID{scans}})
	r.wait(4 * time.Second)
	r.check(!r.Backlogged(scans), "the table's writes are refused, and no one is looking at its tail")
}

func TestAnOldWordOfABacklogIsNotPassedOn(t *testing.T) {
	r := newRig(t, Shared)
	r.claimBy(3, 0, 1)
	r.do(Message{From: 3, Kind: Backlog, Tables: []table.ID{scans}})
	r.wait(9 * time.Second) // It has missed the end.
	r.do(ViewChanged{ID: 2, Members: []table.Incarnation{1, 2, 3, 4}, Format: table.FormatGuarded})
	for _, word := range r.sent(Backlog) {
		r.check(len(word.Tables) == 0, "the joiner refuses the table's writes for 10 s more")
	}
}

func TestUnderClassicTurnsAFailedLoadEndsABacklog(t *testing.T) {
	r := newRig(t, Classic)
	r.holds = is[Load]
	r.do(Message{From: 3, Kind: Backlog, Tables: []table.ID{2 * scans}})
	r.submit(r.write(3 * scans)) // for which it claims the turn
	r.wait(member.TickInterval)
	r.check(r.Backlogged(2*scans), "it ends for no reason")
	for _, load := range take[Load](r) {
		if load := load.(Load); load.Whole {
			r.do(Loaded{Load: load, Failed: true})
		}
	}
	r.wait(member.TickInterval)
	r.check(!r.Backlogged(2*scans), "a node whose loads fail keeps the others' writes refused")
}

func TestATailsBoundFollowsTheSmallestMember(t *testing.T) {
	for memory, want := range map[int64]bool{0: true, 1 << 30: true, 2 << 30: false} {
		m := New(Config{Self: 1, Mode: Shared})
		m.Step(Now{}, ViewChanged{ID: 1, Members: []table.Incarnation{1}, Memory: 8 << 30})
		m.Step(Now{}, ViewChanged{ID: 2, Members: []table.Incarnation{1}, Memory: memory})
		old := table.Record{Version: 1, Kind: table.Append, Writes: make([]table.Write, DefaultMaxTail.Writes)}
		load := effectOf[Load](t, m.Step(Now{}, Submit{[]Entry{sampleEntry(table.Attempt{Origin: 1, Serial: 1})}}))
		m.Step(Now{}, loadedWith(load, table.GroupHead{Sequence: 1}, table.Snapshot{Head: old.Head(), Root: scansRoot, Tail: []table.Record{old}}))
		if m.Step(Now{}, Swapped{Swap: flying(m)}); m.Backlogged(scans) != want {
			t.Errorf("with %d GiB, backlogged is %v", memory>>30, !want)
		}
	}
}
