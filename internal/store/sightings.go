package store

import (
	"context"
	"slices"
	"sync"
)

// A check takes as long as the slowest of its HEADs, and the next one asks for much the same objects a moment later.
// So a HEAD that finds its object also answers those that were sent before it, which hedges them at no cost.

// sharedKey marks the context of a check, and has its gateway.
type sharedKey struct{}

type sightings struct {
	mu sync.Mutex
	// asking has those who wait to hear of each object, the earliest first.
	asking map[string][]chan error
}

// look returns what head does, or nil once a later call's head has.
func (s *sightings) look(ctx context.Context, key string, head func() error) error {
	mine := make(chan error, 1)
	s.mu.Lock()
	if s.asking == nil {
		s.asking = map[string][]chan error{}
	}
	s.asking[key] = append(s.asking[key], mine)
	s.mu.Unlock()
	go func() {
		err := head()
		s.mu.Lock()
		defer s.mu.Unlock()
		all := s.asking[key]
		first, last := 0, slices.Index(all, mine)
		if last < 0 {
			return
		} else if err != nil {
			first = last
		}
		for _, asker := range all[first : last+1] {
			asker <- err
		}
		if s.asking[key] = slices.Delete(all, first, last+1); len(s.asking[key]) == 0 {
			delete(s.asking, key)
		}
	}()
	select {
	case err := <-mine:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// head sends r, which asks whether an object is there.
func (s *S3) head(ctx context.Context, do sender, r request) error {
	ask := func(ctx context.Context) error {
		_, err := do(ctx, r)
		return err
	}
	g, shared := ctx.Value(sharedKey{}).(*gateway)
	if !shared {
		return ask(ctx)
	}
	return g.sightings.look(ctx, r.key, func() error { return ask(through(s.open, g)) }) // Hanging up would cost a connection.
}
