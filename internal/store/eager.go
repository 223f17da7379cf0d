package store

import (
	"context"
	"errors"
	"net/http"
	"time"
)

// An eager request is sent again after one part in hedgeShareOfAllowance of an attempt's time. On a store that
// is quick, that is half a second, and a sixteenth more for each MiB.
const hedgeShareOfAllowance = 4

// errHedge ends the wait for an attempt that is not yet late enough to count as timed out.
var errHedge = errors.New("the store's answer is slow to come")

type eagerKey struct{}

// Eager marks the requests made with ctx as ones that many writes wait for. One that is slow is sent a second time, well before
// its attempt times out, and the first answer counts.
func Eager(ctx context.Context) context.Context { return context.WithValue(ctx, eagerKey{}, true) }

// isHedged leaves GETs to Hedge. Nor is a POST sent twice at once, since a store may refuse to complete an upload that it is completing.
func (r request) isHedged(ctx context.Context) bool {
	return (r.method == http.MethodPut || r.method == http.MethodHead) && ctx.Value(eagerKey{}) != nil
}

// hedgeAfter returns how long an eager request's first attempt has to itself. On a link or a store that has lately been slow
// for such requests, that is at least twice as long as they took: a second copy would only slow them further.
func (p *pace) hedgeAfter(work time.Duration) time.Duration {
	p.mu.Lock()
	took := p.took[classOf(work)].current()
	p.mu.Unlock()
	return max(p.allowance(work)/hedgeShareOfAllowance, 2*took)
}
