package framed

import (
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/table"
)

// landed returns the last row that a batch of events for one key makes in a column "a", or else why it is refused.
func landed(t *testing.T, s *Schema, column string, records ...[]byte) string {
	t.Helper()
	return landedIn(t, s, rootOf(t, "id:long,a:"+column), records...)
}

func landedIn(t *testing.T, s *Schema, root table.Root, records ...[]byte) string {
	t.Helper()
	root.Schema[0].Required, root.Schema[0].KeyPart = true, 1
	file, err := Schemas{1: s}.Events(&root, Stream{}).Read(rows.NewRecords(root.Schema, rows.WithIntake(root.Intake)), slices.Values(records))
	if errors.Is(err, table.ErrInvalid) {
		return fmt.Sprint("refused: ", err)
	} else if err != nil {
		t.Fatal(err)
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
		{"Timestamp", 5, "date", "refused"},
		{"MicroTimestamp", 5, "string", `"1970-01-01T00:00:00.000005"`},
		{"MicroTimestamp", 9223372036825200000, "timestamp", "refused"},
		{"NanoTimestamp", 31536000e9, "timestamp", `"1971-01-01T00:00:00.000000"`},
		{"Date", -1, "date", `"1969-12-31"`},
		{"Date", 20000, "timestamp", "refused"},
		{"Date", 1 << 57, "date", "refused"},
		{"Time", 1500, "string", `"00:00:01.5"`},
		{"MicroTime", 86400e6, "string", `"24:00:00"`},
		{"MicroTime", -3020399e6 - 1, "string", `"-838:59:59.000001"`},
		{"MicroTime", 0, "timestamp", "refused"},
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
		{cents, `"f/////////8="`, "double", "refused"},
		{"", `"BOI="`, "decimal(18,4)", "schemas.enable=true"},
		{"", `"1200"`, "decimal(9,0)", "schemas.enable=true"},
		{"", `"12.5"`, "decimal(9,1)", `"12.5"`},
		{"", `{"value":"BOI="}`, "decimal(9,1)", "refused"},
		{"", `31536000000000000`, "timestamp", "give the column a unit"},
		{`"type":"map","values":{"type":"string"}`, `{"k":"1200"}`, "map<string,decimal(9,0)>", `{"k":"1200"}`},
		{`"type":"string"`, `"1200"`, "long", `"a":1200}`},
		{`"type":"string"`, `"null"`, "json", `"a":"null"}`},
		{`"type":"string","name":"io.debezium.data.Json"`, `"12"`, "json", `"a":12}`},
		{`"type":"string"`, `"00ff"`, "binary", "binary.handling.mode"},
		{"", `"00ff"`, "binary", "schemas.enable=true"},
		{"", `"TGVlZHM="`, "binary", "schemas.enable=true"},
		{"", `1700000000000001`, "timestamp", "give the column a unit"},
		{"", `19000`, "date", `"2022-01-08"`},
		{`"type":"bytes"`, `"00ff"`, "binary", `"a":"00ff"}`},
		{`"type":"bytes"`, `"TGVlZHM="`, "string", `"Leeds"`},
		{`"type":"double"`, `0.123456789012`, "float", "refused"},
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
			want := "refused"
			if row, isRow := strings.CutPrefix(stored(t, avroField(test.kind), "a:"+column, test.body), "{"); isRow {
				want = row
			}
			expect(t, test.kind+" as "+column, landed(t, avroEvents(test.kind), column, avroEvent(test.body)), want)
		}
	}
}

