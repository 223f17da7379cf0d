package httpapi

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"net/http"
	"runtime/debug"
	"strconv"
	"sync"
	"time"

	"github.com/turntable-db/turntable/internal/server/auth"
	"github.com/turntable-db/turntable/internal/sys/limit"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write/admission"
)

// This file serves POST /v1/writes. Each write of a bundle takes the steps in write.go, as if it had come alone.

const (
	// bundleBytes bounds what the bundles under way hold until they are answered: their bodies, and bundledCost
	// for each write. That is for its state and its answer, and for a goroutine if it has to wait.
	bundleBytes, bundledCost = 192 << 20, 8 << 10
	// A write that takes longer than this to be submitted, or to land, no longer holds up the next ones.
	slowSubmit, slowLanding = 2 * time.Millisecond, 200 * time.Millisecond
	// refusalWait keeps a client that retries at once from taking the CPU that it was refused.
	refusalWait = 400 * time.Millisecond
	// queueWait bounds the wait in a tableQueue, and leaves time to answer before a client gives up.
	queueWait = 5 * time.Second
)

var (
	errTooManyBundles = fmt.Errorf("%w: the requests under way have more writes than it has memory for", table.ErrBusy)
	errLongQueue      = fmt.Errorf("%w: it could not take on so many writes in time", table.ErrBusy)
	errPanicked       = fmt.Errorf("%w: the node has a bug, which its log shows", table.ErrOutcomeUnknown)
)

// bundled is one write of a bundle.
type bundled struct {
	incoming
	given givenName
	queue *tableQueue
	err   error
}

// tableQueue admits a bundle's writes to one table one at a time. A client that is paced then gets its whole allowance.
// If thousands waited for it side by side, most would run out of patience together.
type tableQueue struct {
	mu      sync.Mutex
	until   time.Time
	screen  func(limit.Client) error
	pay     func() error // for the whole bundle, once
	refusal error        // is for all that follow, since each would otherwise wait as long again to be told the same

	lastEntrance *entrance // is used only before any write starts
}

func (h *handler) writeBundle(w http.ResponseWriter, r *http.Request) error {
	if err := h.arrived(r); err != nil {
		return err
	}
	form, err := h.formOf(r)
	if mediaType := mediaTypeOf(r); mediaType != "" && mediaType != ndjsonType {
		return fmt.Errorf("%w: send Content-Type: %s", errMediaType, ndjsonType)
	} else if err != nil {
		return err
	}
	for _, header := range []string{"Idempotency-Key", "Turntable-Producer", seriesHeader, "Turntable-Sequence", generationHeader} {
		if r.Header[header] != nil { // If it were passed over, a repeat would land twice.
			return table.Invalidf("%s is for a single write: here each write's first line has its name and generation", header)
		}
	}
	var b body
	defer b.drop()
	sent, err := h.receiveBundle(w, r, &b, form.inflate)
	if err != nil {
		return err
	}
	form.inflate = nil
	sections, err := split(b.bytes)
	if err != nil {
		return err
	}
	hold := &limit.Hold{Client: clientOf(r)}
	if err := h.bundles.Resize(hold, memoryFor(int64(cap(b.bytes)))+int64(len(sections))*bundledCost); err != nil {
		b.drop()
		time.Sleep(refusalWait)
		return err
	}
	// The quota takes all of the writes or none. No one can tell each write's part of a compressed body.
	inflated := len(b.bytes)
	pay := sync.OnceValue(func() error { return h.pay(hold.Client.Token, sent, inflated) })
	answer := func() []byte {
		defer func() { _ = h.bundles.Resize(hold, 0) }() // which cannot fail
		defer b.drop()
		return h.answerBundle(r, h.landBundle(r, &form, sections, pay))
	}()
	w.Header().Set("Content-Type", ndjsonType)
	w.Header().Set("Content-Length", strconv.Itoa(len(answer)))
	_, _ = w.Write(answer) // a client that has gone will ask again
	return nil
}

// receiveBundle fills b with whole lines, and returns how many bytes were sent.
func (h *handler) receiveBundle(w http.ResponseWriter, r *http.Request, b *body, compression inflater) (sent int, _ error) {
	if err := h.Writes.Ready(); err != nil {
		return 0, err
	}
	whole := &admission.Write{Hold: limit.Hold{Client: clientOf(r)}}
	defer h.Account.Release(whole, false)
	if err := h.receive(w, r, b, h.MaxBody, func(size int64) error { return h.wouldAdmit(whole.Client, size) }); err != nil {
		return 0, err
	}
	sent = len(b.bytes)
	if err := h.charge(r.Context(), whole, b, compression); err != nil {
		return 0, err
	}
	if !bytes.HasSuffix(b.bytes, []byte("\n")) {
		b.bytes = append(b.bytes, '\n')
	}
	return sent, nil
}

