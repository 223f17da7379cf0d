package framed

import (
	"bytes"
	"maps"
	"slices"
	"strings"

	"github.com/turntable-db/turntable/internal/table"
)

// This file compares an event's key with the table's.

// routerPrefix begins the field that Debezium's router of topics adds to keys. It is none of the source's columns.
const routerPrefix = "__dbz__"

// checkKey refuses an event whose Kafka key has a field that the table's key lacks, since rows that differ only there would replace each other.
//
// A key may have fewer fields, or none. Debezium asks for the primary key when it reads the log, and leaves out
// the columns that the logged row does not have, such as one that has been renamed since.
func (e *Events) checkKey(sent *envelope, recordKey []byte) error {
	rest, _ := bytes.CutPrefix(recordKey, []byte(`{"schema":`))
	isLikeLast := e.checkedKey != nil && e.checkedFor == sent.schema && bytes.HasPrefix(rest, e.checkedKey)
	if len(recordKey) == 0 || isLikeLast {
		return nil
	}
	key, _ := e.rowOfKey(recordKey) // One that is no object does not name its fields.
	for name := range sent.withPresentNames(key) {
		if !e.isKey(name) && !strings.HasPrefix(name, routerPrefix) {
			return table.Invalidf("the source's primary key is %.200q, and the table's key lacks %.100q: copy the source anew, into a table with that key",
				slices.Sorted(maps.Keys(key)), name)
		}
	}
	if s := e.keySchemas.schema; s != nil && len(key) > 0 && len(s.Fields) == len(key) {
		e.checkedKey, e.checkedFor = e.keySchemas.text, sent.schema
	}
	return nil
}

// changesKey reports whether an update gives its row another key in the table. Debezium sends a delete and
// a creation in its place only if the Kafka key changes too.
func (e *Events) changesKey(sent *envelope) (changes bool) {
	if sent.op != opUpdate {
		return false
	}
	for name, now := range sent.after {
		if !e.isKey(name) {
			continue
		}
		was := sent.before[name].asJSON().json
		if was == nil || string(was) == "null" { // The source has not logged it.
			return false
		}
		changes = changes || !bytes.Equal(was, now.asJSON().json)
	}
	return changes
}
