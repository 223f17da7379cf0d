package rig

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/turntable-db/turntable/internal/bench/history"
	"github.com/turntable-db/turntable/internal/bench/spread"
)

// phase is how far a machine has come. It only rises.
type phase int

const (
	starting phase = iota
	ready          // Its part serves, or its generator could begin.
	quiet          // Its generator's writes are over.
	reported       // Its generator has read the tables back.
	over
	failed
)

// status is what a machine says of itself. Unless it says otherwise, times are on that machine's clock, which starts with the rig's process.
type status struct {
	Now     time.Duration `json:"now"`
	Phase   phase         `json:"phase"`
	Failure string        `json:"failure,omitempty"`
	// Descriptors is how many files and connections one of its processes may have open.
	Descriptors int `json:"descriptors"`
	// Start is when the warm-up begins. Only the first generator has it, once all machines are ready.
	Start time.Duration `json:"start,omitempty"`
	// EndBy, which counts from that start, is set by a generator that has seen the cluster collapse.
	EndBy  time.Duration `json:"end_by,omitempty"`
	Played []played      `json:"played,omitempty"`
	// Reads is what its node has lately asked of the store.
	Reads spread.Demand `json:"reads,omitempty"`
	// Troubles spoil the run. Notes don't.
	Troubles []history.Violation `json:"troubles,omitempty"`
	Notes    []string            `json:"notes,omitempty"`
}

// played is a machine's share of one fault. Start is noted before the fault strikes, and End, until then 0, as it is undone.
type played struct {
	Event     int           `json:"event"`
	Start     time.Duration `json:"start"`
	End       time.Duration `json:"end,omitempty"`
	Recovered bool          `json:"recovered,omitempty"`
}

// The documents that a machine serves.
const statusPath, samplesPath, reportPath = "status", "samples", "report"

// board has what this machine publishes. Others can only read it.
type board struct {
	clock func() time.Duration

	mu      sync.Mutex
	status  status
	samples []sample
	report  json.RawMessage
}

func (b *board) update(change func(*status)) {
	b.mu.Lock()
	defer b.mu.Unlock()
	change(&b.status)
}

func (b *board) reach(p phase) { b.update(func(s *status) { s.Phase = max(s.Phase, p) }) }

func (b *board) handler(plan string) http.Handler {
	mux := http.NewServeMux()
	for path, document := range map[string]any{statusPath: &b.status, samplesPath: &b.samples, reportPath: &b.report} {
		mux.HandleFunc("GET /"+plan+"/"+path, func(w http.ResponseWriter, _ *http.Request) {
			b.mu.Lock()
			b.status.Now = b.clock()
			text, _ := json.Marshal(document) // only numbers and strings
			b.mu.Unlock()
			_, _ = w.Write(text) // The reader asks again.
		})
	}
	return mux
}

const (
	askTimeout = 5 * time.Second
	// A machine is gone once it has not answered for goneAfter, or at first for joinWithin.
	goneAfter, joinWithin = 45 * time.Second, 10 * time.Minute
	// readings is how many of the last answers bound a clock's offset. Clocks drift apart, by up to driftMargin in that time.
	readings, driftMargin = 10, 2 * time.Millisecond
)

// bounds has the least and the most that a time may be.
type bounds struct{ least, most time.Duration }

// sighting is what this machine knows of another.
type sighting struct {
	Machine
	status
	// heard is when it last answered, or 0. Like the times in faults, it is on this machine's clock.
	heard time.Duration
	// faults has Played by event. Each surely began after its Start, and surely was undone before its End.
	faults  map[int]played
	offsets []bounds // of this machine's clock from the other's
}

// take notes an answer that was asked for and came at these times.
func (s *sighting) take(answer status, asked, came time.Duration) {
	s.status, s.heard = answer, came
	s.offsets = append(s.offsets[max(len(s.offsets)-readings+1, 0):], bounds{asked - answer.Now, came - answer.Now})
	for _, remote := range answer.Played {
		local, known := s.faults[remote.Event]
		if !known {
			local = played{Event: remote.Event, Start: s.local(remote.Start).least}
		}
		if local.Recovered = remote.Recovered; local.End == 0 && remote.End != 0 {
			local.End = s.local(remote.End).most
		}
		s.faults[remote.Event] = local
	}
}

