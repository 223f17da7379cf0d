package load

import (
	"slices"
	"testing"

	"github.com/turntable-db/turntable/client"
)

// The hashes are in the cluster's notes, so they must stay as they are.
func TestARowsHashGoesByItsValues(t *testing.T) {
	const stored uint64 = 13757578795048526564
	table := client.Table{EarlierNames: map[string]string{"grams": "n"}, Columns: []client.Column{
		{Name: "n", Type: "long"}, {Name: "at", Type: "timestamp"}, {Name: "s", Type: "string"}, {Name: "j", Type: "json"},
	}}
	hashes := func(format client.Format, body string) []uint64 {
		return slices.Collect((&input{format: format}).rowHashes(batch{body: []byte(body)}, table))
	}
	same := slices.Concat(
		hashes(client.CSV, "n,at,s,j\n7,2026-03-01T08:15:00,York,\"{\"\"a\"\":1,\"\"b\"\":2}\"\n"),
		hashes(client.CSV, "index,j,s,at,grams\r\n0,\"{\"\"b\"\": 2, \"\"a\"\": 1}\",\"York\",3/1/2026 8:15,7.0\r\n"),
		hashes(client.NDJSON, `{"s":"Y\u006frk","j":{"b":2,"a":1},"at":"2026-03-01 08:15:00.000Z","n":7}`),
	)
	if !slices.Equal(same, []uint64{stored, stored, stored}) {
		t.Errorf("one row has the hashes %d", same)
	}
	others := hashes(client.CSV, "n,at,s\n1,,2\n2,,1\n1234567890123456789,,\n1234567890123456788,,\n,2026-03-01T08:15:00.1,\n,2026-03-01T08:15:00.2,\n")
	if slices.Sort(others); len(slices.Compact(others)) != 6 {
		t.Errorf("six rows have the hashes %d", others)
	}
}
