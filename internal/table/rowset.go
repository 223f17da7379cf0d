package table

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"iter"
	"slices"
	"weak"

	"github.com/RoaringBitmap/roaring/v2/roaring64"
)

// RowSet is a set of row ids, as a roaring bitmap. A value never changes, so it can be shared.
// The zero value is empty.
type RowSet struct{ ids *roaring64.Bitmap }

func rowSetOf(ids *roaring64.Bitmap) RowSet {
	if ids.IsEmpty() {
		return RowSet{}
	}
	return RowSet{ids}
}

// RowRange returns the ids from first to end-1.
func RowRange(first, end RowID) RowSet {
	var b RowSetBuilder
	b.AddRange(first, end)
	return b.Finish()
}

// RowSetBuilder collects ids, in any order and as often as they come.
type RowSetBuilder struct {
	ids  roaring64.Bitmap
	sets []RowSet
}

// Add adds one id.
func (b *RowSetBuilder) Add(id RowID) { b.ids.Add(uint64(id)) }

// AddRange adds the ids from first to end-1.
func (b *RowSetBuilder) AddRange(first, end RowID) { b.ids.AddRange(uint64(first), uint64(end)) }

// AddSet adds all of s.
func (b *RowSetBuilder) AddSet(s RowSet) {
	if s.ids != nil {
		b.sets = append(b.sets, s)
	}
}

// union goes by halves. Adding one set after another would walk the growing result for each.
func union(sets []RowSet) RowSet {
	if len(sets) == 1 {
		return sets[0]
	}
	return union(sets[:len(sets)/2]).Or(union(sets[len(sets)/2:]))
}

// Size packs the ids that were added one by one or as ranges, and returns about how many bytes they take.
func (b *RowSetBuilder) Size() int {
	b.ids.RunOptimize()
	return int(b.ids.GetSizeInBytes())
}

// Finish returns the set, and leaves b empty.
func (b *RowSetBuilder) Finish() RowSet {
	ids, sets := b.ids, b.sets
	*b = RowSetBuilder{}
	ids.RunOptimize()
	return union(append(sets, rowSetOf(&ids)))
}

// IsEmpty reports whether s has no id.
func (s RowSet) IsEmpty() bool { return s.ids == nil }

// Len returns how many ids s has.
func (s RowSet) Len() int64 {
	if s.ids == nil {
		return 0
	}
	return int64(s.ids.GetCardinality())
}

// Has reports whether id is in s.
func (s RowSet) Has(id RowID) bool { return s.ids != nil && s.ids.Contains(uint64(id)) }

// Bounds returns the lowest id and the one after the highest, or two zeros.
func (s RowSet) Bounds() (first, end RowID) {
	if s.ids == nil {
		return 0, 0
	}
	return RowID(s.ids.Minimum()), RowID(s.ids.Maximum()) + 1
}

// PositionsOf returns, for each id that is in both sets, how many ids of s are lower.
func (s RowSet) PositionsOf(t RowSet) RowSet {
	var positions RowSetBuilder
	first, end := s.Bounds()
	if s.Len() == int64(end-first) {
		for id := range t.Within(first, end).From(0) {
			positions.Add(id - first)
		}
		return positions.Finish()
	}
	// Asking for the rank of each would count through a bitmap each time.
	var position RowID
	for id := range s.From(0) {
		if t.Has(id) {
			positions.Add(position)
		}
		position++
	}
	return positions.Finish()
}

// At returns the id that has so many below it. There must be one.
func (s RowSet) At(position int64) RowID {
	id, err := s.ids.Select(uint64(position))
	if err != nil {
		panic(err)
	}
	return RowID(id)
}

// Within returns the ids of s from first to end-1.
func (s RowSet) Within(first, end RowID) RowSet {
	lowest, above := s.Bounds()
	if first <= lowest && end >= above {
		return s
	}
	if first, end = max(first, lowest), min(end, above); first >= end {
		return RowSet{}
	}
	return s.And(RowRange(first, end))
}

// And returns the ids that are in both.
func (s RowSet) And(t RowSet) RowSet {
	if s.ids == nil || t.ids == nil {
		return RowSet{}
	}
	return rowSetOf(roaring64.And(s.ids, t.ids))
}

// Or returns the ids that are in either.
func (s RowSet) Or(t RowSet) RowSet {
	switch {
	case s.ids == nil:
		return t
	case t.ids == nil:
		return s
	}
	return RowSet{roaring64.Or(s.ids, t.ids)}
}

