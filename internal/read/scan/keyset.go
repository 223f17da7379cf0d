package scan

import (
	"bytes"
	"hash/maphash"
	"slices"

	"github.com/turntable-db/turntable/internal/format/rows"
)

// keySet numbers some keys from 0. A hash only nominates a key, and the whole key decides. Unlike a map it has no
// pointer for each key, and it lets the cache misses of many probes overlap (journal/r5-keyed-tables.md).
type keySet struct {
	cells []uint64 // 0, or the upper half of a key's hash beside its number plus one; at most half are in use
	text  []byte
	ends  []uint32
}

var keySeed = maphash.MakeSeed()

func (s *keySet) len() int   { return len(s.ends) }
func (s *keySet) bytes() int { return 8*len(s.cells) + cap(s.text) + 4*cap(s.ends) }

func (s *keySet) clone() keySet {
	return keySet{slices.Clone(s.cells), slices.Clone(s.text), slices.Clone(s.ends)}
}

func (s *keySet) key(number int) []byte {
	if number == 0 {
		return s.text[:s.ends[0]]
	}
	return s.text[s.ends[number-1]:s.ends[number]]
}

// find returns a key's number, or -1 and the cell where it belongs. s must have cells.
func (s *keySet) find(key []byte, hash uint64) (number int, cell uint64) {
	mask := uint64(len(s.cells) - 1)
	for cell = hash >> 32 & mask; s.cells[cell] != 0; cell = (cell + 1) & mask {
		if number := int(uint32(s.cells[cell])) - 1; s.cells[cell]>>32 == hash>>32 && bytes.Equal(s.key(number), key) {
			return number, cell
		}
	}
	return -1, cell
}

// add returns a key's number. reserve must have made room.
func (s *keySet) add(key []byte, hash uint64) int {
	number, cell := s.find(key, hash)
	if number < 0 {
		s.text = append(s.text, key...)
		number, s.ends = s.len(), append(s.ends, uint32(len(s.text)))
		s.cells[cell] = hash>>32<<32 | uint64(number+1)
	}
	return number
}

func (s *keySet) reserve(more int) {
	size := max(len(s.cells), 1)
	for size < 2*(s.len()+more) {
		size *= 2
	}
	if old := s.cells; size > len(old) {
		s.cells = make([]uint64, size)
		for _, full := range slices.DeleteFunc(old, func(cell uint64) bool { return cell == 0 }) {
			cell := int(full>>32) & (size - 1)
			for s.cells[cell] != 0 {
				cell = (cell + 1) & (size - 1)
			}
			s.cells[cell] = full
		}
	}
}

// probes is the keys of one batch, by their rows.
type probes struct {
	keySet // without cells
	hashes []uint64
	// first is what was in the cell at which each key's search begins. A key is in no set where that is 0.
	first []uint64
}

func (p *probes) prepare(k *rows.KeyRows, in *keySet) {
	p.text, p.ends, p.hashes, p.first = p.text[:0], p.ends[:0], p.hashes[:0], p.first[:0]
	for row := range k.Rows {
		p.text = rows.AppendKey(p.text, k.Key, row)
		p.ends = append(p.ends, uint32(len(p.text)))
	}
	for row := range k.Rows {
		p.hashes = append(p.hashes, maphash.Bytes(keySeed, p.key(row)))
	}
	for _, hash := range p.hashes {
		p.first = append(p.first, in.cells[hash>>32&uint64(len(in.cells)-1)])
	}
}
