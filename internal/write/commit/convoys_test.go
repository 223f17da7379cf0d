package commit

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/format/pb/pbtest"
	"github.com/turntable-db/turntable/internal/table"
)

const convoyPatience = 50 * time.Millisecond

func convoyOf(lane int64, number uint64, entries ...Entry) table.Convoy {
	c := table.Convoy{Table: scans, Cursor: table.Cursor{Lane: table.Lane{Revision: lane}, Convoy: number}, Time: int64(number)}
	c.Object = table.PackPrefix + table.Position{Epoch: 1, Revision: lane}.String() + "-a"
	for i := range entries {
		c.Entries, c.Offsets = append(c.Entries, entries[i].Describe(1)), append(c.Offsets, int64(100*i))
	}
	return c
}

// inLane returns a holder that has made version 1 of scans at revision 10.
func inLane(t *testing.T) *rig {
	r := newRig(t, Shared)
	r.openLane()
	return r
}

func (r *rig) openLane() {
	r.do(ViewChanged{ID: 2, Members: []table.Incarnation{1, 2, 3}, Format: table.FormatLanes})
	r.submit(r.write(scans))
	r.versions()
}

func (r *rig) relay(convoys ...table.Convoy) {
	r.do(Message{From: 1, Kind: Convoys, Relay: Relay{Convoys: convoys, Patience: convoyPatience}})
}

// versions lands the swap in flight, if any, and gives the number of writes and the anchor of each of its versions.
func (r *rig) versions() (text string) {
	if !r.groups[0].inFlight() {
		return ""
	}
	f := r.groups[0].flights[0]
	for _, v := range f.Versions {
		text += fmt.Sprintf("%d@%d ", len(v.Record.Writes), v.Record.Anchor)
	}
	r.catalog = f.Head()
	r.do(Swapped{Swap: f.Swap, LastSwap: int64(10 * f.Head().Sequence)})
	return text
}

func (r *rig) expectVersions(want string) {
	if r.t.Helper(); r.versions() != want {
		r.t.Errorf("the swap does not have %q", want)
	}
}

func TestConvoysLandInOrderAndKeepTheirTablesAnchor(t *testing.T) {
	r := inLane(t)
	r.relay(convoyOf(5, 2, r.write(scans, ofPeer)))
	r.expectVersions("")
	r.relay(convoyOf(5, 1, r.write(scans, ofPeer), r.write(scans, ofPeer)))
	r.expectVersions("2@10 1@10 ")
}

func TestAMissingConvoyHoldsUpTheNextOnlyForAWhile(t *testing.T) {
	r := inLane(t)
	r.relay(convoyOf(5, 2, r.write(scans, ofPeer)))
	if r.clock += convoyPatience; r.Next() != r.clock {
		t.Fatalf("it asks to be woken at %v", r.Next())
	}
	r.do(Wake{})
	r.expectVersions("1@0 ")
	r.relay(convoyOf(5, 1, r.write(scans, ofPeer), r.write(scans, ofPeer)), convoyOf(5, 3, r.write(scans, ofPeer)))
	r.expectVersions("1@20 2@0 ")
}

func TestAForwardThatOvertakesItsRelayWaitsForIt(t *testing.T) {
	r := inLane(t)
	e := r.write(scans, ofPeer, func(e *Entry) { e.Relayed = true })
	r.forward(e)
	r.expectVersions("")
	r.relay(convoyOf(5, 1, e))
	r.expectVersions("1@10 ")
}

func TestAnUploaderIsToldThatItsLaneHasEnded(t *testing.T) {
	r := inLane(t)
	r.relay(convoyOf(6, 1, r.write(scans, ofPeer)))
	r.expectVersions("1@10 ")
	r.relay(convoyOf(5, 1, r.write(scans, ofPeer)))
	r.expectVersions("1@0 ")
	if !slices.ContainsFunc(r.log, func(e Effect) bool { return is[Message](e) && e.(Message).Kind == LaneOver }) {
		t.Error("it is not")
	}
}

