package framed

import (
	"bytes"
	"strings"
	"testing"

	"github.com/turntable-db/turntable/internal/table"
)

// changesOf reads a>b as a rename, +a as an added column, -a as a drop, and !a as the choice of the rescue column.
func changesOf(script string) (changes []table.Change) {
	for _, step := range strings.Fields(script) {
		switch was, now, _ := strings.Cut(step, ">"); step[0] {
		case '+':
			changes = append(changes, changeOf(table.AddColumn, "", step[1:]))
		case '-':
			changes = append(changes, changeOf(table.DropColumn, step[1:], ""))
		case '!':
			changes = append(changes, changeOf(table.SetRescue, "", step[1:]))
		default:
			changes = append(changes, changeOf(table.RenameColumn, was, now))
		}
	}
	return changes
}

type sampleFormat struct {
	schema *Schema
	// Each record has the fields s.x, s.y and r, and a and b unless its name says otherwise.
	whole, withoutA, withoutB []byte
}

func sampleFormats(t *testing.T) map[string]sampleFormat {
	proto := protobufFile("message S { int64 x = 1; int64 y = 2; } optional int64 a = 1; optional int64 b = 2; S s = 3; int64 r = 4;")
	const protoRest, jsonRest = "\x1a\x04\x08\x03\x10\x04\x20\x05", `"s":{"x":3,"y":4},"r":5}`
	return map[string]sampleFormat{
		"Avro": {
			Compile("", `{"type":"record","name":"R","fields":[{"name":"a","type":["null","long"]},{"name":"b","type":["null","long"]},
				{"name":"s","type":{"type":"record","name":"S","fields":[{"name":"x","type":"long"},{"name":"y","type":"long"}]}},{"name":"r","type":"long"}]}`, nil),
			longs(1, 1, 1, 2, 3, 4, 5), longs(0, 1, 2, 3, 4, 5), longs(1, 1, 0, 3, 4, 5),
		},
		"Protobuf": {
			Compile("PROTOBUF", proto, nil),
			[]byte("\x00\x08\x01\x10\x02" + protoRest), []byte("\x00\x10\x02" + protoRest), []byte("\x00\x08\x01" + protoRest),
		},
		"JSON": {
			Compile("JSON", `{"properties":{"a":{},"b":{},"s":{"properties":{"x":{},"y":{}}},"r":{}}}`, nil),
			[]byte(`{"a":1,"b":2,` + jsonRest), []byte(`{"b":2,` + jsonRest), []byte(`{"a":1,` + jsonRest),
		},
	}
}

func TestAFieldKeepsItsValueWhateverBecomesOfItsName(t *testing.T) {
	for format, f := range sampleFormats(t) {
		for _, test := range []struct {
			before, after string // the record comes
			sent, want    []byte
		}{
			{"", "a>z +a", f.whole, f.whole},
			{"", "a>z +a -a", f.whole, f.whole},
			{"", "a>z b>a z>b", f.whole, f.whole},
			{"", "a>z b>a a>y", f.whole, f.whole},
			{"", "a>z b>a", f.withoutA, f.withoutA},
			{"", "-a +a", f.whole, f.withoutA},
			{"", "-a b>a", f.whole, f.withoutA},
			{"a>z b>a z>b a>z b>a z>b", "a>z b>a z>b", f.whole, f.whole},

			// It comes under earlier names, or its schema has two names of one column.
			{"a>z s>t", "+a +s", f.whole, f.whole},
			{"-b a>b", "", f.withoutB, f.withoutB},
			{"-b a>b", "+a", f.withoutA, f.withoutA},
			{"-b a>b b>c", "", f.withoutB, f.withoutB},

			// The fields r and s.y are rescued.
			{"", "s>t +s", f.whole, f.whole},
			{"s>t", "t>u +t", f.whole, f.whole},
			{"", "a>r", f.whole, f.whole},
			{"", "+r", f.whole, f.whole},
			{"", "rest>r", f.whole, f.whole},
			{"", "!", f.whole, f.whole},
			{"", "+other !other", f.whole, f.whole},
		} {
			root := changed(t, rootOf(t, "a:long,b:long,s:struct<x:long>,rest:json"), changesOf(test.before)...)
			got := backFrom(t, f.schema, root, test.sent, changesOf(test.after)...)
			if format == "JSON" && strings.HasPrefix(test.before, "-b a>b") && test.after == "" { // The field a is rescued, so it comes later.
				test.want = bytes.Replace(test.want, []byte(`"a":1,"s":{"x":3,"y":4}`), []byte(`"s":{"x":3,"y":4},"a":1`), 1)
			}
			if !bytes.Equal(got, test.want) {
				t.Errorf("%s between %q and %q came back as %q, not %q", format, test.before, test.after, got, test.want)
			}
		}
	}
}

func TestAFieldThatAJSONSchemaLacksKeepsWhatWasRescuedOfIt(t *testing.T) {
	got := back(t, Compile("JSON", `{"properties":{"a":{}}}`, nil), "a:long,s:struct<x:long>,rest:json", []byte(`{"a":1,"s":{"x":3,"y":4}}`), changesOf("s>t +s")...)
	expect(t, "the record", string(got), `{"a":1,"t":{"x":3,"y":4}}`)
}

func TestABindingFitsOnlyItsOwnSchema(t *testing.T) {
	typeOf := func(properties string) *recordType {
		r, _, _ := Compile("JSON", `{"properties":`+properties+`}`, nil).open(nil)
		return r
	}
	root, own := rootOf(t, "b:long,c:long"), typeOf(`{"b":{},"c":{}}`)
	stored := own.appendBinding(nil, root.Schema, root.Intake, nil)
	if _, err := typeOf(`{"c":{},"b":{}}`).parseBinding(stored, root.Schema); err != nil {
		t.Errorf("the same fields in another order: %v", err)
	}
	if _, err := typeOf(`{"a":{},"b":{}}`).parseBinding(stored, root.Schema); err == nil {
		t.Error("it fits other fields")
	}
	if _, err := plainJSON.parseBinding(stored, root.Schema); err != nil {
		t.Errorf("on a node without a registry: %v", err)
	}
	if _, err := own.parseBinding(stored[:len(stored)-1], root.Schema); err == nil {
		t.Error("it fits without its end")
	}
}
