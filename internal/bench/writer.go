package bench

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"math/rand/v2"
	"net"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/turntable-db/turntable/internal/bench/history"
	"github.com/turntable-db/turntable/internal/bench/load"
	"github.com/turntable-db/turntable/internal/sys/socket"
)

const (
	// attemptTimeout is how long a client waits for one node before it turns to another.
	attemptTimeout = 10 * time.Second
	// maxOpen bounds the writes that are due and not over. Beyond it a write fails unsent.
	maxOpen = 200_000
	// DefaultConnections bounds the connections for writes, over all nodes. When it is reached
	// the generator, not the cluster, is holding the load back, and the report says so.
	DefaultConnections = 16_000
	// quickRetries is how many nodes a write turns to before it starts to wait between attempts.
	quickRetries = 3
	retryGap     = 50 * time.Millisecond
	// One in abandonEvery refused writes is not retried in a fault run. Only then does a
	// refused attempt that lands late show for certain: a retry would hide it.
	abandonEvery = 8
)

// link is the way to one node. Writes use fasthttp, at half of net/http's CPU, because
// the generator shares its cores with the cluster that it measures.
type link struct {
	client *fasthttp.HostClient
	tables string // the URL that a table's name is added to
	slots  chan struct{}
	// restUntil is when the node's last Retry-After runs out, on the run's clock.
	restUntil atomic.Int64
}

func newLinks(c *cluster, connections int) []*link {
	socket.ReserveDescriptors()
	links := make([]*link, len(c.urls))
	for i, u := range c.urls {
		conns := max(connections/max(len(links), 3), 16)
		links[i] = &link{
			slots: make(chan struct{}, conns), tables: u.String() + "/v1/tables/",
			client: &fasthttp.HostClient{
				Addr: fasthttp.AddMissingPort(u.Host, u.Scheme == "https"), IsTLS: u.Scheme == "https",
				MaxConns: 2 * conns, MaxIdleConnDuration: 30 * time.Second, ConnPoolStrategy: fasthttp.LIFO,
				MaxIdemponentCallAttempts: 1, // every attempt must be in the record
				NoDefaultUserAgentHeader:  true, DisablePathNormalizing: true, WriteBufferSize: 8 << 10,
				DialTimeout: dial, TLSConfig: c.tls,
			},
		}
	}
	return links
}

var errNoConnection = errors.New("no connection")

func dial(address string, timeout time.Duration) (net.Conn, error) {
	conn, err := net.DialTimeout("tcp", address, timeout)
	if err != nil {
		return nil, errNoConnection
	}
	return socket.Quiet(conn), nil
}

// sendWrites starts each planned write when it is due, until loading ends, and returns
// how many that were. Their attempts go on until ctx ends.
func (r *run) sendWrites(ctx, loading context.Context) int {
	// A goroutine that has finished its write takes another, because a new one would have to grow its stack again.
	idle := make(chan int32)
	defer close(idle)
	for i := range r.plan.Writes {
		if !r.await(loading, r.plan.Writes[i].Due) {
			return i
		}
		if r.open.Load() >= maxOpen || r.plan.Writes[i].Spare {
			continue
		}
		r.open.Add(1)
		select {
		case idle <- int32(i):
		default:
			r.busy.Go(func() {
				for next, more := int32(i), true; more; next, more = <-idle {
					r.write(ctx, next)
					r.open.Add(-1)
				}
			})
		}
	}
	return len(r.plan.Writes)
}

// write is one depot seeing one write through.
func (r *run) write(ctx context.Context, i int32) {
	w := &r.plan.Writes[i]
	r.lateness[i] = r.now() - w.Due
	if w.Repeat == load.Racing {
		r.busy.Go(func() { r.attempt(i, r.otherNode(int(w.Node))) })
	}
	node := int(w.Node)
	for attempts := 1; ctx.Err() == nil; attempts++ {
		attempt, retryAfter := r.attempt(i, node)
		if attempt.Outcome.Acknowledged() {
			r.acknowledged(ctx, attempt)
			return
		}
		if r.drops(attempt) {
			return
		}
		// A 503 speaks for one node, so another is tried at once. A 429 may speak for all.
		var rest time.Duration
		if attempt.Status == http.StatusTooManyRequests || attempts >= quickRetries && !r.ranOutOfPatience(attempt) {
			rest = max(retryAfter, retryGap)
		}
		if r.now()+rest > w.Due+r.GiveUp {
			return
		}
		time.Sleep(rest)
		if r.kafka != nil && !r.kafka.awaitLead(ctx, i) {
			return
		}
		// A Kafka producer keeps to a node until that fails, or says that it is not the leader.
		if r.kafka == nil || attempt.Status == 0 || attempt.Status == http.StatusServiceUnavailable {
			node = r.otherNode(node)
		}
	}
}

