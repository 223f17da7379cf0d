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
	headingExample = `{"_turntable_write": {"table": "scans", "key": "K"}}`
)

// section is one write's part of a bundle.
type section struct{ heading, rows []byte }

// split cuts a bundle at its headings. It looks no further into one than isHeading does, so a faulty heading spoils only its own write.
func split(bundle []byte) (sections []section, _ error) {
	bundle = bytes.TrimLeft(bytes.TrimPrefix(bundle, []byte("\ufeff")), " \t\r\n")
	if !isHeading(bundle) {
		return nil, table.Invalidf("the body must begin with a line such as %s", headingExample)
	}
	var start, end int
	for line := range bytes.Lines(bundle) {
		switch end += len(line); {
		case !isHeading(line):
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
func isHeading(line []byte) bool {
	line, isObject := bytes.CutPrefix(skipBlanks(line), []byte("{"))
	return isObject && bytes.HasPrefix(skipBlanks(line), []byte(`"_turntable_write"`))
}

func skipBlanks(b []byte) []byte {
	for len(b) > 0 && (b[0] == ' ' || b[0] == '\t' || b[0] == '\r') {
		b = b[1:]
	}
	return b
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

// parseHeading refuses a field that it does not know: with a misspelt key, a repeat would land twice.
func parseHeading(line []byte) (heading, error) {
	if len(line) > maxHeadingSize {
		return heading{}, table.Invalidf("a write's first line may have %d bytes", maxHeadingSize)
	}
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
