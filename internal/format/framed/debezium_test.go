package framed

import (
	"cmp"
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"iter"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/table"
)

// emptyTable has no earlier rows.
type emptyTable struct{ Table }

func (emptyTable) Read(Query) iter.Seq2[*rows.Batch, error] {
	return func(func(*rows.Batch, error) bool) {}
}

func (emptyTable) Head() (uint64, []table.Truncation, error) { return 0, nil, nil }

// landed returns the last row that a batch of events for one key makes in a column "a", or else its first reject's error.
func landed(t *testing.T, s *Schema, column string, records ...[]byte) string {
	t.Helper()
	return landedIn(t, s, rootOf(t, "id:long,a:"+column), records...)
}

func landedIn(t *testing.T, s *Schema, root table.Root, records ...[]byte) string {
	t.Helper()
	root.Schema[0].Required, root.Schema[0].KeyPart = true, 1
	events := Schemas{1: s}.Events(&root, func(yield func(_, _ []byte) bool) {
		for _, record := range records {
			yield([]byte("key"), record)
		}
	})
	unfilled := events.Fill(emptyTable{}, func(int64) error { return nil })
	file, err := events.Read(rows.NewRecords(root.Schema, rows.WithIntake(root.Intake), rows.Divert("t", time.Time{})), slices.Values(records))
	if err = cmp.Or(unfilled, err); err != nil {
		t.Fatal(err)
	} else if file.Rejects > 0 {
		return fmt.Sprint(file.Rejects, " rejected: ", file.Bad[0].First)
	}
	batch, err := rows.Decode(root.Schema, file.Bytes)
	if err != nil {
		t.Fatal(err)
	}
	return slices.Collect(strings.Lines(string(batch.AppendNDJSON(nil))))[batch.Rows-1]
}

// inConnectJSON leaves out an empty schema.
func inConnectJSON(schema, a string) []byte {
	payload := fmt.Appendf(nil, `{"op":"u","after":{"id":1,"a":%s}}`, a)
	if schema == "" {
		return payload
	}
	return fmt.Appendf(nil, `{"schema":{"fields":[{"field":"after","fields":[{"field":"a",%s}]}]},"payload":%s}`, schema, payload)
}

func avroEvents(kind string) *Schema {
	return Compile("AVRO", `{"type":"record","name":"Envelope","fields":[{"name":"op","type":"string"},
		{"name":"after","type":{"type":"record","name":"Value","fields":[{"name":"id","type":"long"},{"name":"a","type":`+kind+`}]}}]}`, nil)
}

func avroEvent(a []byte) []byte { return inFrame(slices.Concat(sized("u"), longs(1), a)) }

func TestDebeziumsCountsGoByTheirNamesInEachFormat(t *testing.T) {
	for _, test := range []struct {
		name         string
		n            int64
		column, want string
	}{
		{"Timestamp", 253402300799000, "timestamp", `"9999-12-31T23:59:59.000000"`},
		{"Timestamp", -1, "timestamptz", `"1969-12-31T23:59:59.999000Z"`},
		{"Timestamp", 5, "long", `"a":5}`},
		{"Timestamp", 5, "date", "rejected"},
		{"MicroTimestamp", 5, "string", `"1970-01-01T00:00:00.000005"`},
		{"MicroTimestamp", 9223372036825200000, "timestamp", "rejected"},
		{"NanoTimestamp", 31536000e9, "timestamp", `"1971-01-01T00:00:00.000000"`},
		{"Date", -1, "date", `"1969-12-31"`},
		{"Date", 20000, "timestamp", "rejected"},
		{"Date", 1 << 57, "date", "rejected"},
		{"Time", 1500, "string", `"00:00:01.5"`},
		{"MicroTime", 86400e6, "string", `"24:00:00"`},
		{"MicroTime", -3020399e6 - 1, "string", `"-838:59:59.000001"`},
		{"MicroTime", 0, "timestamp", "rejected"},
		{"MicroDuration", -90_500_000, "string", `"PT-90.5S"`},
	} {
		what, name, n := test.name+" as "+test.column, `"io.debezium.time.`+test.name+`"`, fmt.Sprint(test.n)
		expect(t, what, landed(t, nil, test.column, inConnectJSON(`"type":"int64","name":`+name, n)), test.want)
		expect(t, what+" in Avro", landed(t, avroEvents(`{"type":"long","connect.name":`+name+`}`), test.column, avroEvent(longs(test.n))), test.want)
		registered := Compile("JSON", `{"properties":{"after":{"oneOf":[{"type":"null"},{"$ref":"#/definitions/Value"}]}},"additionalProperties":false,
			"definitions":{"Value":{"properties":{"a":{"type":"integer","connect.type":"int64","title":`+name+`}}}}}`, nil)
		expect(t, what+" with a JSON Schema", landed(t, registered, test.column, inFrame(inConnectJSON("", n))), test.want)
	}
}

