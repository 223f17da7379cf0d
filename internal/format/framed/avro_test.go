package framed

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"math"
	"math/big"
	"reflect"
	"slices"
	"testing"
	"unicode/utf8"

	"github.com/twmb/avro"
)

func avroField(kind string) *Schema {
	return Compile("AVRO", `{"type":"record","name":"R","fields":[{"name":"a","type":`+kind+`}]}`, nil)
}

func longs(all ...int64) (b []byte) {
	for _, n := range all {
		b = binary.AppendVarint(b, n)
	}
	return b
}

func sized(s string) []byte { return append(longs(int64(len(s))), s...) }

func doubleOf(f float64) []byte { return binary.LittleEndian.AppendUint64(nil, math.Float64bits(f)) }

func logical(form, name string) string { return `{"type":"` + form + `","logicalType":"` + name + `"}` }

const money = `{"type":"bytes","logicalType":"decimal","precision":9,"scale":2}`

func TestEachAvroTypeGetsAColumnThatHoldsIt(t *testing.T) {
	for _, test := range []struct {
		kind        string
		body        []byte
		column, row string
	}{
		{`"boolean"`, []byte{1}, "boolean", "true"},
		{`["null","int"],"default":7`, longs(1, -5), "int", "-5"},
		{`["null","int"]`, longs(0), "int", "null"},
		{`"long"`, longs(math.MinInt64), "long", "-9223372036854775808"},
		{`"float"`, binary.LittleEndian.AppendUint32(nil, math.Float32bits(0.1)), "float", "0.1"},
		{`"double"`, doubleOf(0.1), "double", "0.1"},
		{`"string","default":null`, sized("é\n"), "string", `"é\n"`},
		{`"bytes"`, sized("\xff"), "binary", `"/w=="`},
		{`{"type":"enum","name":"E","symbols":["X","Y"]}`, longs(1), "string", `"Y"`},
		{money, sized("\xfb"), "decimal(9,2)", `"-0.05"`},
		{`{"type":"fixed","name":"F","size":20,"logicalType":"decimal","precision":45,"scale":1}`, append([]byte{0, 1}, make([]byte, 18)...), "string", `"2230074519853062314153571827264836150598041.6"`},
		{logical("string", "uuid"), sized("f79c3e09-677c-4bbd-a479-3f349cb785e7"), "uuid", `"f79c3e09-677c-4bbd-a479-3f349cb785e7"`},
		{`{"type":"fixed","name":"F","size":16,"logicalType":"uuid"}`, make([]byte, 16), "uuid", `"00000000-0000-0000-0000-000000000000"`},
		{logical("int", "date"), longs(-1), "date", `"1969-12-31"`},
		{logical("int", "time-millis"), longs(3_600_250), "string", `"01:00:00.25"`},
		{logical("long", "timestamp-millis"), longs(-1), "timestamptz", `"1969-12-31T23:59:59.999000Z"`},
		{logical("long", "timestamp-nanos"), longs(1000), "timestamptz", `"1970-01-01T00:00:00.000001Z"`},
		{logical("long", "local-timestamp-micros"), longs(1), "timestamp", `"1970-01-01T00:00:00.000001"`},
		{logical("long", "furlongs"), longs(3), "long", "3"},
		{`{"type":"array","items":["null","long"]}`, longs(-1, 1, 0, 1, 1, 4, 0), "list<long>", "[null,4]"},
		{`{"type":"map","values":"int"}`, slices.Concat(longs(1), sized("k"), longs(2, 0)), "map<string,int>", `{"k":2}`},
		{`["long","string"]`, longs(0, 9), "json", "9"},
		{`["bytes","string"]`, append(longs(0), sized("a")...), "json", `{"bytes":"YQ=="}`},
		{`["null","R"]`, longs(1, 1, 0), "json", `{"a":{"a":null}}`},
	} {
		s := avroField(test.kind)
		expect(t, test.kind, columnsFor(s, test.body)+".", "a:"+test.column+".")
		expect(t, test.kind, stored(t, s, "a:"+test.column, test.body), `{"a":`+test.row+"}")
		for _, columns := range []string{"a:" + test.column, "a:json", "rest:json"} {
			expectBack(t, s, columns, test.body)
		}
	}
}

