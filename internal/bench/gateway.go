package bench

import (
	"bytes"
	"encoding/json"
	"errors"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/turntable-db/turntable/internal/bench/history"
)

// A gateway sends what it has gathered after gatewayLinger, which counts toward the writes' waits. After gatewayRows it begins another request.
const gatewayLinger, gatewayRows = 5 * time.Millisecond, 5000

// gateway gathers the attempts for one node, and sends them with POST /v1/writes. Each is recorded and checked by itself.
type gateway struct {
	mu      sync.Mutex
	filling *bundle
}

// bundle is the attempts of one request.
type bundle struct {
	attempts   []*history.Attempt
	retryAfter []time.Duration
	rows       int32
	answered   chan struct{}
}

func (r *run) tryByGateway(attempt *history.Attempt) (retryAfter time.Duration) {
	g := &r.gateways[attempt.Node]
	g.mu.Lock()
	b := g.filling
	if b == nil || b.rows >= gatewayRows {
		b = &bundle{answered: make(chan struct{})}
		g.filling = b
		time.AfterFunc(gatewayLinger, func() {
			defer close(b.answered)
			if g.mu.Lock(); g.filling == b {
				g.filling = nil
			}
			g.mu.Unlock()
			r.sendBundle(r.links[attempt.Node], b)
		})
	}
	i := len(b.attempts)
	b.attempts, b.retryAfter, b.rows = append(b.attempts, attempt), append(b.retryAfter, 0), b.rows+r.plan.Writes[attempt.Write].Rows
	g.mu.Unlock()
	<-b.answered
	return b.retryAfter[i]
}

func (r *run) sendBundle(l *link, b *bundle) {
	if !l.tryAcquire() {
		if r.holdBack(); r.Overload || !l.acquire(r.patience()) {
			return
		}
	}
	defer l.release()
	request, response, body := fasthttp.AcquireRequest(), fasthttp.AcquireResponse(), bodies.Get().(*[]byte)
	defer bodies.Put(body)
	defer fasthttp.ReleaseRequest(request)
	defer fasthttp.ReleaseResponse(response)
	*body = (*body)[:0]
	for _, attempt := range b.attempts {
		*body = r.plan.AppendBody(r.appendHeading(*body, attempt.Write), attempt.Write)
	}
	address(request, r.cluster.urls[b.attempts[0].Node].String()+"/v1/writes", []byte(r.cluster.bearer))
	request.SetBodyRaw(*body)
	err := l.pool.do(request, response, r.patience(), false)
	if errors.Is(err, errNoConnection) {
		return
	}
	lines := slices.Collect(bytes.Lines(response.Body()))
	for i, attempt := range b.attempts {
		switch attempt.Outcome = history.Unknown; {
		case err != nil:
		case response.StatusCode() != http.StatusOK:
			b.retryAfter[i] = r.judge(attempt, response.StatusCode(), response.Body(), string(response.Header.Peek("Retry-After")))
		case len(lines) != len(b.attempts):
			r.findings.Add(history.Violationf(history.WrongAnswer, "%s answered %d writes with %d lines", r.record.Nodes[attempt.Node], len(b.attempts), len(lines)))
		default:
			b.retryAfter[i] = r.judgeLine(attempt, lines[i])
		}
	}
}

// appendHeading needs no escapes, since the plan's names have only letters, digits and dashes.
func (r *run) appendHeading(b []byte, write int32) []byte {
	w := &r.plan.Writes[write]
	b = append(append(b, `{"_turntable_write":{"table":"`...), r.record.Tables[w.Table]...)
	if w.Sequence == 0 {
		return append(append(append(b, `","key":"`...), r.plan.Key(write)...), "\"}}\n"...)
	}
	b = append(append(b, `","producer":"`...), r.plan.Producer(write)...)
	return append(strconv.AppendInt(append(b, `","sequence":`...), int64(w.Sequence), 10), "}}\n"...)
}

func (r *run) judgeLine(attempt *history.Attempt, line []byte) (retryAfter time.Duration) {
	if receipt, ok := bytes.CutPrefix(line, []byte(`{"status":200,`)); ok {
		return r.judge(attempt, http.StatusOK, append([]byte("{"), receipt...), "")
	}
	var answer struct {
		Status     int
		RetryAfter json.Number `json:"retry_after"`
	}
	_ = json.Unmarshal(line, &answer) // judge finds the same fault
	return r.judge(attempt, answer.Status, line, answer.RetryAfter.String())
}
