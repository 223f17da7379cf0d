package table

import (
	"math/bits"
	"slices"
	"strings"
)

// A tag's set also fits tables that have nothing in the pack, and damage would stop those too. So a pack of many tables lists
// their ids instead, if that is short enough: ~wLIST. Each record repeats its pack's name, so the list is in Rice's code.
// Its first digit is a number of bits. Each id follows as its distance from the one before: the high part in unary, and then so many low bits.

const (
	listMark = tagMark + "w" // which is none of setDigits
	// maxListLength holds any choice of 400 tables, or about 70 of 10,000.
	maxListLength = 128
)

// ListTagOf returns the list that may stand for TagOf(convoys), or "" if that names its tables already, or the list would be too long.
func ListTagOf(convoys []Convoy) string {
	if len(convoys) <= maxTagged {
		return ""
	}
	ids := make([]ID, len(convoys))
	for i := range convoys {
		ids[i] = convoys[i].Table
	}
	if slices.Sort(ids); ids[0] == 0 {
		return ""
	}
	if ids = slices.Compact(ids); len(ids) <= maxTagged {
		return ""
	}
	low := min(bits.Len64(uint64(ids[len(ids)-1])/uint64(len(ids))), len(setDigits)) - 1
	var digits [maxListLength]byte
	digits[0] = byte(low)
	at, last := uint64(digitBits), ID(0)
	for _, id := range ids {
		gap := uint64(id - last - 1)
		if at, last = at+gap>>low, id; at+uint64(low) >= maxListLength*digitBits {
			return ""
		}
		for i := range low + 1 { // a one ends the unary part
			digits[at/digitBits] |= byte((gap<<1|1)>>i&1) << (at % digitBits)
			at++
		}
	}
	return listMark + spell(digits[:(at+digitBits-1)/digitBits])
}

// isListed takes a tag without its listMark. A list that is malformed may have any id.
func isListed(list string, id ID) bool {
	if list == "" || strings.Trim(list, setDigits) != "" {
		return true
	}
	bit := func(at int) ID { return ID(strings.IndexByte(setDigits, list[at/digitBits]) >> (at % digitBits) & 1) }
	low, last, high := strings.IndexByte(setDigits, list[0]), ID(0), ID(0)
	for at := digitBits; at+low < len(list)*digitBits && last < id; at++ {
		if bit(at) == 0 {
			high++
			continue
		}
		last, high = last+1+high<<low, 0
		for i := range low {
			at++
			last += bit(at) << i
		}
	}
	return last == id
}
