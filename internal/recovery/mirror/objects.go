package mirror

import (
	"context"
	"errors"
	"io"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

const (
	// An object of under stretchBytes takes one GET and one PUT. A larger one is streamed, with stretchesAhead GETs under way.
	stretchBytes, stretchesAhead = 4 << 20, 4
	smallAtOnce, largeAtOnce     = 96, 8
	// objectsAtOnce is for one table, so that one with many leaves room for the others.
	objectsAtOnce = 16
)

// copier copies objects under their own keys. No key is ever written with two contents, so one that is there needs no second look.
type copier struct {
	to           store.Store
	small, large *semaphore.Weighted
	running      singleflight.Group
	has          sync.Map // of keys
}

// newCopier lists the tables' objects that the store has.
func newCopier(ctx context.Context, to store.Store) (*copier, error) {
	c := &copier{to: to, small: semaphore.NewWeighted(smallAtOnce), large: semaphore.NewWeighted(largeAtOnce)}
	listed, _, err := listTables(ctx, to)
	for _, keys := range listed {
		for _, key := range keys {
			c.has.Store(key, true)
		}
	}
	return c, err
}

// forget makes the next copy of these keys a real one.
func (c *copier) forget(keys []string) {
	for _, key := range keys {
		c.has.Delete(key)
	}
}

// goneError marks an object that the source lacks.
type goneError struct {
	error
	key string
}

func (e goneError) Unwrap() error { return e.error }

// copyAll passes over the objects that the source lacks if they are optional.
func (c *copier) copyAll(ctx context.Context, from *store.S3, keys []string, optional bool) error {
	var copies errgroup.Group // A failure ends no other copy, which the next try would only have to begin again.
	copies.SetLimit(objectsAtOnce)
	for _, key := range keys {
		if _, has := c.has.Load(key); has {
			continue
		}
		copies.Go(func() error {
			_, err, _ := c.running.Do(key, func() (any, error) { return nil, c.copy(ctx, from, key) })
			if _, gone := errors.AsType[goneError](err); gone && optional {
				return nil
			}
			return err
		})
	}
	return copies.Wait()
}

func (c *copier) copy(ctx context.Context, from *store.S3, key string) error {
	isSmall, err := c.copySmall(ctx, from, key)
	if !isSmall && err == nil {
		err = c.copyLarge(ctx, from, key)
	}
	if err == nil {
		c.has.Store(key, true)
	}
	return err
}

func (c *copier) copySmall(ctx context.Context, from *store.S3, key string) (isSmall bool, _ error) {
	if err := c.small.Acquire(ctx, 1); err != nil {
		return false, err
	}
	defer c.small.Release(1)
	body, err := from.GetAtMost(ctx, key, stretchBytes)
	if err != nil || len(body) == stretchBytes {
		return false, markGone(err, key)
	}
	return true, c.to.Put(ctx, key, body)
}

func markGone(err error, key string) error {
	if isLost(err) {
		return goneError{err, key}
	}
	return err
}

func (c *copier) copyLarge(ctx context.Context, from store.Store, key string) error {
	if err := c.large.Acquire(ctx, 1); err != nil {
		return err
	}
	defer c.large.Release(1)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	body, err := openLarge(ctx, from, key)
	if err != nil {
		return err
	}
	return c.to.Upload(ctx, key, body)
}

// openLarge reads ahead until ctx ends.
func openLarge(ctx context.Context, s store.Store, key string) (io.Reader, error) {
	for o, err := range s.List(ctx, key, "") {
		if err != nil {
			return nil, err
		} else if o.Key == key {
			return readAhead(ctx, s, o), nil
		}
	}
	return nil, goneError{store.ErrNotFound, key}
}

// stream is an object whose next stretches are already being fetched.
type stream struct {
	key       string
	stretches <-chan func() ([]byte, error)
	rest      []byte
	left      int64
}

// readAhead goes on until ctx ends.
func readAhead(ctx context.Context, s store.Store, o store.Object) io.Reader {
	stretches := make(chan func() ([]byte, error), stretchesAhead-1)
	go func() {
		defer close(stretches)
		for offset := int64(0); offset < o.Size; offset += stretchBytes {
			get := sync.OnceValues(func() ([]byte, error) { return s.Get(ctx, o.Key, offset, min(stretchBytes, o.Size-offset)) })
			go func() { _, _ = get() }() // Read takes the result.
			select {
			case stretches <- get:
			case <-ctx.Done():
				return
			}
		}
	}()
	return &stream{key: o.Key, stretches: stretches, left: o.Size}
}

func (s *stream) Read(p []byte) (n int, err error) {
	if s.left == 0 {
		return 0, io.EOF
	}
	if len(s.rest) == 0 {
		get, ok := <-s.stretches
		if !ok {
			return 0, context.Canceled
		}
		if s.rest, err = get(); err != nil {
			return 0, markGone(err, s.key)
		}
	}
	n = copy(p, s.rest)
	s.rest, s.left = s.rest[n:], s.left-int64(n)
	return n, nil
}

// objectsOf returns what garbage collection keeps for a root's manifest, and those of them that nodes can make again.
// The copy of its removed rows' ids is left out, since not every manifest has one.
func objectsOf(ctx context.Context, a *archive.Archive, root table.Root) (all, derived []string, _ error) {
	if root.Manifest == "" {
		return []string{}, nil, nil
	}
	m, err := a.Manifest(ctx, root)
	if err != nil {
		return nil, nil, err
	}
	all = slices.AppendSeq([]string{root.Manifest}, m.Objects())
	slices.Sort(all)
	return slices.Clip(slices.Compact(all)), m.Derived(), nil
}
