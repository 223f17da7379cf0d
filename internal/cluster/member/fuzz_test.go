package member

import (
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/format/pb/pbtest"
	"github.com/turntable-db/turntable/internal/table"
)

var (
	sampleView = View{
		ID: 4, Issued: 4,
		Members: []Member{
			{Incarnation: 1, Process: 1, Address: "a"}, {Incarnation: 2, Process: 2, Address: "b"},
			{Incarnation: 4, Process: 4, Address: "c"},
		},
		Departures: []Departure{{Incarnation: 3, Name: "node-3", Reason: Silent, By: "node-1", View: 4}},
	}
	sampleProbe = Probe{
		Pong: true, Process: 2, View: 4, Sent: TickInterval, Unheard: []table.Incarnation{4}, Stuck: true, CatalogSilence: time.Second,
		Pace: Pace{Peer: 1, Catalog: 2, Wrote: true, Lag: 3, Withheld: 4, Unread: 5, Writes: 6},
	}
)

func FuzzView(f *testing.F) { pbtest.Fuzz(f, (*View).Proto, ViewFromProto, sampleView) }

func FuzzProbe(f *testing.F) {
	applicant := Member{Name: "node-5", Process: 5, URL: "http://e", Address: "e", Kafka: "e:9092", Zone: "north", NewestFormat: 4}
	pbtest.Fuzz(f, (*Probe).Proto, ProbeFromProto, sampleProbe, Probe{Process: 5, View: 4, Application: &Application{Applicant: applicant, Sponsor: 1}})
}

func FuzzHeartbeatRecord(f *testing.F) {
	pbtest.Fuzz(f, (*HeartbeatRecord).Proto, HeartbeatRecordFromProto, HeartbeatRecord{Count: 9, Reach: 3},
		HeartbeatRecord{Count: 9, Reach: 3, NoStore: true, Misses: []NodeID{idOf("n2:7000")}},
		HeartbeatRecord{Count: 9, Address: "n1:7000", Hears: []NodeID{idOf("n2:7000"), idOf("n3:7000")}})
}

// No view and no probe that decodes, at whatever moments, may make the machine panic.
func FuzzMachine(f *testing.F) {
	next := sampleView.without(verdicts{2: Silent}, "node-1")
	f.Add(table.Marshal(next.Proto()), table.Marshal(sampleProbe.Proto()), []byte("0123450000000000000000400000000000540000000000000"))
	f.Fuzz(func(_ *testing.T, viewBytes, probeBytes, steps []byte) {
		view, viewErr := table.Unmarshal(viewBytes, ViewFromProto)
		probe, probeErr := table.Unmarshal(probeBytes, ProbeFromProto)
		if viewErr != nil || probeErr != nil {
			return
		}
		events := []Event{
			Tick{Awaited: probe.Unheard}, Received{"b", probe}, Received{"c", probe}, Refused{"c"},
			HeartbeatDone{Records: map[table.Incarnation]HeartbeatRecord{}}, ViewSeen{view}, Proposed{}, Leave{},
		}
		m := New(Member{Process: 1, Address: "a"}, 0)
		m.Step(0, ViewSeen{sampleView})
		for i, step := range steps {
			event := events[int(step)%len(events)]
			switch event.(type) { // The driver answers only what was asked.
			case HeartbeatDone:
				m.heartbeat()
			case Proposed:
				m.proposal = inFlight
			}
			m.Step(time.Duration(i+1)*TickInterval, event)
		}
	})
}
