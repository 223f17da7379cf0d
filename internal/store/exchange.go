package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"sync"
	"sync/atomic"
	"time"
)

// Hanging up on a late request would lose three things: its answer, which may still come before the retry's;
// its connection, which may be slow only to set up; and the knowledge of how slow the store is.
// So a bounded number of late requests linger, even after their callers have gone.

// A late request lingers in the first of these tiers that has room. The few long places find a very
// slow store. The short ones are soon free again after an outage has filled them all.
var lingerTiers = [...]struct {
	places int64
	lasts  time.Duration
}{{4, longestWait}, {8, 20 * time.Second}, {32, 6 * time.Second}}

const (
	// A request takes one more place for each placeWork, which stands for 4 MiB, and at most a whole tier.
	placeWork = time.Second
	// recheckEvery is how often a request that waits for a slow store sees whether that has become quick.
	recheckEvery = 500 * time.Millisecond
)

var errTimeout = errors.New("the store did not answer in time")

// exchange is one HTTP request, which runs in a goroutine of its own.
type exchange struct {
	began   time.Time
	work    atomic.Int64 // the time.Duration that its patience and its bytes, both ways, earn it
	pace    *pace
	gateway *gateway
	loan    *loan // nil if the body was copied
	hangUp  context.CancelFunc
	lingers bool

	awaitsTurn atomic.Bool // to dial, so it has nothing to linger for

	done   chan struct{} // is closed once the fields below are set
	header http.Header   // nil if the store did not answer
	body   []byte
	err    error
}

// attempts is the tries of one request.
type attempts struct {
	*S3
	request
	payloadHash string
	late        *exchange // an earlier one that lingers, or nil
	last        *gateway  // of the last attempt
	mayHedge    bool      // see Eager
	hedged      *exchange // the first, if another was sent before it had timed out
}

// next sends the request once more. It returns the first answer, to this attempt or to the late one.
func (a *attempts) next(ctx context.Context, fallenBack bool) ([]byte, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	if g, ok := ctx.Value(gatewayKey{}).(*gateway); ok {
		a.last = g
	} else {
		a.last = a.gateways.choose(a.last)
	}
	sent := a.send(ctx, a.last, fallenBack)
	answered, err := a.await(ctx, sent)
	lostTheRace := a.hedged != nil && answered == a.hedged
	if answered != sent && !lostTheRace && !sent.lingers && !errors.Is(err, context.Canceled) && !sent.awaitsTurn.Load() {
		a.linger(sent)
	}
	if sent.loan != nil {
		sent.loan.takeBack(sent.lingers)
	}
	if !sent.lingers {
		sent.hangUp()
	} else if a.late == nil {
		a.late = sent
	}
	if err != nil {
		return nil, err
	}
	if a.answer != nil {
		*a.answer = answered
	}
	if a.checked != nil && answered.header != nil {
		*a.checked = answered.header.Get(CheckedHeader)
	}
	if answered.err == nil && a.check != nil {
		return answered.body, a.check(answered.header, answered.body)
	}
	return answered.body, answered.err
}

func (a *attempts) await(ctx context.Context, sent *exchange) (*exchange, error) {
	timer := time.NewTimer(attemptTimeout)
	defer timer.Stop()
	var hedge <-chan time.Time
	if a.mayHedge {
		a.mayHedge, hedge = false, time.After(sent.pace.hedgeAfter(time.Duration(sent.work.Load())))
	}
	for {
		var lateDone chan struct{}
		if a.late != nil {
			lateDone = a.late.done
		}
		select {
		case <-sent.done:
			return sent, nil
		case <-lateDone:
			late := a.late
			if a.late = nil; late.isConclusive() {
				return late, nil
			}
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-hedge:
			if a.linger(sent); sent.lingers {
				a.hedged = sent
				return nil, errHedge
			}
		case <-timer.C:
			allowed := sent.pace.allowance(time.Duration(sent.work.Load()))
			if a.late != nil {
				allowed = max(allowed, a.lastWait)
			}
			left := allowed - time.Since(sent.began)
			if left <= 0 {
				return nil, errTimeout
			}
			timer.Reset(min(left, recheckEvery))
		}
	}
}

// endRace hangs up on a hedged attempt that has lost. Under SSE-KMS, a part that landed after all would change its ETag.
func (a *attempts) endRace() {
	if a.hedged != nil {
		a.hedged.hangUp()
	}
}

