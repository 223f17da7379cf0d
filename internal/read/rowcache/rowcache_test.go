package rowcache_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/read/rowcache"
	"github.com/turntable-db/turntable/internal/table"
)

var (
	schema = table.NewRoot("t", table.Schema{{Name: "n", Type: table.Type{Primitive: table.Long}}}).Schema
	key    = rowcache.Key{Table: 1}
)

// values is after how many rows a value comes again.
const values = 50_021

func piece(t *testing.T, first, end table.RowID) rows.Piece {
	var body []byte
	for id := first; id < end; id++ {
		body = fmt.Appendf(body, "{\"n\":%d}\n", id%values)
	}
	f, err := rows.FromNDJSON(schema, body)
	if err != nil {
		t.Fatal(err)
	}
	return rows.Piece{Place: rows.Place{Version: uint64(first), FirstRow: first}, Rows: f.Rows, File: f.Bytes}
}

func find(t *testing.T, c *rowcache.Cache, value table.RowID) *rowcache.Found {
	s, err := rows.NewSelection(schema, []string{fmt.Sprint("n.eq.", value)}, nil)
	if err != nil {
		t.Fatal(err)
	}
	return new(c.Find(t.Context(), key, table.RowSpans{{End: math.MaxInt64}}, s.Sought(), 40_000))
}

func TestWhateverIsAddedOrEvictedNoMatchIsHidden(t *testing.T) {
	const total = 200_000
	for _, limit := range []int64{1000, 200 << 10, 64 << 20} {
		c, random, answered := rowcache.New(limit), rand.New(rand.NewPCG(1, 2)), 0
		draw := func(n int64) table.RowID { return table.RowID(random.Int64N(n)) }
		for range 200 {
			var pieces []rows.Piece
			for next, n := draw(total/100)*100, draw(40); n >= 0; n-- {
				pieces = append(pieces, piece(t, next, next+100*(1+draw(3))))
				next = pieces[len(pieces)-1].EndRow() + draw(30)/29*100
			}
			c.Add(key, pieces)
			for range 20 {
				first := draw(total/100) * 100
				r := rowcache.Range{First: first, End: first + 100<<draw(8)}
				id := first + draw(int64(r.End-first))
				found, ok := find(t, c, id%values).In(r)
				if c.Bytes() > limit {
					t.Fatalf("it holds %d bytes of %d", c.Bytes(), limit)
				}
				if !ok {
					continue
				}
				answered++
				i := slices.IndexFunc(found, func(p rows.Piece) bool { return p.FirstRow <= id && id < p.EndRow() })
				if i < 0 || len(found) > 4 || found[0].FirstRow < r.First || found[len(found)-1].EndRow() > r.End {
					t.Fatalf("looking for row %d in %v gave %d pieces", id, r, len(found))
				}
				if b, err := rows.Decode(schema, found[i].File); err != nil || b.Columns[0].Int(int(id-found[i].FirstRow)) != int64(id%values) {
					t.Fatalf("the piece with row %d is another: %v", id, err)
				}
			}
		}
		if limit > 1000 && answered < 100 {
			t.Errorf("a cache of %d bytes answered only %d times", limit, answered)
		}
	}
}

func TestRowsLeaveMemoryEvenIfTheirNeighboursAreWanted(t *testing.T) {
	for wanted, within := range map[bool]time.Duration{true: rowcache.MaxAge, false: 2 * rowcache.IdleLife} {
		synctest.Test(t, func(t *testing.T) {
			c, start := rowcache.New(1<<20), time.Now()
			for c.Add(key, []rows.Piece{piece(t, 0, 10)}); c.Bytes() > 0; time.Sleep(time.Second) {
				if time.Since(start) > within {
					t.Fatalf("the rows are still there after %v", within)
				}
				if wanted {
					find(t, c, 3)
				}
			}
			if time.Since(start) < within/3 {
				t.Errorf("the rows went after %v", time.Since(start))
			}
		})
	}
}
