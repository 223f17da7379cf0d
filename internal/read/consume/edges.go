package consume

import (
	"context"
	"iter"

	"github.com/turntable-db/turntable/internal/table"
)

// This file finds each partition's first and last among some rows, which may be billions, by reading as little as it can.

// edge is a row, and its record's position.
type edge struct {
	id       table.RowID
	position int64
}

// edges are those of a few rows.
type edges struct {
	found       table.PartitionSet
	first, last [table.MaxPartitions]edge
	// from is a position that none of the rows is below.
	from int64
	// unplacedEnd is the position after the last erased row whose partition followed from its key, or 0.
	unplacedEnd int64
}

func (e *edges) note(partition int32, first, last edge) {
	isNew := !e.found.Has(partition)
	if isNew || first.id < e.first[partition].id {
		e.first[partition] = first
	}
	if isNew || last.position > e.last[partition].position { // A later row's may be only a lower bound.
		e.last[partition] = last
	}
	e.found |= 1 << partition
}

// direction is that of a walk.
type direction bool

const forward, backward direction = true, false

// firstWindow is how many ids a walk begins with. On a busy table those are enough.
const firstWindow = 1024

// walk gives visit the edges of one window of ids after another, for as long as that returns partitions that are still wanted.
// It returns those that are wanted at the end. The history must have the rows.
func (s *source) walk(ctx context.Context, ids table.RowSet, way direction, wanted table.PartitionSet,
	visit func(*edges, table.PartitionSet) table.PartitionSet,
) (_ table.PartitionSet, err error) {
	var around segment
	for width := table.RowID(firstWindow); wanted != 0 && !ids.IsEmpty(); width = min(8*width, maxPieces) {
		first, end := ids.Bounds()
		next := first
		if way == forward {
			end = min(end, first+width)
		} else {
			first, next = max(first, end-width), end-1
		}
		if width > firstWindow && !around.has(next) {
			if around, err = s.segmentOf(ctx, next); err != nil {
				return wanted, err
			}
		}
		if around.has(next) && around.partitions&wanted == 0 {
			first, end = around.first, around.end
		} else if e, err := s.edgesOf(ctx, ids.Within(first, end), wanted); err != nil {
			return wanted, err
		} else {
			wanted = visit(e, wanted)
		}
		ids = ids.Without(table.RowRange(first, end))
	}
	return wanted, nil
}

// segment is the ids of one segment of the history, or of the tail, and the partitions that may have records there.
type segment struct {
	first, end table.RowID
	partitions table.PartitionSet
}

func (g *segment) has(id table.RowID) bool { return g.first <= id && id < g.end }

func (s *source) segmentOf(ctx context.Context, id table.RowID) (g segment, _ error) {
	r, err := first(s.fromRow(ctx, id))
	if err != nil {
		return g, err
	}
	through, before, after := s.manifest.EndsAround(r.Version)
	if r.Version > s.manifest.Through {
		after = &viewOf(&s.Snapshot, s.manifest).ends
	}
	if before == nil || after == nil {
		return g, nil
	}
	for partition := range table.AllPartitions.All {
		if before.Positions[partition] != after.Positions[partition] {
			g.partitions |= 1 << partition
		}
	}
	oldest, err := first(s.Archive.History(ctx, s.Snapshot, through))
	if err != nil {
		return g, err
	}
	newest, err := first(s.Archive.History(ctx, s.Snapshot, after.Through-1))
	g.first, g.end = oldest.FirstRow, newest.Head().NextRow
	return g, err
}

// first takes records of which there is at least one.
func first(records iter.Seq2[table.Record, error]) (table.Record, error) {
	for r, err := range records {
		return r, err
	}
	return table.Record{}, table.ErrMalformed
}

// edgesOf goes by the history where that can tell, and otherwise reads the rows, even if they have been removed.
func (s *source) edgesOf(ctx context.Context, ids table.RowSet, wanted table.PartitionSet) (*edges, error) {
	var unsure []table.Placed
	e, p := &edges{from: -1}, plan{withRemoved: true}
	firstID, endID := ids.Bounds()
	for r, err := range s.fromRow(ctx, firstID) {
		if err != nil {
			return nil, err
		} else if e.from < 0 {
			e.from = r.Position()
		}
		for w := range r.Placed() {
			partitions := w.Partitions(s.Root.Keyed)
			if partitions&wanted == 0 {
				continue
			}
			switch first, end := ids.Within(w.FirstRow, w.EndRow()).Bounds(); {
			case first == end:
			case partitions == table.KeyPartitions || w.Rejects+w.ExtraLines > 0:
				unsure = append(unsure, w)
				p.add(&r, w, partitions)
			default:
				e.note(partitions.First(), earliestEdge(w, first), earliestEdge(w, end-1))
			}
		}
		if r.Head().NextRow >= endID {
			break
		}
	}
	err := s.readEdges(ctx, e, &p, ids, unsure)
	e.found &= wanted
	return e, err
}

// readEdges takes a plan of some writes, which has no rows yet.
func (s *source) readEdges(ctx context.Context, e *edges, p *plan, ids table.RowSet, writes []table.Placed) error {
	var all, seen table.RowSetBuilder
	for _, w := range writes {
		all.AddRange(w.FirstRow, w.EndRow())
	}
	p.rows = all.Finish().And(ids)
	for b, err := range s.rows(ctx, p, s.Root.Schema.Key()) {
		if err != nil {
			return err
		}
		for i, at := range b.places {
			row := edge{b.id(i), at.position}
			seen.Add(row.id)
			e.note(at.partition, row, row)
		}
	}
	erased := p.rows.Without(seen.Finish())
	for _, w := range writes {
		first, end := erased.Within(w.FirstRow, w.EndRow()).Bounds()
		if partitions := w.Partitions(s.Root.Keyed); first < end && partitions == table.KeyPartitions {
			e.unplacedEnd = earliestEdge(w, end-1).position + 1
		} else if first < end {
			e.noteErased(w, partitions.First(), first, end-1)
		}
	}
	return nil
}

// noteErased takes the first and last erased rows of a write. A row of it that has been read tells how many rejects came before that one.
func (e *edges) noteErased(w table.Placed, partition int32, first, last table.RowID) {
	highest := earliestEdge(w, last)
	if read := e.last[partition]; e.found.Has(partition) && w.FirstRow <= read.id && read.id < last {
		highest.position = max(highest.position, read.position+int64(last-read.id)-w.ExtraLines)
	}
	e.note(partition, earliestEdge(w, first), highest)
}

// earliestEdge is exact for a write that has one row for each record.
func earliestEdge(w table.Placed, id table.RowID) edge {
	return edge{id, w.Position + max(int64(id-w.FirstRow)-w.ExtraLines, 0)}
}
