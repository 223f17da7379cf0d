package table_test

import (
	"fmt"
	"testing"

	"github.com/turntable-db/turntable/internal/table"
)

func TestASealHasItsPinnedBytesAndBelongsToOneKey(t *testing.T) {
	stored := table.Sealed([]byte("key"), []byte("value"))
	if got := fmt.Sprintf("%x", stored); got != "76616c756500ff7365616cc1feb5ca3b96" {
		t.Errorf("it is stored as %s", got)
	}
	if value, sealed, sound := table.Unseal([]byte("key"), stored); string(value) != "value" || !sealed || !sound {
		t.Errorf("it comes back as %q, %v, %v", value, sealed, sound)
	}
	if _, _, sound := table.Unseal([]byte("kex"), stored); sound {
		t.Error("it passes under another key")
	}
}

func TestARecordThatWasLoggedWithItsSealIsReadWithout(t *testing.T) {
	stored := table.Log{Entries: []table.LogEntry{{Table: 1, Record: table.Sealed([]byte("key"), []byte("record"))}}}
	if log, err := table.ParseLog(stored.Marshal()); err != nil || string(log.Entries[0].Record) != "record" {
		t.Errorf("%+v, %v", log, err)
	}
}
