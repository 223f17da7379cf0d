package store

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// Any store but Amazon's and the bundled one must pass a check before an upload to it counts. The uploads of a moment share one.
//
// The check must show that the store which took the upload was the right one. As a rule it therefore begins after the upload's answer.
// But on a distant store that doubles a write's wait. So for an Awaited upload a check will also do that began after the upload was
// sent, and had all its answers after the upload's. Checks keep being begun meanwhile. A store that had gone back before the upload fails
// each of those. So does one that went back during it, unless the upload is sent on to the old store and answered from there, all while
// one of the right store's answers to the check is held up on its way. See journal/r7-checking-a-foreign-store.md.

const (
	// checkGap is the least time between the beginnings of two checks. Where one takes less, none overlaps an upload.
	checkGap = 8 * time.Millisecond
	// maxChecks may be under way, which spares a slow store or catalog.
	maxChecks = 16
	// maxOverlap is how long after an upload was sent a check that overlapped it may end. So a pause voids the overlap.
	maxOverlap = 500 * time.Millisecond
)

type awaitedKey struct{}

// Awaited says that a client waits for an upload with ctx, which is worth more requests.
func Awaited(ctx context.Context) context.Context {
	return context.WithValue(ctx, awaitedKey{}, true)
}

// vouching is the checks of one gateway. They go through it alone, since another address may lead to another disk.
type vouching struct {
	// check calls decided once, at the first answer that it relies on. An earlier answer may be all that an old store could not have given.
	check func(decided func()) error
	// overlapping counts the client's gateways that have Awaited uploads under way. They share one rate of checks.
	overlapping *atomic.Int64

	mu       sync.Mutex
	needed   bool          // the last upload needed one
	took     time.Duration // the last
	began    time.Time     // the last
	flying   int
	due      bool      // a timer will call advance
	uploads  int       // the Awaited ones under way
	lastSent time.Time // of those
	waiting  []*unvouched
}

// unvouched is a request that has its answer.
type unvouched struct {
	sent, answered time.Time // are the same unless a check may overlap it
	verdict        chan error
}

func (u *unvouched) isJudgedBy(began, decided time.Time) bool {
	return !began.Before(u.answered) || !began.Before(u.sent) && !decided.Before(u.answered) && decided.Sub(u.sent) < maxOverlap
}

// overlap has checks run beside an upload, until the returned function is called.
func (v *vouching) overlap() (end func()) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.uploads, v.lastSent = v.uploads+1, time.Now(); v.uploads == 1 {
		v.overlapping.Add(1)
	}
	v.advance()
	return func() {
		v.mu.Lock()
		defer v.mu.Unlock()
		if v.uploads--; v.uploads == 0 {
			v.overlapping.Add(-1)
		}
	}
}

// spare notes that the store has vouched for an upload itself.
func (v *vouching) spare() {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.needed = false
}

// await returns the verdict on a request that has been answered.
func (v *vouching) await(ctx context.Context, sent, answered time.Time) error {
	u := &unvouched{sent, answered, make(chan error, 1)}
	v.mu.Lock()
	v.needed, v.waiting = true, append(v.waiting, u)
	v.advance()
	v.mu.Unlock()
	select {
	case err := <-u.verdict:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// advance begins a check if one is wanted, or sees that it is called again when one may begin.
func (v *vouching) advance() {
	now := time.Now()
	// Every waiting request gets a check that begins after its answer, unless an earlier one has judged it by then.
	owed := slices.ContainsFunc(v.waiting, func(u *unvouched) bool { return v.flying == 0 || v.began.Before(u.answered) })
	early := v.needed && v.took > checkGap && v.took < maxOverlap && v.uploads > 0 && now.Sub(v.lastSent) < maxOverlap
	if !owed && !early || v.flying == maxChecks {
		return
	}
	gap := checkGap * time.Duration(max(v.overlapping.Load(), 1))
	if v.flying == 0 || now.Sub(v.began) >= gap {
		v.flying, v.began = v.flying+1, now
		go v.run(now)
	}
	if !v.due {
		v.due = true
		time.AfterFunc(gap-now.Sub(v.began), func() {
			v.mu.Lock()
			defer v.mu.Unlock()
			v.due = false
			v.advance()
		})
	}
}

func (v *vouching) run(began time.Time) {
	var decided time.Time
	err := v.check(func() { decided = time.Now() })
	v.mu.Lock()
	defer v.mu.Unlock()
	v.flying, v.took = v.flying-1, time.Since(began)
	v.waiting = slices.DeleteFunc(v.waiting, func(u *unvouched) bool {
		judged := u.isJudgedBy(began, decided)
		if judged {
			u.verdict <- err
		}
		return judged
	})
	v.advance()
}

// askInstead finds out what the bundled store would have said with an answer that has just come.
func (v *vouching) askInstead(ctx context.Context) error {
	now := time.Now()
	return v.await(ctx, now, now)
}

// withChecks returns g, ready to vouch for its uploads.
func (s *S3) withChecks(g *gateway) *gateway {
	ctx := context.WithValue(through(s.open, g), sharedKey{}, g)
	g.vouching.overlapping = &s.overlapping
	g.vouching.check = func(decided func()) error { return s.checkStore(ctx, decided) }
	return g
}

// checkStore asks for the required object, and beside that makes the check of CheckAfterRestarts, which is the keener one.
func (s *S3) checkStore(ctx context.Context, decided func()) error {
	decided = sync.OnceFunc(decided)
	defer decided()
	if s.restarts.check.Load() == nil {
		return s.findRequired(ctx)
	}
	found := make(chan error, 1)
	go func() { found <- s.findRequired(ctx) }()
	old := s.restarts.suspect(context.WithValue(ctx, answeredKey{}, decided))
	decided()
	return cmp.Or(<-found, old)
}
