package table_test

import (
	"bytes"
	"encoding/hex"
	"reflect"
	"testing"

	"github.com/turntable-db/turntable/internal/format/pb/pbtest"
	"github.com/turntable-db/turntable/internal/table"
)

var thirdConvoy = table.Cursor{Lane: table.Lane{RestoredIn: 5, Revision: 900}, Convoy: 3}

func TestAPacksIndexSaysWhereItsConvoysLieUnlessItIsDamaged(t *testing.T) {
	convoy := table.Convoy{Table: 7, Cursor: thirdConvoy, Time: 1e15, Entries: [][]byte{{1}, {2, 3}}, Offsets: []int64{0, 40}, Start: 100}
	for _, golden := range pbtest.Pinned(t, []string{hex.EncodeToString(table.MarshalIndex([]table.Convoy{convoy}))}) {
		index, _ := hex.DecodeString(golden)
		want := convoy
		want.Object, want.Start = "pack", int64(len(index))+100
		if got, err := table.ParseIndex("pack", append(index, "rows"...)); err != nil || !reflect.DeepEqual(got, []table.Convoy{want}) {
			t.Errorf("it has %+v: %v", got, err)
		}
		for i := range index {
			damaged := bytes.Clone(index)
			damaged[i] ^= 1
			for _, pack := range [][]byte{damaged, index[:i]} {
				if got, _ := table.ParseIndex("pack", pack); got != nil {
					t.Errorf("with damage at byte %d it has %+v", i, got)
				}
			}
		}
	}
}

func FuzzForeseenRecord(f *testing.F) {
	r := table.Record{Version: 9, Kind: table.Append, Change: table.Change{Kind: table.Append}, Writes: []table.Write{{Rows: 2}}, Cursor: thirdConvoy, MadeIn: 6, Anchor: 950}
	if anchor := table.StoredAnchor(table.Marshal(r.Proto())); anchor != r.Anchor {
		f.Errorf("its stored anchor is %d", anchor)
	}
	pbtest.Fuzz(f, (*table.Record).Proto, table.RecordFromProto, r)
}
