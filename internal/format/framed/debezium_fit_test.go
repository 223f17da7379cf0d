package framed

import (
	"fmt"
	"slices"
	"testing"

	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/table"
)

// changesFrom returns the rows that events with one Kafka key make, or else why they are refused.
func changesFrom(t testing.TB, root table.Root, key string, events ...[]byte) string {
	t.Helper()
	return changesIn(t, root, Stream{}, key, events...)
}

func changesIn(t testing.TB, root table.Root, stream Stream, key string, events ...[]byte) string {
	t.Helper()
	out := rows.NewRecords(root.Schema, rows.WithIntake(root.Intake))
	out.KeepKafka(table.PartitionNumbered(0))
	file, err := Schemas{}.Events(&root, stream).Read(out, func(yield func([]byte) bool) {
		for _, event := range events {
			if out.Begin(&rows.KafkaRecord{Key: []byte(key)}); !yield(event) {
				return
			}
		}
	})
	if err != nil {
		return fmt.Sprint("refused: ", err)
	} else if file.Rows-file.ExtraLines != int64(len(events)) {
		t.Errorf("%d events count as %d", len(events), file.Rows-file.ExtraLines)
	}
	batch, err := rows.Decode(root.Schema, file.Bytes)
	if err != nil {
		t.Fatal(err)
	}
	return string(batch.AppendNDJSON(nil))
}

// keyedRoot makes the first columns the key.
func keyedRoot(t testing.TB, columns string, parts int) table.Root {
	root := rootOf(t, columns)
	root.Schema[0].Required, root.Schema[0].KeyPart = true, 1
	if parts == 2 {
		root.Schema[1].Required, root.Schema[1].KeyPart = true, 2
	}
	return root
}

func TestAKafkaKeyMayHaveNoFieldThatTheTablesKeyLacks(t *testing.T) {
	const row, refusal = `{"id":1,"depot":"York"}`, `the table's key lacks "depot"`
	for _, event := range [][]byte{fromPostgres(1, "c", "null", row), fromPostgres(1, "u", row, row), fromPostgres(1, "d", row, "null")} {
		for key, want := range map[string]string{
			row: refusal, `{"schema":{},"payload":` + row + `}`: refusal, `{"depot":"York"}`: refusal,
			`{"id":1}`: `{"id":1,`, `{"id":1,"__dbz__physicalTableIdentifier":"x"}`: `{"id":1,`, ``: `{"id":1,`, `1`: `{"id":1,`,
			`{"schema":null,"payload":null}`: `{"id":1,`, `{"schema":{"type":"int64"},"payload":1}`: `{"id":1,`,
		} {
			expect(t, key, changesFrom(t, keyedRoot(t, "id:long,depot:string", 1), key, event), want)
		}
	}
}

func TestAnUpdateThatChangesTheTablesKeyRemovesTheOldRow(t *testing.T) {
	root := keyedRoot(t, "id:long,depot:string", 2)
	got := changesFrom(t, root, `{"id":1}`, fromPostgres(1, "u", `{"id":1,"depot":"York"}`, `{"id":1,"depot":"Hull"}`))
	expect(t, "the changes", got, `{"id":1,"depot":"York"}`+"\n"+`{"id":1,"depot":"Hull"}`)
}

func TestTwoNamesOfOneColumnAreTwoFields(t *testing.T) {
	event := fromPostgres(1, "c", "null", `{"id":1,"a":250,"b":null}`)
	expect(t, "an event", changesFrom(t, changed(t, keyedRoot(t, "id:long,a:long", 1), changesOf("a>b")...), "", event), `no column "a"`)
	expect(t, "a rescued field", changesFrom(t, changed(t, keyedRoot(t, "id:long,a:long,rest:json", 1), changesOf("a>b")...), "", event), `"b":null,"rest":{"a":250}`)
	expect(t, "two earlier names", changesFrom(t, changed(t, keyedRoot(t, "id:long,a:long", 1), changesOf("a>b b>c")...), "", event), `no column "a"`)

	for format, f := range sampleFormats(t) {
		root := changed(t, rootOf(t, "a:long,rest:json"), changesOf("a>b")...)
		file, err := Schemas{1: f.schema}.Read(oneRecordFor(&root), slices.Values([][]byte{inFrame(f.withoutB)}))
		if err != nil {
			t.Fatal(err)
		}
		batch, err := rows.Decode(root.Schema, file.Bytes)
		if err != nil {
			t.Fatal(err)
		}
		expect(t, format, string(batch.AppendNDJSON(nil)), `{"b":null,"rest":{"a":1,`)
	}
}