func TestAValueIsStoredAsItWasSentOrRejectedByName(t *testing.T) {
	const refused = `column "a"`
	for _, test := range []struct {
		kind         string
		body         []byte
		column, want string
	}{
		{`"long"`, longs(1 << 31), "int", refused},
		{`"long"`, longs(1<<53 + 1), "double", refused},
		{`"long"`, longs(3), "double", `{"a":3}`},
		{`"long"`, longs(3), "timestamptz", "has a unit"},
		{`"long"`, longs(1), "boolean", refused},
		{`"double"`, doubleOf(0.1), "float", refused},
		{`"double"`, doubleOf(math.NaN()), "double", refused},
		{`"double"`, doubleOf(math.Inf(1)), "json", refused},
		{`"string"`, sized("YQ=="), "binary", `{"a":"WVE9PQ=="}`},
		{`"string"`, sized("\xff"), "json", refused},
		{`"bytes"`, sized("\xff"), "string", refused},
		{money, sized("\x7b"), "decimal(9,1)", refused},
		{money, sized("\x7b"), "decimal(12,3)", `{"a":"1.230"}`},
		{logical("long", "timestamp-nanos"), longs(1999), "timestamptz", `"1970-01-01T00:00:00.000001Z"`},
		{logical("long", "timestamp-nanos"), longs(-1), "timestamptz", `"1969-12-31T23:59:59.999999Z"`},
		{logical("long", "timestamp-nanos"), longs(1), "string", `{"a":"1970-01-01T00:00:00.000000001Z"}`},
		{logical("long", "timestamp-millis"), longs(math.MaxInt64), "timestamptz", refused},
		{logical("long", "timestamp-millis"), longs(-1001), "long", `{"a":-1001}`},
		{logical("long", "timestamp-millis"), longs(1), "date", refused},
		{logical("long", "local-timestamp-millis"), longs(1), "timestamptz", refused},
		{`{"type":"array","items":"long"}`, longs(1, 1<<40, 0), "list<int>", `"a.element"`},
		{`{"type":"array","items":"null"}`, longs(1<<60, 0), "json", `"a" can't be read: ` + errLargeRecord.Error()},
		{`["null","R"]`, append(bytes.Repeat(longs(1), 5000), 0), "json", errTooDeep.Error()},
		{`"string"`, longs(9), "string", `the field "a" can't be read: the record is cut off`},
		{`"int"`, longs(1, 1), "int", "goes on after its last field"},
	} {
		expect(t, test.kind+" as "+test.column, stored(t, avroField(test.kind), "a:"+test.column, test.body), test.want)
		expectBack(t, avroField(test.kind), "a:"+test.column, test.body)
	}
}

func TestAvroReferencesAndUnknownFields(t *testing.T) {
	s := Compile("", `{"type":"record","name":"Scan","namespace":"depot","fields":[{"name":"from","type":"geo.Address"},{"name":"to","type":"Stop"}]}`, []Reference{
		{"geo.Address", `{"type":"record","name":"geo.Address","fields":[{"name":"zip","type":"int"},{"name":"flat","type":"int"}]}`},
		{"depot.Stop", `{"type":"record","name":"Stop","namespace":"depot","fields":[{"name":"at","type":"geo.Address"}]}`},
	})
	body := longs(1, 2, 3, 4)
	expect(t, "columns", columnsFor(s, body), "from:struct<zip:int,flat:int>,to:struct<at:struct<zip:int,flat:int>>")
	expect(t, "rescued", stored(t, s, "from:struct<zip:int>,rest:json", body), `{"from":{"zip":1},"rest":{"from.flat":2,"to":{"at":{"zip":3,"flat":4}}}}`)
	expect(t, "not rescued", stored(t, s, "from:struct<zip:int>", body), `no column "from.flat"`)
	expectBack(t, s, "from:struct<zip:int>,to:struct<at:struct<flat:long>>,rest:json", body)

	events := Compile("", `["A","B"]`, []Reference{
		{"A", `{"type":"record","name":"A","fields":[{"name":"a","type":"int"}]}`}, {"B", `{"type":"record","name":"B","fields":[{"name":"b","type":"int"}]}`},
	})
	expect(t, "a union of events", stored(t, events, columnsFor(events, nil), longs(1, 5)), `{"a":null,"b":5}`)
	expectBack(t, events, columnsFor(events, nil), longs(1, 5))
}

