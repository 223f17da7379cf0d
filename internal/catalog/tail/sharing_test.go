package tail_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/turntable-db/turntable/internal/catalog/tail"
	"github.com/turntable-db/turntable/internal/format/pb/pbtest"
	"github.com/turntable-db/turntable/internal/table"
)

// swapFromPacks has a version for each of some packs' numbers, and returns its records as they are stored alone. Pack 0 stands for none.
func swapFromPacks(packs ...int) (s *table.Swap, records [][]byte) {
	s = &table.Swap{Group: 1, Parent: table.GroupHead{Sequence: 1}}
	for i, pack := range packs {
		r := &table.Record{Version: 7, Kind: table.Append, Change: table.Change{Kind: table.Append}, Writes: []table.Write{{Rows: int64(i)}}}
		if pack != 0 {
			r.Writes[0].File.Object = fmt.Sprint(table.PackPrefix, strings.Repeat("x", 40), pack)
		}
		s.Versions, records = append(s.Versions, table.Version{Table: table.ID(i), Record: r}), append(records, table.Marshal(r.CatalogProto()))
	}
	return s, records
}

// damagedIn counts the records that are Damaged. The others must be right.
func damagedIn(t *testing.T, s *tail.Swap, records [][]byte) (n int) {
	t.Helper()
	if s == nil || len(s.Landings) != len(records) {
		t.Fatalf("it gives %+v", s)
	}
	for i, l := range s.Landings {
		if bytes.Equal(l.Record, tail.Damaged) {
			n++
		} else if !bytes.Equal(l.Record, records[i]) {
			t.Fatalf("record %d is %x", i, l.Record)
		}
	}
	return n
}

func TestASwapStoresItsPacksNameOnce(t *testing.T) {
	s, records := swapFromPacks(1, 2, 1, 0, 1, 3, 2, 2, 1)
	list, _ := tail.EncodeSwap(s)
	if n := bytes.Count(list, []byte(table.PackPrefix)); n != 3 {
		t.Errorf("it has %d names", n)
	}
	for _, golden := range pbtest.Pinned(t, []string{fmt.Sprintf("%x", list)}) {
		if _, _ = fmt.Sscanf(golden, "%x", &list); damagedIn(t, tail.DecodeSwap(1, 2, 1, list, nil), records) > 0 {
			t.Errorf("%s is damaged", golden)
		}
	}
}

func TestASwapMayHaveAnyNumberOfPacks(t *testing.T) {
	packs := make([]int, 300)
	for i := range packs {
		packs[i] = i % 100
	}
	s, records := swapFromPacks(packs...)
	if list, _ := tail.EncodeSwap(s); damagedIn(t, tail.DecodeSwap(1, 2, 1, list, nil), records) > 0 {
		t.Error("it is damaged")
	}
}

func TestOneDamagedByteCostsOneRecordAtMost(t *testing.T) {
	s, records := swapFromPacks(1, 2, 1, 0, 1, 3, 2, 2, 1)
	sound, directory := tail.EncodeSwap(s)
	for at := range sound {
		for bit := range 8 {
			list := slices.Clone(sound)
			list[at] ^= 1 << bit
			got := tail.DecodeSwap(1, 2, 1, list, directory)
			if n := damagedIn(t, got, records); n > 1 || n > 0 && at < len(directory) || damagedIn(t, tail.DecodeSwap(1, 2, 1, got.List, nil), records) != n {
				t.Fatalf("bit %d of byte %d costs %d, or more on the way to a peer", bit, at, n)
			}
		}
		damagedIn(t, tail.DecodeSwap(1, 2, 1, sound[:at], directory), records)
	}
}

// A fold's share of the catalog's quota goes by that, and it stores each record whole.
func TestASwapsBytesCoverItsWholeRecords(t *testing.T) {
	s, _ := swapFromPacks(slices.Repeat([]int{1}, 100)...)
	list, _ := tail.EncodeSwap(s)
	if got := tail.DecodeSwap(1, 2, 1, list, nil); got.Bytes() < len(tail.Encode(got.Landings)) {
		t.Errorf("it counts as %d bytes, and has %d in its records", got.Bytes(), tail.Size(got.Landings))
	}
}
