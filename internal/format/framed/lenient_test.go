package framed

import (
	"bytes"
	"fmt"
	"testing"
)

func TestAvroThatJavasParserTakesMakesRows(t *testing.T) {
	const decimal = `"logicalType":"decimal",`
	for _, test := range []struct {
		kind string
		body []byte
		want string
	}{
		{`{"type":"bytes",` + decimal + `"precision":5,"scale":-2}`, sized("\x0c"), `"a":"1200"`},
		{`{"type":"bytes",` + decimal + `"precision":1,"scale":3}`, sized("\x05"), `"a":"0.005"`},
		{`{"type":"bytes",` + decimal + `"scale":1}`, sized("\x05"), `"a":"0.5"`},
		{`{"type":"bytes",` + decimal + `"precision":4,"scale":"many"}`, sized("\x05"), `"a":"BQ=="`},
		{`{"type":"fixed","name":"F","size":1,` + decimal + `"precision":9}`, []byte{5}, `"a":"5"`},
		{`"int","order":"ASCENDING","doc":null,"aliases":["b"]},{"name":"b","type":"int"`, longs(1, 2), `{"a":1,"b":2}`},
		{`{"type":"enum","name":"E","namespace":null,"symbols":["X"],"default":"Y"}`, longs(0), `"a":"X"`},
		{`{"type":"record","name":"error","fields":[{"name":"n","type":"int"}]}},{"name":"b","type":"error"`, longs(1, 2), `"b":{"n":2}`},
		{`{"type":"record","name":"map","fields":[{"name":"n","type":"int"}]}},{"name":"b","type":["null","map"]`, longs(1, 1, 2), `"b":{"n":2}`},
	} {
		s := avroField(test.kind)
		columns := columnsFor(s, test.body)
		if columns == "" {
			t.Errorf("%s: %s", test.kind, stored(t, s, "a:int", test.body))
			continue
		}
		expect(t, test.kind, stored(t, s, columns, test.body), test.want)
		if got := back(t, s, columns, test.body); !bytes.Equal(got, test.body) {
			t.Errorf("%s: %x came back as %x", test.kind, test.body, got)
		}
	}
}

func TestProtobufAsRegistriesPrintItMakesRows(t *testing.T) {
	const entry = `{ option map_entry = true; optional string key = 1; optional int32 value = 2; }`
	for _, text := range []string{
		`syntax = "proto2"; message R { repeated MyMapEntry my_map = 1; message MyMapEntry ` + entry + ` }`,
		`syntax = "proto2"; package p; message R { repeated .p.R.my_mapEntry my_map = 1; message my_mapEntry ` + entry + ` }`,
		`syntax = "proto3"; package io.confluent.shop; option (confluent.file_meta) = { doc: "d" };
			message R { option (confluent.message_meta).doc = "d"; map<string, int32> my_map = 1 [(confluent.field_meta) = { rules: [{ name: "r" }] }, (own) = 1]; }`,
		`syntax = "proto3"; import public "other.proto";`,
	} {
		s := Compile("PROTOBUF", text, []Reference{{"other.proto", `import "confluent/type/variant.proto"; message R { repeated E my_map = 1; message E ` + entry + ` }`}})
		body := []byte("\x00\x0a\x05\x0a\x01k\x10\x07")
		expect(t, text, stored(t, s, "my_map:map<string,int>", body), `{"my_map":{"k":7}}`)
		expectBack(t, s, "my_map:map<string,int>", body)
	}
}

func TestANestedMessageAfterAMapIsNeverTakenForAnother(t *testing.T) {
	s := Compile("PROTOBUF", `syntax = "proto3"; message R { map<string, string> m = 1;
		message A { string a = 1; } message B { int32 b = 1; } message C { int32 c = 1; } }`, nil)
	const columns, text, number = "a:string,b:int,c:int", "\x0a\x01x", "\x08\x07"
	for _, test := range []struct {
		position    int64
		value, want string
	}{
		{0, text, `"a":"x"`}, {1, text, `"a":"x"`}, {1, number, `"b":7`}, {2, number, errWhichMessage.Error()}, {3, number, `"c":7`}, {4, number, errNoMessage.Error()},
	} {
		body := append(longs(2, 0, test.position), test.value...)
		expect(t, fmt.Sprint(test.position), stored(t, s, columns, body), test.want)
		expectBack(t, s, columns, body)
	}
}

func TestPatternPropertiesFitTheColumnThatTheirSchemaMakes(t *testing.T) {
	s := Compile("JSON", `{"properties":{"a":{"type":"object","patternProperties":{"^s":{"type":"string"}},"additionalProperties":{"type":"integer"}}}}`, nil)
	const record = `{"a":{"s":"x","n":1}}`
	expect(t, "the record", stored(t, s, columnsFor(s, nil), []byte(record)), record)
}
