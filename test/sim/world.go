// Package sim runs the state machines that ship, many nodes of them
// in one goroutine under virtual time, against a model of the network, the catalog and the
// store. It watches the five promises after every step, then heals every fault and
// demands progress.
//
// A run is a script (see script.go) and a seed. The seed decides every delay and every
// coin, so the pair replays exactly. Scripts are either written by hand, in testdata/, or
// drawn from the seed (random.go); a drawn one that fails can be saved there as it is.
package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write/commit"
)

// Options is all that a run depends on besides its script.
type Options struct {
	Seed  uint64
	Mode  commit.Mode
	Trace io.Writer // if not nil, gets a line for every step but ticks and heartbeats
	Bug   Bug       // planted to test the checks
	// Slack keeps the model's checkpoints and its clients' retries as slow after the script as
	// during it. The time for which they then hold up a write is not held against the cluster.
	Slack bool
	// Restarts has the store restart on a snapshot about once a second, until the script is over.
	Restarts bool
}

// Result is what a run did.
type Result struct {
	Counts Counts  // since the script's last reset
	Phases []Phase // one for each reset
	// Fingerprint sums up the time and order of all steps and the tables' final contents.
	Fingerprint uint64
}

// Phase is what happened between two resets.
type Phase struct {
	Counts  Counts
	Waits   []time.Duration // of each acknowledged attempt
	Uploads []time.Duration // how long each attempt took until its rows were durable
	End     time.Duration
}

// Run plays a script, heals all faults and checks that the cluster recovers.
// The error is a *Violation, unless the script is at fault.
func Run(script string, o Options) (result Result, err error) {
	w := newWorld(o)
	defer func() {
		result = Result{Counts: w.counts, Phases: w.stage.phases, Fingerprint: w.fingerprint}
		// A violation is found deep inside some step, and nothing after it is of interest.
		switch stop := recover().(type) {
		case nil:
		case *Violation:
			err = stop
		case scriptError:
			err = stop
		case string: // a machine's own assertion
			err = &Violation{Rule: Protocol, At: w.now, Detail: stop}
		default:
			panic(fmt.Sprintf("seed %d, %s, at %v: %v", o.Seed, o.Mode, w.now, stop))
		}
	}()
	w.play(script)
	w.finish()
	return result, nil
}

type world struct {
	Options
	rand        *rand.Rand
	now         time.Duration
	agenda      agenda
	fingerprint uint64
	counts      Counts

	groupCount int
	// New hosts go to so many zones in turn, zoneRun of them to each.
	zones, zoneRun int
	turnLength     time.Duration
	maxTail        commit.TailSize
	swapBytes      int
	lineWait       time.Duration // the most that an event waits in the slower of a node's two lines
	pipelineFrom   int
	budget         float64
	budgetGiven    bool

	hosts   []*host
	network network
	catalog catalog
	store   store
	clients clients
	watch   watch
	stage   stage
	demand  demand
	stamps  stamps

	restarts restarts

	lastReplays []*replayed // those of the effects that are being carried out
}

func newWorld(o Options) *world {
	w := &world{Options: o, groupCount: table.DefaultGroups, rand: rand.New(rand.NewPCG(o.Seed, 0))}
	w.turnLength = commit.DefaultTurnLength >> w.rand.IntN(7) // short ones renew often enough to meet faults
	w.network = network{world: w, blocked: map[link]time.Duration{}, latency: w.between(100*time.Microsecond, 2*time.Millisecond)}
	w.catalog, w.stamps.ofTable = newCatalog(w), map[table.ID][]int64{}
	w.stamps.revision, w.stamps.durable = 1, 1
	w.store = store{world: w, objects: map[string]*object{}, latency: w.between(time.Millisecond, 40*time.Millisecond)}
	w.clients.world, w.watch.world, w.demand.world = w, w, w
	w.clients.attempts, w.maxTail = map[table.Attempt]*attempt{}, commit.DefaultMaxTail
	w.after(member.TickInterval, w.watch.patrol)
	if o.Restarts {
		w.restarts.looks = map[*table.Swap]look{}
		w.after(time.Second, w.restartStore)
	}
	return w
}

func (w *world) after(d time.Duration, step func()) { w.agenda.push(w.now+d, step) }

// runUntil takes steps until done is true, or for at most limit. It reports which.
func (w *world) runUntil(limit time.Duration, done func() bool) bool {
	end := w.now + limit
	for done == nil || !done() {
		if w.agenda.heap[0].at > end { // never empty: the patrol is always on it
			w.now = end
			return false
		}
		next := w.agenda.pop()
		w.now = next.at
		w.mix(uint64(next.at) ^ next.order)
		next.step()
	}
	return true
}

func (w *world) mix(v uint64) { w.fingerprint = (w.fingerprint ^ v) * 0x100000001b3 }

func (w *world) chance(p float64) bool { return p > 0 && w.rand.Float64() < p }

func (w *world) between(least, most time.Duration) time.Duration {
	return least + time.Duration(w.rand.Int64N(int64(most-least)+1))
}

// around is a delay with the given mean, which differs enough to reorder close messages.
func (w *world) around(d time.Duration) time.Duration { return w.between(d/2, d*3/2) }

func (w *world) tracef(format string, args ...any) {
	if w.Trace != nil {
		_, _ = fmt.Fprintf(w.Trace, "%11.6f %s\n", w.now.Seconds(), fmt.Sprintf(format, args...))
	}
}

// agenda is the steps still to take, by time and then in the order that they were added.
// It is not container/heap, whose boxing would be a good part of a run's cost.
type agenda struct {
	heap  []appointment
	added uint64
}

type appointment struct {
	at    time.Duration
	order uint64
	step  func()
}

func (a *appointment) before(b *appointment) bool {
	return a.at < b.at || a.at == b.at && a.order < b.order
}

func (a *agenda) push(at time.Duration, step func()) {
	a.added++
	a.heap = append(a.heap, appointment{at, a.added, step})
	for h, i := a.heap, len(a.heap)-1; i > 0 && h[i].before(&h[(i-1)/2]); i = (i - 1) / 2 {
		h[i], h[(i-1)/2] = h[(i-1)/2], h[i]
	}
}

func (a *agenda) pop() appointment {
	first, last := a.heap[0], len(a.heap)-1
	a.heap[0] = a.heap[last]
	a.heap = a.heap[:last]
	for h, i, child := a.heap, 0, 1; child < last; i, child = child, 2*child+1 {
		if child+1 < last && h[child+1].before(&h[child]) {
			child++
		}
		if !h[child].before(&h[i]) {
			break
		}
		h[i], h[child] = h[child], h[i]
	}
	return first
}