// local returns when a recent time of the other machine's was on this one's clock. Each answer was made after it was asked for, and before it came.
func (s *sighting) local(remote time.Duration) bounds {
	offset := s.offsets[0]
	for _, o := range s.offsets {
		offset = bounds{max(offset.least, o.least), min(offset.most, o.most)}
	}
	return bounds{remote + offset.least - driftMargin, remote + offset.most + driftMargin}
}

func (b bounds) middle() time.Duration { return (b.least + b.most) / 2 }

func (s *sighting) isGone(now time.Duration) bool {
	if s.heard == 0 {
		return now > joinWithin
	}
	return now-s.heard > goneAfter
}

// lookout reads every machine's status, this one's too, again and again.
type lookout struct {
	plan   string
	clock  func() time.Duration
	gap    time.Duration
	client *http.Client

	mu  sync.Mutex
	all []*sighting
}

func newLookout(ctx context.Context, plan string, machines []Machine, clock func() time.Duration) *lookout {
	const leastGap, gapForEach = 200 * time.Millisecond, 30 * time.Millisecond
	l := &lookout{plan: plan, clock: clock, gap: max(leastGap, gapForEach*time.Duration(len(machines))), client: &http.Client{Transport: new(http.Transport)}}
	for _, m := range machines {
		s := &sighting{Machine: m, faults: map[int]played{}}
		l.all = append(l.all, s)
		go func() {
			for ; ctx.Err() == nil; time.Sleep(l.gap) {
				var answer status
				if asked := clock(); l.read(ctx, m, statusPath, askTimeout, &answer) == nil {
					came := clock()
					l.mu.Lock()
					s.take(answer, asked, came)
					l.mu.Unlock()
				}
			}
		}()
	}
	return l
}

func (l *lookout) read(ctx context.Context, m Machine, path string, limit time.Duration, into any) error {
	ctx, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+m.address(statusPort)+"/"+l.plan+"/"+path, nil)
	if err != nil {
		return err
	}
	response, err := l.client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	if err != nil {
		return err
	} else if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s answered %s, so it has another plan", m.Name, response.Status)
	}
	return json.Unmarshal(text, into)
}

// each calls look with every machine that has one of the roles, or with no roles every machine.
func (l *lookout) each(look func(*sighting), roles ...string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, s := range l.all {
		if len(roles) == 0 || slices.Contains(roles, s.Role) {
			look(s)
		}
	}
}

// haveReached reports whether each machine with one of the roles has reached a phase, or never will.
func (l *lookout) haveReached(p phase, roles ...string) bool {
	all, now := true, l.clock()
	l.each(func(s *sighting) { all = all && (s.Phase >= p || s.isGone(now)) }, roles...)
	return all
}

// failure returns why the run cannot begin, if some machine has failed or is gone.
func (l *lookout) failure() (err error) {
	now := l.clock()
	l.each(func(s *sighting) {
		switch {
		case s.Phase == failed && s.Failure != "":
			err = fmt.Errorf("%w: %s: %s", errElsewhere, s.Name, s.Failure)
		case err == nil && s.Phase == failed:
			err = fmt.Errorf("%w: see %s", errElsewhere, s.Name)
		case err == nil && s.isGone(now):
			err = fmt.Errorf("%s does not answer at %s", s.Name, s.address(statusPort))
		}
	})
	return err
}

// endBy returns the earliest end that a generator has asked for, or 0.
func (l *lookout) endBy() (end time.Duration) {
	l.each(func(s *sighting) {
		if s.EndBy != 0 && (end == 0 || s.EndBy < end) {
			end = s.EndBy
		}
	})
	return end
}

// await returns once done does.
func await(ctx context.Context, done func() bool) error {
	const gap = 20 * time.Millisecond
	for ; !done(); time.Sleep(gap) {
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
	}
	return nil
}
