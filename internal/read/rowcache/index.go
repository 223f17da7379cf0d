package rowcache

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sort"

	"github.com/parquet-go/parquet-go/bloom"

	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/table"
)

const (
	fingerprintSize = 2
	// With filterBits for each row, about one stretch in 200 is searched in vain.
	filterBits = 12
	// Fewer rows than this are searched about as soon as a filter is asked.
	minFilteredRows = 1024
	indexOverhead   = 128
)

// index finds the pieces of one stretch that may have a key in one column. It is made by the first lookup of that column.
type index struct {
	field        table.FieldID
	pieces       int    // how many it has read
	fingerprints []byte // a part of each row's key
	filter       bloom.SplitBlockFilter
}

func appendFingerprint(dst []byte, key uint64) []byte {
	return binary.LittleEndian.AppendUint16(dst, uint16(key>>32)) // The filter makes next to no use of these bits.
}

func (x *index) rows() int { return len(x.fingerprints) / fingerprintSize }

func (x *index) bytes() int64 {
	return int64(indexOverhead + cap(x.fingerprints) + len(x.filter)*bloom.BlockSize)
}

// indexOf needs s.mu.
func (s *stretch) indexOf(field table.FieldID) *index {
	for _, x := range s.indexes {
		if x.field == field {
			return x
		}
	}
	x := &index{field: field}
	s.indexes = append(s.indexes, x)
	s.indexBytes.Add(x.bytes())
	return x
}

// filterBlocks leaves room to grow, since a larger filter means reading every piece again.
func filterBlocks(rows int) int {
	if rows <= minFilteredRows {
		return 0
	}
	room := minFilteredRows
	for room < min(rows, stretchRows) {
		room *= 4
	}
	return room * filterBits / 8 / bloom.BlockSize
}

// catchUp reads those of c's pieces that are new to x.
func (x *index) catchUp(c *contents, column table.Column) error {
	if blocks := filterBlocks(max(c.rows, c.expected)); blocks > len(x.filter) {
		*x = index{field: x.field, filter: make(bloom.SplitBlockFilter, blocks)}
	}
	x.fingerprints = slices.Grow(x.fingerprints, fingerprintSize*(max(c.rows, c.expected+c.expected/spareShare)-x.rows()))
	for reader := rows.NewKeyReader(column); x.pieces < len(c.marks); x.pieces++ {
		keys, err := reader.Keys(new(c.piece(x.pieces)))
		if err != nil {
			return err
		}
		for _, key := range keys {
			x.fingerprints = appendFingerprint(x.fingerprints, key)
		}
		if x.filter != nil {
			x.filter.InsertBulk(keys)
		}
	}
	return nil
}

// find returns the numbers of the pieces that may have any of the keys, in order. x must have caught up with c, and no further.
func (x *index) find(c *contents, keys []uint64, without table.RowSets) (pieces []int) {
	for _, key := range keys {
		if x.filter != nil && !x.filter.Check(key) {
			continue
		}
		sought := appendFingerprint(make([]byte, 0, fingerprintSize), key)
		for at := 0; ; {
			n := bytes.Index(x.fingerprints[at:], sought)
			if n < 0 {
				break
			}
			if at += n; at%fingerprintSize != 0 || without.Has(c.first+table.RowID(at/fingerprintSize)) {
				at++ // These are parts of two, or the row is not wanted.
				continue
			}
			i := sort.Search(len(c.marks), func(i int) bool { return int(c.marks[i].rows)*fingerprintSize > at })
			pieces, at = append(pieces, i), int(c.marks[i].rows)*fingerprintSize
		}
	}
	slices.Sort(pieces)
	return slices.Compact(pieces)
}
