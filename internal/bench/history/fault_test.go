package history

import (
	"net/http"
	"slices"
	"testing"
	"time"
)

const (
	a = iota
	b
	c
)

// script builds a record of three nodes, one write at a time.
type script struct{ Record }

func (s *script) write(attempts ...Attempt) {
	for _, t := range attempts {
		t.Write = int32(len(s.Writes))
		s.Attempts = append(s.Attempts, t)
	}
	s.Writes = append(s.Writes, Write{Due: attempts[0].Sent})
}

func attempt(node int16, sent, answered int, status int16) Attempt {
	t := Attempt{Node: node, Sent: time.Duration(sent) * time.Second, Answered: time.Duration(answered) * time.Second, Status: status}
	switch status {
	case http.StatusOK:
		t.Outcome, t.Version = Landed, 1
	case http.StatusServiceUnavailable:
		t.Outcome = Refused
	}
	return t
}

func TestStalls(t *testing.T) {
	start := time.Now()
	for name, test := range map[string]struct {
		fault   Fault // from 10 s to 30 s
		writes  [][]Attempt
		longest float64
		broken  []Broken
	}{
		"a victim's own clients do not count": {
			Fault{Victims: []string{"a"}},
			[][]Attempt{{attempt(a, 11, 29, 0), attempt(b, 29, 30, 200)}, {attempt(b, 10, 13, 200)}}, 3000, nil,
		},
		"a write counts until it turns to a victim": {
			Fault{Victims: []string{"a"}},
			[][]Attempt{{attempt(b, 10, 12, 503), attempt(a, 12, 29, 0), attempt(c, 29, 30, 200)}}, 2000, nil,
		},
		"retries through healthy nodes add up": {
			Fault{Victims: []string{"a"}},
			[][]Attempt{{attempt(b, 10, 20, 0), attempt(c, 20, 26, 200)}}, 16000, []Broken{Stalled},
		},
		"healthy nodes refuse, and the retries go to a victim": {
			Fault{Victims: []string{"a"}},
			[][]Attempt{{attempt(b, 10, 11, 503), attempt(a, 11, 30, 0), attempt(c, 30, 31, 200)}, {attempt(b, 20, 21, 503)}, {attempt(b, 26, 27, 200)}},
			17000, []Broken{Stalled},
		},
		"a refusal just before a node becomes a victim does not last through the fault": {
			Fault{Victims: []string{"a"}},
			[][]Attempt{{attempt(a, 8, 9, 503), attempt(b, 9, 11, 200)}, {attempt(a, 12, 12, 503)}, {attempt(a, 31, 32, 200)}, {attempt(a, 46, 47, 200)}}, 3000, nil,
		},
		"an outage counts from its end": {
			Fault{Outage: true}, [][]Attempt{{attempt(b, 10, 20, 0), attempt(c, 20, 32, 200)}}, 2000, nil,
		},
		"the side that refuses is the victim": {
			Fault{Sides: [][]string{{"a"}, {"b"}}, CutOff: true},
			[][]Attempt{{attempt(a, 16, 17, 200)}, {attempt(b, 16, 16, 503), attempt(a, 25, 26, 200)}}, 1000, nil,
		},
		"both sides write": {
			Fault{Sides: [][]string{{"a"}, {"b"}}, CutOff: true},
			[][]Attempt{{attempt(a, 16, 17, 200)}, {attempt(b, 16, 17, 200)}}, 1000, []Broken{NotRefused},
		},
		"a node that is cut off hangs": {
			Fault{Victims: []string{"a"}, CutOff: true},
			[][]Attempt{{attempt(a, 16, 26, 0)}, {attempt(b, 16, 17, 200)}}, 1000, []Broken{NotRefused},
		},
		"nobody wrote": {Fault{Victims: []string{"a"}}, [][]Attempt{{attempt(b, 1, 2, 200)}}, 0, []Broken{Unproven}},
	} {
		t.Run(name, func(t *testing.T) {
			s := script{Record{Start: start, Nodes: []string{"a", "b", "c"}}}
			for _, attempts := range test.writes {
				s.write(attempts...)
			}
			test.fault.Start, test.fault.End = start.Add(10*time.Second), start.Add(30*time.Second)
			var findings Findings
			stall := s.Stalls([]Fault{test.fault}, &findings)[0]
			var broken []Broken
			for _, v := range findings.List() {
				broken = append(broken, v.Broken)
			}
			if stall.LongestMS != test.longest || !slices.Equal(broken, test.broken) {
				t.Errorf("got a stall of %v ms and %v, want %v ms and %v", stall.LongestMS, findings.List(), test.longest, test.broken)
			}
		})
	}
}

func TestAStallBelongsToTheFaultThatCausedIt(t *testing.T) {
	start := time.Now()
	s := script{Record{Start: start, Nodes: []string{"a", "b", "c"}}}
	s.write(attempt(c, 19, 35, 200))
	var findings Findings
	stalls := s.Stalls([]Fault{
		{Name: "first", Start: start, End: start.Add(10 * time.Second), Victims: []string{"a"}},
		{Name: "second", Start: start.Add(20 * time.Second), End: start.Add(40 * time.Second), Victims: []string{"b"}},
	}, &findings)
	if stalls[0].LongestMS != 1000 || stalls[1].LongestMS != 16000 || len(findings.List()) != 1 {
		t.Errorf("got %+v and %v", stalls, findings.List())
	}
}

func TestSlowWritesAndTheVictimsReactionAreMeasured(t *testing.T) {
	start := time.Now()
	s := script{Record{Start: start, Nodes: []string{"a", "b", "c"}}}
	quick := attempt(b, 12, 12, 200)
	quick.Answered += SlowWait
	for _, t := range []Attempt{
		attempt(b, 1, 3, 200), quick, attempt(b, 11, 12, 200), attempt(c, 11, 13, 200), // before the fault, and in it
		attempt(a, 5, 5, 503), attempt(a, 11, 14, 200), attempt(a, 16, 16, 503), attempt(a, 14, 14, 503), attempt(a, 31, 31, 503), attempt(a, 31, 32, 200),
	} {
		s.write(t)
	}
	got := s.Stalls([]Fault{{Start: start.Add(10 * time.Second), End: start.Add(30 * time.Second), Victims: []string{"a"}}}, new(Findings))[0]
	if got.Writes != 3 || got.SlowWrites != 2 || got.RefusedMS != 4000 || got.BackMS != 2000 {
		t.Errorf("got %+v", got)
	}
}

func TestAnOutageIsChargedToNoOtherFault(t *testing.T) {
	start := time.Now()
	at := func(s int) time.Time { return start.Add(time.Duration(s) * time.Second) }
	outage := Fault{Start: at(30), End: at(50), Outage: true}
	for name, test := range map[string]struct {
		from, to       int // of the other fault
		sent, answered int
		longest        float64
	}{
		"it follows the outage":                 {51, 60, 31, 53, 3000},
		"it follows, and stalls by itself":      {51, 70, 31, 66, 16000},
		"it lasts through the outage":           {10, 70, 28, 51, 2000},
		"it had stalled before the outage came": {10, 70, 14, 51, 16000},
	} {
		s := script{Record{Start: start, Nodes: []string{"a", "b", "c"}}}
		s.write(attempt(b, test.sent, test.answered, http.StatusOK))
		other := Fault{Start: at(test.from), End: at(test.to), Victims: []string{"a"}}
		if got := s.Stalls([]Fault{outage, other}, new(Findings))[1].LongestMS; got != test.longest {
			t.Errorf("%s: the longest delay is %v ms, want %v", name, got, test.longest)
		}
	}
}
