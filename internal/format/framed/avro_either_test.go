package framed

import (
	"bytes"
	"testing"
)

func TestARecordIsReadByTheVersionOfATypeThatFitsIt(t *testing.T) {
	either := func(usual, other string) *Schema {
		return CompileEither(`{"type":"record","name":"R","fields":[{"name":"a","type":"T"}]}`, []Reference{{"T", usual}}, []Reference{{"T", other}})
	}
	const short = `{"type":"record","name":"T","fields":[{"name":"x","type":"long"}]}`
	const long = `{"type":"record","name":"T","fields":[{"name":"x","type":"long"},{"name":"y","type":"long"}]}`
	for _, s := range []*Schema{either(short, long), either(long, short)} {
		for want, body := range map[string][]byte{`{"x":1,"y":null}`: longs(1), `{"x":1,"y":2}`: longs(1, 2)} {
			expect(t, "the row", stored(t, s, "a:struct<x:long,y:long>", body), want)
			if got := back(t, s, "a:struct<x:long,y:long>", body); !bytes.Equal(got, body) {
				t.Errorf("%q came back as %q", body, got)
			}
		}
		expect(t, "neither", stored(t, s, "a:json", longs(1, 2, 3)), "not written with its schema")
	}
	states := either(`{"type":"enum","name":"T","symbols":["NEW","LOST"]}`, `{"type":"enum","name":"T","symbols":["NEW","DELIVERED","LOST"]}`)
	for i, want := range []string{`"NEW"`, errWhichVersion.Error(), `"LOST"`} {
		expect(t, "a symbol", stored(t, states, "a:string", longs(int64(i))), want)
	}
	expect(t, "one that can't be used", stored(t, either("{", short), "a:json", longs(1)), `{"x":1}`)
}

func TestProtobufOfEdition2024IsRead(t *testing.T) {
	const file = `// It's of edition = "2024".
		edition = "2024"; import option "rules.proto";
		option features.enforce_naming_style = STYLE_LEGACY; option features.default_symbol_visibility = STRICT;
		export message R { int64 local = 1; string note = 2 [default = "local enum x"]; State state = 3; } local enum State { NEW = 0; LOST = 1; }`
	expect(t, "a record", stored(t, Compile("PROTOBUF", file, nil), "local:long,note:string,state:string", []byte("\x00\x08\x07\x18\x01")), `{"local":7,"note":null,"state":"LOST"}`)
}
