package load

import (
	"bytes"
	"encoding/json"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/turntable-db/turntable/internal/format/interchange"
)

// People spell numbers and dates in more ways than the API takes. A value is respelt only for a column
// of such a type, so text that merely looks like one is stored as it is.

func isNumeric(kind string) bool {
	return isInteger(kind) || kind == "float" || kind == "double" || strings.HasPrefix(kind, "decimal")
}

func isInteger(kind string) bool { return kind == "int" || kind == "long" }

func isTemporal(kind string) bool { return kind == "date" || strings.HasPrefix(kind, "timestamp") }

func isDigit(c byte) bool { return '0' <= c && c <= '9' }

func startsLikeNumber(value []byte) bool {
	return len(value) > 0 && (isDigit(value[0]) || strings.IndexByte("+-.,", value[0]) >= 0)
}

func countDigits(text []byte) (n int) {
	for n < len(text) && isDigit(text[n]) {
		n++
	}
	return n
}

// groupMarks stand between thousands, unless one is the decimal mark.
var groupMarks = []string{".", ",", " ", "\u00a0", "\u202f", "'", "’"}

// plainNumber respells a number that has the given decimal mark, and perhaps marks between its thousands.
func plainNumber(value []byte, decimal byte) (plain []byte, ok bool) {
	sign := 0
	if len(value) > 0 && (value[0] == '-' || value[0] == '+') {
		sign = 1
	}
	lead := countDigits(value[sign:])
	plain, rest := value[:sign+lead:sign+lead], value[sign+lead:]
	if len(rest) == 0 {
		return value, lead > 0
	}
	if mayGroup := lead >= 1 && lead <= 3 && value[sign] != '0' && rest[0] != decimal; mayGroup {
		for _, mark := range groupMarks {
			for bytes.HasPrefix(rest, []byte(mark)) && countDigits(rest[len(mark):]) == 3 {
				plain, rest = append(plain, rest[len(mark):len(mark)+3]...), rest[len(mark)+3:]
			}
			if len(plain) > sign+lead {
				break
			}
		}
	}
	exponent, decimals := rest, 0
	if len(rest) > 0 && rest[0] == decimal {
		decimals = countDigits(rest[1:])
		exponent = rest[1+decimals:]
	}
	if lead+decimals == 0 || len(exponent) > 0 && !isExponent(exponent) {
		return value, false
	}
	if decimal == '.' && len(plain)+len(rest) == len(value) {
		return value, true
	}
	if len(exponent) < len(rest) {
		plain, rest = append(plain, '.'), rest[1:]
	}
	return append(plain, rest...), true
}

func isExponent(text []byte) bool {
	if text[0] != 'e' && text[0] != 'E' {
		return false
	}
	_, err := strconv.Atoi(string(text[1:]))
	return err == nil
}

// number returns a value as the API spells it, or as it is if it is no number or no flag names the decimal mark.
func (d *Dialect) number(value []byte) []byte {
	if digits, found := bytes.CutPrefix(value, []byte("\u2212")); found { // a typesetter's minus
		value = append([]byte("-"), digits...)
	}
	if d.DecimalComma {
		value, _ = plainNumber(value, ',')
	} else if d.DecimalPoint {
		value, _ = plainNumber(value, '.')
	}
	return value
}

// datePattern has three parts of a date, and perhaps hours, minutes, seconds, AM or PM, and a zone.
var datePattern = regexp.MustCompile(`^(\d{1,4}|[A-Za-z]{3,9})([-/.]|\.? )(\d{1,2}|[A-Za-z]{3,9})([-/.]|[.,]? )(\d{1,4})` +
	`(?:(?:T|,? )(\d{1,2})(:\d\d)(:\d\d(?:\.\d+)?)?(?: ?([AaPp])[Mm])?(?: ?(Z|UTC|GMT|[-+]\d\d(?::?\d\d)?))?)?$`)

// spanPattern has the end of 2027-01-05 08:00-12:00, where 12:00 may be a second time or a zone.
var spanPattern = regexp.MustCompile(` \d{1,2}:\d\d(?: ?[AaPp][Mm])? ?-\d\d(?::\d\d)?$`)

func mayBeSpan(value []byte) bool {
	hasHyphen := bytes.IndexByte(value[max(0, len(value)-len("-12:00")):], '-') >= 0
	return hasHyphen && bytes.IndexByte(value, ' ') >= 0 && bytes.Count(value, []byte(":")) <= 2 && spanPattern.Match(value)
}

// wasSentAsItIs reports whether 143dcc3b did not respell a match of datePattern.
func wasSentAsItIs(m []string) bool {
	yearFirst := len(m[1]) == 4 && isDigit(m[1][0]) && isDigit(m[3][0])
	return yearFirst && m[2] != "/" || m[10] == "UTC" || m[10] == "GMT" || strings.HasSuffix(m[0], " "+m[10])
}

// isAsNodesTake is false for 2027-01-05 8:15, and for a time with a space or a word after it.
func isAsNodesTake(value []byte) bool {
	if len(value) < len(time.DateOnly) || value[4] != '-' || value[7] != '-' {
		return false
	}
	clock := value[min(len(value), len(time.DateOnly)+1):]
	if len(clock) < len("8:15") {
		return true
	}
	last := clock[len(clock)-1]
	return len(clock) >= len(time.TimeOnly) && clock[5] == ':' && bytes.IndexByte(clock, ' ') < 0 && (isDigit(last) || last == 'Z')
}

