package load

import (
	"bytes"
	"encoding/json"
	"fmt"
	"strconv"
	"strings"

	"github.com/turntable-db/turntable/client"
	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/table"
)

// A node refuses a value that does not fit its column, but it rounds to a double or a microsecond,
// and reads 007 as 7. So load refuses those values itself, unless it is given --allow-rounding.

// exactTypes has the types that could change a value and must not, by each name that a write may use.
type exactTypes map[string]*exactType

func (l *Loader) exactIn(t client.Table) exactTypes {
	if l.AllowRounding {
		return nil
	}
	types := exactTypes{}
	for _, c := range t.Columns {
		// A node has spelt these, or will refuse them.
		var unit table.Unit
		_ = unit.UnmarshalText([]byte(c.Unit))
		parsed, _ := table.ParseType(c.Type)
		if rule := newExactType(c.Name, parsed, unit); rule != nil {
			types[c.Name] = rule
		}
	}
	for earlier, present := range t.EarlierNames {
		if rule := types[present]; rule != nil {
			types[earlier] = new(*rule)
			types[earlier].name = earlier
		}
	}
	return types
}

func mayRound(kind string) bool { return isNumeric(kind) || strings.HasPrefix(kind, "timestamp") }

const dropsNanos, rounds = "drop the nanoseconds of", "round"

// changes says how a column of a type would change a value, or nothing if it would keep or refuse it.
func changes(kind string, text []byte) string {
	if kind == "timestamp" || kind == "timestamptz" {
		if finerThanMicros(text) {
			return dropsNanos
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
	case (kind == "double" || kind == "float") && !keepsDigits(text),
		kind == "float" && float64(float32(f)) != f && !sameNumber(text, strconv.AppendFloat(nil, f, 'e', -1, 32)):
		return rounds
	}
	return ""
}

// lacksDigits reports whether a type that keeps every digit would get zeros for those that a spreadsheet has cut off.
// Excel saves a number of 12 digits or more as in 3.50123E+17, or 1E+17.
func lacksDigits(kind string, text []byte) bool {
	const shortestCut = 12
	if kind != "long" && !strings.HasPrefix(kind, "decimal") || bytes.IndexByte(text, 'E') < 0 && bytes.IndexByte(text, 'e') < 0 {
		return false
	}
	n := parseNumber(text)
	return isQuantity(text) && bytes.ContainsAny(text, ".+") && n.point >= shortestCut && len(n.digits) < n.point && n.scale < 0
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

// checkNDJSON passes over a line that is no JSON, which is for a node to refuse or divert.
func (types exactTypes) checkNDJSON(body []byte) error {
	number := 0
	for line := range bytes.Lines(body) {
		number++
		line = rows.TrimByteOrderMark(bytes.TrimSpace(line)) // as a node does, for files that have been joined
		for name, value := range rows.Members(line) {
			if rule := types[string(name)]; rule != nil {
				if err := rule.checkJSON(value); err != nil && json.Valid(line) {
					return fmt.Errorf("line %d: %w", number, err)
				}
			}
		}
	}
	return nil
}

// checkPartitions looks at the directories' own text, which no batch shows. Two digits are a month, a day or an hour, and no code.
func (types exactTypes) checkPartitions(in *input) error {
	for _, p := range in.partitions {
		rule := types[p.column]
		if rule == nil || len(p.value) == len("01") && p.value[0] == '0' {
			continue
		}
		if how := changes(rule.kind, []byte(p.value)); how != "" {
			return fmt.Errorf("column %q is a %s, which would %s its directory's %.40s. %s", p.column, rule.kind, how, p.value, roundingAdvice)
		}
	}
	return nil
}
