package load

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/turntable-db/turntable/client"
)

// A node refuses a value that does not fit its column, but it rounds to a double or a microsecond,
// and reads 007 as 7. So load refuses those values itself, unless it is given --allow-rounding.

// exactTypes has the types that could change a value and must not, by each name that a write may use.
type exactTypes map[string]string

func (l *Loader) exactIn(t client.Table) exactTypes {
	if l.AllowRounding {
		return nil
	}
	types := exactTypes{}
	for _, c := range t.Columns {
		if mayRound(c.Type) || isNested(c.Type) {
			types[c.Name] = c.Type
		}
	}
	for earlier, present := range t.EarlierNames {
		if kind := types[present]; kind != "" {
			types[earlier] = kind
		}
	}
	return types
}

func mayRound(kind string) bool { return isNumeric(kind) || strings.HasPrefix(kind, "timestamp") }

// changes says how a column of a type would change a value, or nothing if it would keep or refuse it.
func changes(kind string, text []byte) string {
	if kind == "timestamp" || kind == "timestamptz" {
		if finerThanMicros(text) {
			return "drop the nanoseconds of"
		}
		return ""
	}
	if kind != "float" && !isCode(text) && (kind != "double" || keepsDigits(text)) {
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

const roundingAdvice = "Give --allow-rounding to store such values as that type can, or create a table with another type"

func checkKept(name, kind string, text []byte) error {
	if isNested(kind) {
		return checkNestedKept(name, kind, text)
	}
	if how := changes(kind, text); how != "" {
		return fmt.Errorf("column %q is a %s, which would %s %.40s. %s", name, kind, how, text, roundingAdvice)
	}
	return nil
}

func (types exactTypes) checkValue(line int, name string, text []byte) error {
	if kind := types[name]; kind != "" {
		if err := checkKept(name, kind, text); err != nil {
			return fmt.Errorf("line %d: %w", line, err)
		}
	}
	return nil
}

// checkNDJSON passes over what it cannot read, which is for a node to refuse or divert.
func (types exactTypes) checkNDJSON(body []byte) error {
	number, names, row := 0, slices.Sorted(maps.Keys(types)), map[string]json.RawMessage{}
	safeDigits := doubleDigits
	if slices.Contains(slices.Collect(maps.Values(types)), "float") {
		safeDigits = floatDigits
	}
	for line := range bytes.Lines(body) {
		number++
		if clear(row); !mayBeChanged(line, safeDigits) || json.Unmarshal(line, &row) != nil {
			continue
		}
		for _, name := range names {
			if err := types.checkValue(number, name, unquoted(row[name])); err != nil {
				return err
			}
		}
	}
	return nil
}

// mayBeChanged spares most lines of JSON from being parsed. It is true for one with a long number,
// over six decimals, an exponent, a string that starts as a code does, or an escape that could hide those.
func mayBeChanged(line []byte, safeDigits int) bool {
	run := 0 // of digits and points
	for i, c := range line {
		switch rest := line[i+1:]; {
		case isDigit(c), c == '.':
			if run++; run > safeDigits {
				return true
			} else if c == '.' && countDigits(rest) > 6 {
				return true
			}
			continue
		case run > 0 && c|' ' == 'e', c == '\\' && bytes.HasPrefix(rest, []byte("u")), c == '"' && isCode(rest):
			return true
		}
		run = 0
	}
	return false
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
func (types exactTypes) checkPartitions(in *input) error {
	for _, p := range in.partitions {
		kind := types[p.column]
		if kind == "" || len(p.value) == len("01") && p.value[0] == '0' {
			continue
		}
		if how := changes(kind, []byte(p.value)); how != "" {
			return fmt.Errorf("column %q is a %s, which would %s its directory's %.40s. %s", p.column, kind, how, p.value, roundingAdvice)
		}
	}
	return nil
}
