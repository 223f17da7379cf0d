package load

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/turntable-db/turntable/client"
	"github.com/turntable-db/turntable/internal/format/interchange"
)

// A node refuses a value that does not fit its column, but it rounds to a double or a microsecond,
// and reads 007 as 7. Whoever chooses such a type chooses that. Nobody has chosen a type that was
// inferred, so load refuses those values itself, in this run and in later ones.

// inferredTypes has the types that load chose and that could change a value, by each name that a write may use.
type inferredTypes map[string]string

func inferredIn(t client.Table) inferredTypes {
	types := inferredTypes{}
	for _, name := range t.Inferred {
		if kind := typeIn(t, name); !slices.Contains([]string{"", "string", "json", "binary", "boolean", "date", "uuid"}, kind) {
			types[cmp.Or(t.EarlierNames[name], name)] = kind
		}
	}
	for earlier, present := range t.EarlierNames {
		if kind := types[present]; kind != "" {
			types[earlier] = kind
		}
	}
	return types
}

// changes says how a column of a type would change a value, or nothing if it would keep or refuse it.
func changes(kind string, text []byte) string {
	if kind == "timestamp" || kind == "timestamptz" {
		if finerThanMicros(text) {
			return "drop the nanoseconds of"
		}
		return ""
	}
	f, err := strconv.ParseFloat(string(text), 64)
	switch {
	case err != nil:
	case isCode(text):
		return "drop the start of"
	case kind == "double" && !keepsDigits(text),
		kind == "float" && float64(float32(f)) != f && !sameNumber(text, strconv.AppendFloat(nil, f, 'e', -1, 32)):
		return "round"
	}
	return ""
}

// isCode reports whether a number begins as 007 and +44 do.
func isCode(text []byte) bool {
	text = bytes.TrimPrefix(text, []byte("-"))
	return len(text) > 1 && (text[0] == '+' || text[0] == '0' && !bytes.ContainsAny(text[1:2], ".eE"))
}

func finerThanMicros(text []byte) bool {
	const point, micros = len("2006-01-02T15:04:05"), len("2006-01-02T15:04:05.000000")
	if len(text) <= micros || text[point] != '.' || text[point-3] != ':' {
		return false
	}
	digits := text[point+1 : len(text)-len(bytes.TrimLeft(text[point+1:], "0123456789"))]
	return len(bytes.TrimRight(digits, "0")) > micros-point-1
}

// inexact is the refusal of a value that an inferred type would change.
type inexact struct{ error }

func (types inferredTypes) checkValue(line int, name string, text []byte) error {
	if kind := types[name]; kind != "" {
		if how := changes(kind, text); how != "" {
			return inexact{fmt.Errorf("line %d: column %q is a %s, which would %s %.40s", line, name, kind, how, text)}
		}
	}
	return nil
}

// check passes over what it cannot read, which is for a node to refuse or divert.
func (types inferredTypes) check(format client.Format, b batch) error {
	switch {
	case len(types) == 0:
	case format == client.CSV:
		return types.checkCSV(b.body)
	case format == client.NDJSON:
		return types.checkNDJSON(b.body)
	}
	return b.inexact
}

func (types inferredTypes) checkCSV(body []byte) error {
	reader := interchange.NewCSVReader(body)
	record, unreadable := reader.Next()
	var names []string
	for _, field := range record {
		names = append(names, string(field.Value))
	}
	for unreadable == nil || interchange.IsTooWide(unreadable) {
		if record, unreadable = reader.Next(); len(record) != len(names) {
			continue
		}
		for i, field := range record {
			if err := types.checkValue(reader.Line, names[i], field.Value); err != nil {
				return err
			}
		}
	}
	return nil
}

func (types inferredTypes) checkNDJSON(body []byte) error {
	number, names, row := 0, slices.Sorted(maps.Keys(types)), map[string]json.RawMessage{}
	for line := range bytes.Lines(body) {
		number++
		if clear(row); json.Unmarshal(line, &row) != nil {
			continue
		}
		for _, name := range names {
			text := row[name]
			if kind := types[name]; strings.HasPrefix(kind, "timestamp") || strings.HasPrefix(kind, "decimal") { // No other takes a string.
				text = unquoted(text)
			}
			if err := types.checkValue(number, name, text); err != nil {
				return err
			}
		}
	}
	return nil
}

// unquoted returns the text of a JSON string, and any other value as it is.
func unquoted(value []byte) []byte {
	var text string
	if bytes.Contains(value, []byte(`\`)) && json.Unmarshal(value, &text) == nil {
		return []byte(text)
	}
	return bytes.Trim(value, `"`)
}

// checkPartitions looks at the directories' own text, which no batch shows. Two digits are a month, a day or an hour, and no code.
func (types inferredTypes) checkPartitions(in *input) error {
	for _, p := range in.partitions {
		kind := types[p.column]
		if kind == "" || len(p.value) == len("01") && p.value[0] == '0' {
			continue
		}
		if how := changes(kind, []byte(p.value)); how != "" {
			return fmt.Errorf("column %q is a %s, which would %s its directory's %.40s. That type was inferred: create a table first "+
				"to choose the types, or give --allow-rounding to store such values as this one can", p.column, kind, how, p.value)
		}
	}
	return nil
}
