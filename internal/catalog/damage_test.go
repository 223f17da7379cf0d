package catalog

import (
	"errors"
	"testing"

	"github.com/turntable-db/turntable/internal/table"
)

func TestRecordsStandInForATailOnlyIfTheRootAloneIsDamaged(t *testing.T) {
	c, root := openWithWidestRoot(t)
	set := func(key string, value []byte) {
		if _, err := c.do(t.Context(), put(key, value)); err != nil {
			t.Fatal(err)
		}
	}
	version := func(v uint64) {
		record := table.Record{Version: v, Kind: table.Append, Writes: []table.Write{{
			Name: table.Name{Kind: table.ByKey, Key: "k"}, Rows: 1, File: table.File{Object: table.PackPrefixOf(1) + "a", Length: 1},
		}}}
		set(versionKey(1, v), table.Marshal(record.Proto()))
	}
	set(rootKey(1), table.Marshal(root.Proto()))
	version(2) // and the first is missing
	if _, err := c.Untrimmed(t.Context(), 1); !errors.Is(err, ErrUnreadable) {
		t.Errorf("with a sound root: %v", err)
	}
	set(rootKey(1), []byte{0xff})
	version(1)
	if records, err := c.Untrimmed(t.Context(), 1); err != nil || len(records) != 2 {
		t.Errorf("with a damaged root: %d records, %v", len(records), err)
	}
	version(4)
	if _, err := c.Untrimmed(t.Context(), 1); !errors.Is(err, ErrUnreadable) {
		t.Errorf("with a gap: %v", err)
	}
}
