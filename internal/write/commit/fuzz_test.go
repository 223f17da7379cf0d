package commit

import (
	"math"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/format/pb/pbtest"
	"github.com/turntable-db/turntable/internal/table"
)

func sampleEntry(a table.Attempt) Entry {
	return Entry{Table: scans, Write: table.Write{Name: a.Name(), Attempt: a}, Change: table.Change{Kind: table.Append}, Epoch: 1}
}

func sampleMessages() (samples []Message) {
	ours, theirs := table.Ticket{Counter: 1, Incarnation: 1}, table.Ticket{Counter: 2, Incarnation: 2}
	write, checkpoint, ordered := sampleEntry(table.Attempt{Origin: 2, Serial: 1}), sampleEntry(table.Attempt{Origin: 2, Serial: 2}),
		sampleEntry(table.Attempt{Origin: 2, Serial: 3})
	write.Write.File = table.File{Object: "packs/00000001/a", Offset: 3, Length: 4, Checksum: 5}
	checkpoint.Change = table.Change{Kind: table.Checkpoint, Manifest: "m"}
	ordered.Write.Name, ordered.ResumesBefore = table.StreamName("depot", 2), 1
	record := &table.Record{Version: 1, Kind: table.Append, Ticket: theirs, Writes: []table.Write{write.Write}, Change: write.Change}
	for _, m := range []Message{
		{Kind: Claim, Ticket: theirs},
		{Kind: Ack, Ticket: ours, Sequence: 1, Swap: &table.Swap{Ticket: theirs, Versions: []table.Version{{Table: scans, Record: record}}}},
		{Kind: Forward, Entries: []Entry{write, checkpoint, ordered}, HolderGone: true},
		{Kind: Results, Results: []Result{{Attempt: table.Attempt{Origin: 1, Serial: 1}, Outcome: Landed, Version: 1}}},
		{Kind: Backlog, Tables: []table.ID{scans}},
	} {
		m.From, m.To = 2, 1
		samples = append(samples, m)
	}
	return samples
}

func FuzzMessage(f *testing.F) {
	late := sampleEntry(table.Attempt{Origin: 2, Serial: 1})
	late.Began = 7
	searched := sampleEntry(table.Attempt{Origin: 2, Serial: 1})
	searched.ByConditions, searched.SearchedBelow, searched.Hold = true, 9, time.Second
	pbtest.Fuzz(f, (*Message).Proto, MessageFromProto, append(sampleMessages(),
		Message{From: 2, To: 1, Kind: Forward, Entries: []Entry{late}},
		Message{From: 2, To: 1, Kind: Forward, Entries: []Entry{searched}},
		Message{From: 2, To: 1, Kind: Results, Results: []Result{{Attempt: table.Attempt{Origin: 1, Serial: 1}, Outcome: Forgotten}}},
		Message{From: 2, To: 1, Kind: Claim, Ticket: table.Ticket{Counter: 2, Incarnation: 2}, LastSwap: 50},
	)...)
}

// No messages that decode, among whatever other events, may make the machine panic or hang.
func FuzzMachine(f *testing.F) {
	samples := sampleMessages()
	encoded := func(i int) []byte { return table.Marshal(samples[i].Proto()) }
	for i := range samples {
		f.Add(i%2 == 0, encoded(1), encoded(i), []byte("23012333343235333623"))
	}
	// A ticket that no other can follow once made a lone node claim for ever, within one step.
	samples[1].Swap.Versions[0].Record.Ticket.Counter = math.MaxUint64
	f.Add(true, encoded(1), encoded(1), []byte("2305333"))

	f.Fuzz(func(_ *testing.T, classic bool, first, second, steps []byte) {
		a, errA := table.Unmarshal(first, MessageFromProto)
		b, errB := table.Unmarshal(second, MessageFromProto)
		if errA != nil || errB != nil {
			return
		}
		m := New(Config{Self: 1, Mode: map[bool]Mode{true: Classic, false: Shared}[classic], TurnLength: time.Second})
		m.Step(Now{}, ViewChanged{ID: 1, Members: []table.Incarnation{1, 2}})
		a.From, b.From = 2, 2
		var replies []Event
		for i, step := range steps {
			event := []Event{
				a, b, Submit{[]Entry{sampleEntry(table.Attempt{Origin: 1, Serial: uint64(i)})}}, nil,
				Tick{}, ViewChanged{ID: 2, Members: []table.Incarnation{1}}, ViewChanged{ID: 3}, FitnessChanged{Unfit: []table.Incarnation{2}},
			}[step%8]
			if event == nil && len(replies) > 0 {
				event, replies = replies[0], replies[1:]
			}
			for _, effect := range m.Step(Now{Monotonic: time.Duration(i) * member.TickInterval}, event) {
				if reply := replyTo(effect); reply != nil {
					replies = append(replies, reply)
				}
			}
			m.Health()
		}
	})
}

type anyName struct{}

func (anyName) MayHold(table.Name) bool { return true }

func replyTo(effect Effect) Event {
	switch e := effect.(type) {
	case Load:
		loaded := Loaded{Load: e}
		for _, t := range e.Tables {
			loaded.Tables = append(loaded.Tables, table.Snapshot{ID: t.Table, Root: scansRoot, Epoch: 1})
		}
		return loaded
	case LoadNames:
		return NamesLoaded{Table: e.Table, Root: e.Root, Names: anyName{}}
	case Lookup:
		return LookedUp{Lookup: e}
	case TrialSwap:
		return TrialDone{TrialSwap: e}
	case Swap:
		return Swapped{Swap: e.Swap}
	}
	return nil
}
