package peercache

import (
	"github.com/turntable-db/turntable/internal/table"
)

const (
	// A new block has a quarter of the bytes that its shelf has already, up to maxBlockBytes.
	blockShare, maxBlockBytes = 4, 128 << 10

	// A new block expects copies of at least usualBytes.
	usualBytes = 256

	// About what the maps and lists take for each copy, each block and each shelf.
	copyOverhead, blockOverhead, shelfOverhead = 80, 128, 512
)

// shelf is copies of one table's writes. They lie end to end in large blocks, and nothing has
// a pointer for each copy. So the time that Go's collector takes does not grow with their number.
type shelf struct {
	bytes  int64
	places places
	blocks map[uint32]*block
	last   uint32 // the block that is being filled
}

// place is where a copy is, and the tick at which it came.
type place struct{ block, offset, length, added uint32 }

// block is only ever appended to, so a reader may go on using a copy that has been dropped.
type block struct {
	data     []byte
	attempts []table.Attempt // of all copies that were ever in it
	live     int             // the bytes of those that still are
	oldest   uint32          // no copy in it came before this tick
}

func newShelf() *shelf {
	return &shelf{bytes: shelfOverhead, blocks: map[uint32]*block{}}
}

// get returns nil if the copy is not there. s may be nil.
func (s *shelf) get(key table.Attempt) []byte {
	if s == nil {
		return nil
	}
	p, ok := s.places.get(key)
	if !ok {
		return nil
	}
	return s.blocks[p.block].data[p.offset:][:p.length:p.length]
}

// newBlockBytes returns the size of the block that a copy needs, or 0 if it fits in the last.
func (s *shelf) newBlockBytes(length int) int {
	if b := s.blocks[s.last]; b != nil && length <= cap(b.data)-len(b.data) {
		return 0
	}
	return max(length, int(min(s.bytes/blockShare, maxBlockBytes)))
}

// cost returns the most that put would add to s.bytes.
func (s *shelf) cost(length int) int64 {
	return int64(s.newBlockBytes(length)) + blockOverhead + copyOverhead
}

// put copies rows, unless it has a copy of that write.
func (s *shelf) put(key table.Attempt, rows []byte, added uint32) {
	if _, ok := s.places.get(key); ok || len(rows) == 0 {
		return
	}
	if size := s.newBlockBytes(len(rows)); size > 0 {
		s.last++
		s.blocks[s.last] = &block{data: make([]byte, 0, size), attempts: make([]table.Attempt, 0, size/max(len(rows), usualBytes)), oldest: added}
		s.bytes += int64(size) + blockOverhead
	}
	b := s.blocks[s.last]
	s.places.add(key, place{s.last, uint32(len(b.data)), uint32(len(rows)), added})
	b.data, b.attempts = append(b.data, rows...), append(b.attempts, key)
	b.live, b.oldest = b.live+len(rows), min(b.oldest, added)
	s.bytes += copyOverhead
}

// drop forgets a copy. Its bytes stay until its block is empty, or is cleared.
func (s *shelf) drop(key table.Attempt) {
	p, ok := s.places.get(key)
	if !ok {
		return
	}
	s.places.remove(key)
	s.bytes -= copyOverhead
	if b := s.blocks[p.block]; b.live > int(p.length) {
		b.live -= int(p.length)
	} else {
		s.free(p.block)
	}
}

func (s *shelf) free(number uint32) {
	s.bytes -= int64(cap(s.blocks[number].data)) + blockOverhead
	delete(s.blocks, number)
}

// clear frees a block. It moves the copies that came at the tick from or later to the end of the shelf, and drops the others.
func (s *shelf) clear(number, from uint32) {
	b := s.blocks[number]
	if b == nil {
		return
	}
	s.free(number)
	for _, key := range b.attempts {
		if p, ok := s.places.get(key); ok && p.block == number {
			s.places.remove(key)
			if s.bytes -= copyOverhead; p.added >= from {
				s.put(key, b.data[p.offset:][:p.length], p.added)
			}
		}
	}
}

// untidy lists the blocks that are mostly dropped copies, or have one from before a tick.
func (s *shelf) untidy(from uint32) (numbers []uint32) {
	for number, b := range s.blocks {
		if b.live < len(b.data)/2 || b.oldest < from {
			numbers = append(numbers, number)
		}
	}
	return numbers
}
