package rowindex_test

import (
	"flag"
	"math"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/turntable-db/turntable/internal/read/rowindex"
	"github.com/turntable-db/turntable/internal/table"
)

var blocks = flag.Int("blocks", 16, "how many runs BenchmarkFind asks; 239 have a billion rows")

func hash(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

func distinct(id int64) (uint64, bool) { return hash(uint64(id)), true }

func idle() {}

func build(about rowindex.About, keyOf func(id int64) (key uint64, ok bool)) *rowindex.Run {
	b := rowindex.NewBuilder(about, about.Len())
	var keys []uint64
	var ids []int64
	for id := int64(about.First) - 3; id < int64(about.End)+3; id++ {
		if key, ok := keyOf(id); ok {
			keys, ids = append(keys, key), append(ids, id)
		}
		if len(keys) == 8192 {
			b.Add(keys, ids)
			keys, ids = keys[:0], ids[:0]
		}
	}
	b.Add(keys, ids)
	return b.Finish(idle)
}

func spanOf(first, end int64) rowindex.About {
	return rowindex.About{RowSpan: table.RowSpan{First: table.RowID(first), End: table.RowID(end)}}
}

var everything = table.RowSpan{End: math.MaxInt64}

func TestEveryRowIsFoundWhateverItsColumnIsLike(t *testing.T) {
	for name, keyOf := range map[string]func(int64) (uint64, bool){
		"distinct":      distinct,
		"all null":      func(int64) (uint64, bool) { return 0, false },
		"mostly null":   func(id int64) (uint64, bool) { return hash(uint64(id)), id%97 == 0 },
		"zero":          func(int64) (uint64, bool) { return 0, true },
		"the greatest":  func(int64) (uint64, bool) { return math.MaxUint64, true },
		"five values":   func(id int64) (uint64, bool) { return hash(uint64(id % 5)), true },
		"uneven":        func(id int64) (uint64, bool) { return hash(1 << 20 / (1 + hash(uint64(id))%(1<<20))), true },
		"all in a slot": func(id int64) (uint64, bool) { return 7<<60 | hash(uint64(id))>>40, true },
	} {
		for _, rows := range []int64{1, 2, 1023, 1025, 70_001} {
			const first = 5_000_000_000
			runs := rowindex.Runs{build(spanOf(first, first+rows), keyOf)}
			for id := int64(first); id < first+rows; id += 1 + rows/2000 {
				key, ok := keyOf(id)
				places, unknown := runs.Find(runs[0].RowSpan, []uint64{key, 12345}, 0, idle)
				if row := spanOf(id, id+1).RowSpan; ok && !places.Meet(row) || len(unknown) > 0 {
					t.Fatalf("%s, %d rows: row %d is not in %v", name, rows, id, places)
				}
			}
		}
	}
}

func TestARunIsSmallAndSeldomWrong(t *testing.T) {
	run := build(spanOf(0, rowindex.BlockRows), distinct)
	if perRow := float64(run.Bytes()) / rowindex.BlockRows; perRow > 3.34 || run.Bytes() > rowindex.BytesFor(run.Rows) {
		t.Errorf("it takes %.3f bytes a row", perRow)
	}
	const lookups = 400_000
	vain := 0
	for n := range int64(lookups) {
		places, _ := rowindex.Runs{run}.Find(run.RowSpan, []uint64{hash(uint64(rowindex.BlockRows + 3 + n))}, 0, idle)
		vain += len(places)
	}
	if vain > lookups/10_000 {
		t.Errorf("%d of %d missing keys have a place", vain, lookups)
	}
	few := build(spanOf(0, rowindex.BlockRows), func(id int64) (uint64, bool) { return hash(uint64(id % 5)), true })
	if few.Bytes() > 32<<10 {
		t.Errorf("five values take %d bytes", few.Bytes())
	}
}

func TestARunWithoutRemovedRowsIsNotUsedByAReadThatShowsThem(t *testing.T) {
	whole, lacking := spanOf(0, 100), spanOf(100, 200)
	whole.Through, lacking.Through, lacking.Removed = 9, 9, 1
	runs := rowindex.Runs{build(whole, distinct), build(lacking, distinct)}
	for removedBy, first := range map[uint64]table.RowID{8: 100, 9: 200} {
		places, unknown := runs.Find(everything, []uint64{hash(999)}, removedBy, idle)
		if len(places) != 1 || len(unknown) != 1 || places[0].First != first || unknown[0].First != first {
			t.Errorf("as of version %d, the places are %v and %v is unknown", removedBy, places, unknown)
		}
	}
}

func TestBusyColumnsShareTheMemoryAndKeepTheirNewestRows(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const rows = 20_000
		runs := make([]*rowindex.Run, 30)
		for i := range runs {
			runs[i] = build(spanOf(int64(i)*rows, int64(i+1)*rows), distinct)
		}
		limit := runs[0].Bytes() * 21 / 2
		x, a, b := rowindex.New(limit), rowindex.Key{Field: 1}, rowindex.Key{Field: 2}
		offer := func(key rowindex.Key) {
			x.Use(key, 1)
			for _, i := range rand.Perm(len(runs)) {
				if room := x.HasRoom(key, runs[i].RowSpan, runs[i].Bytes()); room != x.Add(key, runs[i]) || x.Bytes() > limit {
					t.Fatalf("it had room (%v), and holds %d bytes of %d", room, x.Bytes(), limit)
				}
			}
		}
		expect := func(key rowindex.Key, least, most int) {
			t.Helper()
			its := x.Runs(key)
			if n := len(its); n < least || n > most || n > 0 && its[0] != runs[len(runs)-n] {
				t.Fatalf("column %d has %v", key.Field, its.Spans())
			}
		}
		offer(a)
		expect(a, 10, 10)
		offer(b)
		offer(a)
		offer(b)
		expect(a, 4, 6)
		expect(b, 4, 6)
		time.Sleep(2 * time.Minute)
		offer(b)
		expect(a, 0, 0)
		expect(b, 10, 10)
		if time.Sleep(rowindex.IdleLife * 5 / 4); x.Bytes() != 0 {
			t.Errorf("%d bytes are left after the last lookup", x.Bytes())
		}
	})
}

func TestAFewLookupsIndexNothing(t *testing.T) {
	x, key, lookups := rowindex.New(1<<20), rowindex.Key{}, 0
	for tend := false; !tend; lookups++ {
		_, tend = x.Use(key, 1)
	}
	if _, second := x.Use(key, 1); lookups < 5 || lookups > 20 || second {
		t.Errorf("it is tended after %d lookups, and twice at once (%v)", lookups, second)
	}
}

func BenchmarkBuild(b *testing.B) {
	for b.Loop() {
		build(spanOf(0, rowindex.BlockRows), distinct)
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N)/rowindex.BlockRows, "ns/row")
}

func BenchmarkFind(b *testing.B) {
	var runs rowindex.Runs
	var bytes, vain int64
	for n := range int64(*blocks) {
		runs = append(runs, build(spanOf(n*rowindex.BlockRows, (n+1)*rowindex.BlockRows), distinct))
		bytes += runs[n].Bytes()
	}
	all := runs.Spans()[0]
	for b.Loop() {
		id := rand.Int64N(all.Len())
		places, _ := runs.Find(all, []uint64{hash(uint64(id))}, 0, idle)
		if vain += int64(len(places) - 1); !places.Meet(spanOf(id, id+1).RowSpan) {
			b.Fatal("no row ", id)
		}
	}
	b.ReportMetric(float64(vain)/float64(b.N), "false-places/op")
	b.ReportMetric(float64(bytes)/float64(all.Len()), "bytes/row")
}
