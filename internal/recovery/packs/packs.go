// Package packs keeps packs in three stores, one in each zone, and counts each as durable once
// two have it. To the rest of a node it is one store.Store, whose other keys go to the main store.
//
// quorum.go has the rule, and this file carries it out. list.go says which stores are the cluster's,
// and watch.go keeps a node's knowledge of them fresh. docs/reference/stores.md has the operator's side.
package packs

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

const (
	// A request is late once it has taken longer than all but lateShare of a store's recent ones.
	// Each moves that estimate by up to lateStep of itself.
	lateShare, lateStep = 0.05, 0.1
	// maxPatience bounds how long one store can hold up a pack. patiencePerMiB is added for its bytes.
	minPatience, firstPatience, maxPatience = 2 * time.Millisecond, 20 * time.Millisecond, 100 * time.Millisecond
	patiencePerMiB                          = 10 * time.Millisecond
	// maxBehind bounds a store's requests that are left to finish when no one waits for them any more.
	// Each counts once, and once more for each MiB. Cancelling one costs its connection.
	maxBehind = 16
	// maxEagerBytes is the largest pack that Config.Eager holds for. At a high load it is the bytes that cost.
	maxEagerBytes = 128 << 10
	// maxReads bounds a node's reads of packs. When a zone is lost, its tables' new owners fetch thousands at once.
	// Queued in a store's client they would all seem late, and hold up the look that shows the store to be there.
	maxReads = 32
	// maxSorted bounds the keys that a listing holds. A longer one is made in several passes.
	maxSorted = 100_000
)

// Gap is the longest time between packs.
const Gap = 7 * time.Millisecond

// LeastGap is the shortest for some stores, given that for free requests. Amazon charges for each.
func LeastGap(urls []string, free time.Duration) time.Duration {
	if slices.ContainsFunc(urls, func(url string) bool { return strings.HasPrefix(url, "s3://") }) {
		return 6 * time.Millisecond
	}
	return free
}

// ErrAway means that too few pack stores answer.
var ErrAway = errors.New("two of the three pack stores are away")

// zone is one pack store.
type zone struct {
	*store.S3
	url, idKey string
	away       atomic.Bool
	// taken is the last pack that it has acknowledged to this node.
	taken atomic.Pointer[string]
	// guessed is set while only the other two stores say which one this address is. It is given no id on so little.
	guessed       atomic.Bool
	behind        atomic.Int64
	reads, writes patience
}

// patience estimates how long a request may take before it is late. An update that is lost to another does no harm.
type patience struct{ atomic.Int64 }

func (p *patience) learn(took time.Duration) {
	was, step := time.Duration(p.Load()), -lateStep*lateShare
	if took > was {
		step += lateStep
	}
	p.Store(int64(min(max(was+time.Duration(step*float64(was)), minPatience), maxPatience)))
}

// Over returns main, but with the keys of packs (table.IsPack) in the pack stores, if the cluster has any.
// Upload is not for packs.
func (s *Stores) Over(main store.Store) store.Store { return &routed{main, s} }

type routed struct {
	store.Store
	packs *Stores
}

// Now is by the main store's clock.
func (r *routed) Now() time.Time { return store.Now(r.Store) }

// Slowness leaves out the slowest pack store, which nothing waits for.
func (r *routed) Slowness() float64 {
	var zones [Zones]float64
	for i, z := range r.packs.view.Load().zones {
		zones[i] = z.Slowness()
	}
	slices.Sort(zones[:])
	return max(r.Store.Slowness(), zones[Copies-1])
}

// viewFor returns nil if the key belongs in the main store.
func (r *routed) viewFor(key string) *view {
	if v := r.packs.view.Load(); len(v.zones) > 0 && table.IsPack(key) {
		return v
	}
	return nil
}