func (r *run) patience() time.Duration { return cmp.Or(r.Impatience, attemptTimeout) }

func (r *run) ranOutOfPatience(attempt history.Attempt) bool {
	return r.Impatience > 0 && attempt.Answered-attempt.Sent >= r.Impatience
}

// drops reports whether a write is, by design, not retried after this attempt. A node that
// refuses without being a fault's victim still shows as a stall, through the other writes.
func (r *run) drops(attempt history.Attempt) bool {
	return r.Overload && (attempt.Status == http.StatusTooManyRequests || attempt.Outcome == history.NotSent) ||
		r.Faults != nil && r.kafka == nil && attempt.Outcome == history.Refused && attempt.Write%abandonEvery == 0
}

func (r *run) acknowledged(ctx context.Context, attempt history.Attempt) {
	w := &r.plan.Writes[attempt.Write]
	r.mu.Lock()
	r.recent.add(attempt.Answered - w.Due)
	if w.Table == 0 {
		r.hotWrites = append(r.hotWrites, hotWrite{attempt.Write, attempt.Version, attempt.Answered})
	}
	if int(w.Table) < r.retainedTables() {
		r.removals.written[w.Table] = append(r.removals.written[w.Table], attempt.Write)
	}
	r.mu.Unlock()
	if r.readBackEvery > 0 && attempt.Write%r.readBackEvery == 0 {
		r.probeReadBack(ctx, attempt)
	}
	if w.Repeat == load.Later {
		r.attempt(attempt.Write, r.otherNode(int(attempt.Node)))
	}
}

// otherNode picks a node at random, avoiding this one and those that asked for a rest.
func (r *run) otherNode(node int) int {
	other, now := node, int64(r.now())
	for range min(len(r.links)-1, 8) {
		other = (node + 1 + rand.IntN(len(r.links)-1)) % len(r.links)
		if r.links[other].restUntil.Load() <= now {
			break
		}
	}
	return other
}

// attempt sends a write to one node and records what came of it.
func (r *run) attempt(i int32, node int) (attempt history.Attempt, retryAfter time.Duration) {
	attempt = history.Attempt{Write: i, Node: int16(node), Sent: r.now(), Outcome: history.NotSent}
	l := r.links[node]
	if r.depots != nil {
		retryAfter = r.tryAsDepot(&attempt)
	} else if r.gateways != nil {
		retryAfter = r.tryByGateway(&attempt)
	} else if r.acquire(l) {
		if r.kafka != nil {
			r.kafka.exchange(&attempt)
		} else {
			retryAfter = r.exchange(l.tables, r.cluster.bearer, &attempt, func(request *fasthttp.Request, response *fasthttp.Response) error {
				return l.client.DoTimeout(request, response, r.patience())
			})
		}
		<-l.slots
	}
	attempt.Answered = r.now()
	if retryAfter > 0 {
		r.links[attempt.Node].restUntil.Store(int64(attempt.Answered + retryAfter))
	}
	r.mu.Lock()
	r.record.Attempts = append(r.record.Attempts, attempt)
	r.mu.Unlock()
	return attempt, retryAfter
}

func (r *run) acquire(l *link) bool {
	select {
	case l.slots <- struct{}{}: // the usual case, without the cost of a timer
		return true
	default:
	}
	if r.now() >= r.Warmup { // a fast load begins with a rush of new connections
		r.heldBack.Add(1)
	}
	if r.Overload {
		return false
	}
	select {
	case l.slots <- struct{}{}:
		return true
	case <-time.After(r.patience()):
		return false
	}
}

var bodies = sync.Pool{New: func() any { return new([]byte) }}

