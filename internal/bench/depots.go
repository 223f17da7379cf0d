package bench

import (
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/turntable-db/turntable/internal/bench/history"
	"github.com/turntable-db/turntable/internal/bench/load"
)

// With load.Shape.OwnConnections the writers behave as real depots do. Each has a token that may only
// append, as its own producer, and one connection, which it keeps open and uses for one write at a time.

const (
	// slowBodyTime is how long a slow depot takes to send each body, in slowBodyPieces.
	slowBodyTime, slowBodyPieces = time.Second, 4
	// reconnectWindow is for how long after connections break the other depots' waits are timed apart.
	reconnectWindow = 5 * time.Second
)

// depots is all of one run's depots.
type depots struct {
	byNumber []*depot // nil for those of other shards
	// over is set once a broken connection is no reason to reconnect.
	over         atomic.Bool
	reconnecting sync.WaitGroup
	starting     sync.RWMutex // keeps over from being set between its check and reconnecting.Go
}

type depot struct {
	mu    sync.Mutex // held for a whole attempt
	node  int
	line  *line
	spare int32 // the write that it sends after reconnecting; from the second time on, that is a repeat
	// cutOff is when its connection broke, on the run's clock, or 0 if it has written since.
	cutOff time.Duration
	breaks []time.Duration
}

func newDepots(plan *load.Plan, shape load.Shape) *depots {
	s := &depots{byNumber: make([]*depot, shape.DepotCount()+shape.Shards)}
	for i, w := range plan.Writes {
		if s.byNumber[w.Depot] == nil {
			s.byNumber[w.Depot] = &depot{node: int(w.Node)}
		}
		if w.Spare {
			s.byNumber[w.Depot].spare = int32(i)
		}
	}
	return s
}

// tryAsDepot sends a write on its depot's connection. The depot, not the caller, chooses the node:
// it keeps to one until that fails.
func (r *run) tryAsDepot(attempt *history.Attempt) (retryAfter time.Duration) {
	w := &r.plan.Writes[attempt.Write]
	d := r.depots.byNumber[w.Depot]
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.line != nil && d.line.broken.Load() {
		r.moveOn(d)
	}
	attempt.Node, attempt.Sent = int16(d.node), r.now()
	retryAfter = r.exchange(r.links[d.node].tables, attempt, func(request *fasthttp.Request, response *fasthttp.Response) (err error) {
		if d.line == nil {
			if d.line, err = r.connect(d); err != nil {
				return errNoConnection
			}
		}
		return d.line.exchange(request, response, w.Slow)
	})
	if attempt.Outcome.Acknowledged() {
		if d.cutOff != 0 {
			r.noteBack(d.cutOff, false)
		}
		d.cutOff = 0
	} else if attempt.Status != http.StatusTooManyRequests {
		r.moveOn(d)
	}
	return retryAfter
}

// noteBack records how long a depot took to write again, or that it gave up.
func (r *run) noteBack(cutOff time.Duration, failed bool) {
	r.keepTiming(classBack, timed{due: cutOff, wait: r.now() - cutOff, failed: failed})
}

// moveOn turns a depot to another node.
func (r *run) moveOn(d *depot) {
	if d.line != nil {
		if d.cutOff == 0 {
			d.cutOff = r.now()
			d.breaks = append(d.breaks, d.cutOff)
		}
		d.line.close()
	}
	d.line, d.node = nil, r.otherNode(d.node)
}

func (r *run) connect(d *depot) (*line, error) {
	return dialLine(r.links[d.node].pool, r.patience(), func(broken *line) {
		r.depots.starting.RLock()
		defer r.depots.starting.RUnlock()
		if !r.depots.over.Load() {
			r.depots.reconnecting.Go(func() { r.reconnect(d, broken) })
		}
	})
}

// reconnect is what a depot does when a node hangs up between its writes: it turns to another
// at once, and sends a write. So all of a dead node's depots arrive together.
func (r *run) reconnect(d *depot, broken *line) {
	d.mu.Lock()
	if d.line == broken {
		r.moveOn(d)
	}
	began := d.cutOff
	d.mu.Unlock()
	for attempts := 1; began != 0; attempts++ {
		attempt, retryAfter := r.attempt(d.spare, 0, r.now(), false)
		if attempt.Outcome.Acknowledged() {
			return
		}
		if r.now() > began+r.GiveUp || r.depots.over.Load() {
			r.noteBack(began, true)
			return
		}
		if attempt.Status == http.StatusTooManyRequests || attempts >= quickRetries {
			time.Sleep(max(retryAfter, retryGap))
		}
	}
}

// hangUp returns once no depot sends anything any more.
func (s *depots) hangUp() {
	if s == nil {
		return
	}
	s.starting.Lock()
	s.over.Store(true)
	s.starting.Unlock()
	s.reconnecting.Wait()
	for _, d := range s.byNumber {
		if d == nil {
			continue
		}
		if d.mu.Lock(); d.line != nil {
			d.line.close()
		}
		d.mu.Unlock()
	}
}

// dateSpares tells the record when the spare writes that were sent became due.
func (s *depots) dateSpares(record *history.Record) {
	if s == nil {
		return
	}
	for _, d := range s.byNumber {
		if d != nil && len(d.breaks) > 0 {
			record.Writes[d.spare].Due = d.breaks[0]
		}
	}
}

// bystanders returns a test for the writes that were due just after other depots lost their connections.
func (s *depots) bystanders() func(*load.Write) bool {
	if s == nil {
		return func(*load.Write) bool { return false }
	}
	var breaks []time.Duration
	for _, d := range s.byNumber {
		if d != nil {
			breaks = append(breaks, d.breaks...)
		}
	}
	slices.Sort(breaks)
	within := func(sorted []time.Duration, from, to time.Duration) bool {
		i, _ := slices.BinarySearch(sorted, from)
		return i < len(sorted) && sorted[i] <= to
	}
	return func(w *load.Write) bool {
		return within(breaks, w.Due-reconnectWindow, w.Due) && !within(s.byNumber[w.Depot].breaks, w.Due-reconnectWindow, w.Due+reconnectWindow)
	}
}
