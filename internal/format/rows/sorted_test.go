package rows

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/parquet-go/parquet-go"

	"github.com/turntable-db/turntable/internal/table"
)

type sortedRow struct {
	At    int64   `parquet:"at,timestamp(microsecond)"`
	Depot *string `parquet:"depot,optional"`
	N     int64   `parquet:"n"`
	ID    int64   `parquet:"_row_id"`
}

var sortedSchema = table.Schema{
	{ID: 1, Name: "at", Type: table.Type{Primitive: table.Timestamptz}, Required: true},
	{ID: 2, Name: "depot", Type: table.Type{Primitive: table.String}},
	{ID: 3, Name: "n", Type: table.Type{Primitive: table.Long}, Required: true},
}

// sortedCopy returns the sorted copy of a file of several row groups, whose times lie around 1970. Each row's n is its id.
func sortedCopy(t *testing.T, order table.SortOrder, memory int) (table.DataFile, []byte, []sortedRow) {
	t.Helper()
	const count = 12_000
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	schema := sortedSchema
	var plain, sorted bytes.Buffer
	compactor, dice := NewCompactor(schema, &plain, 100<<10, count), rand.New(rand.NewPCG(1, 2))
	for first := 0; first < count; first += 1000 {
		var body []byte
		for n := first; n < first+1000; n++ {
			depot := fmt.Sprintf(`"d%d"`, dice.IntN(30))
			if n < count/4 || n%50 == 0 { // The first row group has only nulls.
				depot = "null"
			}
			at := time.Unix(dice.Int64N(3*86400)-86400, 0).UTC().Format(time.RFC3339)
			body = fmt.Appendf(body, `{"at": %q, "depot": %s, "n": %d}`+"\n", at, depot, n)
		}
		file, err := FromNDJSON(schema, body)
		check(err)
		check(compactor.AddFile(Place{Version: uint64(1 + first), FirstRow: table.RowID(first)}, file.Bytes))
	}
	f, err := compactor.Close()
	check(err)
	footer, err := ParseFooter(&f, plain.Bytes()[f.Footer.Offset:][:f.Footer.Length])
	check(err)
	sorter := NewSorter(NewCompactor(schema, &sorted, 0, count), order, memory)
	for _, g := range footer.Groups {
		var chunks [][]byte
		for _, e := range g.Chunks {
			chunks = append(chunks, plain.Bytes()[e.Offset:][:e.Length])
		}
		check(sorter.AddGroup(&g, chunks))
	}
	f, err = sorter.Close()
	check(err)
	got, err := parquet.Read[sortedRow](bytes.NewReader(sorted.Bytes()), f.Size)
	check(err)

	groups, err := SortedGroupsOf(f.Size, rangesOf(sorted.Bytes()))
	check(err)
	var ids []table.RowID
	for _, g := range groups {
		more, err := g.IDs(sorted.Bytes()[g.IDChunk().Offset:][:g.IDChunk().Length])
		check(err)
		ids = append(ids, more...)
	}
	if !slices.EqualFunc(got, ids, func(r sortedRow, id table.RowID) bool { return r.N == r.ID && r.ID == int64(id) }) {
		t.Fatal("some rows have not kept their ids")
	}
	if slices.Sort(ids); len(ids) != count || len(slices.Compact(ids)) != count {
		t.Fatal("some rows are lost or doubled")
	}
	return f, sorted.Bytes(), got
}

func rangesOf(file []byte) func(offset, length int64) ([]byte, error) {
	return func(offset, length int64) ([]byte, error) { return file[offset:][:length], nil }
}

// sortedRuns counts those of rows, by their times as a layout prints them, then by depot, and then by id.
func sortedRuns(rows []sortedRow, layout string) (runs int) {
	last := "~"
	for _, r := range rows {
		key := fmt.Sprintf("%s %s %09d", time.UnixMicro(r.At).UTC().Format(layout), *cmp.Or(r.Depot, new("")), r.ID)
		if key < last {
			runs++
		}
		last = key
	}
	return runs
}

var byDayAndDepot = table.SortOrder{{Field: 1, Transform: "day"}, {Field: 2}}

func TestASortedCopyHasEveryRowInOrder(t *testing.T) {
	for transform, layout := range map[string]string{"": time.DateTime, "hour": "2006-01-02 15", "day": time.DateOnly, "month": "2006-01"} {
		_, _, got := sortedCopy(t, table.SortOrder{{Field: 1, Transform: transform}, {Field: 2}}, 1<<30)
		if runs := sortedRuns(got, layout); runs != 1 {
			t.Errorf("by %q there are %d runs", transform, runs)
		}
	}
}

func TestASortThatOutgrowsItsMemoryMakesSeveralRuns(t *testing.T) {
	_, _, got := sortedCopy(t, byDayAndDepot, 400<<10)
	if runs := sortedRuns(got, time.DateOnly); runs < 2 || runs > 5 {
		t.Errorf("there are %d runs", runs)
	}
}

func TestEachLongDayHasItsOwnRowGroups(t *testing.T) {
	f, file, got := sortedCopy(t, byDayAndDepot, 1<<30)
	groups, _ := SortedGroupsOf(f.Size, rangesOf(file))
	for i, g := range groups {
		if first, last := time.UnixMicro(got[0].At).UTC(), time.UnixMicro(got[g.group.Rows-1].At).UTC(); first.Day() != last.Day() {
			t.Errorf("row group %d goes from %v to %v", i, first, last)
		}
		got = got[g.group.Rows:]
	}
	if len(groups) != 3 {
		t.Errorf("three days have %d row groups", len(groups))
	}
}

func TestASortedCopyDoesNotPassForADataFile(t *testing.T) {
	f, file, _ := sortedCopy(t, table.SortOrder{{Field: 3}}, 1<<30) // even if its ids happen to rise
	_, parsing := ParseFooter(&f, file[f.Footer.Offset:][:f.Footer.Length])
	_, listing := GroupsOf(f.Size, rangesOf(file))
	_, describing := Describe(f.Size, rangesOf(file))
	for _, err := range []error{parsing, listing, describing} {
		if !errors.Is(err, ErrMalformed) {
			t.Errorf("got %v", err)
		}
	}
}

func TestASortedCopyGivesItsDataFileBack(t *testing.T) {
	sorted, body, want := sortedCopy(t, byDayAndDepot, 1<<30)
	slices.SortFunc(want, func(a, b sortedRow) int { return cmp.Compare(a.ID, b.ID) })
	groups, _ := SortedGroupsOf(sorted.Size, rangesOf(body))
	for _, memory := range []int{1 << 30, 50 << 10} {
		var plain bytes.Buffer
		f, err := Unsort(NewCompactor(sortedSchema, &plain, 100<<10, sorted.Rows), groups, memory, func(extents []table.Extent) (chunks [][]byte, _ error) {
			for _, e := range extents {
				chunks = append(chunks, body[e.Offset:][:e.Length])
			}
			return chunks, nil
		})
		if err != nil {
			t.Fatal(err)
		}
		_, malformed := ParseFooter(&f, plain.Bytes()[f.Footer.Offset:][:f.Footer.Length])
		got, err := parquet.Read[sortedRow](bytes.NewReader(plain.Bytes()), f.Size)
		if err = cmp.Or(malformed, err); err != nil || !reflect.DeepEqual(got, want) || f.First != sorted.First || f.Last != sorted.Last {
			t.Errorf("with %d bytes of memory, it has %d rows, or other ones: %v", memory, len(got), err)
		}
	}
}
