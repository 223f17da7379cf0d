package rows

import (
	"bytes"
	"encoding/json"
	"fmt"
	"unicode/utf8"

	"github.com/turntable-db/turntable/internal/table"
)

// FromJSON makes the file of one write from a body that is one JSON object, or an array of
// them. A bad row is a table.ErrInvalid that names its column, and its item if it is in an array.
func FromJSON(s table.Schema, body []byte, options ...Option) (File, error) {
	p := newParser(s, "body", options)
	p.rest = body
	read := p.item
	if p.take('[') {
		read = p.items
	}
	if err := read(); err != nil {
		return File{}, err
	}
	if p.skipSpace(); len(p.rest) > 0 {
		return File{}, fmt.Errorf("%w; send several rows as one array, or as application/x-ndjson", p.expected("the end of the body"))
	}
	return p.out.File()
}

// items reads the rest of an array of rows.
func (p *parser) items() error {
	for item := 1; !p.take(']'); item++ {
		if item > 1 && !p.take(',') {
			return p.expected(fmt.Sprintf("a comma or a closing bracket after item %d", item-1))
		}
		if err := p.item(); err != nil {
			return fmt.Errorf("item %d: %w", item, err)
		}
	}
	return nil
}

// item reads one row. If that is bad, only JSON's own grammar can say where it ends.
func (p *parser) item() error {
	start := p.rest
	err := p.fields()
	if err == nil {
		err = p.out.EndRow()
	}
	if err == nil || !p.out.Diverts() {
		return err
	}
	var record json.RawMessage
	decoder := json.NewDecoder(bytes.NewReader(start))
	if decoder.Decode(&record) != nil {
		return err
	}
	p.rest = start[decoder.InputOffset():]
	return p.out.Reject(record, err)
}

// skipValue passes over any JSON value, and reports whether there was one. It only finds where
// the value ends, and leaves its grammar to encoding/json.
func (p *parser) skipValue() bool {
	s, end, depth, quoted := p.rest, 0, 0, false
	for ; end < len(s); end++ {
		if c := s[end]; quoted && c == '\\' {
			end++
		} else if c == '"' {
			quoted = !quoted
		} else if quoted {
			continue
		} else if c == '{' || c == '[' {
			depth++
		} else if depth == 0 && (c == ',' || c == '}') {
			break
		} else if c == '}' || c == ']' {
			depth--
		}
	}
	if end = min(end, len(s)); !json.Valid(s[:end]) || !utf8.Valid(s[:end]) {
		return false
	}
	p.rest = s[end:]
	return true
}