// isConclusive reports whether the store has given an answer that another attempt would not change.
func (e *exchange) isConclusive() bool {
	refused, ok := errors.AsType[*refusal](e.err)
	return e.err == nil || ok && !refused.passing()
}

func (a *attempts) send(ctx context.Context, g *gateway, fallenBack bool) *exchange {
	e := &exchange{began: time.Now(), pace: &a.readPace, gateway: g, done: make(chan struct{})}
	if a.changes() {
		e.pace = &a.changePace
	}
	e.work.Store(int64(a.patience + timeToMove(int64(len(a.body)))))
	ctx, e.hangUp = context.WithCancel(context.WithoutCancel(ctx))
	var body io.ReadCloser
	body, e.loan = lend(a.body)
	a.gateways.sent(g)
	go func() {
		defer close(e.done)
		e.body, e.err = a.roundTrip(ctx, e, body, fallenBack)
		if e.isConclusive() {
			a.learn(e, time.Since(e.began))
		}
		a.gateways.ended(g, e, ctx.Err() != nil)
	}()
	return e
}

func (a *attempts) roundTrip(ctx context.Context, e *exchange, body io.ReadCloser, fallenBack bool) ([]byte, error) {
	keys, err := a.credentials(ctx, fallenBack)
	if err != nil {
		return nil, fmt.Errorf("finding keys for the store: %w", err)
	}
	req, err := a.sign(ctx, a.request, a.payloadHash, keys)
	if err != nil {
		return nil, err
	}
	if req.Body = body; a.onRequest != nil {
		a.onRequest(a.countedAs(), len(a.body))
	}
	resp, err := e.transmit(req)
	if err != nil {
		return nil, err
	}
	defer resp.Body.Close()
	a.noteClock(resp)
	a.noteRoom(resp)
	a.versioning.note(resp)
	e.header = resp.Header
	if resp.StatusCode/100 != 2 {
		err := readRefusal(resp)
		err.keys = keys
		if region := resp.Header.Get("X-Amz-Bucket-Region"); region != a.region && resp.StatusCode <= http.StatusBadRequest {
			err.region = region
		}
		if err.Is(ErrFull) {
			a.fullAnswers.Add(1)
		}
		if isThrottled(err) && a.method == http.MethodPut && a.onThrottled != nil {
			a.onThrottled()
		} else if isThrottled(err) && a.method == http.MethodGet && a.onGetThrottled != nil {
			a.onGetThrottled()
		}
		return nil, err
	}
	if a.method == http.MethodHead {
		return []byte{}, nil
	}
	e.work.Add(int64(timeToMove(min(max(resp.ContentLength, 0), maxAnswer))))
	return readAnswer(resp)
}

// linger lets an exchange go on by itself, if there is room.
func (s *S3) linger(e *exchange) {
	for i, tier := range lingerTiers {
		places := min(1+e.work.Load()/int64(placeWork), tier.places)
		if s.lingering[i].Add(places) > tier.places {
			s.lingering[i].Add(-places)
			continue
		}
		e.lingers = true
		go func() {
			select {
			case <-e.done:
			case <-s.open.Done():
			case <-time.After(tier.lasts):
			}
			e.hangUp()
			s.lingering[i].Add(-places)
		}()
		return
	}
}

// lend returns a reader of body. net/http may go on reading a body after it has returned, and Put
// promises not to. A small body is copied, since net/http sends it with the headers only if it is
// a bytes.Reader. A large one goes behind a lock, as a loan that must be taken back.
func lend(body []byte) (io.ReadCloser, *loan) {
	switch {
	case len(body) == 0:
		return nil, nil
	case len(body) <= copyLimit:
		return io.NopCloser(bytes.NewReader(bytes.Clone(body))), nil
	}
	l := &loan{rest: body}
	return io.NopCloser(l), l
}

type loan struct {
	mu   sync.Mutex
	rest []byte
}

func (l *loan) Read(p []byte) (int, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.rest) == 0 {
		return 0, io.EOF
	}
	n := copy(p, l.rest)
	l.rest = l.rest[n:]
	return n, nil
}

func (l *loan) takeBack(leaveCopy bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if leaveCopy {
		l.rest = bytes.Clone(l.rest)
	} else {
		l.rest = nil
	}
}