func TestBytesInAKeyOfTextStayInBase64(t *testing.T) {
	root := rootOf(t, "id:long,a:string")
	root.Schema[1].Required, root.Schema[1].KeyPart = true, 2
	for want, record := range map[string][]byte{
		`"TGVlZHM="`: inConnectJSON(`"type":"bytes"`, `"TGVlZHM="`), `"12.50"`: inConnectJSON(cents, `"BOI="`),
		`"YWJj"`: avroEvent(sized("abc")), `"/w=="`: avroEvent(sized("\xff")),
	} {
		expect(t, "the key", landedIn(t, avroEvents(`"bytes"`), root, record), `"a":`+want+"}")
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
	expect(t, "text", landed(t, Compile("PROTOBUF", file, nil), "decimal(9,0)", of("1200")), `"1200"`)
	expect(t, "a placeholder", landed(t, Compile("PROTOBUF", file, nil), "string", of(unavailable)), sendWholeRows)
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
		expect(t, test[1], landed(t, nil, test[2], inConnectJSON(test[0], test[3])), `"a":`+test[3]+"}")
		expect(t, test[1], landed(t, nil, test[2], inConnectJSON(test[0], test[3]), inConnectJSON(test[0], test[1])), sendWholeRows)
	}
	placeholder := longs(int64(len(unavailable)))
	for _, b := range []byte(unavailable) {
		placeholder = append(placeholder, longs(int64(b))...)
	}
	for _, items := range []string{logical("int", "date"), `{"type":"int","connect.name":"io.debezium.time.Date"}`} {
		s := avroEvents(`{"type":"array","items":` + items + `}`)
		expect(t, items, landed(t, s, "list<date>", avroEvent(longs(1, 1, 0))), `["1970-01-02"]`)
		expect(t, items, landed(t, s, "list<date>", avroEvent(append(placeholder, 0))), sendWholeRows)
	}
}

func TestADroppedColumnsFieldIsRescuedButNeverAsAPlaceholder(t *testing.T) {
	root := changed(t, rootOf(t, "id:long,a:string,rest:json"), changesOf("-a")...)
	expect(t, "a value", landedIn(t, nil, root, inConnectJSON("", `"large"`)), `"rest":{"a":"large"}`)
	expect(t, "a placeholder", landedIn(t, nil, root, inConnectJSON("", `"`+unavailable+`"`)), sendWholeRows)
}

func fromPostgres(transaction int, op, before, after string) []byte {
	return fmt.Appendf(nil, `{"op":%q,"before":%s,"after":%s,"source":{"connector":"postgresql","txId":%d}}`, op, before, after, transaction)
}

func TestAnEventThatIsNoWholeRowFailsItsBatch(t *testing.T) {
	good := inConnectJSON("", `"good"`)
	for record, want := range map[string]string{
		string(fromPostgres(1, "u", "null", `{"id":1,"a":null}`)):     sendWholeRows,
		string(fromPostgres(1, "u", `{"id":1}`, `{"id":1,"a":null}`)): `"a":null}`,
		string(fromPostgres(1, "c", "null", "null")):                  `needs a row in "after"`,
		string(fromPostgres(1, "c", "null", `{"id":1,"b":2}`)):        "--evolve",
		string(fromPostgres(1, "c", "null", `{"a":"no key"}`)):        "refused",
		`{"id":1,"a":"unwrapped"}`:                                    "no transform",
		`[`:                                                           "none of Debezium's",
	} {
		expect(t, record, landed(t, nil, "string", good, []byte(record)), want)
	}
}

func TestAPlaceholderIsARowsOwnValueOnlyWhereNothingIsLeftOut(t *testing.T) {
	const row = `{"id":1,"a":"` + unavailable + `"}`
	for record, want := range map[string]string{
		string(fromPostgres(1, "r", "null", row)):              unavailable,
		string(fromPostgres(1, "u", row, row)):                 unavailable,
		string(fromPostgres(1, "u", `{"id":1,"a":null}`, row)): sendWholeRows,
		string(fromPostgres(1, "c", "null", row)):              sendWholeRows,
		`{"op":"r","after":` + row + `}`:                       sendWholeRows,
	} {
		expect(t, record, landed(t, nil, "string", []byte(record)), want)
	}
}

