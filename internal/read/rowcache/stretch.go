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
)

// stretch is pieces with consecutive ids. It is the unit of indexing and of eviction.
type stretch struct {
	key      Key
	first    table.RowID
	expires  time.Time
	contents atomic.Pointer[contents]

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
	first table.RowID
	rows  int
	data  []byte
	marks []mark
}

// mark is where a piece ends.
type mark struct {
	version     uint64
	rows, bytes uint32
}

func newStretch(key Key, first table.RowID) *stretch {
	// Stretches that have come together must not all have to be fetched again together.
	s := &stretch{key: key, first: first, expires: time.Now().Add(MaxAge - rand.N(MaxAge/2))}
	s.contents.Store(&contents{first: first})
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
	if c.isFull() {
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
