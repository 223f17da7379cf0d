package table

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// The name of a pack with convoys has a tag, which tells a replay what it may be missing if the pack is damaged.
// For each table it is ~TABLE-LANE-CONVOY, in base 36, with that table's last convoy in the pack.
// A pack of many tables has ~SET instead, which is no longer. That has one bit for each remainder of a table's id, in base 32. But see taglist.go.

const (
	tagMark = "~"
	// maxTagged bounds the tables in a tag, since each of their records repeats the pack's name.
	maxTagged = 3
	// setBits is a prime, so that the tables of one group are spread over all the bits.
	setBits   = 113
	setDigits = "0123456789abcdefghijklmnopqrstuv"
	digitBits = 5
	setLength = (setBits + digitBits - 1) / digitBits
)

// Tagged is one table's part of a tag. Its cursor lacks Lane.RestoredIn.
type Tagged struct {
	Table ID
	Last  Cursor
}

// TagOf returns the tag of a pack with some convoys, which is empty if there are none.
func TagOf(convoys []Convoy) string {
	tables := make([]Tagged, 0, maxTagged)
	for i := range convoys {
		c := &convoys[i]
		switch at := slices.IndexFunc(tables, func(t Tagged) bool { return t.Table == c.Table }); {
		case at >= 0:
			tables[at].Last = tables[at].Last.Or(c.Cursor)
		case len(tables) == maxTagged:
			return setOf(convoys)
		default:
			tables = append(tables, Tagged{c.Table, c.Cursor})
		}
	}
	tag := make([]byte, 0, 64)
	for _, t := range tables {
		tag = strconv.AppendUint(append(tag, tagMark...), uint64(t.Table), 36)
		tag = strconv.AppendInt(append(tag, '-'), t.Last.Lane.Revision, 36)
		tag = strconv.AppendUint(append(tag, '-'), t.Last.Convoy, 36)
	}
	return string(tag)
}

func setOf(convoys []Convoy) string {
	var set [setLength]byte
	for i := range convoys {
		bit := convoys[i].Table % setBits
		set[bit/digitBits] |= 1 << (bit % digitBits)
	}
	return tagMark + spell(set[:])
}

// spell overwrites its argument.
func spell(digits []byte) string {
	for i, digit := range digits {
		digits[i] = setDigits[digit]
	}
	return string(digits)
}

// MayHave reports whether a pack for which ParseTag is nil may have a convoy of this one.
func MayHave(key string, id ID) bool {
	if list, ok := strings.CutPrefix(tagIn(key), listMark); ok {
		return isListed(list, id)
	}
	set, bit := strings.TrimPrefix(tagIn(key), tagMark), id%setBits
	return len(set) != setLength || strings.IndexByte(setDigits, set[bit/digitBits])>>(bit%digitBits)&1 != 0
}

// HasTag reports whether a pack's key says that it has convoys.
func HasTag(key string) bool { return strings.Contains(key, tagMark) }

// BeforeTag returns a pack's key without its tag, if it has one, and without all that follows that.
func BeforeTag(key string) string {
	before, _, _ := strings.Cut(key, tagMark)
	return before
}

// tagIn returns a key's tag, which comes before its Log's offset and its stamp.
func tagIn(key string) string {
	if end := strings.IndexAny(key, "_."); end >= 0 {
		key = key[:end]
	}
	if start := strings.Index(key, tagMark); start >= 0 {
		return key[start:]
	}
	return ""
}

// ParseTag returns the tables that a pack's key names. It is nil for a pack of many; see MayHave.
func ParseTag(key string) (tables []Tagged) {
	for part := range strings.SplitSeq(strings.TrimPrefix(tagIn(key), tagMark), tagMark) {
		var numbers []uint64
		for digits := range strings.SplitSeq(part, "-") {
			n, err := strconv.ParseUint(digits, 36, 63)
			if err != nil {
				return nil
			}
			numbers = append(numbers, n)
		}
		if len(numbers) != 3 {
			return nil
		}
		tables = append(tables, Tagged{ID(numbers[0]), Cursor{Lane{Revision: int64(numbers[1])}, numbers[2]}})
	}
	return tables
}

// checkTag notices what an index's checksum can't: a pack whose first bytes are damaged, or that is another pack.
func checkTag(key string, convoys []Convoy) error {
	if tag := tagIn(key); tag != "" && tag != TagOf(convoys) && tag != ListTagOf(convoys) {
		return fmt.Errorf("%w: %s lacks the convoys that its name tells of", ErrMalformed, key)
	}
	return nil
}