func TestTwoRowsThatShareAKeyInATransactionAreRefused(t *testing.T) {
	const hull, york, leeds = `{"id":1,"a":"Hull"}`, `{"id":1,"a":"York"}`, `{"id":1,"a":"Leeds"}`
	root := rootOf(t, "id:long,a:string,b:int")
	root.Schema[0].Required, root.Schema[0].KeyPart = true, 1
	insert, update := fromPostgres(7, "c", "null", hull), fromPostgres(7, "u", hull, york)
	at := func(position int, event []byte) []byte {
		return fmt.Appendf(slices.Clone(event[:len(event)-2]), `,"lsn":%d}}`, position)
	}
	for name, test := range map[string]struct {
		events  [][]byte
		refused bool
	}{
		"a delete of the other row":  {[][]byte{insert, fromPostgres(7, "d", york, "null")}, true},
		"an update of the other row": {[][]byte{insert, fromPostgres(7, "u", york, leeds), fromPostgres(7, "d", leeds, "null")}, true},
		"later positions":            {[][]byte{at(1, insert), at(2, fromPostgres(7, "d", york, "null"))}, true},
		"a repeat after a reconnect": {[][]byte{at(1, insert), at(2, update), at(2, update), at(3, fromPostgres(7, "d", york, "null"))}, false},
		"a row that it did not make": {[][]byte{update, fromPostgres(7, "d", leeds, "null")}, false},
		"values that an ALTER gave":  {[][]byte{insert, fromPostgres(7, "u", york, leeds)}, false},
		"another schema":             {[][]byte{insert, fmt.Appendf(nil, `{"schema":{},"payload":%s}`, fromPostgres(7, "d", york, "null"))}, false},
		"one row's life":             {[][]byte{insert, fromPostgres(7, "u", hull, york), fromPostgres(7, "d", york, "null"), insert}, false},
		"another key":                {[][]byte{insert, fromPostgres(7, "d", `{"id":2,"a":"York"}`, "null")}, false},
		"a replay of an earlier one": {[][]byte{insert, fromPostgres(6, "d", york, "null")}, false},
		"a new column":               {[][]byte{insert, fromPostgres(7, "d", `{"id":1,"a":"Hull","b":3}`, "null")}, false},
	} {
		for size := 1; size <= len(test.events); size++ {
			var stream Stream
			var err error
			for batch := range slices.Chunk(test.events, size) {
				events := Schemas{}.Events(&root, stream)
				if _, err = events.Read(rows.NewRecords(root.Schema), slices.Values(batch)); err != nil {
					break
				}
				stream.Open = events.Open
			}
			if refused := errors.Is(err, errSharedKey); refused != test.refused || !refused && err != nil {
				t.Errorf("%s, in batches of %d: %v", name, size, err)
			}
		}
	}
}

func TestATransactionTakesOverOnlySoManyRows(t *testing.T) {
	root := rootOf(t, "id:long")
	root.Schema[0].Required, root.Schema[0].KeyPart = true, 1
	var stream Stream
	for batch := range 8 {
		var records [][]byte
		for i := range maxCarried / 2 {
			records = append(records, fromPostgres(1, "c", "null", fmt.Sprintf(`{"id":%d}`, batch*maxCarried+i)))
		}
		events := Schemas{}.Events(&root, stream)
		if _, err := events.Read(rows.NewRecords(root.Schema), slices.Values(records)); err != nil || len(events.Open.rows) != min(batch*len(records), maxCarried)+len(records) {
			t.Fatalf("it has %d rows, and the error %v", len(events.Open.rows), err)
		}
		stream.Open = events.Open
	}
}

func TestATopicTakesTheEventsOfOneTable(t *testing.T) {
	for _, test := range []struct {
		topic, given, source string
		taken                bool
	}{
		{"shop.public.orders", "", `"db":"shop","schema":"public","table":"orders"`, true},
		{"shop.public.orders", "", `"db":"shop","schema":"public","table":"orders_2026"`, false},
		{"shop.public.old_orders", "", `"schema":"public","table":"orders"`, false},
		{"shop.all.orders", "", `"schema":"shard1","table":"orders"`, false},
		{"shop.stock.orders", "", `"db":"stock","schema":null,"table":"orders"`, true},
		{"shop.public.order_lines_", "", `"schema":"public","table":"order linesé"`, true},
		{"orders", "", `"schema":"public","table":"orders"`, true},
		{"events", "", `"table":"orders"`, false},
		{"events", "", `"lsn":1`, true},
		{"a.b.events", "order lines", `"schema":"public","table":"order lines"`, true},
		{"events", "shard1.orders", `"schema":"shard2","table":"orders"`, false},
	} {
		var source members
		if err := json.Unmarshal([]byte("{"+test.source+"}"), &source); err != nil {
			t.Fatal(err)
		} else if err := SourceTableOf(test.topic, test.given).check(source); (err == nil) != test.taken {
			t.Errorf("%v gets %v", test, err)
		}
	}
}
