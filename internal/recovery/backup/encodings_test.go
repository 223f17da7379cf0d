package backup

import (
	"fmt"
	"testing"

	"github.com/turntable-db/turntable/internal/table"
)

// The log copies a record from the catalog, and a saved tail encodes it anew.
func TestTwoEncodingsOfOneRecordAreNoFork(t *testing.T) {
	record := table.Record{Version: 1, Kind: table.Append, Change: table.Change{Kind: table.Append}, MadeIn: 1}
	for i := range 5 {
		record.Writes = append(record.Writes, table.Write{
			Name: table.Name{Kind: table.ByKey, Key: fmt.Sprint("key-", i)}, Rows: 1, File: table.File{Object: "packs/1", Offset: int64(10 * i), Length: 10},
		})
	}
	byColumn, plain := table.Marshal(record.CatalogProto()), table.Marshal(record.Proto())
	if string(byColumn) == string(plain) {
		t.Fatal("the record has only one encoding")
	}
	record.Writes[4].Digest++
	another := table.Marshal(record.Proto())

	for name, c := range map[string]struct {
		copies [][]byte
		runs   int
	}{
		"two encodings":           {[][]byte{byColumn, plain}, 1},
		"two records":             {[][]byte{byColumn, another}, 0},
		"a third copy after both": {[][]byte{byColumn, another, plain}, 0},
	} {
		all := newLogReader()
		for _, stored := range c.copies {
			all.add(table.Log{Entries: []table.LogEntry{{Table: 7, Record: stored}}})
		}
		if runs := len(all.byTable()[7].runs); runs != c.runs {
			t.Errorf("%s: the log has %d runs, want %d", name, runs, c.runs)
		}
	}
}