// landBundle returns once each write has a receipt or an error.
func (h *handler) landBundle(r *http.Request, form *form, sections []section, pay func() error) []bundled {
	type nameInTable struct {
		table string
		name  table.Name
	}
	all, seen, token := make([]bundled, len(sections)), make(map[nameInTable]bool, len(sections)), bearer(r)
	// Of two writes with one name, the first is to land, and the second to be the repeat.
	var firsts, repeats []*bundled
	queues, until, screen := map[string]*tableQueue{}, time.Now().Add(queueWait), h.Account.Screener()
	overQuota, writing := h.takeQuota(token, 0), limit.Writes.With(r.Context())
	for i, s := range sections {
		limit.Yield(writing) // A few compressed bytes can bring thousands, and none has been screened yet.
		in := &all[i]
		in.form, in.body.bytes, in.charge.Client.Token = form, s.rows, token
		if in.err = in.address(s.heading); in.err != nil {
			continue
		}
		if in.queue = queues[in.charge.Client.Table]; in.queue == nil {
			in.queue = &tableQueue{until: until, screen: screen, pay: pay, refusal: overQuota}
			queues[in.charge.Client.Table] = in.queue
		}
		in.ctx = limit.WithRequest(r.Context(), in.charge.Client, nil)
		if key := (nameInTable{in.charge.Client.Table, in.name}); seen[key] {
			repeats = append(repeats, in)
		} else {
			firsts, seen[key] = append(firsts, in), in.name != table.Name{}
			in.entrance = in.queue.nextEntrance(in.generation)
		}
	}
	h.landTogether(connOf(r), firsts)
	h.landTogether(connOf(r), repeats)
	return all
}

// address gives a write the table, the name and the generation in its heading. It never waits, and leaves the token to start.
func (in *bundled) address(line []byte) error {
	heading, err := parseHeading(line)
	if err != nil {
		return err
	}
	tbl := table.CanonicalName(heading.Table)
	if err := table.CheckName(tbl); err != nil {
		return err
	}
	in.charge.Client.Table, in.generation, in.given = tbl, heading.Generation, heading.name()
	in.name, err = in.given.unscoped()
	return err
}

// start takes a write as far as handler.write does before it waits for the version.
func (h *handler) start(in *bundled) (err error) {
	client := in.charge.Client
	if err := h.Auth.Authorize(client.Token, auth.Append|auth.OwnRows, client.Table); err != nil {
		return err
	}
	if in.naming, err = h.scope(client.Token, in.given); err != nil {
		return err
	}
	if err := h.admitInTurn(in); err != nil {
		return err
	}
	return h.submit(&in.incoming)
}

func (h *handler) admitInTurn(in *bundled) error {
	q := in.queue
	q.mu.Lock()
	defer q.mu.Unlock()
	began := time.Now()
	if q.refusal != nil || began.After(q.until) {
		return cmp.Or(q.refusal, errLongQueue)
	}
	err := h.screen(in.charge.Client, q.screen)
	if err == nil {
		err = h.admit(&in.incoming)
	}
	if err == nil {
		err = q.pay()
	}
	if err != nil && time.Since(began) > slowSubmit {
		q.refusal = err
	}
	return err
}

// landTogether concludes the first writes while it submits the rest, since those may be waiting for their room. c may be nil.
func (h *handler) landTogether(c *conn, writes []*bundled) {
	if len(writes) == 0 {
		return
	}
	var running sync.WaitGroup
	defer running.Wait()
	started := make(chan *bundled, len(writes))
	running.Go(func() {
		oneByOne(len(writes), slowSubmit, func(i int) {
			in := writes[i]
			if c != nil {
				c.Pace()
			}
			in.err = h.guarded(func() error { return h.start(in) })
			in.entrance.pass()
			started <- in
		})
	})
	oneByOne(len(writes), slowLanding, func(int) {
		in := <-started
		conclude := func() { in.err = h.guarded(func() error { return h.conclude(&in.incoming) }) }
		switch {
		case in.err != nil:
			running.Go(func() { h.release(&in.incoming) })
		case in.outcome != nil && in.outcome.Wait():
			conclude()
		default:
			running.Go(conclude)
		}
	})
}

// guarded keeps one write's panic from ending the process, as the Server does for a request's own goroutine.
func (h *handler) guarded(step func() error) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			h.Log.Error("a write panicked", "cause", cause, "stack", string(debug.Stack()))
			err = errPanicked
		}
	}()
	return step()
}

// bundledProblem is the line of a write that has failed.
type bundledProblem struct {
	problem
	RetryAfter json.Number `json:"retry_after,omitempty"` // in place of the header
}

func (h *handler) answerBundle(r *http.Request, all []bundled) []byte {
	answer, writing := make([]byte, 0, 96*len(all)), limit.Writes.With(r.Context())
	for i := range all {
		in := &all[i]
		if in.err == nil {
			answer = in.appendReceipt(append(answer, `{"status":200,`...))
			continue
		}
		limit.Yield(writing)
		p := bundledProblem{problem: h.count(r, in.err).problem(in.err)}
		if p.Outcome = "unknown"; p.Status != http.StatusGatewayTimeout {
			p.Outcome = notWritten
			h.Refusals.Refused(in.charge.Client, p.Code, in.err)
		}
		if p.Status == http.StatusTooManyRequests || p.Status == http.StatusServiceUnavailable {
			p.RetryAfter = json.Number(retryAfter(in.err))
		}
		line, _ := json.Marshal(p) // only strings and numbers
		answer = append(append(answer, line...), '\n')
	}
	return answer
}
