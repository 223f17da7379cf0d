package table

import (
	"cmp"
	"encoding/binary"
	"iter"
	"slices"
	"sort"
)

const (
	// lastTruncations is how many a table remembers, whatever their origins.
	lastTruncations = 64
	// maxOrigins bounds those of a write, and the settled ones of a table. Only the truncations of format 6 have any.
	maxOrigins = 4096
)

// Truncation is a row that removes all keys. It takes the rows that landed before it, unless their sources say otherwise.
type Truncation struct {
	Row    RowID
	Source Source
}

// Covers reports whether t removes a row.
func (t *Truncation) Covers(row RowID, source Source) bool {
	switch {
	case !t.Source.namesProducer() && !source.namesProducer():
		return t.coversInLog(row, source)
	case source.namesProducer() && t.Source.hasOrigins(), source.namesProducer() && t.Source.Precedes(source):
		return false
	}
	return row < t.Row || source.Precedes(t.Source)
}

const truncationRowSize = 4

// InWrite adds t to the truncations of a Write, in place of those that it makes needless. Its Row must count from that write's first.
func (t *Truncation) InWrite(earlier string) (string, error) {
	all, others := make([]byte, 0, len(earlier)+truncationRowSize+sourceSize), 0
	for e := range truncationsIn(earlier, 0) {
		if !e.Source.mayShareOrigin(t.Source) {
			all, others = e.appendTo(all), others+1
		}
	}
	if others == maxOrigins {
		return earlier, Invalidf("a batch may truncate %d of the source's tables: lower the producer's batch.size", maxOrigins)
	}
	return string(t.appendTo(all)), nil
}

func (t *Truncation) appendTo(text []byte) []byte {
	return append(binary.BigEndian.AppendUint32(text, uint32(t.Row)), t.Source...)
}

// truncationsIn yields those of a Write. If there are several, all have origins.
func truncationsIn(text string, first RowID) iter.Seq[Truncation] {
	return func(yield func(Truncation) bool) {
		for rest := text; len(rest) >= truncationRowSize; {
			row, end := binary.BigEndian.Uint32([]byte(rest[:truncationRowSize])), min(len(rest), truncationRowSize+sourceSize)
			if !yield(Truncation{first + RowID(row), Source(rest[truncationRowSize:end])}) {
				return
			}
			rest = rest[end:]
		}
	}
}

// addTruncations keeps the lastTruncations. An earlier one stays only if it has an origin, and is either unsettled or that origin's last.
func (s *Settlement) addTruncations(added iter.Seq[Truncation]) {
	var kept []Truncation
	origins := map[Source]bool{}
	for _, t := range slices.Backward(slices.AppendSeq(slices.Clip(s.Truncations), added)) {
		needed := len(kept) < lastTruncations
		if t.Source.hasOrigins() {
			guardsOrigin := !origins[t.Source.origin()] && len(origins) < maxOrigins
			origins[t.Source.origin()], needed = true, needed || guardsOrigin || t.Row >= s.Below
		}
		if needed {
			kept = append(kept, t)
		}
	}
	slices.Reverse(kept)
	s.Truncations = kept
}

// TruncationIndex finds a row's truncation without going through those of other origins. Its zero value has none.
type TruncationIndex struct {
	// Each list is in the order of landing.
	all, withoutOrigin []Truncation
	byOrigin           map[Source][]Truncation
}

// IndexTruncations takes them in any order.
func IndexTruncations(all []Truncation) (x TruncationIndex) {
	if len(all) == 0 {
		return x
	}
	x.all = slices.SortedFunc(slices.Values(all), func(a, b Truncation) int { return cmp.Compare(a.Row, b.Row) })
	x.byOrigin = make(map[Source][]Truncation, len(all))
	for _, t := range x.all {
		if t.Source.hasOrigins() {
			x.byOrigin[t.Source.origin()] = append(x.byOrigin[t.Source.origin()], t)
		} else {
			x.withoutOrigin = append(x.withoutOrigin, t)
		}
	}
	return x
}

// FirstCovering returns the Row of the first truncation that covers a row, or limit if none before that does.
func (x *TruncationIndex) FirstCovering(row RowID, source Source, limit RowID) RowID {
	if len(x.all) == 0 {
		return limit
	} else if source.namesProducer() {
		return firstCovering(x.withoutOrigin, row, source, limit)
	} else if !source.hasOrigins() {
		return firstCovering(x.all, row, source, limit)
	}
	for origin := range source.origins {
		limit = firstCovering(x.byOrigin[origin], row, source, limit)
	}
	return firstCovering(x.withoutOrigin, row, source, limit)
}

func firstCovering(landed []Truncation, row RowID, source Source, limit RowID) RowID {
	if source.place() == "" && !source.namesProducer() { // Only a later one can cover it.
		landed = landed[sort.Search(len(landed), func(i int) bool { return landed[i].Row > row }):]
	}
	for i := range landed {
		if landed[i].Covers(row, source) {
			return min(limit, landed[i].Row)
		}
	}
	return limit
}
