package framed

import (
	"bytes"
	"encoding/json"
	"maps"
	"math"
	"slices"
	"strings"

	"github.com/turntable-db/turntable/internal/table"
)

// The event that last changed a large value may have become a reject. The key's row then has an older value than a placeholder stands for.
// Such rejects are found by their Kafka key, which the row has too.

var recordKeyColumn, recordColumn = table.KafkaSchema[table.KafkaKey].Name, table.RejectSchema[table.RejectRecord].Name

// addRejected brings the lacking fields of some stored rows up to date with the events that were rejected after them.
// Unless until is nil, it leaves out those from that place in the source's log on.
func (f *filling) addRejected(stored []members, until []byte) error {
	byKey, oldest := map[string]members{}, uint64(math.MaxUint64)
	for _, row := range stored {
		if key := string(row[recordKeyColumn]); key != "null" && key != "" {
			byKey[key], oldest = row, min(oldest, row.version())
		}
	}
	if len(byKey) == 0 {
		return nil
	}
	return f.each(Query{
		Content: table.OfRejects, After: oldest - 1, Partial: true, Columns: []string{recordKeyColumn, recordColumn, table.VersionColumn},
		Where: []string{recordKeyColumn + ".in.[" + strings.Join(slices.Sorted(maps.Keys(byKey)), ",") + "]"},
	}, func(reject members) {
		var rejected event
		t, row := tape{batchLeft: maxBatchCost}, byKey[string(reject[recordKeyColumn])]
		_ = f.read(&rejected, &t, reject.bytes(recordKeyColumn), reject.bytes(recordColumn)) // What can't be read is unknown.
		later := reject.version() >= row.version()
		if rejected.source != nil {
			early := until == nil || bytes.Compare(rejected.source, until) < 0
			later = later && early && bytes.Compare(rejected.source, row.bytes(sourceColumn)) > 0
		}
		for _, name := range f.lacking {
			switch value := rejected.row[name]; {
			case !later || row == nil:
			case value == nil:
				delete(row, name)
			case !placeholders[string(value)] || rejected.op == opCreate:
				row[name], f.size = value, f.size+int64(len(value)-len(row[name]))
			}
		}
	})
}

// version and bytes are for a row that a read has given.
func (m members) version() (version uint64) {
	_ = json.Unmarshal(m[table.VersionColumn], &version)
	return version
}

func (m members) bytes(column string) (value []byte) {
	_ = json.Unmarshal(m[column], &value)
	return value
}
