package rows_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"math/big"
	"strings"
	"testing"
	"unicode/utf8"

	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/table"
)

func TestJSONBodies(t *testing.T) {
	s := schemaOf(t, "a:int! b:string")
	const two = `{"a":1,"b":null}` + "\n" + `{"a":2,"b":"]"}` + "\n"
	for _, c := range []struct {
		body, want string
		ignore     bool
	}{
		{body: "{\n  \"a\": 1\n}\n", want: `{"a":1,"b":null}`},
		{body: ` [ {"a":1} , {"a":2,"b":"]"} ] `, want: two},
		{body: `[{"a":1},{"a":"x"}]`, want: `item 2: column "a"`},
		{body: `[{"a":1},{"a":1,"c":2}]`, want: `item 2: the table has no column "c"`},
		{body: `[{"a":1},]`, want: "item 2: expected a JSON object"},
		{body: `[{"a":1}`, want: "expected a comma or a closing bracket after item 1, but the body ends"},
		{body: `[]`, want: "a write needs at least one row"},
		{body: two, want: "expected the end of the body"},
		{body: `[{"x":{"a":["}\"",{}]},"a":1,"y":null},{"a":2,"z": 1e9 ,"b":"]"}]`, want: two, ignore: true},
		{body: `{"a":1,"x":[1}`, want: `expected a JSON value for the field "x"`, ignore: true},
		{body: `{"x":1 "a":1}`, want: `expected a JSON value for the field "x"`, ignore: true},
		{body: `{"A":1}`, want: `column "a" is required`, ignore: true},
	} {
		var options []rows.Option
		if c.ignore {
			options = append(options, rows.IgnoreUnknown)
		}
		var got string
		if f, err := rows.FromJSON(s, []byte(c.body), options...); errors.Is(err, table.ErrInvalid) {
			got = err.Error()
		} else if err == nil && f.Dropped == c.ignore {
			got = readBack(t, s, f)
		}
		if !strings.HasPrefix(got, c.want) {
			t.Errorf("%s: got %q, want %q", c.body, got, c.want)
		}
	}
}

// FuzzFromJSON takes encoding/json's word on what a body says, and math/big's on its numbers.
func FuzzFromJSON(f *testing.F) {
	s := schemaOf(f, everyType)
	f.Add([]byte("[" + everyValue + "," + everyNull + "]"))
	f.Add([]byte(`{"other":{"l":[1,"\"}"]},"l":12.0,"i":-1E3,"w":4.5e-3,"tz":"2026-01-01 10:00:00+0100","more":null}`))
	f.Fuzz(func(t *testing.T, body []byte) {
		strict, strictErr := rows.FromJSON(s, body)
		file, err := rows.FromJSON(s, body, rows.IgnoreUnknown)
		if (strictErr == nil) != (err == nil && !file.Dropped) || strictErr == nil && !bytes.Equal(strict.Bytes, file.Bytes) {
			t.Fatalf("without the option: %v; with it: %v, and Dropped is %v", strictErr, err, file.Dropped)
		}
		if err != nil {
			if !errors.Is(err, table.ErrInvalid) || !utf8.ValidString(err.Error()) {
				t.Fatalf("a client would be told %q", err)
			}
			return
		}
		if body = bytes.TrimSpace(body); body[0] == '{' {
			body = []byte("[" + string(body) + "]")
		}
		var sent []map[string]json.RawMessage
		if err := json.Unmarshal(body, &sent); err != nil || !utf8.Valid(body) || int64(len(sent)) != file.Rows {
			t.Fatalf("accepted %q as %d rows: %v", body, file.Rows, err)
		}
		results := json.NewDecoder(strings.NewReader(readBack(t, s, file)))
		for _, row := range sent {
			var got map[string]json.RawMessage
			if err := results.Decode(&got); err != nil {
				t.Fatal(err)
			}
			for _, column := range []string{"i", "l", "m", "w"} {
				a, given := new(big.Rat).SetString(strings.Trim(string(row[column]), `"`))
				if b, kept := new(big.Rat).SetString(strings.Trim(string(got[column]), `"`)); given && (!kept || a.Cmp(b) != 0) {
					t.Fatalf("%s came back as %s", row[column], got[column])
				}
			}
		}
	})
}

func TestJSONValuesKeepEveryDigit(t *testing.T) {
	s := schemaOf(t, "j:json n:int")
	nested := func(depth int) string { return strings.Repeat("[", depth) + strings.Repeat("]", depth) }
	long := `["` + strings.Repeat(`\"é`, rows.TextPiece) + `"]`
	for sent, want := range map[string]string{
		" { \"a\" : [ 1.10 ,\n-0, 1E400, 123456789012345678901234567890 ] } ": `{"a":[1.10,-0,1E400,123456789012345678901234567890]}`,
		`"<\u00e9 },\ud800\\"`: `"<\u00e9 },\ud800\\"`, `{"a":1,"a":null}`: `{"a":1,"a":null}`,
		` null `: `null`, `"null"`: `"null"`, `""`: `""`, `false`: `false`, long: long, nested(512): nested(512),
		nested(513): "", `[1}`: "", `01`: "", `1 2`: "", ``: "", "\"\xff\"": "", `NaN`: "", `[1]]`: "",
	} {
		f, err := rows.FromJSON(s, []byte(`{"j":`+sent+`,"n":1}`))
		if want == "" {
			if !errors.Is(err, table.ErrInvalid) || !strings.Contains(err.Error(), `column "j"`) {
				t.Errorf("%.80s: got %v", sent, err)
			}
		} else if err != nil || readBack(t, s, f) != `{"j":`+want+`,"n":1}`+"\n" {
			t.Errorf("%.80s did not come back as %.80s: %v", sent, want, err)
		}
	}
	if _, err := rows.FromJSON(schemaOf(t, "j:json!"), []byte(`{"j":null}`)); !errors.Is(err, table.ErrInvalid) {
		t.Errorf("a required column took a JSON null: %v", err)
	}
	if _, err := rows.NewSelection(s, []string{"j.eq.1"}, nil); !errors.Is(err, table.ErrInvalid) {
		t.Errorf("a json column was compared: %v", err)
	}
}
