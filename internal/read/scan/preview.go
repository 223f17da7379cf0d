package scan

import (
	"context"
	"slices"
	"sync"

	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/table"
)

// previewed is the stripes that a cold node has asked for while it waits for a manifest chunk. That
// has the files, and takes about as long to fetch and decode as the stripes do to arrive.
// It is also the tail, which is slow to fetch from the store when the table's owner has just changed.
type previewed struct {
	byObject sync.Map
	tail     func() map[cacheKey][]byte // nil unless that has been asked for
}

type previewedStripes struct {
	extents []table.Extent
	wait    func() ([][]byte, error)
}

// preview returns the context with which a read should load its manifest.
func (s *Scanner) preview(ctx context.Context, where []string) (context.Context, *previewed) {
	if len(where) == 0 {
		return ctx, nil
	}
	p := new(previewed)
	return archive.WithPreview(ctx, func(schema table.Schema, indexes []*table.LookupIndex) {
		selection, err := rows.NewSelection(schema, where, nil)
		if err != nil || selection.LookupKeys() == 0 {
			return
		}
		for _, index := range indexes[:min(len(indexes), indexesAtOnce(selection.LookupKeys()))] {
			extents := selection.LookupStripes(index)
			wait := sync.OnceValues(func() ([][]byte, error) { return s.fetcher.fetch(ctx, index.Object, extents, false) })
			p.byObject.Store(index.Object, previewedStripes{extents, wait})
			go func() { _, _ = wait() }()
		}
	}), p
}

// previewTail begins to fetch the first ownBytes of a lookup's tail. The lookup needs all of that, but would get to it
// only after three waits for the store, and could ask for few packs at a time.
func (s *Scanner) previewTail(ctx context.Context, p *previewed, snap *table.Snapshot, q *Query) {
	if p == nil || q.After >= snap.Root.Through || q.Version != nil || q.Content != table.OfRows {
		return
	}
	if selection, err := rows.NewSelection(snap.Root.Schema, q.Where, nil); err != nil || selection.LookupKeys() == 0 {
		return
	}
	var writes []*table.Write
	var bytes int64
	for _, w := range (&plan{tail: snap.Tail, through: snap.Head.Version}).writes {
		if bytes += w.File.Length; bytes > ownBytes || len(writes) == maxPreviewedWrites {
			break
		}
		writes = append(writes, w)
	}
	id, fetched, done := snap.ID, make(map[cacheKey][]byte, len(writes)), make(chan struct{})
	p.tail = func() map[cacheKey][]byte { <-done; return fetched }
	go func() {
		defer close(done)
		data, _ := s.fetchWrites(ctx, id, writes, true, previewRequests) // The read asks again for what is missing.
		for i, w := range writes {
			fetched[keyOf(&w.File)] = data[i]
		}
	}()
}

// previewRequests is as many as a node has in flight to the store. The lookup's other requests take turns with them.
const previewRequests, maxPreviewedWrites = 256, 4096

// takeWrites returns the files of some writes, if all were asked for and have come. p may be nil.
func (p *previewed) takeWrites(writes []*table.Write) (data [][]byte, ok bool) {
	if p == nil || p.tail == nil {
		return nil, false
	}
	for _, w := range writes {
		file := p.tail()[keyOf(&w.File)]
		if file == nil {
			return nil, false
		}
		data = append(data, file)
	}
	return data, true
}

// take returns the bytes of some stripes, if just those were asked for and have come. p may be nil.
func (p *previewed) take(object string, extents []table.Extent) (_ [][]byte, ok bool) {
	if p == nil {
		return nil, false
	}
	v, _ := p.byObject.LoadAndDelete(object)
	asked, ok := v.(previewedStripes)
	if !ok || !slices.Equal(asked.extents, extents) {
		return nil, false
	}
	stripes, err := asked.wait()
	return stripes, err == nil
}
