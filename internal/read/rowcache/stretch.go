package rowcache

import (
	"container/list"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/table"
)

const (
	// A stretch takes no further piece once it has so many rows or bytes.
	stretchRows, stretchBytes = 64 << 10, 3 << 20
	stretchOverhead           = 512
	markSize                  = 16
	// After a stretch that has filled within quickFill, the next begins with its size, and one part in spareShare more.
	quickFill, spareShare = 5 * time.Second, 32
)

// stretch is pieces with consecutive ids. It is the unit of indexing and of eviction.
type stretch struct {
	key           Key
	first         table.RowID
	born, expires time.Time
	contents      atomic.Pointer[contents]

	// Cache.mu guards these, and is held to extend the contents.
	element *list.Element // nil once it has been evicted
	used    time.Time
	charged int64

	mu         sync.Mutex // guards indexes
	indexes    []*index
	indexBytes atomic.Int64
}

// contents is a stretch's pieces at one moment. It has no pointer for each, which spares Go's collector.
// Later contents may share its memory, and only append to it.
type contents struct {
	first    table.RowID
	rows     int
	expected int // the rows that it will probably have, or 0
	data     []byte
	marks    []mark
}

// mark is where a piece ends.
type mark struct {
	version     uint64
	rows, bytes uint32
}

// newStretch takes the full stretch that it follows, if there is one. It will probably grow as large, and then needs no copies.
func newStretch(key Key, first table.RowID, before *stretch) *stretch {
	// Stretches that have come together must not all have to be fetched again together.
	s := &stretch{key: key, first: first, born: time.Now()}
	s.expires = s.born.Add(MaxAge - rand.N(MaxAge/2))
	c := &contents{first: first}
	if before != nil && s.born.Sub(before.born) < quickFill {
		like := before.now()
		c.expected = like.rows
		c.data, c.marks = make([]byte, 0, len(like.data)+len(like.data)/spareShare), make([]mark, 0, len(like.marks)+len(like.marks)/spareShare)
	}
	s.contents.Store(c)
	return s
}

func (s *stretch) now() *contents { return s.contents.Load() }

func (s *stretch) bytes() int64 {
	c := s.now()
	return stretchOverhead + int64(cap(c.data)+markSize*cap(c.marks)) + s.indexBytes.Load()
}

// extend appends the first pieces for as long as they follow on and fit, and returns their number.
func (s *stretch) extend(pieces []rows.Piece) (n int) {
	c := *s.now()
	for ; n < len(pieces) && pieces[n].FirstRow == c.end() && !c.isFull(); n++ {
		p := &pieces[n]
		c.data, c.rows = append(c.data, p.File...), c.rows+int(p.Rows)
		c.marks = append(c.marks, mark{p.Version, uint32(c.rows), uint32(len(c.data))})
	}
	if c.isFull() && cap(c.data)-len(c.data) > 2*len(c.data)/spareShare {
		c.data, c.marks = slices.Clone(c.data), slices.Clone(c.marks) // without the room to grow
	}
	s.contents.Store(&c)
	return n
}

// before returns where the i-th piece begins.
func (c *contents) before(i int) mark {
	if i == 0 {
		return mark{}
	}
	return c.marks[i-1]
}

func (c *contents) end() table.RowID { return c.first + table.RowID(c.rows) }
func (c *contents) isFull() bool     { return c.rows >= stretchRows || len(c.data) >= stretchBytes }

func (c *contents) piece(i int) rows.Piece {
	from, to := c.before(i), c.marks[i]
	return rows.Piece{
		Place: rows.Place{Version: to.version, FirstRow: c.first + table.RowID(from.rows)},
		Rows:  int64(to.rows - from.rows), File: c.data[from.bytes:to.bytes],
	}
}
