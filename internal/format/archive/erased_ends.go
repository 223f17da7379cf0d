package archive

import (
	"bytes"
	"context"
	"errors"
	"maps"
	"slices"
	"sort"

	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

// An erased table leaves behind where each of its streams ended (table.ErasedEndsKey). By that a node can still tell a producer's
// new batch from the repeat of one that was erased. The object holds no value of a row, and no digest of one.
//
// It is 64-bit words, and ends with a checksum. The first word is 1 if it lists every stream, and 0 if only the newest.
// Then each stream has three, in order: two for the hash of its table.Name.End, and one for its table.Place.

// FormatErasedEnds adds that object.
const FormatErasedEnds = table.FormatContracts

const (
	erasedEndsHeader, erasedEndSize = 8, 24
	// maxErasedEnds keeps the object within 12 MiB.
	maxErasedEnds = 1 << 19
	// maxNamesSearched bounds what an erasure reads of a dedup index, to about 5 GB.
	maxNamesSearched = 100_000_000
	// bucketsAtOnce is about 12 MB of a run.
	bucketsAtOnce        = 1024
	erasedEndsCacheBytes = 32 << 20
)

// ErrEndUnknown means that an erased table has left no word on a stream.
var ErrEndUnknown = errors.New("it is not known where the stream ended")

// erasedEnds is that object without its checksum.
type erasedEnds []byte

func (e erasedEnds) weight() int { return len(e) + 256 }

func (a *Archive) fetchErasedEnds(ctx context.Context, id table.ID) (erasedEnds, error) {
	return store.Read(ctx, a.store, table.ErasedEndsKey(id), 0, -1, func(b []byte) (erasedEnds, error) {
		body, err := unseal(b)
		if err != nil {
			return nil, err
		}
		if len(body)%erasedEndSize != erasedEndsHeader {
			return nil, table.ErrMalformed
		}
		return body, nil
	})
}

// ErasedEnd returns where a stream ended in an erased table, unless it never wrote to it.
func (a *Archive) ErasedEnd(ctx context.Context, id table.ID, stream table.Name) (end table.Place, found bool, _ error) {
	all, err := a.erasedEnds.load(ctx, table.ErasedEndsKey(id), func(ctx context.Context) (erasedEnds, error) { return a.fetchErasedEnds(ctx, id) })
	if IsDamage(err) {
		return 0, false, ErrEndUnknown
	} else if err != nil {
		return 0, false, err
	}
	h, listed := hashOf(stream.End()), all[erasedEndsHeader:]
	wanted := appendWords(nil, h.hi, h.lo)
	i, found := sort.Find(len(listed)/erasedEndSize, func(i int) int { return bytes.Compare(wanted, listed[i*erasedEndSize:][:len(wanted)]) })
	switch complete := word(all, 0) == 1; {
	case found:
		return table.Place(word(listed[i*erasedEndSize:], 2)), true, nil
	case complete:
		return 0, false, nil
	}
	return 0, false, ErrEndUnknown
}

// SaveErasedEnds stores that object for a table whose EraseTable version has landed, unless an earlier try has. t must have its whole tail.
func (a *Archive) SaveErasedEnds(ctx context.Context, t *table.Snapshot) error {
	if _, err := a.fetchErasedEnds(ctx, t.ID); !IsDamage(err) {
		return err
	}
	ends := newestEnds{}
	for _, record := range slices.Backward(t.Tail) {
		for _, w := range slices.Backward(record.Writes) {
			if w.Name.Kind == table.ByStream {
				ends.add(hashOf(w.Name.End()), w.End())
			}
		}
	}
	complete, err := a.addArchivedEnds(ctx, t, ends)
	if err != nil && !IsDamage(err) { // Damage must not hold up an erasure. What was found before it is still right.
		return err
	}
	body := appendWords(nil, 0)
	if complete && len(ends) < maxErasedEnds {
		body = appendWords(nil, 1)
	}
	for _, h := range slices.SortedFunc(maps.Keys(ends), hash.compare) {
		body = appendWords(body, h.hi, h.lo, uint64(ends[h]))
	}
	seal(&body, 0)
	return a.store.Put(store.WithPurpose(ctx, store.Freeing), table.ErasedEndsKey(t.ID), body)
}

// newestEnds is given ends from the newest to the oldest, and keeps each stream's first.
type newestEnds map[hash]table.Place

func (n newestEnds) add(stream hash, end table.Place) {
	if _, has := n[stream]; !has && len(n) < maxErasedEnds {
		n[stream] = end
	}
}

// addArchivedEnds reports whether it has searched every run.
func (a *Archive) addArchivedEnds(ctx context.Context, t *table.Snapshot, ends newestEnds) (complete bool, _ error) {
	m, err := a.Manifest(ctx, t.Root)
	if err != nil {
		return false, err
	}
	var searched int64
	for i := range slices.Backward(m.Segments[Producers]) {
		r := a.run(t.ID, &m.Segments[Producers][i])
		spans, err := r.allSpans(ctx, nil)
		if err != nil {
			return false, err
		}
		if !slices.ContainsFunc(spans, span.mayBeStream) {
			continue
		}
		if searched += r.Count; searched > maxNamesSearched || len(ends) == maxErasedEnds {
			return false, nil
		}
		if err := r.addEnds(ctx, ends); err != nil {
			return false, err
		}
	}
	return true, nil
}

func (s span) mayBeStream() bool { return s.last == table.Name{}.End().Sequence }

func (r *run) addEnds(ctx context.Context, ends newestEnds) (err error) {
	var entries []entry
	for from, buckets := 0, int(bucketsFor(r.Count)); from < buckets; from += bucketsAtOnce {
		if entries, err = r.entries(ctx, entries[:0], from, min(from+bucketsAtOnce, buckets)); err != nil {
			return err
		}
		for _, e := range entries {
			if isEnd := e.Attempt == (table.Attempt{}); isEnd {
				ends.add(e.hash, e.End())
			}
		}
	}
	return nil
}
