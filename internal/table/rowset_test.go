package table_test

import (
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/table"
)

// The sets are sparse, dense and in runs, and straddle the boundaries of the library's parts.
func TestRowSetsAgreeWithMaps(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	draw := func(base table.RowID) (table.RowSet, map[table.RowID]bool) {
		var b table.RowSetBuilder
		ids, span := map[table.RowID]bool{}, 1<<random.IntN(18)
		for range random.IntN(1 << random.IntN(13)) {
			id := base + table.RowID(random.IntN(span))
			end := id + table.RowID(1+random.IntN(1<<random.IntN(4)))
			for b.AddRange(id, end); id < end; id++ {
				ids[id] = true
			}
		}
		return b.Finish(), ids
	}
	for range 300 {
		base := []table.RowID{0, 1<<16 - 9, 1<<32 - 3000}[random.IntN(3)]
		s, inS := draw(base)
		u, inU := draw(base)
		first, end := base+table.RowID(random.IntN(3000)), base+table.RowID(random.IntN(90_000))
		check := func(name string, got table.RowSet, has func(table.RowID) bool) {
			all := maps.Clone(inS)
			maps.Copy(all, inU)
			want := slices.DeleteFunc(slices.Sorted(maps.Keys(all)), func(id table.RowID) bool { return !has(id) })
			parsed, err := table.ParseRowSet(got.Bytes())
			if err != nil || !slices.Equal(slices.Collect(parsed.From(0)), want) || got.Len() != int64(len(want)) || got.IsEmpty() != (len(want) == 0) {
				t.Fatalf("%s has %d ids, want %d: %v", name, got.Len(), len(want), err)
			}
			if i := len(want) / 2; i > 0 && (got.At(int64(i)) != want[i] || got.PositionsOf(table.RowRange(want[i], want[i]+1)).At(0) != table.RowID(i) || !got.Has(want[i])) {
				t.Fatalf("%s is wrong about its id number %d", name, i)
			}
		}
		var both table.RowSetBuilder
		both.AddSet(s)
		both.AddSet(u)
		check("a builder", both.Finish(), func(table.RowID) bool { return true })
		check("Or", s.Or(u), func(table.RowID) bool { return true })
		check("And", s.And(u), func(id table.RowID) bool { return inS[id] && inU[id] })
		check("Without", s.Without(u), func(id table.RowID) bool { return inS[id] && !inU[id] })
		check("Within", table.RowSets{s, u}.Within(first, end), func(id table.RowID) bool { return first <= id && id < end })
		if sets := (table.RowSets{s, u.Within(first, end)}); sets.Cover(u) != u.Without(s).Without(sets[1]).IsEmpty() || !sets.Cover(s) {
			t.Fatal("Cover is wrong")
		}
		check("an input", s, func(id table.RowID) bool { return inS[id] })
	}
}

// runs returns count runs of 17 ids, one in every so many ids.
func runs(count int, every table.RowID) table.RowSet {
	var b table.RowSetBuilder
	for i := range table.RowID(count) {
		b.AddRange(i*every, i*every+17)
	}
	return b.Finish()
}

// The library keeps a list of runs for each 65,536 ids, and once compared every pair in it. So the
// same number of runs must cost about the same whether such a list has 1,900 of them or 64.
func TestCloseRunsCostNoMoreThanDistantOnes(t *testing.T) {
	for name, work := range map[string]func(s, shifted table.RowSet, encoded []byte){
		"ParseRowSet": func(_, _ table.RowSet, encoded []byte) { table.ParseRowSet(encoded) },
		"Bytes":       func(s, _ table.RowSet, _ []byte) { s.Bytes() },
		"And":         func(s, u table.RowSet, _ []byte) { s.And(u) },
		"Or":          func(s, u table.RowSet, _ []byte) { s.Or(u) },
		"Without":     func(s, u table.RowSet, _ []byte) { s.Without(u) },
		"Cover":       func(s, _ table.RowSet, _ []byte) { table.RowSets{s}.Cover(s) },
	} {
		cost := func(every table.RowID) time.Duration {
			s, u, least := runs(20_000, every), runs(20_000, every+1), time.Duration(math.MaxInt64)
			encoded := s.Bytes()
			for range 20 {
				began := time.Now()
				work(s, u, encoded)
				least = min(least, time.Since(began))
			}
			return least
		}
		if near, far := cost(34), cost(1024); near > 8*far {
			t.Errorf("%s took %v for close runs, and %v for distant ones", name, near, far)
		}
	}
}

// Whatever is accepted must behave as the set of the ids that it yields.
func FuzzParseRowSet(f *testing.F) {
	f.Add(table.RowRange(5, 70_000).Or(table.RowRange(1<<33, 1<<33+1)).Bytes())
	f.Add(runs(6, 34).Bytes())
	f.Add(runs(6, 65_530).Bytes())
	f.Fuzz(func(t *testing.T, b []byte) {
		s, err := table.ParseRowSet(b)
		if err != nil {
			return
		}
		if again, err := table.ParseRowSet(s.Bytes()); err != nil || again.Len() != s.Len() {
			t.Fatalf("%d ids came back as %d: %v", s.Len(), again.Len(), err)
		}
		if s.Len() > 100_000 {
			return
		}
		ids := slices.Collect(s.From(0))
		for i, id := range ids {
			if i > 0 && id <= ids[i-1] || !s.Has(id) || i%97 == 0 && s.At(int64(i)) != id {
				t.Fatalf("the set is wrong about its id number %d, which is %d", i, id)
			}
		}
		if int64(len(ids)) != s.Len() {
			t.Fatalf("a set of %d ids yields %d", s.Len(), len(ids))
		}
	})
}
