package rows

import (
	"bytes"
	"math/bits"
	"slices"

	"github.com/parquet-go/parquet-go/bloom"

	"github.com/turntable-db/turntable/internal/table"
)

// A key is the hash of a value together with its column's field id, so that one Bloom
// filter can serve all columns. Keys are part of the stored format.

// isKey reports whether people look rows up by values of this type.
func isKey(t table.Type) bool {
	p := t.Primitive
	return p == table.String || p == table.UUID || p == table.Long || p == table.Int || p == table.Binary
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

// distinctValues finds the distinct values of a column, which serve its dictionary, its bounds and the
// group's filter alike. Keys are hashes already, so a map would do the work twice.
type distinctValues struct {
	keys      []uint64 // of the distinct values of all columns so far
	rows      []int32  // the first row to have each value
	positions []int32  // for each row with a value, its place in rows
	slots     []int32  // an open-addressed table of places in rows, plus 1
}

// find takes the rows of v that are not null, and returns d.rows.
func (d *distinctValues) find(id table.FieldID, v *Vector, rows []int32) []int32 {
	size, before := 2<<bits.Len(uint(len(rows))), len(d.keys)
	d.slots, d.keys = slices.Grow(d.slots[:0], size)[:size], grow(d.keys, len(rows))
	d.rows, d.positions = slices.Grow(d.rows[:0], len(rows)), slices.Grow(d.positions[:0], len(rows))[:len(rows)]
	clear(d.slots)
	// Hashing first keeps the second loop short, so that its cache misses overlap.
	keys, first, slots, mask := d.keys[before:][:len(rows)], d.rows, d.slots, uint64(size-1)
	v.fillKeys(keys, id, rows)
	stored := hasBytes(v.Type)
	for i, key := range keys {
		at := key & mask
		// Two numbers never share a key, but two strings may.
		for slots[at] != 0 && (keys[slots[at]-1] != key || stored && !bytes.Equal(v.Bytes(int(rows[i])), v.Bytes(int(first[slots[at]-1])))) {
			at = (at + 1) & mask
		}
		if slots[at] == 0 {
			keys[len(first)], first = key, append(first, rows[i])
			slots[at] = int32(len(first))
		}
		d.positions[i] = slots[at] - 1
	}
	d.keys, d.rows = d.keys[:before+len(first)], first
	return first
}