func TestAReplayStopsAtTheFirstConvoyThatCannotHaveBeenForeseen(t *testing.T) {
	r := newRig(t, Shared)
	a, b, c := r.write(scans), r.write(scans), r.write(scans)
	closed := convoyOf(5, 2, b)
	closed.Object = table.PackPrefixOf(0) + "a"
	late := convoyOf(5, 2, b)
	late.Object = table.PackPrefixOf(2) + "a"
	for name, second := range map[string]table.Convoy{
		"a gap":                   convoyOf(5, 4, b),
		"a former lane":           convoyOf(4, 2, b),
		"a forgotten alteration":  convoyOf(5, 2, r.write(scans, func(e *Entry) { e.Generation++ })),
		"a forgotten column":      convoyOf(5, 2, r.write(scans, func(e *Entry) { e.Fields = scansRoot.LastField + 1 })),
		"a closed epoch":          closed,
		"a write of too long ago": late,
	} {
		head := table.Record{Version: 1, Kind: table.Append, Change: table.Change{Kind: table.Append}}
		s := &table.Snapshot{ID: scans, Root: scansRoot, Head: head.Head(), Tail: []table.Record{head}}
		next := NextConvoys(&head, table.OpenEpochs, []table.Convoy{convoyOf(5, 3, c), second, convoyOf(5, 1, a), convoyOf(5, 1, a)})
		none := func(table.Root) (table.OlderNames, LookupFunc, error) { return noNames{}, nil, nil }
		if records, err := (Replay{Table: s, Convoys: next, Names: none}).Versions(); err != nil || len(records) != 1 || records[0].Record.Writes[0].Name != a.Write.Name {
			t.Errorf("before %s it makes %+v: %v", name, records, err)
		}
	}
}

func FuzzRelay(f *testing.F) {
	convoy := convoyOf(5, 2, sampleEntry(table.Attempt{Origin: 2, Serial: 1}))
	pbtest.Fuzz(f, (*Message).Proto, MessageFromProto,
		Message{From: 2, To: 1, Kind: Convoys, Relay: Relay{Convoys: []table.Convoy{convoy}, Patience: convoyPatience}},
		Message{From: 2, To: 1, Kind: Convoys, Relay: Relay{Convoys: []table.Convoy{convoy}, Durable: 1e15}},
		Message{From: 2, To: 1, Kind: Voided, Void: table.Void{Table: scans, Last: convoy.Cursor, Count: 2}},
		Message{From: 2, To: 1, Kind: LaneOver, Lane: convoy.Cursor.Lane},
		Message{From: 2, To: 1, Kind: Coming, Table: scans},
		Message{From: 2, To: 1, Kind: Results, Results: []Result{{Attempt: table.Attempt{Origin: 1, Serial: 1}, Outcome: Landed, Version: 2, Anchor: 10}}},
	)
}

func TestACopyInTooLateAPackHidesNoConvoyFromAReplay(t *testing.T) {
	inTime := convoyOf(1, 1, newRig(t, Shared).write(scans))
	late := inTime
	late.Object = table.PackPrefix + table.Position{Epoch: 2, Revision: 1}.String() + "-a"
	for _, copies := range [][]table.Convoy{{inTime, late}, {late, inTime}} {
		if next := NextConvoys(new(table.Record), 0, copies); len(next) != 1 || next[0].Object != inTime.Object {
			t.Errorf("a replay takes %+v", next)
		}
	}
}

func TestAnUploaderSendsItsLastConvoysToANewHolder(t *testing.T) {
	r := newRig(t, Shared)
	claim := func(by table.Incarnation, counter uint64) {
		r.do(Message{From: by, Kind: Claim, Ticket: table.Ticket{Counter: counter, Incarnation: by}})
	}
	claim(1, 5)
	r.do(Relay{Convoys: []table.Convoy{convoyOf(5, 1, r.write(scans))}})
	r.clock += relaysKept
	r.do(Relay{Convoys: []table.Convoy{convoyOf(5, 2, r.write(scans))}})
	r.clock, r.log = r.clock+time.Millisecond, nil
	claim(3, 6)
	var sent []string
	for _, e := range r.log {
		if m, ok := e.(Message); ok && m.Kind == Convoys {
			sent = append(sent, fmt.Sprintf("%d to %d", m.Relay.Convoys[0].Cursor.Convoy, m.To))
		}
	}
	if !slices.Equal(sent, []string{"2 to 3"}) {
		t.Errorf("it sends %q", sent)
	}
}

func TestAForeseenVersionIsMadeInNoEarlierEpochThanItsPack(t *testing.T) {
	r := inLane(t)
	c := convoyOf(5, 1, r.write(scans, ofPeer))
	c.Object, c.Entries[0] = table.PackPrefix+table.Position{Epoch: 9, Revision: 5}.String()+"-a", new(r.write(scans, ofPeer)).Describe(9)
	r.relay(c)
	if record := r.groups[0].flights[0].Versions[0].Record; record.Anchor == 0 || record.MadeIn != 9 {
		t.Errorf("it makes %+v", record)
	}
}