func FuzzDecimal(f *testing.F) {
	for _, scale := range []int8{-3, 0, 2, 30} {
		for _, unscaled := range []string{"", "\x00", "\x80", "\x01\x00", "\xff\x00\x00\x00\x00\x00\x00\x00\x00\x01"} {
			f.Add([]byte(unscaled), scale)
		}
	}
	f.Fuzz(func(t *testing.T, unscaled []byte, scale int8) {
		decoded := tape{recordLeft: maxRecordCost, batchLeft: maxBatchCost}
		if decoded.addDecimal(nil, unscaled, int(scale)) != nil {
			return
		}
		if got, ok := new(big.Rat).SetString(string(decoded.values[0].text)); !ok || got.Cmp(avro.RatFromBytes(unscaled, int(scale))) != 0 {
			t.Errorf("%x with the scale %d is not %s", unscaled, scale, decoded.values[0].text)
		}
	})
}

// FuzzAvro holds the reader against the library's.
func FuzzAvro(f *testing.F) {
	const text = `{"type":"record","name":"R","fields":[{"name":"b","type":"boolean"},{"name":"i","type":"int"},{"name":"u","type":["null","long","string","R"]},
		{"name":"l","type":{"type":"array","items":"double"}},{"name":"m","type":{"type":"map","values":"bytes"}},{"name":"f","type":"float"},
		{"name":"e","type":{"type":"enum","name":"E","symbols":["X","Y"]}}]}`
	library := avro.MustParse(text)
	s := Compile("", text, nil)
	r, _, _ := s.open(nil)
	var inner any
	for i := range 3 {
		inner = map[string]any{"b": i == 1, "i": -i << 20, "u": inner, "l": []float64{0.1, float64(i)}, "m": map[string][]byte{"k": {byte(i)}}, "f": float32(0.3), "e": "Y"}
		body, err := library.Encode(inner)
		if err != nil {
			f.Fatal(err)
		}
		f.Add(body)
		f.Add(body[:len(body)/2])
	}
	parsed := func(text []byte) (v any) {
		_ = json.Unmarshal(text, &v) // A NaN leaves nil on both sides.
		return v
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		var want any
		rest, refusal := library.Decode(body, &want)
		decoded := tape{recordLeft: maxRecordCost, batchLeft: maxBatchCost}
		if err := r.decode(&decoded, body); err != nil {
			// The library takes a few spellings that no encoder makes, such as a boolean of 2.
			if again, _ := library.Encode(want); refusal == nil && bytes.Equal(again, body) && decoded.depth == 0 {
				t.Fatalf("the library reads %v: %v", want, err)
			}
			return
		}
		expectBack(t, s, columnsFor(s, nil), body)
		expectBack(t, s, "rest:json", body)
		wanted, _ := json.Marshal(want)
		if got := decoded.json(0); refusal != nil || len(rest) > 0 || json.Valid(got) && utf8.Valid(got) && !reflect.DeepEqual(parsed(got), parsed(wanted)) {
			t.Fatalf("%s, but the library reads %s: %v", got, wanted, refusal)
		}
	})
}

func BenchmarkAvroBesideTheLibrary(b *testing.B) {
	text := `{"type":"record","name":"R","fields":[{"name":"id","type":"long"},{"name":"parcel","type":"string"},{"name":"depot","type":"string"},
		{"name":"grams","type":["null","int"]},{"name":"at","type":` + logical("long", "timestamp-millis") + `}]}`
	body := slices.Concat(longs(123456), sized("003501230000000017"), sized("Leeds North"), longs(1, 1200, 1_800_000_000_000))
	b.Run("here", func(b *testing.B) {
		r, _, _ := Compile("", text, nil).open(nil)
		for decoded := (tape{batchLeft: math.MaxInt64}); b.Loop(); {
			if decoded.reset(); r.decode(&decoded, body) != nil {
				b.FailNow()
			}
		}
	})
	b.Run("library", func(b *testing.B) {
		for library := avro.MustParse(text); b.Loop(); {
			if _, err := library.Decode(body, new(any)); err != nil {
				b.Fatal(err)
			}
		}
	})
}
