package framed

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/bufbuild/protocompile"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protodesc"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/dynamicpb"

	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/table"
)

func protobufFile(fields string) string {
	return `syntax = "proto3"; import "google/protobuf/timestamp.proto"; import "google/protobuf/wrappers.proto"; import "google/protobuf/struct.proto";
		import "google/type/date.proto"; import "google/type/interval.proto"; import "confluent/meta.proto"; import "confluent/type/decimal.proto";
		message M { ` + fields + ` } enum E { X = 0; Y = 1; }`
}

func compiled(t testing.TB, text string) protoreflect.FileDescriptor {
	find := func(path string) (protocompile.SearchResult, error) {
		return protobufTexts{"f": text}.find(path, impliedEntries{})
	}
	files, err := (&protocompile.Compiler{Resolver: protocompile.ResolverFunc(find)}).Compile(t.Context(), "f")
	if err != nil {
		t.Fatal(err)
	}
	return files[0]
}

func encoded(t testing.TB, file, record string) []byte {
	m := dynamicpb.NewMessage(compiled(t, file).Messages().Get(0))
	if err := prototext.Unmarshal([]byte(record), m); err != nil {
		t.Fatal(err)
	}
	body, _ := proto.MarshalOptions{}.MarshalAppend([]byte{0}, m)
	return body
}

func TestEachProtobufTypeGetsAColumnThatHoldsIt(t *testing.T) {
	for _, test := range [][4]string{
		{"int32 a = 1;", "", "int", "0"},
		{"optional int32 a = 1;", "", "int", "null"},
		{"oneof o { string a = 1; }", `a: ""`, "string", `""`},
		{"sint64 a = 1;", "a: -9223372036854775808", "long", "-9223372036854775808"},
		{"fixed32 a = 1;", "a: 4294967295", "long", "4294967295"},
		{"uint64 a = 1;", "a: 18446744073709551615", "decimal(20,0)", `"18446744073709551615"`},
		{"uint64 a = 1;", "a: 1", "decimal(20,0)", `"1"`},
		{"bool a = 1;", "a: true", "boolean", "true"},
		{"bytes a = 1;", `a: "\xff"`, "binary", `"/w=="`},
		{"repeated float a = 1;", "a: [0.1, 2]", "list<float>", "[0.1,2]"},
		{"repeated E a = 1;", "a: [Y, 7]", "list<string>", `["Y","7"]`},
		{"map<int32, double> a = 1;", "a { key: 2 value: 0.5 } a { key: 1 }", "map<int,double>", `{"1":0,"2":0.5}`},
		{"message N { int32 b = 1; } N a = 1;", "a {}", "struct<b:int>", `{"b":0}`},
		{"M a = 1;", "a { a {} }", "json", `{"a":{"a":null}}`},
		{"google.protobuf.Timestamp a = 1;", "a { seconds: 253402300799 nanos: 1000 }", "timestamptz", `"9999-12-31T23:59:59.000001Z"`},
		{"google.protobuf.Int64Value a = 1;", "a {}", "long", "0"},
		{"google.protobuf.Struct a = 1;", `a { fields { key: "k" value { bool_value: true } } }`, "json", `{"k":true}`},
		{"google.type.Date a = 1;", "a { year: 2027 month: 1 day: 8 }", "date", `"2027-01-08"`},
		{"google.type.Interval a = 1;", "a { end_time {} }", "struct<start_time:timestamptz,end_time:timestamptz>", `{"start_time":null,"end_time":"1970-01-01T00:00:00.000000Z"}`},
		{"confluent.type.Decimal a = 1;", `a { value: "\xfb" scale: 3 }`, "string", `"-0.005"`},
		{
			`confluent.type.Decimal a = 1 [(confluent.field_meta) = { params: [{ key: "precision", value: "8" }, { key: "scale", value: "2" }] }];`,
			`a { value: "\x05" scale: 1 }`, "decimal(8,2)", `"0.50"`,
		},
	} {
		file := protobufFile(test[0])
		descriptor, _ := proto.Marshal(protodesc.ToFileDescriptorProto(compiled(t, file)))
		for _, text := range []string{file, base64.StdEncoding.EncodeToString(descriptor)} {
			s, body := Compile("PROTOBUF", text, nil), encoded(t, file, test[1])
			expect(t, test[0], columnsFor(s, body)+".", "a:"+test[2]+".")
			expect(t, test[0], stored(t, s, "a:"+test[2], body), `{"a":`+test[3]+"}")
			for _, columns := range []string{"a:" + strings.Replace(test[2], "8,2", "8,1", 1), "a:json", "rest:json"} { // A decimal comes back with its column's scale.
				expectBack(t, s, columns, body)
			}
		}
	}
}

func TestARecordChoosesItsMessage(t *testing.T) {
	s := Compile("PROTOBUF", `syntax = "proto3"; import "geo.proto"; message A { int32 a = 1; } message B { message C { geo.Zip zip = 1; } }`,
		[]Reference{{"geo.proto", `syntax = "proto2"; package geo; message Zip { optional int32 code = 1; }`}})
	body := append(longs(2, 1, 0), 0x0a, 2, 0x08, 5)
	expect(t, "a nested message", stored(t, s, columnsFor(s, body), body), `{"zip":{"code":5}}`)
	for _, positions := range [][]byte{nil, longs(1, 2), longs(-1), longs(1, -1), longs(1 << 60)} {
		expect(t, "wrong positions", stored(t, s, "a:int", positions), errNoMessage.Error())
	}
}

