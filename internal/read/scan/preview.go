package scan

import (
	"context"
	"slices"
	"sync"

	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/sys/contain"
	"github.com/turntable-db/turntable/internal/table"
)

// previewed is the stripes that a cold node has asked for while it waits for a manifest chunk. That
// has the files, and takes about as long to fetch and decode as the stripes do to arrive.
type previewed struct {
	byObject sync.Map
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
			contain.Go(func() { _, _ = wait() })
		}
	}), p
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
