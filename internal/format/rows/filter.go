package rows

import (
	"math/bits"
	"math/rand/v2"
	"slices"

	"github.com/parquet-go/parquet-go/bloom"

	"github.com/turntable-db/turntable/internal/table"
)

// A key is the hash of a value together with its column's field id, so that one Bloom
// filter can serve all columns. Keys are part of the stored format.

// isKey reports whether people look rows up by values of this type. No one does by JSON, but
// a file does not tell it from a string, and must have room for the keys that a lookup index finds in it.
func isKey(t table.Type) bool {
	p := t.Primitive
	return p == table.String || p == table.UUID || p == table.Long || p == table.Int || p == table.Binary || p == table.JSON
}

func (v *Vector) key(id table.FieldID, row int) uint64 {
	var key [1]uint64
	v.fillKeys(key[:], id, []int32{int32(row)})
	return key[0]
}

// fillKeys gives the keys of the listed rows.
func (v *Vector) fillKeys(keys []uint64, id table.FieldID, rows []int32) {
	var h bloom.XXH64
	salt := uint64(id) * 0x9e3779b97f4a7c15
	if hasBytes(v.Type) {
		for i, row := range rows {
			keys[i] = h.Sum64(v.Bytes(int(row))) + salt
		}
	} else {
		for i, row := range rows {
			keys[i] = uint64(v.nums[row]) + salt
		}
	}
	h.MultiSum64Uint64(keys, keys)
}

// keySet is an open-addressed hash table. Keys are hashes already, so a map would do the work twice.
type keySet struct {
	slots []int32 // a position, plus 1
	// These describe the last column. They list its rows that have a value, and the first of them to have each key.
	rows, distinct []int32
	positions      []int32 // in distinct, of each of rows
}

func (s *keySet) held() int {
	return 4 * (cap(s.slots) + cap(s.rows) + cap(s.distinct) + cap(s.positions))
}

// slotSeeds keep a client from choosing values that all want one slot. Keys are stored, so they have no
// seed, and their hash can be inverted.
var slotSeeds = [2]uint64{rand.Uint64(), rand.Uint64() | 1}

// appendDistinct appends each key of one column once.
func (s *keySet) appendDistinct(dst []uint64, id table.FieldID, v *Vector) []uint64 {
	s.rows = v.appendValued(s.rows[:0])
	size := 2 << bits.Len(uint(len(s.rows)))
	s.slots, dst = slices.Grow(s.slots[:0], size)[:size], grow(dst, len(s.rows))
	clear(s.slots)
	// Hashing first keeps the loop short, so that its cache misses overlap. It writes only over keys that it has read.
	keys, slots, mask := dst[len(dst):][:len(s.rows)], s.slots, uint64(size-1)
	v.fillKeys(keys, id, s.rows)
	distinct, positions := slices.Grow(s.distinct[:0], len(keys)), slices.Grow(s.positions[:0], len(keys))[:len(keys)]
	for i, key := range keys {
		high, low := bits.Mul64(key^slotSeeds[0], slotSeeds[1])
		high, low = bits.Mul64(high^low, 0x9e3779b97f4a7c15) // One round would leave some seeds weak.
		at := (high ^ low) & mask
		for slots[at] != 0 && keys[slots[at]-1] != key {
			at = (at + 1) & mask
		}
		if slots[at] == 0 {
			keys[len(distinct)] = key
			distinct = append(distinct, s.rows[i])
			slots[at] = int32(len(distinct))
		}
		positions[i] = slots[at] - 1
	}
	s.distinct, s.positions = distinct, positions
	return dst[:len(dst)+len(distinct)]
}

// isDictionary reports whether the rows of the last column that share a key also share a value.
// A client can choose two strings with one key, but no two numbers have one.
func (s *keySet) isDictionary(v *Vector) bool {
	for i := 0; hasBytes(v.Type) && i < len(s.rows); i++ {
		if string(v.Bytes(int(s.rows[i]))) != string(v.Bytes(int(s.distinct[s.positions[i]]))) {
			return false
		}
	}
	return true
}