func TestAValueThatIsKeptAsJSONNeedsNoSchema(t *testing.T) {
	const moment, loose = `"type":"int64","name":"io.debezium.time.MicroTimestamp"`, `"type":"struct","name":"io.debezium.data.VariableScaleDecimal"`
	for _, test := range [][3]string{
		{cents, `"BOI="`, `12.50`},
		{cents, `null`, `null`},
		{moment, `5`, `"1970-01-01T00:00:00.000005"`},
		{loose, `{"scale":3,"value":"BOI="}`, `1.250`},
		{`"type":"array","items":{` + cents + `}`, `["BOI=",null]`, `[12.50,null]`},
		{`"type":"struct","fields":[{"field":"x",` + cents + `}]`, `{"x":"BOI=","y":"{}"}`, `{"x":12.50,"y":"{}"}`},
		{`"type":"bytes"`, `"BOI="`, `"BOI="`},
	} {
		for _, columns := range []string{"id:long,a:json", "id:long,rest:json"} {
			expect(t, test[1], landedIn(t, nil, rootOf(t, columns), inConnectJSON(test[0], test[1])), `"a":`+test[2]+`}`)
		}
	}
	const inAvro = `{"type":"array","items":{"type":"bytes","connect.name":"org.apache.kafka.connect.data.Decimal","connect.parameters":{"scale":"2"}}}`
	for _, columns := range []string{"id:long,a:json", "id:long,rest:json"} {
		expect(t, "Avro", landedIn(t, avroEvents(inAvro), rootOf(t, columns), avroEvent(slices.Concat(longs(1), sized("\x04\xe2"), longs(0)))), `"a":[12.50]}`)
	}
}

func TestConnectsSchemaGivesAColumnThatTakesItsValues(t *testing.T) {
	named := func(form, name string) string { return fmt.Sprintf(`"type":%q,"name":"io.debezium.%s"`, form, name) }
	for _, test := range [][4]string{
		{`"type":"int16"`, `5`, "int", `5`},
		{cents[:len(cents)-1] + `,"connect.decimal.precision":"12"}`, `"BOI="`, "decimal(12,2)", `"12.50"`},
		{cents, `"BOI="`, "string", `"12.50"`},
		{named("struct", "data.VariableScaleDecimal"), `{"scale":3,"value":"BOI="}`, "string", `"1.250"`},
		{named("int32", "time.Date"), `1`, "date", `"1970-01-02"`},
		{named("int64", "time.MicroTimestamp"), `5`, "timestamp", `"1970-01-01T00:00:00.000005"`},
		{named("int64", "time.MicroTime"), `5`, "string", `"00:00:00.000005"`},
		{named("string", "time.ZonedTimestamp"), `"2027-01-02T03:04:05Z"`, "timestamptz", `"2027-01-02T03:04:05.000000Z"`},
		{named("string", "data.Json"), `"[1]"`, "json", `[1]`},
		{`"type":"array","items":{"type":"double"}`, `[1.5]`, "list<double>", `[1.5]`},
		{`"type":"struct","fields":[{"field":"x","type":"bytes"}]`, `{"x":"/w=="}`, "struct<x:binary>", `{"x":"/w=="}`},
	} {
		event := inConnectJSON(test[0], test[1])
		each := Schemas(nil).EventColumns(slices.Values([][]byte{event, nil, event, []byte(`{"op":"c"}`)}))
		if len(each) != 1 || spell(each[0]) != "a:"+test[2] {
			t.Errorf("%s gives %v", test[0], each)
		}
		expect(t, test[0], landed(t, nil, test[2], event), `"a":`+test[3]+`}`)
	}
}