// Without returns the ids of s that are not in t.
func (s RowSet) Without(t RowSet) RowSet {
	if s.ids == nil || t.ids == nil {
		return s
	}
	return rowSetOf(roaring64.AndNot(s.ids, t.ids))
}

// From yields the ids from first on, in order.
func (s RowSet) From(first RowID) iter.Seq[RowID] {
	return func(yield func(RowID) bool) {
		if s.ids == nil {
			return
		}
		ids := s.ids.Iterator()
		for ids.AdvanceIfNeeded(uint64(first)); ids.HasNext() && yield(RowID(ids.Next())); {
		}
	}
}

// Bytes returns s in roaring's portable format, or nil if it is empty.
func (s RowSet) Bytes() []byte {
	if s.ids == nil {
		return nil
	}
	packed := s.ids.Clone()
	packed.RunOptimize()
	b := bytes.NewBuffer(make([]byte, 0, packed.GetSerializedSizeInBytes()))
	if _, err := packed.WriteTo(b); err != nil {
		panic(err) // it writes only to memory
	}
	return b.Bytes()
}

// Size returns about how many bytes s takes.
func (s RowSet) Size() int {
	if s.ids == nil {
		return 0
	}
	return int(s.ids.GetSizeInBytes())
}

// Weak returns a function that gives s back for as long as anything else refers to it, and the
// empty set after that.
func (s RowSet) Weak() func() RowSet {
	ids := weak.Make(s.ids)
	return func() RowSet { return RowSet{ids.Value()} }
}

// ParseRowSet is the inverse of RowSet.Bytes. Clients choose what is in a set, so it must take
// time in proportion to the bytes, which older releases of the library's Validate did not.
func ParseRowSet(b []byte) (s RowSet, err error) {
	if len(b) == 0 {
		return s, nil
	}
	// The library allocates for the number of parts that the bytes claim, and can panic on nonsense.
	const leastPartSize = 12
	if len(b) < 8 || binary.LittleEndian.Uint64(b) > uint64(len(b)/leastPartSize) {
		return s, fmt.Errorf("%w: a set of row ids", ErrMalformed)
	}
	defer func() {
		if cause := recover(); cause != nil {
			s, err = RowSet{}, fmt.Errorf("%w: a set of row ids: %v", ErrMalformed, cause)
		}
	}()
	ids := roaring64.New()
	if _, err = ids.ReadFrom(bytes.NewReader(b)); err == nil {
		err = ids.Validate()
	}
	if err != nil {
		return s, fmt.Errorf("%w: a set of row ids: %w", ErrMalformed, err)
	}
	s = rowSetOf(ids)
	if first, end := s.Bounds(); first < 0 || end < first || !s.IsEmpty() && end == first {
		return RowSet{}, fmt.Errorf("%w: a row id is out of range", ErrMalformed)
	}
	return s, nil
}

// RowSets is the union of some sets, which is worked out only for the ranges that are needed.
type RowSets []RowSet

// Within returns the ids from first to end-1 that are in any of the sets.
func (sets RowSets) Within(first, end RowID) RowSet {
	if !slices.ContainsFunc(sets, func(s RowSet) bool { return !s.IsEmpty() }) { // as for each write that most reads decode
		return RowSet{}
	}
	var all RowSetBuilder
	for _, s := range sets {
		all.AddSet(s.Within(first, end))
	}
	return all.Finish()
}

// Has reports whether id is in any of the sets.
func (sets RowSets) Has(id RowID) bool {
	return slices.ContainsFunc(sets, func(s RowSet) bool { return s.Has(id) })
}

// CountWithin is the length of Within, or more if the sets have ids in common. It copies none of them.
func (sets RowSets) CountWithin(first, end RowID) (n int64) {
	span := RowRange(first, end)
	for _, s := range sets {
		if s.ids != nil && span.ids != nil {
			n += int64(s.ids.AndCardinality(span.ids))
		}
	}
	return n
}

// stretch is how many ids are looked at in one step of a walk that may end early. It is the span of
// one of the library's containers.
const stretch = 1 << 16

// Cover reports whether each of ids is in one of the sets. It stops soon after the first that is not.
func (sets RowSets) Cover(ids RowSet) bool {
	for first, end := ids.Bounds(); first < end; first += stretch {
		some := ids.Within(first, first+stretch)
		if !some.Without(sets.Within(some.Bounds())).IsEmpty() {
			return false
		}
	}
	return true
}