func (r *run) exchange(tables, bearer string, attempt *history.Attempt, send func(*fasthttp.Request, *fasthttp.Response) error) (retryAfter time.Duration) {
	w := &r.plan.Writes[attempt.Write]
	request, response, body := fasthttp.AcquireRequest(), fasthttp.AcquireResponse(), bodies.Get().(*[]byte)
	defer bodies.Put(body)
	defer fasthttp.ReleaseRequest(request)
	defer fasthttp.ReleaseResponse(response)

	address(request, tables+r.record.Tables[w.Table]+"/rows", bearer)
	if w.Sequence == 0 {
		request.Header.Set("Idempotency-Key", r.plan.Key(attempt.Write))
	} else {
		request.Header.Set("Turntable-Producer", r.plan.Producer(attempt.Write))
		request.Header.Set("Turntable-Sequence", strconv.Itoa(int(w.Sequence)))
	}
	*body = r.plan.AppendBody((*body)[:0], attempt.Write)
	request.SetBodyRaw(*body)

	if err := send(request, response); err != nil {
		if !errors.Is(err, errNoConnection) {
			attempt.Outcome = history.Unknown
		}
		return 0
	}
	return r.judge(attempt, response.StatusCode(), response.Body(), string(response.Header.Peek("Retry-After")))
}

func address(request *fasthttp.Request, url, bearer string) {
	request.SetRequestURI(url)
	request.Header.SetMethod(http.MethodPost)
	request.Header.SetContentType("application/x-ndjson")
	request.Header.Set("Authorization", bearer)
}

// judge records the answer to an attempt, and returns how long the node has asked to be left alone.
func (r *run) judge(attempt *history.Attempt, status int, answer []byte, retryAfter string) time.Duration {
	w := &r.plan.Writes[attempt.Write]
	if attempt.Status = int16(status); status == http.StatusOK {
		if version, ok := usualReceipt(answer, r.record.Tables[w.Table], w.Rows); ok {
			attempt.Outcome, attempt.Version = history.Landed, version
			return 0
		}
	} else {
		r.refused("write", string(answer))
	}
	seconds, err := strconv.Atoi(retryAfter)
	if !r.interpret(attempt, answer, err == nil) {
		r.findings.Add(history.Violationf(history.WrongAnswer, "%s answered write %s to %s with %d %s",
			r.record.Nodes[attempt.Node], r.plan.Key(attempt.Write), r.record.Tables[w.Table], status, answer))
	}
	return time.Duration(seconds) * time.Second
}

// usualReceipt recognises, byte for byte, how nodes spell the right answer to a new write.
// Anything else is left to interpret, whose JSON decoder costs as much as making the rows.
func usualReceipt(body []byte, table string, rows int32) (version uint64, ok bool) {
	var scratch [128]byte
	rest, ok := bytes.CutPrefix(body, append(append(append(scratch[:0], `{"table":"`...), table...), `","version":`...))
	if !ok {
		return 0, false
	}
	end := append(strconv.AppendInt(append(scratch[:0], `,"rows":`...), int64(rows), 10), `,"duplicate":false}`...)
	digits, ok := bytes.CutSuffix(bytes.TrimSuffix(rest, []byte("\n")), end)
	version, err := strconv.ParseUint(string(digits), 10, 64)
	return version, ok && err == nil && digits[0] != '0'
}

// interpret sets an attempt's outcome from its answer, and reports whether the API allows that
// answer to a correct request.
func (r *run) interpret(attempt *history.Attempt, body []byte, hasRetryAfter bool) bool {
	var answer struct {
		Table, Outcome string
		Version        uint64
		Rows           int32
		Duplicate      bool
	}
	attempt.Outcome = history.Unknown
	if json.Unmarshal(body, &answer) != nil {
		return false
	}
	if answer.Outcome == "not_written" {
		attempt.Outcome = history.Refused
	}
	switch attempt.Status {
	case http.StatusOK:
		if attempt.Version, attempt.Outcome = answer.Version, history.Landed; answer.Duplicate {
			attempt.Outcome = history.Duplicate
		}
		w := &r.plan.Writes[attempt.Write]
		return answer.Version > 0 && answer.Rows == w.Rows && answer.Table == r.record.Tables[w.Table]
	case http.StatusTooManyRequests, http.StatusServiceUnavailable:
		return attempt.Outcome == history.Refused && hasRetryAfter
	case http.StatusGatewayTimeout:
		return answer.Outcome == "unknown"
	}
	return false
}
