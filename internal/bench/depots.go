package bench

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/valyala/fasthttp"
	"golang.org/x/sync/errgroup"

	"github.com/turntable-db/turntable/internal/bench/history"
	"github.com/turntable-db/turntable/internal/bench/load"
)

// With load.Shape.OwnConnections the writers behave as real depots do. Each has a token that may only
// append, as its own producer, and one connection, which it keeps open and uses for one write at a time.

const (
	tokensAtOnce = 64
	// slowBodyTime is how long a slow depot takes to send each body, in slowBodyPieces.
	slowBodyTime, slowBodyPieces = time.Second, 4
	// reconnectWindow is for how long after connections break the other depots' waits are timed apart.
	reconnectWindow = 5 * time.Second
)

// depots is all of one run's depots.
type depots struct {
	byNumber []*depot // nil for those of other shards
	// tokenTime is how long it took to make their tokens.
	tokenTime time.Duration
	// over is set once a broken connection is no reason to reconnect.
	over         atomic.Bool
	reconnecting sync.WaitGroup
	starting     sync.RWMutex // keeps over from being set between its check and reconnecting.Go
}

type depot struct {
	name, bearer string
	tables       []string

	mu    sync.Mutex // held for a whole attempt
	node  int
	line  *line
	spare int32 // the write that it sends after reconnecting; from the second time on, that is a repeat
	// cutOff is when its connection broke, on the run's clock, or 0 if it has written since.
	cutOff time.Duration
	breaks []time.Duration
}

// makeDepots makes a token for each depot that the plan has.
func (r *run) makeDepots(ctx context.Context) error {
	r.depots = &depots{byNumber: make([]*depot, r.Shape.DepotCount()+r.Shape.Shards)}
	for i, w := range r.plan.Writes {
		if r.depots.byNumber[w.Depot] == nil {
			r.depots.byNumber[w.Depot] = &depot{name: r.plan.Producer(int32(i)), node: int(w.Node)}
		}
		d := r.depots.byNumber[w.Depot]
		if w.Spare {
			d.spare = int32(i)
		}
		if table := r.record.Tables[w.Table]; !slices.Contains(d.tables, table) {
			d.tables = append(d.tables, table)
		}
	}
	began := time.Now()
	err := r.eachDepot(ctx, func(ctx context.Context, d *depot, node int) error {
		body, _ := json.Marshal(map[string]any{"name": d.name, "right": "append", "tables": d.tables, "producer": d.name}) // only strings
		return r.cluster.call(ctx, node, http.MethodPost, "/v1/tokens", string(body), func(response *http.Response) error {
			var made struct{ Token string }
			err := json.NewDecoder(response.Body).Decode(&made)
			d.bearer = "Bearer " + made.Token
			return err
		})
	})
	r.depots.tokenTime = time.Since(began)
	r.progressf("made the depots' tokens in %.1f s", r.depots.tokenTime.Seconds())
	return err
}

// revokeTokens leaves the cluster with the tokens that it had.
func (r *run) revokeTokens(ctx context.Context) {
	if r.depots == nil {
		return
	}
	err := r.eachDepot(ctx, func(ctx context.Context, d *depot, node int) error {
		if d.bearer == "" {
			return nil
		}
		return r.cluster.call(ctx, node, http.MethodDelete, "/v1/tokens/"+d.name, "", discard)
	})
	if err != nil && ctx.Err() == nil {
		r.progressf("some of the depots' tokens are left, under names that start with depot-: %v", err)
	}
}

func (r *run) eachDepot(ctx context.Context, request func(ctx context.Context, d *depot, node int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(tokensAtOnce)
	for _, d := range r.depots.byNumber {
		if d != nil && ctx.Err() == nil {
			group.Go(func() error {
				return r.cluster.persist(ctx, attemptTimeout, func(ctx context.Context, node int) error { return request(ctx, d, node) })
			})
		}
	}
	return group.Wait()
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
	retryAfter = r.exchange(r.links[d.node].tables, d.bearer, attempt, func(request *fasthttp.Request, response *fasthttp.Response) (err error) {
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
	r.mu.Lock()
	defer r.mu.Unlock()
	r.timings = append(r.timings, timing{class: classBack, due: cutOff, wait: r.now() - cutOff, failed: failed})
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
	node := r.cluster.urls[d.node]
	var config *tls.Config
	if node.Scheme == "https" {
		// With no session cache, every connection costs a node a whole handshake.
		config = &tls.Config{RootCAs: r.cluster.tls.RootCAs, ServerName: node.Hostname(), MinVersion: tls.VersionTLS12}
	}
	return dialLine(r.links[d.node].client.Addr, config, r.patience(), func(broken *line) {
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
		attempt, retryAfter := r.attempt(d.spare, 0)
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

// historyKey returns a write's key as the history shows it.
func (r *run) historyKey(write int32) string {
	if r.depots != nil && r.plan.Writes[write].Sequence == 0 {
		return fmt.Sprint(r.plan.Producer(write), ":", r.plan.Key(write))
	}
	return r.plan.Key(write)
}
