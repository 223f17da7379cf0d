package framed

import (
	"bytes"
	"cmp"
	"encoding/json"
	"math"
	"slices"

	"github.com/turntable-db/turntable/internal/table"
)

// The event that last changed a large value may have become a reject. The key's row then has an older value than a placeholder stands for.
// Such rejects are found by their Kafka key.

var recordKeyColumn, recordColumn = table.KafkaSchema[table.KafkaKey].Name, table.RejectSchema[table.RejectRecord].Name

// storedRow is a key's row, and the Kafka key of the event that needs it. The row may have another, or none if it has come over HTTP.
type storedRow struct {
	members
	recordKey []byte
}

// addRejected brings the lacking fields of some stored rows up to date with the events that were rejected after them.
// Unless until is empty, it leaves out those from that place in the source's log on.
func (f *filling) addRejected(stored []storedRow, until table.Source) error {
	if len(stored) == 0 {
		return nil
	}
	byRecordKey, byKey, oldest := map[string][]members{}, map[string][]members{}, uint64(math.MaxUint64)
	var recordKeys [][]byte
	for _, row := range stored {
		for _, key := range slices.CompactFunc([][]byte{row.recordKey, row.bytes(recordKeyColumn)}, bytes.Equal) {
			if len(key) > 0 {
				byRecordKey[string(key)], recordKeys = append(byRecordKey[string(key)], row.members), append(recordKeys, key)
			}
		}
		byKey[string(f.pickKey(row.members).text())], oldest = []members{row.members}, min(oldest, row.version())
	}
	q := Query{Content: table.OfRejects, After: oldest - 1, Partial: true, Columns: []string{recordKeyColumn, recordColumn, table.VersionColumn}}
	if allKeyed := !slices.ContainsFunc(stored, func(row storedRow) bool { return len(row.recordKey) == 0 }); allKeyed {
		list, _ := json.Marshal(recordKeys)
		q.Where = []string{recordKeyColumn + ".in." + string(list)}
	}
	var failure error
	err := f.each(q, func(reject members) {
		if failure != nil {
			return
		}
		var rejected event
		rejected, failure = f.readRejected(reject)
		concerned := byRecordKey[string(rejected.recordKey)]
		if key := f.keyOf(rejected.row); key != nil {
			concerned = byKey[string(key.text())]
		}
		for _, row := range concerned {
			if reject.version() >= row.version() && rejected.liesBetween(row.source().Place(), until) {
				f.applyRejected(row, &rejected)
			}
		}
	})
	if err = cmp.Or(err, failure); err != nil {
		return err
	}
	return f.forgetOutdated(stored) // only now, so that a reject which is being deleted counts in one way or the other
}

// forgetOutdated makes the lacking fields of a row unknown, if a later event may have changed them whose reject has gone.
func (f *filling) forgetOutdated(stored []storedRow) error {
	var recordKeys [][]byte // two for each row
	for _, row := range stored {
		own := row.bytes(recordKeyColumn)
		if own == nil {
			own = row.recordKey
		}
		recordKeys = append(recordKeys, row.recordKey, own)
	}
	lost, err := f.from.LostRejects(recordKeys)
	if err != nil {
		return err
	}
	for i, row := range stored {
		if max(lost[2*i], lost[2*i+1]) >= row.version() {
			f.applyRejected(row.members, new(event))
		}
	}
	return nil
}

// readRejected returns as much of a reject's event as can be read.
func (f *filling) readRejected(reject members) (rejected event, err error) {
	record, ofBatch := reject.bytes(recordColumn), f.schemas
	defer func() { f.schemas = ofBatch }()
	rejected.recordKey = reject.bytes(recordKeyColumn)
	if f.schemas, err = f.from.Schemas(record); err == nil {
		rejected.bad = f.read(&rejected, &tape{batchLeft: maxBatchCost}, rejected.recordKey, record)
	}
	return rejected, err
}

// liesBetween reports whether the event may have come after one place in its source's log, and before another unless that is empty.
func (e *event) liesBetween(after, until table.Source) bool {
	place := e.source.Place()
	early := until == "" || place < until
	return place == "" || early && place > after
}

// applyRejected gives a row the values of a later event. What can't be read there is unknown.
func (f *filling) applyRejected(row members, rejected *event) {
	for _, name := range f.lacking {
		if _, unchanged := rejected.lacks[name]; !unchanged || rejected.op == opCreate {
			f.size += int64(len(rejected.row[name]) - len(row[name]))
			row[name] = rejected.row[name]
			delete(row, rescuedAs(name))
		}
	}
}

// version, source and bytes are for a row that a read has given.
func (m members) version() (version uint64) {
	_ = json.Unmarshal(m[table.VersionColumn], &version)
	return version
}

func (m members) source() table.Source { return table.Source(m.bytes(sourceColumn)) }

func (m members) bytes(column string) (value []byte) {
	_ = json.Unmarshal(m[column], &value)
	return value
}