func (r *routed) Put(ctx context.Context, key string, body []byte) error {
	if err := r.packs.freshFor(ctx, key); err != nil {
		return err
	}
	v := r.viewFor(key)
	if v == nil {
		return r.Store.Put(ctx, key, body)
	}
	body = bytes.Clone(body) // the third request may outlive this call
	q := Write(key, v.standings())
	if r.packs.config.Eager && len(body) <= maxEagerBytes {
		q.WidenIfAllKeepUp()
	}
	_, err := v.ask(ctx, q, key, int64(len(body)), func(z *zone) *patience { return &z.writes },
		func(ctx context.Context, z *zone) ([]byte, error) {
			err := z.Put(ctx, key, body)
			if err == nil {
				z.taken.Store(&key)
			}
			return nil, err
		})
	return errors.Join(err) // which is never store.IsNotStored, since another store may have taken it
}

func (r *routed) Get(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	body, err := r.get(ctx, key, offset, length)
	switch {
	case err == nil || length <= 0 || !strings.HasPrefix(key, table.PackPrefix):
	case errors.Is(err, store.ErrNotFound):
		return r.getSalvaged(ctx, key, offset, length, err)
	case r.mayBeSalvaged(key):
		ctx, cancel := store.WithTimeout(ctx, r.Store, salvageWait)
		defer cancel()
		if body, failed := r.getSalvaged(ctx, key, offset, length, err); failed == nil {
			return body, nil
		}
	}
	return body, err
}

func (r *routed) get(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	v := r.viewFor(key)
	if v == nil {
		return r.Store.Get(ctx, key, offset, length)
	}
	if err := r.packs.reads.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer r.packs.reads.Release(1)
	v = r.packs.view.Load()
	return v.ask(ctx, Read(key, v.standings()), key, max(length, 0), func(z *zone) *patience { return &z.reads },
		func(ctx context.Context, z *zone) ([]byte, error) {
			body, err := z.Get(ctx, key, offset, length)
			if err != nil {
				return nil, err
			}
			return body, store.Check(ctx, body)
		})
}

// ask drives q to its outcome.
func (v *view) ask(ctx context.Context, q *Quorum, key string, size int64, patienceOf func(*zone) *patience,
	request func(context.Context, *zone) ([]byte, error),
) (body []byte, err error) {
	type reply struct {
		store int
		body  []byte
		err   error
	}
	replies, running := make(chan reply, Zones), map[int]context.CancelFunc{}
	defer func() {
		weight := 1 + size>>20
		for i, cancel := range running {
			if v.zones[i].behind.Add(weight) > maxBehind || ctx.Err() != nil {
				cancel()
			}
		}
		for range running {
			go func() { v.zones[(<-replies).store].behind.Add(-weight) }()
		}
	}()

	// The middle one of the three, so that a store that is slow does not set the standard.
	var usual [Zones]int64
	for i, z := range v.zones {
		usual[i] = patienceOf(z).Load()
	}
	slices.Sort(usual[:])
	forBytes := time.Duration(size) * patiencePerMiB >> 20
	late := time.NewTicker(time.Duration(usual[1]) + forBytes)
	defer late.Stop()

	cause, unanswered := ErrAway, false
	for {
		switch answer, decided := q.Outcome(); {
		case answer == Succeeded:
			return body, nil
		case answer == Absent:
			return nil, fmt.Errorf("%s: %w", key, store.ErrNotFound)
		case decided:
			return nil, fmt.Errorf("%s: %w", key, cause)
		}
		for i, ok := q.Next(); ok; i, ok = q.Next() {
			attempt, cancel := context.WithCancel(context.WithoutCancel(ctx))
			running[i] = cancel
			go func() {
				defer cancel()
				began := time.Now()
				body, err := request(attempt, v.zones[i])
				if err == nil {
					patienceOf(v.zones[i]).learn(time.Since(began) - forBytes)
				}
				replies <- reply{i, body, err}
			}()
		}
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-late.C:
			q.Widen()
		case r := <-replies:
			delete(running, r.store)
			answer := Succeeded
			if body = r.body; errors.Is(r.err, store.ErrNotFound) {
				answer = Absent
			} else if r.err != nil {
				// A store that has given no answer may have a sound copy, so another's damage is not yet the pack's.
				isDamage := errors.Is(r.err, store.ErrDamaged) || errors.Is(r.err, table.ErrMalformed)
				if answer, unanswered = Failed, unanswered || !isDamage; !isDamage || !unanswered {
					cause = fmt.Errorf("the pack store %s: %w", v.zones[r.store].url, r.err)
				}
			}
			q.Answered(r.store, answer)
		}
	}
}