// date is like number, for a date or a time. One whose year comes first, or whose month is a word, needs no flag.
func (d *Dialect) date(value []byte) []byte {
	const shortest, longest = len("1/1/27"), len("September 30, 2027, 10:00:00.123456789 PM +01:00")
	if isAsNodesTake(value) || len(value) < shortest || len(value) > longest {
		return value
	}
	m := datePattern.FindStringSubmatch(string(value))
	if m == nil || wasSentAsItIs(m) && (d.spellsAsBefore || mayBeSpan(value)) {
		return value
	}
	year, order := "2006", ""
	if len(m[5]) == 2 && (d.DayFirst || d.MonthFirst) {
		year = "06" // 1969 to 2068, as in POSIX
	}
	switch {
	case !isDigit(m[1][0]):
		order = monthLayout(m[1]) + " 2 " + year
	case !isDigit(m[3][0]):
		order = "2 " + monthLayout(m[3]) + " " + year
	case m[2] != m[4] || m[2] == " ":
	case len(m[1]) == 4 && m[2] == "/", len(m[1]) == 4 && m[6] != "": // Without a time, 2027.1.4 is as likely a release.
		order = "2006 1 2"
	case d.DayFirst:
		order = "2 1 " + year
	case d.MonthFirst:
		order = "1 2 " + year
	}
	day, err := time.Parse(order, m[1]+" "+m[3]+" "+m[5])
	hour, _ := strconv.Atoi(m[6]) // It is digits, or nothing.
	if err != nil || m[9] != "" && hour > 12 {
		return value
	}
	plain := day.AppendFormat(nil, time.DateOnly)
	if m[6] == "" {
		return plain
	}
	switch m[9] {
	case "A", "a":
		hour %= 12
	case "P", "p":
		hour = hour%12 + 12
	}
	if m[8] == "" {
		m[8] = ":00"
	}
	if m[10] == "UTC" || m[10] == "GMT" {
		m[10] = "Z"
	}
	return fmt.Appendf(plain, "T%02d%s%s%s", hour, m[7], m[8], m[10])
}

func monthLayout(month string) string {
	if len(month) == len("Jan") {
		return "Jan"
	}
	return "January"
}

// plain returns a value as it is sent to a column of a type.
func (d *Dialect) plain(kind string, value []byte) []byte {
	switch {
	case isNumeric(kind):
		return d.number(bytes.TrimSpace(value))
	case isTemporal(kind):
		return d.date(bytes.TrimSpace(value))
	case kind == "boolean" || kind == "uuid":
		return bytes.TrimSpace(value)
	}
	return value
}

// unmistakable returns the field for a number that load has understood, but that a node or a later reader might not. Otherwise it returns nil.
// A node refuses 25.000 and a quoted 007 for whole numbers. And 2,500 must not become a reject as 2.500, which --decimal-comma reads as 2500.
func (d *Dialect) unmistakable(kind string, plain []byte) []byte {
	switch {
	case interchange.MayGroupThousands(plain) && (isInteger(kind) || d.DecimalComma && isNumeric(kind)):
		return append(slices.Clip(plain), '0')
	case isInteger(kind) && isCode(plain):
		return interchange.AppendCSVField(nil, plain)
	}
	return nil
}

// respell returns a batch's body as it is sent to the table, or stops at a value that needs a flag.
func (f *csvFile) respell(body []byte, exact exactTypes) ([]byte, error) {
	kinds, mustKeep := make([]string, len(f.names)), make([]*exactType, len(f.names))
	for i, name := range f.names {
		kinds[i], mustKeep[i] = typeIn(f.table, name), exact[name]
	}
	return editRows(body, func(_ int, fields [][]byte, _ bool) (changed bool, _ error) {
		if len(fields) < len(kinds) {
			return false, nil
		}
		for i, kind := range kinds {
			if kind == "string" || len(fields[i]) == 0 {
				continue
			}
			value := valueOf(fields[i])
			plain := f.plain(kind, value)
			if !bytes.Equal(plain, value) {
				fields[i], changed = interchange.AppendCSVField(nil, plain), true
			}
			if field := f.unmistakable(kind, plain); field != nil && !f.spellsAsBefore && !bytes.Equal(field, fields[i]) {
				fields[i], changed = field, true
			}
			if mustKeep[i] != nil && lacksDigits(kind, plain) {
				return false, mustKeep[i].refusal("make up the last digits of", value)
			}
			if flags := f.flagsFor(kind, plain); flags != 0 && !f.diverts && !f.spellsAsBefore {
				return false, fmt.Errorf("column %q is a %s, and has %.40q. %s", f.names[i], kind, value, flags.advice())
			}
			// A nested value that is no JSON is for a node to refuse or divert.
			if err := mustKeep[i].check(plain); err != nil && (!mustKeep[i].nested || json.Valid(plain)) {
				return false, err
			}
		}
		return changed, nil
	})
}