func BenchmarkEvents(b *testing.B) {
	const key = `{"schema":{"type":"struct","fields":[{"type":"int64","optional":false,"field":"id"}],"optional":false,"name":"shop.public.orders.Key"},"payload":{"id":1}}`
	const row = `{"type":"struct","fields":[{"type":"int64","field":"id"},{"type":"string","field":"depot"},{` + cents + `,"field":"price"}],"field":%q}`
	const values = `{"id":1,"depot":"York","price":"BOI="}`
	event := fmt.Appendf(nil, `{"schema":{"type":"struct","fields":[`+row+`,`+row+`]},"payload":%s}`, "before", "after", fromPostgres(1, "u", values, values))
	root := keyedRoot(b, "id:long,depot:string,price:decimal(9,2)", 1)
	for _, size := range []int{1, 1000} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			events := slices.Repeat([][]byte{event}, size)
			for b.Loop() {
				changesFrom(b, root, key, events...)
			}
		})
	}
}

func TestAnEvolvingTopicRescuesWhatNoColumnOfItsTypeCanHold(t *testing.T) {
	for _, test := range []struct{ column, value, want string }{
		{"timestamptz", `"infinity"`, `"v":null,"rest":{"v":"infinity"}}`},
		{"timestamp", `"12000-01-01T00:00:00"`, `"v":null,"rest":{"v":"12000-01-01T00:00:00"}}`},
		{"date", `"-0044-03-15"`, `"v":null,"rest":{"v":"-0044-03-15"}}`},
		{"double", `"NaN"`, `"v":null,"rest":{"v":"NaN"}}`},
		{"list<float>", `[1,"-Infinity"]`, `"v":null,"rest":{"v":[1,"-Infinity"]}}`},
		{"struct<x:double>", `{"x":"NaN"}`, `"v":null,"rest":{"v":{"x":"NaN"}}}`},
		{"date", `"9999-12-31"`, `"v":"9999-12-31","rest":null}`},
		{"string", `"NaN"`, `"v":"NaN","rest":null}`},
		{"date", `"a column that has become text"`, "refused"},
	} {
		root, event := keyedRoot(t, "id:long,v:"+test.column+",rest:json", 1), fromPostgres(1, "c", "null", `{"id":1,"v":`+test.value+`}`)
		expect(t, test.value, changesIn(t, root, Stream{Evolves: true}, "", event), test.want)
	}
	event := fromPostgres(1, "c", "null", `{"id":1,"v":"NaN"}`)
	expect(t, "a topic that does not evolve", changesFrom(t, keyedRoot(t, "id:long,v:double,rest:json", 1), "", event), "finite")
	expect(t, "no rescue column", changesIn(t, keyedRoot(t, "id:long,v:double", 1), Stream{Evolves: true}, "", event), "no column")
}

func TestOnlyADeleteThatMayBeHalfOfAnUpdateIsDoubtedForItsBlanks(t *testing.T) {
	root := keyedRoot(t, "id:long,xs:json", 1)
	out := rows.NewRecords(root.Schema)
	out.KeepKafka(table.PartitionNumbered(0))
	events := Schemas{}.Events(&root, Stream{})
	_, err := events.Read(out, func(yield func([]byte) bool) {
		for id, step := range []string{"d1", "d2", "d3", "c3", "d4", "c5", "d6"} {
			const form = `{"op":"%c",%q:{"id":%d,"xs":null},"source":{"connector":"postgresql","ts_ms":1,"txId":1,"lsn":%c}}`
			side := map[byte]string{'d': "before", 'c': "after"}[step[0]]
			if out.Begin(&rows.KafkaRecord{}); !yield(fmt.Appendf(nil, form, step[0], side, id, step[1])) {
				return
			}
		}
	})
	var doubted []int
	for _, d := range events.Doubts {
		doubted = append(doubted, d.Row)
	}
	if err != nil || !slices.Equal(doubted, []int{2, 6}) {
		t.Errorf("the rows %v are doubted, with the error %v", doubted, err)
	}
}
