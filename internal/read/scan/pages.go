package scan

import (
	"context"
	"fmt"

	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/sys/limit"
	"github.com/turntable-db/turntable/internal/table"
)

// This file keeps the rows.PageFilters of the row groups that lookups fetch, among the stored bytes.

func keyOfFilters(object string, chunk table.Extent) cacheKey {
	return cacheKey{object, table.Extent{Offset: chunk.Offset, Length: -1, Checksum: chunk.Checksum}} // No stored bytes have that length.
}

// ruledOut marks the pages of g in which l cannot match. It also returns the columns that have no filters yet.
func (s *Scanner) ruledOut(l *lookup, object string, g *rows.Group) (pages []bool, unfiltered []rows.Sought) {
	if l == nil || g.Pages() == 1 || !s.mayCache(g) {
		return nil, nil
	}
	pages = make([]bool, g.Pages())
	for _, sought := range l.sought {
		chunk, ok := g.ChunkOf(sought.Column)
		if !ok {
			continue
		}
		if filters := s.fetcher.cache.get(keyOfFilters(object, chunk)); filters != nil {
			rows.PageFilters(filters).RuleOut(pages, sought.Keys)
		} else if l.misses < countedMisses {
			unfiltered = append(unfiltered, sought)
		}
	}
	return pages, unfiltered
}

// filterPages makes those filters from a group that has been fetched, and applies them.
func (s *Scanner) filterPages(ctx context.Context, p *part, unfiltered []rows.Sought) error {
	for _, sought := range unfiltered {
		filters, err := p.group.PageFilters(sought.Column, p.data, func() { limit.Yield(ctx) })
		if err != nil {
			return fmt.Errorf("%s: %w", p.file.Object, err)
		}
		chunk, _ := p.group.ChunkOf(sought.Column)
		s.fetcher.cache.keep(keyOfFilters(p.file.Object, chunk), filters)
		filters.RuleOut(p.ruledOut, sought.Keys)
	}
	return nil
}
