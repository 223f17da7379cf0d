package packs

import (
	"context"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
)

// survey asks n stores at once, and returns the first error. ask reports whether its store has answered.
// Once Copies of them have, the last gets as long again, or else lookTimeout in all.
// So one store that hangs costs little, and stores that are all slow are waited for.
func survey(ctx context.Context, n int, ask func(ctx context.Context, i int) (answered bool, _ error)) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var group errgroup.Group
	var answers atomic.Int32
	began := time.Now()
	for i := range n {
		group.Go(func() error {
			answered, err := ask(ctx, i)
			if took := time.Since(began); answered && answers.Add(1) == Copies {
				time.AfterFunc(max(took, lookTimeout-took), cancel)
			}
			return err
		})
	}
	return group.Wait()
}
