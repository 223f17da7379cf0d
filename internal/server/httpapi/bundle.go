package httpapi

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/turntable-db/turntable/internal/table"
)

// A bundle is the body of POST /v1/writes: NDJSON in which each write is a heading and then its rows.
//
//	{"_turntable_write": {"table": "scans", "key": "K"}}
//	{"parcel": "P1"}

const (
	maxBundled     = 10_000
	maxHeadingSize = 4 << 10
	headingField   = `"_turntable_write"`
	headingExample = `{"_turntable_write": {"table": "scans", "key": "K"}}`
)

// section is one write's part of a bundle.
type section struct{ heading, rows []byte }

// split cuts a bundle at its headings. It looks no further into one than isHeading does, so a faulty heading spoils only its own write.
func split(bundle []byte) (sections []section, _ error) {
	bundle = bytes.TrimLeft(withoutMark(bundle), " \t\r\n")
	if !isHeading(bundle) {
		return nil, table.Invalidf("the body must begin with a line such as %s", headingExample)
	}
	var start, end int
	for line := range bytes.Lines(bundle) {
		switch end += len(line); {
		case !isHeading(line):
			if hidesHeading(line) {
				return nil, table.Invalidf("a row of write %d has the field %s, which must begin a line and have no escapes", len(sections), headingField)
			}
			sections[len(sections)-1].rows = slices.Clip(bundle[start:end])
		case len(sections) == maxBundled:
			return nil, fmt.Errorf("%w: a request may have %d writes, so send fewer in each", errTooLarge, maxBundled)
		default:
			sections, start = append(sections, section{heading: line}), end
		}
	}
	return sections, nil
}

// isHeading reports whether a line begins an object whose first field is _turntable_write. No column can have that name.
func isHeading(line cursor) bool {
	line = withoutMark(line)
	return line.take("{") && line.take(headingField)
}

// withoutMark cuts off a byte order mark. Where files were joined, one may begin any line.
func withoutMark(text []byte) []byte { return bytes.TrimPrefix(text, []byte("\ufeff")) }

// hidesHeading reports whether a line that isHeading has turned down may be meant as one. The rows after it would then be for another table.
func hidesHeading(line []byte) bool {
	named := bytes.Contains(line, []byte(headingField[1:])) // The search is quicker from a byte that is rarer than a quote.
	if !named && !hasEscapedLetter(line) {
		return false
	}
	var row struct {
		Heading json.RawMessage `json:"_turntable_write"`
	}
	if json.Unmarshal(withoutMark(line), &row) != nil {
		return named
	}
	return row.Heading != nil
}

// hasEscapedLetter looks for \u0050 to \u007f, which include all that headingField has.
func hasEscapedLetter(line []byte) (found bool) {
	for {
		if _, line, found = bytes.Cut(line, []byte(`\u00`)); !found || bytes.ContainsAny(line[:min(len(line), 1)], "567") {
			return found
		}
	}
}

// cursor is the rest of a line. Its methods pass over blanks first.
type cursor []byte

func (c *cursor) take(word string) (found bool) {
	b := *c
	for len(b) > 0 && (b[0] == ' ' || b[0] == '\t' || b[0] == '\r') {
		b = b[1:]
	}
	*c, found = bytes.CutPrefix(b, []byte(word))
	return found
}

// text takes a string of printable ASCII without escapes, or returns nothing.
func (c *cursor) text() []byte {
	if !c.take(`"`) {
		return nil
	}
	text := c.while(func(b byte) bool { return b >= ' ' && b <= '~' && b != '"' && b != '\\' })
	if !bytes.HasPrefix(*c, []byte(`"`)) {
		return nil
	}
	*c = (*c)[1:]
	return text
}

// number takes a whole number from 1 up, or returns nothing.
func (c *cursor) number() []byte {
	if c.take("0") {
		return nil
	}
	return c.while(func(b byte) bool { return b >= '0' && b <= '9' })
}

func (c *cursor) while(belongs func(byte) bool) (taken []byte) {
	n := 0
	for n < len(*c) && belongs((*c)[n]) {
		n++
	}
	taken, *c = (*c)[:n], (*c)[n:]
	return taken
}

// heading says what the path and the headers say of a write that has a request to itself.
type heading struct {
	Table      string       `json:"table"`
	Key        *string      `json:"key"`
	Producer   *string      `json:"producer"`
	Series     *string      `json:"series"`
	Sequence   *json.Number `json:"sequence"`
	Generation string       `json:"generation"`
}

func parseHeading(line []byte) (heading, error) {
	if len(line) > maxHeadingSize {
		return heading{}, table.Invalidf("a write's first line may have %d bytes", maxHeadingSize)
	}
	if plain, ok := plainHeading(line); ok {
		return plain, nil
	}
	return decodeHeading(withoutMark(line))
}

// decodeHeading refuses a field that it does not know: with a misspelt key, a repeat would land twice.
func decodeHeading(line []byte) (heading, error) {
	var object struct {
		Heading heading `json:"_turntable_write"`
	}
	decoder := json.NewDecoder(bytes.NewReader(line))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&object); err != nil {
		return heading{}, table.Invalidf("a write's first line must be like %s: %.200v", headingExample, err)
	}
	if len(bytes.TrimSpace(line[decoder.InputOffset():])) > 0 {
		return heading{}, table.Invalidf("a write's rows must begin on the line after _turntable_write")
	}
	return object.Heading, nil
}

// plainHeading reads the usual heading, which has no escapes, in a fraction of decodeHeading's time. FuzzHeading holds it to that.
func plainHeading(line cursor) (h heading, ok bool) {
	if !line.take("{") || !line.take(headingField) || !line.take(":") || !line.take("{") {
		return h, false
	}
	for more := true; more; more = line.take(",") {
		field := line.text()
		if !line.take(":") {
			return h, false
		}
		var value string
		if string(field) == "sequence" {
			value = string(line.number())
		} else {
			value = string(line.text())
		}
		if value == "" || !h.set(field, value) {
			return h, false
		}
	}
	return h, line.take("}") && line.take("}") && line.take("\n") && len(line) == 0 //nolint:staticcheck // each call takes one brace
}

func (h *heading) set(field []byte, value string) (known bool) {
	switch string(field) {
	case "table":
		h.Table = value
	case "key":
		h.Key = new(value)
	case "producer":
		h.Producer = new(value)
	case "sequence":
		h.Sequence = new(json.Number(value))
	case "generation":
		h.Generation = value
	default:
		return false
	}
	return true
}

func (h *heading) name() givenName {
	return givenName{key: listOf(h.Key), producer: listOf(h.Producer), series: listOf(h.Series), sequence: listOf(h.Sequence)}
}

// listOf drops the spaces around a value, as HTTP does in a header. So a name is the same at either door.
func listOf[T ~string](value *T) []string {
	if value == nil {
		return nil
	}
	return []string{strings.Trim(string(*value), " ")}
}