const cents = `"type":"bytes","name":"org.apache.kafka.connect.data.Decimal","parameters":{"scale":"2"}`

func TestAnEventsJSONIsReadByItsSchemaAndNeverGuessed(t *testing.T) {
	for _, test := range [][4]string{
		{cents, `"BOI="`, "decimal(18,4)", `"12.5000"`},
		{cents, `"BOI="`, "string", `"12.50"`},
		{cents, `12.50`, "string", `"12.50"`},
		{cents, `"BOI="`, "double", `"a":12.5}`},
		{cents, `"f/////////8="`, "double", "rejected"},
		{"", `"BOI="`, "decimal(18,4)", "schemas.enable=true"},
		{"", `"1200"`, "decimal(9,0)", "schemas.enable=true"},
		{"", `"12.5"`, "decimal(9,1)", `"12.5"`},
		{"", `{"value":"BOI="}`, "decimal(9,1)", "rejected"},
		{"", `31536000000000000`, "timestamp", "give the column a unit"},
		{`"type":"map","values":{"type":"string"}`, `{"k":"1200"}`, "map<string,decimal(9,0)>", `{"k":"1200"}`},
		{`"type":"string"`, `"1200"`, "long", `"a":1200}`},
		{`"type":"string"`, `"null"`, "json", `"a":"null"}`},
		{`"type":"string","name":"io.debezium.data.Json"`, `"12"`, "json", `"a":12}`},
		{`"type":"string"`, `"00ff"`, "binary", "binary.handling.mode"},
		{"", `"00ff"`, "binary", `"a":"00ff"}`},
		{`"type":"bytes"`, `"00ff"`, "binary", `"a":"00ff"}`},
		{`"type":"bytes"`, `"TGVlZHM="`, "string", `"Leeds"`},
		{`"type":"double"`, `0.123456789012`, "float", "rejected"},
	} {
		expect(t, fmt.Sprint(test[:3]), landed(t, nil, test[2], inConnectJSON(test[0], test[1])), test[3])
	}
}

func TestAnEventInAvroStoresWhatAPlainRecordDoes(t *testing.T) {
	const card = `{"type":"record","name":"Card","fields":[{"name":"n","type":"bytes"}]}`
	for _, test := range []struct {
		kind string
		body []byte
	}{
		{`"boolean"`, []byte{1}}, {`"long"`, longs(1<<53 + 1)}, {`"float"`, []byte{0xcd, 0xcc, 0xcc, 0x3d}}, {`"double"`, doubleOf(0.1)}, {`"double"`, doubleOf(math.NaN())},
		{`"string"`, sized("1.50 kg")}, {`"string"`, sized("\xff")}, {`"bytes"`, sized("sixteen letters.")}, {`"bytes"`, sized("\xff")},
		{logical("int", "date"), longs(-1)}, {logical("long", "timestamp-nanos"), longs(-1)}, {logical("long", "local-timestamp-millis"), longs(1)},
		{logical("int", "time-millis"), longs(1)}, {`{"type":"array","items":"bytes"}`, slices.Concat(longs(1), sized("a"), longs(0))},
		{`[` + card + `,{"type":"map","values":"int"}]`, append(longs(0), sized("a")...)},
	} {
		for _, column := range strings.Fields("boolean int long float double decimal(38,9) date timestamp timestamptz string uuid binary json list<string> struct<n:string> map<string,binary>") {
			want := "rejected"
			if row, isRow := strings.CutPrefix(stored(t, avroField(test.kind), "a:"+column, test.body), "{"); isRow {
				want = row
			}
			expect(t, test.kind+" as "+column, landed(t, avroEvents(test.kind), column, avroEvent(test.body)), want)
		}
	}
}

func TestBytesInAKeyOfTextStayInBase64(t *testing.T) {
	root := rootOf(t, "id:long,a:string")
	root.Schema[1].Required, root.Schema[1].KeyPart = true, 1
	for want, record := range map[string][]byte{
		`"TGVlZHM="`: inConnectJSON(`"type":"bytes"`, `"TGVlZHM="`), `"12.50"`: inConnectJSON(cents, `"BOI="`),
		`"YWJj"`: avroEvent(sized("abc")), `"/w=="`: avroEvent(sized("\xff")),
	} {
		e := Schemas{1: avroEvents(`"bytes"`)}.Events(&root, func(yield func(_, _ []byte) bool) { yield(nil, record) })
		expect(t, "the key", string(e.events[0].row["a"]), want)
	}
}

