package catalog

import (
	"context"
	"errors"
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
	// A kept tail is continued through up to so many versions that no reader has asked for. The next lookup would need them all.
	maxUnwantedVersions = 64
	tailIdleLife        = 30 * time.Second
)

// Tails reads tables for a node's readers, at a cost that grows neither with their number nor with the length of the tail.
// Those who come together share one call, and that call asks only for the records that the last one did not bring.
//
// A kept record can't be out of date: it never changes, and if the catalog forgets one that the node has seen, the node starts afresh.
type Tails struct {
	client   *Client
	prefetch func(table.Root)
	calls    limit.Fresh[string, table.Snapshot]
	shows    singleflight.Group
	kept     *lru.Cache[string, keptTail]

	mu sync.Mutex
	// wanted has, for each name, the lowest version after which the readers of its next call want the records.
	wanted map[string]uint64
}

// keptTail is what the last call for a name has found. Readers share its records, so they are only ever appended to.
type keptTail struct {
	id       table.ID
	head     uint64
	manifest string         // the last that was prefetched
	records  []table.Record // consecutive, and ending at head
	bytes    int64
}

// Tails returns one that keeps so many bytes of records. It calls prefetch when readers are going to need a root's manifest,
// which can then be fetched while they wait for evidence of its checkpoint.
func (c *Client) Tails(bytes int64, prefetch func(table.Root)) *Tails {
	return &Tails{
		client: c, prefetch: prefetch, wanted: map[string]uint64{},
		kept: lru.New[string, keptTail](lru.Config{Bytes: bytes, MaxIdle: tailIdleLife, Sweeps: true}),
	}
}

// Read is Client.Read. With a context from Showing the result is shared, and must not be changed.
func (t *Tails) Read(ctx context.Context, name string, after uint64) (table.Snapshot, error) {
	if ctx.Value(showingKey{}) != true {
		return t.client.Read(ctx, name, after)
	}
	for {
		t.want(name, after)
		s, err := t.calls.Get(ctx, name, func() (table.Snapshot, error) { return t.advance(context.WithoutCancel(ctx), name) })
		switch {
		case errors.Is(err, table.ErrNotFound):
			return t.client.Read(ctx, name, after) // That a table has gone needs evidence too.
		case err != nil:
			t.takeWanted(name) // No call may follow. Others whose wish is lost here ask again.
			return s, err
		case s.Head.Version-uint64(len(s.Tail)) > max(after, s.Root.Through):
			continue // The call before ours has taken our wish.
		}
		s.Tail = slices.Clip(recordsAfter(s.Tail, after))
		return s, t.show(ctx, s.Changed)
	}
}

func (t *Tails) want(name string, after uint64) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if lowest, ok := t.wanted[name]; !ok || after < lowest {
		t.wanted[name] = after
	}
}

// takeWanted returns NoTail if there is no wish.
func (t *Tails) takeWanted(name string) uint64 {
	t.mu.Lock()
	defer t.mu.Unlock()
	after, ok := t.wanted[name]
	if delete(t.wanted, name); !ok {
		return NoTail
	}
	return after
}

// advance makes one shared call. It does not wait for evidence, since that would hold up the next.
func (t *Tails) advance(ctx context.Context, name string) (table.Snapshot, error) {
	// It is charged to no token, or all would wait behind that one's other calls.
	ctx = limit.WithRequest(NotShowing(ctx), limit.Client{Table: name}, nil)
	after := t.takeWanted(name)
	kept, _ := t.kept.Get(name)
	from, manifest := after, kept.manifest
	if isNear := after <= kept.head+maxUnwantedVersions || after == NoTail; kept.id != 0 && isNear {
		from = kept.head
	}
	s, err := t.client.Read(ctx, name, from)
	if err == nil && !kept.isContinuedBy(&s, after) {
		if kept = (keptTail{}); from > max(after, s.Root.Through) {
			s, err = t.client.Read(ctx, name, after)
		}
	}
	if err != nil {
		return s, err
	}
	if after < s.Root.Through && s.Root.Manifest != manifest {
		manifest = s.Root.Manifest
		go t.prefetch(s.Root)
	}
	left := recordsAfter(kept.records, s.Root.Through)
	bytes := kept.bytes - sizeOf(kept.records[:len(kept.records)-len(left)]) + sizeOf(s.Tail)
	if len(left) < len(kept.records) {
		left = slices.Clone(left) // to let go of the archived records
	}
	s.Tail = append(left, s.Tail...) //nolint:gocritic // No reader sees beyond the end of left.
	t.kept.Add(name, keptTail{s.ID, s.Head.Version, manifest, s.Tail, bytes}, bytes+rememberedIDBytes)
	return s, nil
}

// isContinuedBy reports whether k's records and then s's are consecutive, and include all of the tail above after.
func (k *keptTail) isContinuedBy(s *table.Snapshot, after uint64) bool {
	return k.id == s.ID && k.head+uint64(len(s.Tail)) == s.Head.Version && k.head-uint64(len(k.records)) <= max(after, s.Root.Through)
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
