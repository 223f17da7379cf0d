package framed

import (
	"bytes"
	"cmp"
	"encoding/json"
	"hash/fnv"
	"slices"
	"strings"
	"unicode"

	"github.com/turntable-db/turntable/internal/table"
)

// This file checks that an event comes from the topic's one source table, and that this sends whole rows.

// The fields of an event's "source" that are read.
const (
	sourceConnector, sourceName, sourceDatabase, sourceSchema, sourceTable = "connector", "name", "db", "schema", "table"
	sourceTime, sourcePosition, sourceTransaction                          = "ts_ms", "lsn", "txId"
)

var sourceFields = []string{sourceConnector, sourceName, sourceDatabase, sourceSchema, sourceTable, sourceTime, sourcePosition, sourceTransaction}

// Postgres has logged the event already, so sending it again does not help.
const sendWholeRows = "give the source's table REPLICA IDENTITY FULL, and copy it anew"

func (v *envelope) isFromPostgres() bool { return string(v.source[sourceConnector]) == `"postgresql"` }

// reallyHasPlaceholder is for a field that looks like one. Postgres leaves nothing out of a snapshot or of "before", so there it is the row's own value.
func (v *envelope) reallyHasPlaceholder(field string) bool {
	return v.isFromPostgres() && (v.op == opRead || v.before[field].isPlaceholder())
}

func (e *Events) check(sent *envelope) error {
	hasRow := sent.op == opCreate || sent.op == opRead || sent.op == opUpdate
	switch {
	case !hasRow && sent.op != opDelete && sent.op != opTruncate:
		return table.Invalidf(`the topic takes Debezium's change events, whose "op" is c, r, u, d or t, and not %.20q: use no transform that unwraps them`, sent.op)
	case hasRow && sent.after == nil:
		return table.Invalidf(`an event whose "op" is %q needs a row in "after"`, sent.op)
	case sent.op == opUpdate && sent.before == nil && sent.isFromPostgres(): // Its null may stand for a large array.
		return table.Invalidf(`an update has no "before", so it may leave out large values: %s`, sendWholeRows)
	}
	return e.SourceTable.check(sent.source)
}

// newKeyHeader marks the delete that is the first half of an update of the key.
const newKeyHeader = "__debezium.newkey"

var errBlankMove = table.Invalidf(`an update of the key has only the key in "before", so it may leave out large values: %s`, sendWholeRows)

// blanks has the JSON that Debezium sends for a column that Postgres has not logged. Only one that may be null gets null.
var blanks = []string{`null`, `0`, `0.0`, `false`, `""`, `[]`, `"{}"`, `"AA=="`, `{"scale":0,"value":"AA=="}`,
	`"1970-01-01T00:00:00Z"`, `"1970-01-01T00:00:00.000000Z"`, `"00000000-0000-0000-0000-000000000000"`}

// mayLoseValues is for an update of the key. Unless its "before" shows that whole rows are logged, the new row may have null
// for a large array or bit string, for which Debezium has no placeholder.
func (e *Events) mayLoseValues(sent *envelope) (atRisk bool) {
	for name, value := range sent.before {
		if e.isKey(name) {
			continue
		}
		value = value.asJSON()
		if isDefault := value.schema != nil && bytes.Equal(value.json, value.schema.Default); !isDefault && !slices.Contains(blanks, string(value.json)) {
			return false
		}
		c := e.columnOf(name)
		atRisk = atRisk || c != nil && (c.Type.Primitive == table.List || c.Type.Primitive == table.Binary)
	}
	return atRisk && sent.isFromPostgres()
}

// SourceTable is the name of a table in another database. It may be preceded by those of its schema or database, each with a dot.
type SourceTable struct {
	Name string
	// HasScope says that the name includes the table's schema, or its database if there are no schemas.
	HasScope bool
}

// SourceTableOf returns the one that a topic's definition gives, or else the one in its name. Debezium calls a topic PREFIX.SCOPE.TABLE.
func SourceTableOf(topic, given string) SourceTable {
	if given != "" {
		return SourceTable{inTopic(given), strings.Contains(given, ".")}
	}
	return SourceTable{topic, strings.Count(topic, ".") >= 2}
}

// inTopic replaces the characters that a topic's name can't have, as Debezium does.
func inTopic(name string) string {
	return strings.Map(func(r rune) rune {
		if isAlphanumeric := unicode.IsLetter(r) || unicode.IsDigit(r); r <= unicode.MaxASCII && isAlphanumeric || r == '.' || r == '-' {
			return r
		}
		return '_'
	}, name)
}

// check keeps out the tables that a transform has routed into one topic, since a truncate of one would remove the rows of all.
func (want SourceTable) check(source members) error {
	name := source.stringOf(sourceTable)
	if want.Name == "" || name == "" {
		return nil
	}
	scope := cmp.Or(source.stringOf(sourceSchema), source.stringOf(sourceDatabase))
	if scope != "" && want.HasScope {
		name = scope + "." + name
	}
	if strings.HasSuffix("."+want.Name, "."+inTopic(name)) {
		return nil
	}
	return table.Invalidf("an event comes from the table %.200q, which %q does not name. A topic takes the events of one table: if it is that one, give the topic --source-table",
		name, want.Name)
}

// loggedSource returns what a row gets while the cluster is at format 6.
func (v *envelope) loggedSource() table.Source {
	var millis, position, transaction uint64
	if json.Unmarshal(v.source[sourceTime], &millis) != nil || json.Unmarshal(v.source[sourcePosition], &position) != nil {
		millis, position = 0, 0
	}
	_ = json.Unmarshal(v.source[sourceTransaction], &transaction) // Only Postgres's is needed, which is a number.
	origin := fnv.New64a()
	for _, field := range []string{sourceName, sourceDatabase, sourceSchema, sourceTable} {
		_, _ = origin.Write(slices.Concat([]byte(v.source.stringOf(field)), []byte{0}))
	}
	return table.LoggedSource(millis, position, origin.Sum64(), uint32(transaction), v.op[0])
}