// List merges the listings of the stores that are there, of which it needs two. It puts the keys
// in order itself, since a directory bucket neither does so nor starts after a key.
//
// Garbage collection lists all packs each time, so it finds those of a store that was away.
func (r *routed) List(ctx context.Context, prefix, after string) iter.Seq2[store.Object, error] {
	v := r.viewFor(prefix)
	if v == nil {
		return r.Store.List(ctx, prefix, after)
	}
	return func(yield func(store.Object, error) bool) {
		for from := after; ; {
			var merged []store.Object
			var mu sync.Mutex
			var listings sync.WaitGroup
			listed := 0
			for _, z := range v.zones {
				listings.Go(func() {
					objects, err := z.lowest(ctx, prefix, from)
					mu.Lock()
					defer mu.Unlock()
					if err == nil {
						merged, listed = sortAndCut(append(merged, objects...)), listed+1
					} else if !z.away.Load() {
						r.packs.config.Log.Warn("could not list a pack store", "store", z.url, "error", err)
					}
				})
			}
			listings.Wait()
			if listed <= Zones-Copies {
				yield(store.Object{}, fmt.Errorf("listing %s: %w", prefix, ErrAway))
				return
			}
			for _, o := range merged {
				if !yield(o, nil) {
					return
				}
			}
			if len(merged) < maxSorted {
				return
			}
			from = merged[len(merged)-1].Key
		}
	}
}

// lowest returns at least the maxSorted lowest keys above after, or all of them.
func (z *zone) lowest(ctx context.Context, prefix, after string) (objects []store.Object, err error) {
	if z.away.Load() {
		return nil, ErrAway
	}
	for o, err := range z.List(ctx, prefix, "") {
		if err != nil {
			return nil, err
		}
		if o.Key > after {
			objects = append(objects, o)
		}
		if len(objects) == 2*maxSorted {
			objects = sortAndCut(objects)
		}
	}
	// If the address has come to lead to another cluster's store, its packs must not be taken for our garbage.
	_, err = z.Get(ctx, z.idKey, 0, -1)
	return objects, err
}

func sortAndCut(objects []store.Object) []store.Object {
	slices.SortFunc(objects, func(a, b store.Object) int { return strings.Compare(a.Key, b.Key) })
	objects = slices.CompactFunc(objects, func(a, b store.Object) bool { return a.Key == b.Key })
	return objects[:min(len(objects), maxSorted)]
}

func (r *routed) Delete(ctx context.Context, keys []string) (err error) {
	var packs, others []string
	for _, key := range keys {
		if r.viewFor(key) != nil {
			packs = append(packs, key)
		} else {
			others = append(others, key)
		}
	}
	for _, z := range r.packs.view.Load().zones {
		if !z.away.Load() {
			err = errors.Join(err, z.Delete(ctx, packs))
		}
	}
	if len(others) > 0 {
		err = errors.Join(err, r.Store.Delete(ctx, others))
	}
	return err
}

// DropSetAside is that of each pack store which is there. Packs are stored whole, so they leave no unfinished uploads.
func (s *Stores) DropSetAside(ctx context.Context, age time.Duration) (err error) {
	for _, z := range s.view.Load().zones {
		if z.away.Load() {
			continue
		}
		if failed := z.DropSetAside(ctx, age); failed != nil {
			err = errors.Join(err, fmt.Errorf("the pack store %s: %w", z.url, failed))
		}
	}
	return err
}
