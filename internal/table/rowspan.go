package table

import (
	"cmp"
	"slices"
	"sort"
)

// RowSpan is the rows with the ids from First to End-1.
type RowSpan struct{ First, End RowID }

// Len returns how many ids it has.
func (s RowSpan) Len() int64 { return int64(max(s.End-s.First, 0)) }

// And returns the ids that are in both. Its Len is 0 if there are none.
func (s RowSpan) And(t RowSpan) RowSpan { return RowSpan{max(s.First, t.First), min(s.End, t.End)} }

// RowSpans is spans in order, none of which is empty or touches another. For a few long spans it is far quicker than a RowSet.
type RowSpans []RowSpan

// SpansOf takes spans in any order, and reuses their memory.
func SpansOf(spans ...RowSpan) RowSpans {
	slices.SortFunc(spans, func(a, b RowSpan) int { return cmp.Compare(a.First, b.First) })
	all := RowSpans(spans[:0])
	for _, s := range spans {
		all = all.Append(s)
	}
	return all
}

// Append adds a span that begins no earlier than any other. Like append, it may change the memory of spans.
func (spans RowSpans) Append(s RowSpan) RowSpans {
	if s.Len() == 0 {
		return spans
	}
	if last := len(spans) - 1; last >= 0 && s.First <= spans[last].End {
		spans[last].End = max(spans[last].End, s.End)
		return spans
	}
	return append(spans, s)
}

// Overlapping returns those that have any id of s, uncut.
func (spans RowSpans) Overlapping(s RowSpan) RowSpans {
	if s.Len() == 0 {
		return nil
	}
	spans = spans[:sort.Search(len(spans), func(i int) bool { return spans[i].First >= s.End })]
	return spans[sort.Search(len(spans), func(i int) bool { return spans[i].End > s.First }):]
}

// Meet reports whether they have any id of s.
func (spans RowSpans) Meet(s RowSpan) bool { return len(spans.Overlapping(s)) > 0 }

// And returns the ids that are in both.
func (spans RowSpans) And(others RowSpans) (both RowSpans) {
	for _, s := range spans {
		for _, t := range others.Overlapping(s) {
			both = append(both, s.And(t))
		}
	}
	return both
}

// Without returns the ids that others lack.
func (spans RowSpans) Without(others RowSpans) (rest RowSpans) {
	for _, s := range spans {
		for _, t := range others.Overlapping(s) {
			rest, s.First = rest.Append(RowSpan{s.First, t.First}), t.End
		}
		rest = rest.Append(s)
	}
	return rest
}

// Span returns the ids from f's first row to its last.
func (f *DataFile) Span() RowSpan { return RowSpan{f.FirstRow, f.EndRow()} }

// RowSpace names one numbering of one table's rows. Within it an id always means the same row, with the same values,
// through every checkpoint, compaction and alteration. Only a restore can give an id to another row.
type RowSpace struct {
	Table ID
	// These are the epochs of the last restore that the table has had a version since, and of the last in which it may have lost some.
	Restored, Lost Epoch
}

// RowSpace returns the snapshot's.
func (s *Snapshot) RowSpace() RowSpace {
	return RowSpace{s.ID, s.Head.Ticket.Incarnation.RestoredIn(), Epoch(s.Root.Generation / RestoredGenerations)}
}
