package rows_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"math/big"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"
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
		} else if err == nil && f.OtherNames == c.ignore {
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
		if (strictErr == nil) != (err == nil && !file.OtherNames) || strictErr == nil && !bytes.Equal(strict.Bytes, file.Bytes) {
			t.Fatalf("without the option: %v; with it: %v, and OtherNames is %v", strictErr, err, file.OtherNames)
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

// intake is for the columns a, j and extra. The last takes rescued fields, "a" was once called "old", and "gone" has been dropped.
var intake = rows.WithIntake(table.Intake{Rescue: 3, Renamed: []table.EarlierName{{Name: "old", Field: 1}}, Dropped: []string{"gone"}})

func TestRescueAndEarlierNames(t *testing.T) {
	s := schemaOf(t, "a:int j:json extra:json")
	nested := func(depth int) string { return strings.Repeat("[", depth) + strings.Repeat("]", depth) }
	for _, c := range []struct {
		body, want string
		ignore     bool
	}{
		{body: `{"x": [1.50, {}], "a":1, "\u00e9\n":null,"A":""}`, want: `{"a":1,"j":null,"extra":{"x":[1.50,{}],"é\n":null,"A":""}}`},
		{body: `[{"x":1},{"a":2}]`, want: `{"a":null,"j":null,"extra":{"x":1}}` + "\n" + `{"a":2,"j":null,"extra":null}`},
		{body: `{"old":1,"gone":2}`, want: `{"a":1,"j":null,"extra":{"gone":2}}`},
		{body: `{"gone":2,"extra":7}`, want: `{"a":null,"j":null,"extra":7}`, ignore: true},
		{body: `{"extra":null,"x":1}`, want: `{"a":null,"j":null,"extra":{"x":1}}`},
		{body: `{"old":1,"x":2,"extra":3}`, want: `{"a":1,"j":null,"extra":3}`, ignore: true},
		{body: `{"gone":2,"extra":7}`, want: `column "extra" is given, but`},
		{body: `{"x":1,"extra":{}}`, want: `column "extra" is given, but`},
		{body: `{"old":1,"a":null}`, want: `column "a" is given twice`},
		{body: `{"old":"one"}`, want: `column "a" (int) needs`},
		{body: `{"gone":[}`, want: `expected a JSON value for the field "gone"`},
		{body: "{\"\xff\":1}", want: `the table has no column`},
		{body: `{"x":` + nested(511) + `}`, want: `{"a":null,"j":null,"extra":{"x":[[`},
		{body: `{"x":` + nested(512) + `}`, want: `expected a JSON value for the field "x"`},
	} {
		options := []rows.Option{intake}
		if c.ignore {
			options = append(options, rows.IgnoreUnknown)
		}
		var got string
		if f, err := rows.FromJSON(s, []byte(c.body), options...); errors.Is(err, table.ErrInvalid) {
			got = err.Error()
		} else if err == nil && f.OtherNames {
			got = readBack(t, s, f)
		}
		if !strings.HasPrefix(got, c.want) {
			t.Errorf("%.80s: got %.200q, want %q", c.body, got, c.want)
		}
	}
	if f, err := rows.FromJSON(s, []byte(`{"j":1,"a":1}`), intake); err != nil || f.OtherNames {
		t.Errorf("a write with only the columns' names would be overtaken by an added column: %v", err)
	}
}

// intakeRow is what encoding/json says that a line must become under intake, or nil if it is bad. Where
// the parser is free to be stricter than that, sure is false.
func intakeRow(line []byte) (row map[string]any, sure bool) {
	if !json.Valid(line) || !utf8.Valid(line) || bytes.TrimSpace(line)[0] != '{' {
		return nil, true
	}
	sure = len(line) < 1000 && !bytes.Contains(bytes.ToLower(line), []byte(`\ud`))
	row, rescued := map[string]any{}, map[string]any{}
	d := json.NewDecoder(bytes.NewReader(line))
	d.UseNumber()
	for _, _ = d.Token(); d.More(); {
		name, _ := d.Token()
		var value any
		_ = d.Decode(&value)
		switch name {
		case "old":
			name = "a"
			fallthrough
		case "a", "j", "extra":
			if _, twice := row[name.(string)]; twice {
				return nil, true
			}
			row[name.(string)] = value
		default:
			rescued[name.(string)] = value
		}
	}
	if _, isString := row["a"].(string); row["a"] != nil && !isString || len(rescued) > 0 && row["extra"] != nil {
		return nil, true
	}
	if len(rescued) > 0 {
		row["extra"] = rescued
	}
	return map[string]any{"a": row["a"], "j": row["j"], "extra": row["extra"]}, sure
}

// FuzzJSONAndRescue takes encoding/json's word on which lines are good, and on what each holds. A bad
// line must leave nothing behind in the row after it.
func FuzzJSONAndRescue(f *testing.F) {
	s := schemaOf(f, "a:string j:json extra:json")
	for _, line := range []string{
		`{"a":"x","j":{"k":[1e400,-0.10,"\\\"}",null]},"new":{"a":true}}`, `{ "old" : "x" , "gone" : [ ] , "j" : null , "extra" : null , "" : 1 }`,
		`{"x":1,"x":2,"extra":3}`, `{"x":"\ud800","\u0061":"","old":""}`, `{"x":1],[2}`, `{"j":"\`,
	} {
		f.Add([]byte(line))
	}
	f.Fuzz(func(t *testing.T, line []byte) {
		const next = `{"a":null,"j":null,"extra":{"next":1}}` + "\n"
		file, err := rows.FromRecords(s, slices.Values([][]byte{line, []byte(`{"next":1}`)}), intake, rows.Divert("t", time.Time{}))
		if err != nil || file.Rows+file.Rejects != 2 {
			t.Fatalf("%d rows and %d rejects: %v", file.Rows, file.Rejects, err)
		}
		text, hasNext := strings.CutSuffix(readBack(t, s, file), next)
		want, sure := intakeRow(line)
		var got map[string]any
		if text != "" {
			d := json.NewDecoder(strings.NewReader(text))
			d.UseNumber()
			err = d.Decode(&got)
		}
		if err != nil || !hasNext || strings.Count(text, "\n") > 1 || (sure || got != nil) && !reflect.DeepEqual(got, want) {
			t.Fatalf("%q became %q, want %v: %v", line, text, want, err)
		}
	})
}

func TestRowsThatSetTheRescueColumnAreBadForOneReason(t *testing.T) {
	body := `{"extra":1,"x":1}` + "\n" + `{"extra":1,"x":2}`
	file, err := rows.FromNDJSON(schemaOf(t, "a:int j:json extra:json"), []byte(body), intake, rows.Divert("depot", time.Now()))
	if err != nil || len(file.Bad) != 1 {
		t.Errorf("got %v, %v", file.Bad, err)
	}
}
