package store

import (
	"cmp"
	"context"
	"sync"
	"time"
)

// Any store but Amazon's and the bundled one must pass a check before an upload to it counts. The uploads of a moment share one.
//
// The check must show that the store which took the upload was the right one, so it begins after the upload's answer. One that only
// ends later won't do, since answers overtake each other. The upload then looks for its own object (findUploaded). See journal/r7-checking-a-foreign-store.md.

const (
	// checkGap is the least time between the beginnings of two checks that overlap.
	checkGap = 8 * time.Millisecond
	// maxChecks may be under way, which spares a slow store or catalog.
	maxChecks = 16
)

// vouching is the checks of one gateway. They go through it alone, since another address may lead to another disk.
type vouching struct {
	check func() error

	mu      sync.Mutex
	began   time.Time // the last
	flying  int
	due     bool         // a timer will call advance
	waiting []chan error // for a check that has yet to begin
}

// askInstead finds out what the bundled store would have said with an answer that has just come.
func (v *vouching) askInstead(ctx context.Context) error {
	verdict := make(chan error, 1)
	v.mu.Lock()
	v.waiting = append(v.waiting, verdict)
	v.advance()
	v.mu.Unlock()
	select {
	case err := <-verdict:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// advance begins a check if one is wanted, or sees that it is called again when one may begin.
func (v *vouching) advance() {
	switch early := checkGap - time.Since(v.began); {
	case len(v.waiting) == 0 || v.flying == maxChecks:
	case v.flying == 0 || early <= 0:
		go v.run(v.waiting)
		v.flying, v.began, v.waiting = v.flying+1, time.Now(), nil
	case !v.due:
		v.due = true
		time.AfterFunc(early, func() {
			v.mu.Lock()
			defer v.mu.Unlock()
			v.due = false
			v.advance()
		})
	}
}

func (v *vouching) run(verdicts []chan error) {
	err := v.check()
	for _, verdict := range verdicts {
		verdict <- err
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	v.flying--
	v.advance()
}

// withChecks returns g, ready to vouch for its uploads.
func (s *S3) withChecks(g *gateway) *gateway {
	ctx := context.WithValue(through(s.open, g), sharedKey{}, g)
	g.vouching.check = func() error { return s.checkStore(ctx) }
	return g
}

// checkStore asks for the required object, and beside that makes the check of CheckAfterRestarts, which is the keener one.
func (s *S3) checkStore(ctx context.Context) error {
	if s.restarts.check.Load() == nil {
		return s.findRequired(ctx)
	}
	found := make(chan error, 1)
	go func() { found <- s.findRequired(ctx) }()
	old := s.restarts.suspect(ctx)
	return cmp.Or(<-found, old)
}
