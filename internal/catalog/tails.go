package catalog

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"sync"
	"time"
	"unsafe"

	"golang.org/x/sync/singleflight"

	"github.com/turntable-db/turntable/internal/sys/limit"
	"github.com/turntable-db/turntable/internal/sys/lru"
	"github.com/turntable-db/turntable/internal/table"
)

const (
	// Calls for one table overlap, or a reader would wait half as long again for the end of the last (journal/r5-reads.md).
	callGap, callsAtOnce = 2 * time.Millisecond, 4
	// A kept tail is continued through up to so many versions that no reader has asked for. The next lookup would need them all.
	maxUnwantedVersions = 64
	tailIdleLife        = 30 * time.Second
)

// Tails reads tables for a node's readers, at a cost that grows neither with their number nor with the length of the tail.
// Those who come together share one call, which begins after they all have come. It asks only for the records that earlier calls did not bring.
//
// A kept record can't be out of date: it never changes, and if the catalog forgets one that the node has seen, the node starts afresh.
type Tails struct {
	client   *Client
	prefetch func(table.Root)
	shows    singleflight.Group

	mu sync.Mutex // is also held to change a kept tail
	// next has every name for which dispatch is running, and the call to follow if anyone waits for one.
	next map[string]*sharedCall
	kept *lru.Cache[string, keptTail]
}

type sharedCall struct {
	after uint64 // the lowest of its readers'
	found table.Snapshot
	err   error
	done  chan struct{}
}

// keptTail is what the calls for a name have found. Readers share its records, so they are only ever appended to.
type keptTail struct {
	id       table.ID
	head     uint64
	records  []table.Record // consecutive, and ending at head
	bytes    int64
	manifest string // the last that was prefetched
}

// Tails returns one that keeps so many bytes of records. It calls prefetch when readers are going to need a root's manifest,
// which can then be fetched while they wait for evidence of its checkpoint.
func (c *Client) Tails(bytes int64, prefetch func(table.Root)) *Tails {
	return &Tails{
		client: c, prefetch: prefetch, next: map[string]*sharedCall{},
		kept: lru.New[string, keptTail](lru.Config{Bytes: bytes, MaxIdle: tailIdleLife, Sweeps: true}),
	}
}

// Read is Client.Read. With a context from Showing the result is shared, and must not be changed.
func (t *Tails) Read(ctx context.Context, name string, after uint64) (table.Snapshot, error) {
	if ctx.Value(showingKey{}) != true {
		return t.client.Read(ctx, name, after)
	}
	call := t.join(name, after)
	select {
	case <-call.done:
	case <-ctx.Done():
		return table.Snapshot{}, fmt.Errorf("%w: the catalog did not answer: %w", table.ErrUnavailable, ctx.Err())
	}
	if errors.Is(call.err, table.ErrNotFound) {
		return t.client.Read(ctx, name, after) // That a table has gone needs evidence too.
	} else if call.err != nil {
		return table.Snapshot{}, call.err
	}
	s := call.found
	s.Tail = slices.Clip(recordsAfter(s.Tail, after))
	return s, t.show(ctx, s.Changed)
}

// join returns a call that has not begun.
func (t *Tails) join(name string, after uint64) *sharedCall {
	t.mu.Lock()
	defer t.mu.Unlock()
	call, running := t.next[name]
	if call == nil {
		call = &sharedCall{after: after, done: make(chan struct{})}
		t.next[name] = call
	}
	if call.after = min(call.after, after); !running {
		go t.dispatch(name)
	}
	return call
}

// dispatch begins a name's calls for as long as they are wanted.
func (t *Tails) dispatch(name string) {
	// They are charged to no token, or all readers would wait behind that one's other calls.
	ctx := limit.WithRequest(context.Background(), limit.Client{Table: name}, nil)
	for places := make(chan struct{}, callsAtOnce); ; time.Sleep(callGap) {
		places <- struct{}{}
		t.mu.Lock()
		call, isIdle := t.next[name], t.next[name] == nil && len(places) == 1
		if t.next[name] = nil; isIdle {
			delete(t.next, name)
		}
		t.mu.Unlock()
		switch {
		case isIdle:
			return
		case call == nil:
			<-places
		default:
			go func() {
				call.found, call.err = t.read(ctx, name, call.after)
				close(call.done)
				<-places
			}()
		}
	}
}

func (t *Tails) read(ctx context.Context, name string, after uint64) (table.Snapshot, error) {
	if kept, ok := t.kept.Get(name); ok && after <= kept.head+maxUnwantedVersions {
		s, err := t.client.Read(ctx, name, kept.head)
		if err != nil {
			return s, err
		}
		if s.Tail = t.keep(name, &s, after); s.Head.Version-uint64(len(s.Tail)) <= max(after, s.Root.Through) {
			return s, nil
		}
	}
	s, err := t.client.Read(ctx, name, after)
	if err == nil {
		t.keep(name, &s, after)
	}
	return s, err
}

// keep adds s's records to the kept ones, and returns all of those up to its head. A later call may have been quicker.
func (t *Tails) keep(name string, s *table.Snapshot, after uint64) []table.Record {
	t.mu.Lock()
	defer t.mu.Unlock()
	k, _ := t.kept.Get(name)
	if from := s.Head.Version - uint64(len(s.Tail)); k.id != s.ID || from > k.head || from < k.head-uint64(len(k.records)) {
		k = keptTail{id: s.ID, head: from, manifest: k.manifest}
	}
	if left := recordsAfter(k.records, s.Root.Through); len(left) < len(k.records) {
		k.records, k.bytes = slices.Clone(left), sizeOf(left)
	}
	added := recordsAfter(s.Tail, k.head)
	k.records, k.bytes, k.head = append(k.records, added...), k.bytes+sizeOf(added), max(k.head, s.Head.Version)
	if after < s.Root.Through && s.Root.Manifest != k.manifest {
		k.manifest = s.Root.Manifest
		go t.prefetch(s.Root)
	}
	t.kept.Add(name, k, k.bytes+rememberedIDBytes)
	return k.records[:len(k.records)-len(recordsAfter(k.records, s.Head.Version))]
}

// show lets the readers of one change share their wait for its evidence.
func (t *Tails) show(ctx context.Context, revision int64) error {
	shown := t.shows.DoChan(strconv.FormatInt(revision, 10), func() (any, error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Minute)
		defer cancel()
		return nil, t.client.showChange(ctx, revision)
	})
	select {
	case result := <-shown:
		return result.Err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// recordsAfter takes consecutive records.
func recordsAfter(records []table.Record, version uint64) []table.Record {
	if len(records) == 0 || version < records[0].Version {
		return records
	}
	return records[min(version-records[0].Version, uint64(len(records)-1))+1:]
}

// sizeOf is about how much memory records take.
func sizeOf(records []table.Record) (n int64) {
	for i := range records {
		r := &records[i]
		n += 2*int64(unsafe.Sizeof(*r)) + int64(len(r.Writes))*int64(unsafe.Sizeof(table.Write{})) + int64(table.PartsSize(r.Writes))
		if r.Kind != table.Append {
			n += 4 * int64(len(table.Marshal(r.Proto())))
		}
	}
	return n
}
