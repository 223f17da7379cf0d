package history

import (
	"cmp"
	"net/http"
	"slices"
	"time"
)

// The limits that promise 4 sets.
const (
	// StallLimit bounds the delay of other writers, and the time to recover once a fault ends.
	StallLimit = 15 * time.Second
	// RefusalLimit is how soon a node that is cut off from its peers refuses writes.
	RefusalLimit = 5 * time.Second
)

// SlowWait is the wait above which a write counts as having been held up by a fault.
const SlowWait = 250 * time.Millisecond

// Fault is something that was done to the cluster during a run. Whoever injects faults
// from outside writes these to a file, one a line.
type Fault struct {
	Name  string    `json:"name"`
	Start time.Time `json:"start"`
	End   time.Time `json:"end"` // when it was undone
	// Victims are the nodes whose own clients may suffer. Everyone else is an "other writer".
	Victims []string `json:"victims,omitempty"`
	// Sides, in place of Victims, are two groups of which the cluster may keep either.
	// The one that acknowledged the smaller share of its writes counts as the victims.
	Sides [][]string `json:"sides,omitempty"`
	// CutOff tells that the victims ran, but could not reach most of their peers.
	CutOff bool `json:"cut_off,omitempty"`
	// Outage tells that the catalog or the store was down, so stalls count from End.
	Outage bool `json:"outage,omitempty"`
}

// Stall is what a fault did to other writers. Its Victims are always filled in.
type Stall struct {
	Fault
	// LongestMS is the longest that a write waited without any of its attempts going to a
	// victim, or that another node refused writes, during the fault or the recovery from it.
	LongestMS float64 `json:"longest_ms"`
	Writes    int     `json:"writes"` // how many such writes there were
	// SlowWrites is how many of them waited longer than SlowWait.
	SlowWrites int `json:"slow_writes"`
	// RefusedMS is how long after the start a victim first answered 503, and BackMS how long after
	// the end one first acknowledged a write. Each is 0 if none did.
	RefusedMS float64 `json:"victim_refused_ms,omitempty"`
	BackMS    float64 `json:"victim_back_ms,omitempty"`
}

// span is a fault on the record's clock.
type span struct {
	start, end time.Duration
	until      time.Duration // when the cluster must have recovered, or next, if that is sooner
	next       time.Duration // the start of the next fault, or never
	victim     []bool        // by node
	outage     bool
}

// Stalls measures each fault, and reports to findings where promise 4 was broken.
func (r *Record) Stalls(faults []Fault, findings *Findings) []Stall {
	stalls, spans := make([]Stall, len(faults)), make([]span, len(faults))
	for i, f := range faults {
		s := span{start: f.Start.Sub(r.Start), end: f.End.Sub(r.Start), next: never, outage: f.Outage}
		for _, next := range faults {
			if next.Start.After(f.End) {
				s.next = min(s.next, next.Start.Sub(r.Start))
			}
		}
		s.until = min(s.end+StallLimit, s.next)
		if len(f.Sides) == 2 {
			f.Victims = f.Sides[0]
			if r.answers(s, f.Sides[1]).share() < r.answers(s, f.Sides[0]).share() {
				f.Victims = f.Sides[1]
			}
		}
		s.victim = r.among(f.Victims)
		stalls[i].Fault, spans[i] = f, s
	}
	waits, refusals := r.waitsOfOthers(spans), r.refusalsOfOthers(spans)
	for i, s := range spans {
		stall := &stalls[i]
		var longest time.Duration
		longest, stall.Writes, stall.SlowWrites = s.longest(waits, spans)
		refusal, _, _ := s.longest(refusals, spans)
		longest = max(longest, refusal)
		refused, back := r.reactionOfVictims(s)
		stall.LongestMS, stall.RefusedMS, stall.BackMS = milliseconds(longest), milliseconds(refused), milliseconds(back)
		if longest > StallLimit {
			findings.Add(Violationf(Stalled, "%s of %v held a write through other nodes for %v", stall.Name, stall.Victims, longest))
		}
		if stall.Writes == 0 {
			findings.Add(Violationf(Unproven, "no other node was written through during %s", stall.Name))
		}
		if stall.CutOff {
			r.checkRefusals(stall.Fault, s, findings)
		}
	}
	return stalls
}

func milliseconds(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }

func (r *Record) reactionOfVictims(s span) (refused, back time.Duration) {
	earlier := func(first *time.Duration, d time.Duration) { *first = min(cmp.Or(*first, d), d) }
	for _, t := range r.Attempts {
		switch {
		case !s.victim[t.Node] || t.Answered <= s.start || t.Answered > s.until:
		case t.Answered <= s.end && t.Status == http.StatusServiceUnavailable:
			earlier(&refused, t.Answered-s.start)
		case t.Sent >= s.end && t.Outcome.Acknowledged():
			earlier(&back, t.Answered-s.end)
		}
	}
	return refused, back
}

func (r *Record) among(names []string) []bool {
	in := make([]bool, len(r.Nodes))
	for i, name := range r.Nodes {
		in[i] = slices.Contains(names, name)
	}
	return in
}

