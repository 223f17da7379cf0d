package load

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/turntable-db/turntable/internal/format/interchange"
)

// syntax is how a CSV file marks its records and fields.
type syntax struct {
	delimiter, lineEnd byte
	// spaceAfter and spaceBefore say that the spaces on that side of a delimiter are no part of a value.
	spaceAfter, spaceBefore bool
	// joinsCRs takes CR CR LF, as Python's csv writes on Windows, for one line end, and not for a blank line too.
	joinsCRs bool
}

// standard is the syntax that the nodes take.
var standard = syntax{delimiter: ',', lineEnd: '\n'}

// appendRecord appends one record as the input has it. In comma-separated files every quote counts.
// In others, whose writers often quote nothing, only one at the start of a field opens a quoted field.
func (s syntax) appendRecord(dst []byte, r *bufio.Reader) (_ []byte, err error) {
	if s.delimiter == ',' {
		dst, err = appendLines(dst, r, s.lineEnd, true)
	} else {
		dst, err = s.appendLoose(dst, r)
	}
	if err == nil && s.lineEnd == '\r' {
		dst[len(dst)-1] = '\n'
		if startsWith(r, "\n") {
			_, _ = r.Discard(1) // It is in the buffer.
		} else if s.joinsCRs && startsWith(r, "\r\n") {
			_, _ = r.Discard(2)
		}
	}
	return dst, err
}

func (s syntax) appendLoose(dst []byte, r *bufio.Reader) ([]byte, error) {
	start, quoted, mayOpen := len(dst), false, true
	for len(dst)-start < maxRecord {
		line := len(dst)
		var err error
		if dst, err = appendLines(dst, r, s.lineEnd, false); errors.Is(err, io.EOF) && quoted {
			return dst, errors.New("a field opens a quote and never closes it")
		} else if err != nil {
			return dst, err
		}
		for _, c := range dst[line:] {
			if c == '"' && (quoted || mayOpen) {
				quoted, mayOpen = !quoted, true // a doubled quote closes the field and opens it again
			} else if c != ' ' || !s.spaceAfter {
				mayOpen = c == s.delimiter
			}
		}
		if !quoted {
			return dst, nil
		}
	}
	return dst, errLongRecord
}

// split appends a record's fields, with their quotes.
func (s syntax) split(fields [][]byte, record []byte) ([][]byte, error) {
	for rest := trimLineEnd(record); ; {
		if s.spaceAfter {
			rest = bytes.TrimLeft(rest, " ")
		}
		quoted := quotedLength(rest)
		end := quoted + bytes.IndexByte(rest[quoted:], s.delimiter)
		if end < quoted {
			end = len(rest)
		}
		field := rest[:end]
		if s.spaceBefore {
			field = bytes.TrimRight(field, " ")
		}
		if fields = append(fields, field); quoted > 0 && quoted < len(field) {
			return fields, fmt.Errorf("field %d goes on after its closing quote: put all of it in quotes, and double the quotes in it", len(fields))
		}
		if end == len(rest) {
			return fields, nil
		}
		rest = rest[end+1:]
	}
}

// appendStandard appends fields with commas, and with nothing for a null. It changes no other
// byte, so a load that stopped at a null marker can be carried on with that marker given.
func (s syntax) appendStandard(dst []byte, fields [][]byte, nulls []string) []byte {
	for i, field := range fields {
		if i > 0 {
			dst = append(dst, ',')
		}
		switch {
		case len(field) == 0:
		case field[0] != '"' && slices.Contains(nulls, string(field)):
		case field[0] == '"' || s.delimiter == ',':
			dst = append(dst, field...)
		default:
			dst = interchange.AppendCSVField(dst, field)
		}
	}
	return dst
}

// isEmpty reports whether a record has nothing but delimiters and spaces.
func (s syntax) isEmpty(record []byte) bool {
	return !slices.ContainsFunc(trimLineEnd(record), func(c byte) bool { return c != s.delimiter && c != ' ' && c != '\t' })
}

// quotedLength returns the length of the quoted text that s starts with, or 0.
func quotedLength(s []byte) (n int) {
	for n < len(s) && s[n] == '"' {
		end := bytes.IndexByte(s[n+1:], '"')
		if end < 0 {
			return len(s)
		}
		n += end + 2
	}
	return n
}

// valueOf returns a field without its quotes.
func valueOf(field []byte) []byte {
	text := withinQuotes(field)
	if len(text) == len(field) || bytes.IndexByte(text, '"') < 0 {
		return text
	}
	return bytes.ReplaceAll(text, []byte(`""`), []byte(`"`))
}

// withinQuotes is valueOf, but leaves inner quotes doubled. That copies nothing, and is enough to tell numbers from text.
func withinQuotes(field []byte) []byte {
	if len(field) < 2 || field[0] != '"' {
		return field
	}
	return field[1 : len(field)-1]
}

// editRows calls edit with the fields of each row of a batch of CSV, and returns the body with the rows that it has changed.
// A row that is left without a value becomes a blank line. One that can't be split is for a node to refuse or divert.
func editRows(body []byte, edit func(line int, fields [][]byte, last bool) (changed bool, _ error)) ([]byte, error) {
	var edited []byte
	var fields [][]byte
	start, end, copied, quotes, line, lines := 0, 0, 0, 0, 1, 0
	filled := len(bytes.TrimSpace(body))
	for text := range bytes.Lines(body) {
		end, lines, quotes = end+len(text), lines+1, quotes+bytes.Count(text, []byte(`"`))
		if quotes%2 == 1 {
			continue
		}
		var bad error
		if fields, bad = standard.split(fields[:0], body[start:end]); bad == nil && start > 0 {
			if changed, err := edit(line, fields, end >= filled); err != nil {
				return nil, fmt.Errorf("line %d: %w", line, err)
			} else if changed {
				row := standard.appendStandard(nil, fields, nil)
				if standard.isEmpty(row) {
					row = nil
				}
				edited, copied = append(append(append(edited, body[copied:start]...), row...), '\n'), end
			}
		}
		start, line = end, lines+1
	}
	if edited == nil {
		return body, nil
	}
	return append(edited, body[copied:]...), nil
}
