package table_test

import (
	"encoding/hex"
	"reflect"
	"testing"

	"github.com/turntable-db/turntable/internal/format/pb/pbtest"
	"github.com/turntable-db/turntable/internal/table"
)

func TestALogKeepsItsFormAndShowsDamage(t *testing.T) {
	log := table.Log{RestoredIn: 9, Entries: []table.LogEntry{{Table: 3, FirstRoot: []byte("root")}, {Table: 3, Record: []byte("record")}}}
	for _, golden := range pbtest.Pinned(t, []string{hex.EncodeToString(log.Marshal())}) {
		stored, _ := hex.DecodeString(golden)
		if back, err := table.ParseLog(stored); err != nil || !reflect.DeepEqual(back, log) {
			t.Errorf("%s came back as %+v: %v", golden, back, err)
		}
		for i := range stored {
			stored[i]++
			if _, err := table.ParseLog(stored); err == nil {
				t.Errorf("byte %d can change unnoticed", i)
			}
			stored[i]--
		}
	}
}

func TestAPacksKeySaysWhereItsLogStarts(t *testing.T) {
	plain := table.PackPrefixOf(1) + "00000000002a-process-1"
	key := table.Stamped(table.WithLog(plain, 300), 42)
	if offset, ok := table.LogOffset(key); key != "packs/00000001/00000000002a-process-1_12c.2a" || !ok || offset != 300 || table.StampOf(key) != 42 {
		t.Errorf("%s has it at %d, %v", key, offset, ok)
	}
	if _, ok := table.LogOffset(table.Stamped(plain, 42)); ok {
		t.Error("a pack without one has one")
	}
}
