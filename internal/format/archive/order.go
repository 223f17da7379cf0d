package archive

import (
	"math"
	"math/bits"
	"slices"
)

// sortedOrder returns the places of items in the order of compare, which must go by hashOf first.
//
// Hashes are spread evenly, so one pass that deals the items out by them leaves almost nothing to compare.
// Names that were chosen to have close hashes cost an ordinary sort.
func sortedOrder[T any](items []T, hashOf func(*T) uint64, compare func(a, b *T) int) []int32 {
	least, most := uint64(math.MaxUint64), uint64(0)
	for i := range items {
		h := hashOf(&items[i])
		least, most = min(least, h), max(most, h)
	}
	shift := max(bits.Len64(most-least)-bits.Len(uint(len(items))), 0)
	order, next := make([]int32, len(items)), make([]int32, 1<<bits.Len(uint(len(items)))+1)
	for i := range items {
		next[(hashOf(&items[i])-least)>>shift+1]++
	}
	for bin := range len(next) - 1 {
		next[bin+1] += next[bin]
	}
	for i := range items {
		at := &next[(hashOf(&items[i])-least)>>shift]
		order[*at] = int32(i)
		*at++
	}
	start, byPlace := int32(0), func(a, b int32) int { return compare(&items[a], &items[b]) }
	for _, end := range next {
		if end-start > 1 {
			slices.SortFunc(order[start:end], byPlace)
		}
		start = end
	}
	return order
}