// delay is a time during which a writer was kept waiting.
type delay struct{ from, to time.Duration }

// longest returns the longest of the delays that overlap the span, how many do, and how many are slow.
func (s span) longest(delays []delay, all []span) (longest time.Duration, count, slow int) {
	for _, d := range delays {
		if d.to > s.start && d.from < s.until {
			// A delay that runs into the next fault counts in full for that one.
			waited := s.blamedFor(delay{d.from, min(d.to, s.next)}, all)
			longest, count = max(longest, waited), count+1
			if waited > SlowWait {
				slow++
			}
		}
	}
	return longest, count, slow
}

// blamedFor returns the longest part of a delay that meets the span and has no outage in it. No write
// can land during an outage, whatever other fault there is, and the time to recover counts from its end.
func (s span) blamedFor(d delay, all []span) time.Duration {
	if d.to <= s.start || d.to <= d.from || s.outage && d.to <= s.end {
		return 0
	}
	for _, o := range all {
		if o.outage && o.start < d.to && o.end > d.from {
			return max(s.blamedFor(delay{d.from, o.start}, all), s.blamedFor(delay{o.end, d.to}, all))
		}
	}
	return d.to - d.from
}

// victimSpan returns the fault, if any, whose victim an attempt went to.
func victimSpan(t Attempt, spans []span) (*span, bool) {
	for i := range spans {
		if s := &spans[i]; s.victim[t.Node] && t.Answered > s.start && t.Sent < s.until {
			return s, true
		}
	}
	return nil, false
}

// waitsOfOthers has, for each write that did not begin with a victim, the time until it
// ended or turned to one.
func (r *Record) waitsOfOthers(spans []span) (waits []delay) {
	fates, begins := r.Fates(), slices.Repeat([]time.Duration{never}, len(r.Writes))
	for _, t := range r.Attempts {
		begins[t.Write] = min(begins[t.Write], t.Sent)
	}
	for _, t := range r.Attempts {
		if _, toVictim := victimSpan(t, spans); toVictim {
			fates[t.Write].Ended = min(fates[t.Write].Ended, t.Sent)
		}
	}
	waits = make([]delay, 0, len(fates))
	for w, f := range fates {
		if f.Ended > begins[w] {
			waits = append(waits, delay{r.Writes[w].Due, f.Ended})
		}
	}
	return waits
}

// refusalsOfOthers has each time from a healthy node's failing an attempt to its acknowledging
// a later one: what a client that knows only that node would wait. Waits alone would miss
// it, since a refused write soon turns to a victim if there are many.
func (r *Record) refusalsOfOthers(spans []span) (refusals []delay) {
	failing := make([]*delay, len(r.Nodes))
	byAnswer := slices.Clone(r.Attempts)
	slices.SortFunc(byAnswer, func(a, b Attempt) int { return cmp.Compare(a.Answered, b.Answered) })
	for _, t := range byAnswer {
		d := failing[t.Node]
		fault, toVictim := victimSpan(t, spans)
		switch acknowledged := t.Outcome.Acknowledged(); {
		case toVictim && d != nil && d.from < fault.start: // It was a healthy node only until then.
			refusals, failing[t.Node] = append(refusals, delay{d.from, fault.start}), nil
		case toVictim || acknowledged && (d == nil || t.Sent < d.from):
		case acknowledged:
			refusals, failing[t.Node] = append(refusals, delay{d.from, t.Answered}), nil
		case d == nil:
			failing[t.Node] = &delay{t.Sent, t.Answered}
		default:
			d.to = t.Answered
		}
	}
	for _, d := range failing {
		if d != nil {
			refusals = append(refusals, *d)
		}
	}
	return refusals
}

// answers is how some nodes answered the attempts sent once they had had time to notice a fault.
type answers struct {
	refused, acknowledged int
	other                 []Attempt // neither of 503 nor unsent
}

func (a answers) share() float64 {
	return float64(a.acknowledged) / float64(a.refused+len(a.other)+1)
}

func (r *Record) answers(s span, nodes []string) (a answers) {
	in := r.among(nodes)
	for _, t := range r.Attempts {
		// A refusal is at once. An attempt sent just before the end may rightly see the cluster healed.
		if !in[t.Node] || t.Sent < s.start+RefusalLimit || t.Sent > s.end-time.Second || t.Outcome == NotSent {
			continue
		}
		if t.Status == http.StatusServiceUnavailable {
			a.refused++
			continue
		}
		if a.other = append(a.other, t); t.Outcome.Acknowledged() {
			a.acknowledged++
		}
	}
	return a
}

func (r *Record) checkRefusals(f Fault, s span, findings *Findings) {
	a := r.answers(s, f.Victims)
	for _, t := range a.other {
		findings.Add(Violationf(NotRefused, "%v into %s, %s was sent a write and answered with status %d after %v",
			t.Sent-s.start, f.Name, r.Nodes[t.Node], t.Status, t.Answered-t.Sent))
	}
	if a.refused+len(a.other) == 0 && s.end-s.start > 2*RefusalLimit {
		findings.Add(Violationf(Unproven, "no write was sent to the nodes that %s cut off", f.Name))
	}
}