func TestABadProtobufRecordIsRejectedByName(t *testing.T) {
	file := protobufFile("M inner = 1; repeated int32 many = 2; repeated M others = 3; google.type.Date day = 4; string text = 5;")
	field := func(number protowire.Number, content []byte) []byte {
		return protowire.AppendBytes(protowire.AppendTag(nil, number, protowire.BytesType), content)
	}
	var deep []byte
	for range 200 {
		deep = field(1, deep)
	}
	for want, body := range map[string][]byte{
		errTooDeep.Error():                                                deep,
		`"many" can't be read: a record may take`:                         field(2, make([]byte, 1<<20)),
		`"others" can't be read: a record may take`:                       bytes.Repeat(field(3, nil), 1<<20),
		`"inner" can't be read: the record has a field with the number 9`: field(1, field(9, nil)),
		`"inner.text" can't be read`:                                      field(1, []byte{5 << 3, 1}),
		`"text" can't be read: the record is cut off`:                     field(5, []byte("abc"))[:3],
		`"text" can't be read: expected valid UTF-8`:                      field(5, []byte{0xff}),
		`"day" can't be read: expected a whole date`:                      field(4, nil),
	} {
		expect(t, "a bad record", stored(t, Compile("PROTOBUF", file, nil), "rest:json", slices.Concat([]byte{0}, body)), want)
	}
}

// loosely spells JSON without what Protobuf's own differs in: it leaves nulls out, and puts long numbers in quotes.
func loosely(text []byte) string {
	var parsed any
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	_ = decoder.Decode(&parsed)
	var plain func(any) any
	plain = func(v any) any {
		switch v := v.(type) {
		case map[string]any:
			for name := range v {
				if v[name] = plain(v[name]); v[name] == nil {
					delete(v, name)
				}
			}
		case []any:
			for i := range v {
				v[i] = plain(v[i])
			}
		}
		return v
	}
	return fmt.Sprint(plain(parsed))
}

// FuzzProtobuf holds the reader against the library's.
func FuzzProtobuf(f *testing.F) {
	const file = `syntax = "proto2"; enum E { X = 0; Y = 1; } message M { optional M m = 1; map<uint64, M> v = 2; map<string, E> w = 3; repeated M l = 4;
		oneof o { bool b = 5; M n = 6; string s = 7; } repeated sint32 z = 8; repeated sfixed32 x = 9 [packed = true]; optional int32 i = 10; optional uint32 u = 11;
		optional fixed64 y = 12; optional sint64 k = 13; repeated bytes t = 14; optional group G = 15 { optional int64 j = 1; } }`
	s := Compile("PROTOBUF", file, nil)
	r, _, _ := s.open([]byte{0})
	var joined []byte
	for _, record := range []string{
		`m { u: 4294967295 } v { key: 18446744073709551615 value { i: -1 } } n { i: 1 } z: [-1, 2] x: [-3] G { j: -4 }`, `b: true w { key: "k" value: Y } l {} t: "a"`,
		`m { y: 18446744073709551615 } v { key: 18446744073709551615 } n { k: -5 } z: 3 w {}`, `n { s: "é" }`,
	} {
		joined = append(joined, encoded(f, file, record)[1:]...)
		f.Add(joined)
	}
	descriptor := compiled(f, file).Messages().Get(0)
	f.Fuzz(func(t *testing.T, body []byte) {
		message, decoded := dynamicpb.NewMessage(descriptor), tape{recordLeft: maxRecordCost, batchLeft: maxBatchCost}
		err := r.decode(&decoded, body)
		if err != nil && bytes.Equal(body, joined) {
			t.Fatal(err)
		} else if err != nil || proto.Unmarshal(body, message) != nil { // The library sets unknown fields aside, and also checks overruled ones.
			return
		}
		expectBack(t, s, columnsFor(s, []byte{0}), append([]byte{0}, body...))
		expectBack(t, s, "rest:json", append([]byte{0}, body...))
		want, _ := protojson.MarshalOptions{EmitDefaultValues: true}.Marshal(message)
		if got := decoded.json(0); loosely(got) != loosely(want) {
			t.Fatalf("%s, but the library reads %s", got, want)
		}
	})
}

func TestARowKeepsItsFrameAndItsNanoseconds(t *testing.T) {
	s := Compile("PROTOBUF", `syntax = "proto3"; import "google/protobuf/timestamp.proto"; message A {} message B { google.protobuf.Timestamp at = 1; }`, nil)
	columns := table.Schema{{ID: 3, Name: "at", Type: table.Type{Primitive: table.Timestamptz}}}
	out := rows.NewRecords(columns)
	out.KeepKafka(table.PartitionNumbered(0))
	out.Begin(&rows.KafkaRecord{})
	const second, nanos1007 = "\x02\x02", "\x0a\x03\x10\xef\x07"
	file, err := Schemas{1: s}.Read(out, slices.Values([][]byte{inFrame([]byte(second + nanos1007))}))
	if err != nil {
		t.Fatal(err)
	}
	got, err := rows.Decode(table.Schema{columns[0], table.KafkaSchema[table.KafkaFrame], table.KafkaSchema[table.KafkaNanoseconds]}, file.Bytes)
	binding := string(binary.AppendUvarint(nil, 2*uint64(table.Checksum([]byte("at"))))) + "\x00\x03\x02"
	if err != nil || got.Columns[0].Int(0) != 1 || string(got.Columns[1].Bytes(0)) != "\x00\x00\x00\x00\x01"+second+binding || string(got.Columns[2].Bytes(0)) != "\x03\x07" {
		t.Errorf("%s: %v", got.AppendNDJSON(nil), err)
	}
}