func TestConnectsDecimalWithoutALogicalTypeIsBytesToAvro(t *testing.T) {
	const kind = `{"type":"bytes","connect.name":"org.apache.kafka.connect.data.Decimal","connect.parameters":{"scale":"2"}}`
	body := sized("\x04\xe2")
	expect(t, "a plain record", stored(t, avroField(kind), "a:binary", body), `"a":"BOI="}`)
	expect(t, "an event's bytes", landed(t, avroEvents(kind), "binary", avroEvent(body)), `"a":"BOI="}`)
	expect(t, "an event's decimal", landed(t, avroEvents(kind), "decimal(9,3)", avroEvent(body)), `"a":"12.500"}`)
}

func TestAnEventInProtobufKeepsItsTypes(t *testing.T) {
	const file = `syntax = "proto3"; message R { message Value { int64 id = 1; string a = 2; } Value before = 1; Value after = 2; string op = 3; }`
	of := func(a string) []byte { return inFrame(encoded(t, file, `op: "u" after { id: 1 a: "`+a+`" }`)) }
	expect(t, "text", landed(t, Compile("PROTOBUF", file, nil), "decimal(9,0)", of("1200"), of(unavailable)), `"1200"`)
}

func TestAPlaceholderIsKnownInEachForm(t *testing.T) {
	each := func(spell func(b byte) string) string {
		var items []string
		for _, b := range []byte(unavailable) {
			items = append(items, spell(b))
		}
		return "[" + strings.Join(items, ", ") + "]"
	}
	numbers := func(format string) string { return each(func(b byte) string { return fmt.Sprintf(format, b) }) }
	inBase64 := func(b ...byte) string { return `"` + base64.StdEncoding.EncodeToString(b) + `"` }
	for _, test := range [][4]string{
		{"", numbers("%d"), "list<date>", `["2027-01-02"]`},
		{"", numbers("%d"), "list<timestamp>", `["2027-01-02T00:00:00.000000"]`},
		{"", numbers("%d"), "json", `[1]`},
		{"", numbers("%d.0"), "list<double>", `[1.5]`},
		{"", numbers(`"%d"`), "list<string>", `["1.5"]`},
		{"", each(func(b byte) string { return `{"scale":0,"value":` + inBase64(b) + `}` }), "list<decimal(9,1)>", `["1.5"]`},
		{`"items":{` + cents + `}`, each(func(b byte) string { return inBase64(b) }), "list<double>", `[1.5]`},
		{`"items":{` + cents + `}`, each(func(b byte) string { return inBase64(byte(int(b)*100>>8), b*100) }), "list<double>", `[1.5]`},
		{"", `"` + hex.EncodeToString([]byte(unavailable)) + `"`, "string", `"00ff"`},
		{`"type":"bytes"`, inBase64([]byte(unavailable)...), "binary", `"/w=="`},
		{"", fmt.Sprintf(`{ %q: %[1]q }`, unavailable), "map<string,int>", `{"k":1}`},
		{"", `["` + unavailable + `"]`, "list<timestamptz>", `["2027-01-02T00:00:00.000000Z"]`},
	} {
		expect(t, test[1], landed(t, nil, test[2], inConnectJSON(test[0], test[3]), inConnectJSON(test[0], test[1])), `"a":`+test[3]+"}")
	}
	placeholder := longs(int64(len(unavailable)))
	for _, b := range []byte(unavailable) {
		placeholder = append(placeholder, longs(int64(b))...)
	}
	for _, items := range []string{logical("int", "date"), `{"type":"int","connect.name":"io.debezium.time.Date"}`} {
		s := avroEvents(`{"type":"array","items":` + items + `}`)
		expect(t, items, landed(t, s, "list<date>", avroEvent(longs(1, 1, 0)), avroEvent(append(placeholder, 0))), `["1970-01-02"]`)
	}
}

func TestADroppedColumnsFieldIsRescuedAndItsPlaceholderRejectsNothing(t *testing.T) {
	root := changed(t, rootOf(t, "id:long,a:string,rest:json"), changesOf("-a")...)
	value, placeholder := inConnectJSON("", `"large"`), inConnectJSON("", `"`+unavailable+`"`)
	expect(t, "after a value", landedIn(t, nil, root, value, placeholder), `"rest":{"a":"large"}`)
	expect(t, "alone", landedIn(t, nil, root, placeholder), `"rest":null`)
}

func TestAPlaceholderGetsNoNullAndNothingFromBeforeAnUnreadableEvent(t *testing.T) {
	placeholder := inConnectJSON("", `"`+unavailable+`"`)
	expect(t, "after a null", landed(t, nil, "string", inConnectJSON("", "null"), placeholder), "1 rejected")
	expect(t, "after a broken event", landed(t, nil, "string", inConnectJSON("", `"old"`), []byte("["), placeholder), "2 rejected")
}
