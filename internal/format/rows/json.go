package rows

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"unicode/utf8"

	"github.com/turntable-db/turntable/internal/table"
)

// FromJSON makes the file of one write from a body that is one JSON object, or an array of
// them. A bad row is a table.ErrInvalid that names its column, and its item if it is in an array.
func FromJSON(s table.Schema, body []byte, options ...Option) (File, error) {
	p := newParser(s, "body", options)
	p.rest = TrimByteOrderMark(body)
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

// item reads one row. If that is bad, only JSON's own grammar can say where it ends. It is then read
// again alone, so that its error quotes none of the rows after it, whose values a reject must not keep.
func (p *parser) item() error {
	start := p.rest
	err := p.fields()
	if err == nil {
		err = p.out.EndRow()
	}
	if err == nil || errors.As(err, new(overLimit)) {
		return err
	}
	var record json.RawMessage
	decoder := json.NewDecoder(bytes.NewReader(start))
	if decoder.Decode(&record) != nil {
		return err
	}
	p.out.abandonRow()
	err = p.row(record)
	p.rest = start[decoder.InputOffset():]
	return err
}

// maxDepth bounds how deeply the arrays and objects of a json value nest. It leaves readers that
// recurse, such as Python's, room for the row around the value.
const maxDepth = 512

// measure returns the length and the depth of the field's value that starts s. It only finds where
// the value ends, and leaves its grammar to encoding/json.
func measure(s []byte) (length, deepest int) {
	for depth, quoted := 0, false; length < len(s); length++ {
		switch c := s[length]; {
		case quoted && c == '\\':
			length++
		case c == '"':
			quoted = !quoted
		case quoted:
			length += plainPrefix(s[length+1:])
		case c == '{' || c == '[':
			depth++
			deepest = max(deepest, depth)
		case depth == 0 && (c == ',' || c == '}' || c == ']'):
			return length, deepest
		case c == '}' || c == ']':
			depth--
		}
	}
	return len(s), deepest
}

// rawValue reads what must be a field's value, of any kind, without checking it.
func (p *parser) rawValue() []byte {
	p.skipSpace()
	length, _ := measure(p.rest)
	value := p.rest[:length]
	p.rest = p.rest[length:]
	return value
}

// appendJSON appends text without its spaces, and reports whether it is one JSON value of at most that depth.
func appendJSON(dst, text []byte, depth int) ([]byte, bool) {
	if len(text) > 2*depth {
		if _, deepest := measure(text); deepest > depth {
			return dst, false
		}
	}
	out := bytes.NewBuffer(dst)
	ok := utf8.Valid(text) && json.Compact(out, text) == nil
	return out.Bytes(), ok
}
