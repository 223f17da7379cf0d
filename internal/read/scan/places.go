package scan

import (
	"bytes"
	"context"
	"math"

	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/read/rowindex"
	"github.com/turntable-db/turntable/internal/sys/limit"
	"github.com/turntable-db/turntable/internal/table"
)

// This file has lookups ask the index in memory. runs.go makes that.

// places is what the index has said about a lookup's files. The zero value says nothing.
type places struct {
	asked, hasRuns bool
	rows           table.RowSpans // all that may match
	unindexed      table.RowSpans // those of which the files' own filters may know more
}

func (l *lookup) keyOf(sought *rows.Sought) rowindex.Key {
	return rowindex.Key{RowSpace: l.key, Field: sought.Column.ID}
}

func (s *Scanner) findPlaces(ctx context.Context, p *plan, span table.RowSpan) places {
	found, keys := places{asked: true, rows: table.SpansOf(span)}, 0
	for i := range p.lookup.sought {
		sought := &p.lookup.sought[i]
		runs := s.indexer.index.Runs(p.lookup.keyOf(sought))
		some, unknown := runs.Find(span, sought.Keys, p.removedBy, func() { limit.Yield(ctx) })
		found.rows, found.unindexed = found.rows.And(some), table.SpansOf(append(found.unindexed, unknown...)...)
		found.hasRuns, keys = found.hasRuns || len(runs) > 0, keys+len(sought.Keys)
	}
	if keys < p.selection.LookupKeys() { // The filters also have the fields of structs.
		found.unindexed = found.rows
	}
	found.unindexed = found.unindexed.And(found.rows)
	return found
}

// isLocatedIn reports whether the index and the row cache leave nothing for a file's filters to tell.
func (p *plan) isLocatedIn(f *table.DataFile) bool {
	for _, span := range p.places.unindexed.Overlapping(f.Span()) {
		if p.inFiles.Lacks(span.And(f.Span())) {
			return false
		}
	}
	return p.places.asked
}

// oftenAfter is how many lookups must have wanted a row group before. With one, chance alone would fill the cache from a very large table.
const oftenAfter = 2

// isOftenWanted notes that a lookup needs some chunks of a row group. It reports whether others have, so lately that they would still be cached.
func (s *Scanner) isOftenWanted(object string, g *rows.Group, chunks []table.Extent) bool {
	key := cacheKey{object, g.Chunks[0]}
	before, _ := s.indexer.wanted.Get(key)
	if size := length(chunks); size <= s.indexer.largestKept {
		s.indexer.wanted.Add(key, min(before+1, oftenAfter), size)
	}
	return before == oftenAfter
}

func (s *Scanner) keepChunks(object string, chunks []table.Extent, data [][]byte) {
	for i, chunk := range chunks {
		if key := (cacheKey{object, chunk}); chunk.Length > 0 && s.fetcher.cache.get(key) == nil {
			s.fetcher.cache.keep(key, bytes.Clone(data[i]))
		}
	}
}

// IndexBytes returns about how much memory the index takes.
func (s *Scanner) IndexBytes() int64 { return s.indexer.index.Bytes() }

// Runs returns those that the index has of a column.
func (s *Scanner) Runs(key rowindex.Key) rowindex.Runs { return s.indexer.index.Runs(key) }

// LookupFields returns the columns in which r looks values up, if it is a lookup, and how many rows its table has.
func (r *Result) LookupFields() (fields []table.FieldID, tableRows int64) {
	for i := 0; r.lookup != nil && i < len(r.lookup.sought); i++ {
		fields = append(fields, r.lookup.sought[i].Column.ID)
	}
	return fields, r.source.Head.Rows
}

// PrepareLookups does for the row cache and the index what so many lookups in each of some columns would.
// It returns how many rows the index has of the table, over all of its columns.
func (s *Scanner) PrepareLookups(ctx context.Context, name string, byField map[table.FieldID]int64) (indexedRows int64, err error) {
	src, err := s.locate(ctx, name, 0)
	if err != nil || s.rows.Limit() == 0 {
		return 0, err
	}
	key, tail := src.RowSpace(), &plan{tail: src.Tail, through: src.Head.Version}
	s.fillTail(ctx, key, tail)
	s.rows.Touch(key, tail.tailRows())
	for _, c := range src.Root.Schema {
		if lookups, wanted := byField[c.ID]; wanted {
			l := &lookup{key: key, sought: []rows.Sought{{Column: c}}}
			s.tendIndex(&src, l, lookups)
			s.rows.Find(ctx, key, table.SpansOf(tail.tailRows()), l.sought, math.MaxInt) // which indexes those rows
		}
		for _, run := range s.Runs(rowindex.Key{RowSpace: key, Field: c.ID}) {
			indexedRows += run.Len()
		}
	}
	return indexedRows, nil
}
