package rows

import (
	"bytes"
	"encoding/json"
	"fmt"
	"strconv"
	"strings"
	"unicode/utf16"
	"unicode/utf8"

	"github.com/turntable-db/turntable/internal/table"
)

// FromNDJSON makes the file of one write from a body with one JSON object on each line.
// Blank lines are passed over. A bad row is a table.ErrInvalid that names line and column.
//
// The columns say what to expect, so the grammar is small enough to read here without allocating. A json value is left to appendJSON.
// encoding/json would also let invalid UTF-8 and repeated keys through.
func FromNDJSON(s table.Schema, body []byte, options ...Option) (File, error) {
	p := newParser(s, "line", options)
	line := 0
	for text := range bytes.Lines(TrimByteOrderMark(body)) {
		line++
		p.rest = text
		if p.skipSpace(); len(p.rest) == 0 {
			continue
		}
		if err := p.row(TrimLineEnd(text)); err != nil {
			return File{}, fmt.Errorf("line %d: %w", line, err)
		}
	}
	return p.out.File()
}

type parser struct {
	out       *Builder
	schema    table.Schema
	rest      []byte // of the current unit
	unit      string // "line", "record" or "body"
	unescaped []byte
	exact     bool // a whole number is refused rather than rounded
	plain     int  // so many of the first columns are known to have names that JSON need not escape
}

func newParser(s table.Schema, unit string, options []Option) parser {
	out := NewBuilder(s, options...)
	return parser{out: out, schema: out.named, unit: unit}
}

// TrimByteOrderMark returns text without the mark with which Windows programs like to start UTF-8.
func TrimByteOrderMark(text []byte) []byte { return bytes.TrimPrefix(text, []byte("\ufeff")) }

// TrimLineEnd returns a line without its "\n" or "\r\n".
func TrimLineEnd(line []byte) []byte {
	if n := len(line); n > 0 && line[n-1] == '\n' {
		return bytes.TrimSuffix(line[:n-1], []byte("\r"))
	}
	return line
}

// row takes a unit that must be one object and nothing else.
func (p *parser) row(unit []byte) error { return p.rowIn(unit, unit) }

// rowIn is row for a unit whose reject would keep all of record.
func (p *parser) rowIn(record, unit []byte) error {
	if err := p.object(unit); err != nil {
		return p.out.Reject(record, err)
	}
	return nil
}

// object is row, but rejects nothing.
func (p *parser) object(unit []byte) error {
	p.rest = unit
	err := p.fields()
	if p.skipSpace(); err == nil && len(p.rest) > 0 {
		err = p.expected("the end of the " + p.unit)
	}
	if err == nil {
		err = p.out.EndRow()
	}
	return err
}

// fields reads an object into the row that is being built.
func (p *parser) fields() error {
	if !p.take('{') {
		if p.rest = TrimByteOrderMark(p.rest); !p.take('{') { // as where files have been joined
			return p.expected("a JSON object")
		}
	}
	if p.take('}') {
		return nil
	}
	column := noColumn
	for more, guess := true, 0; more; more = p.take(',') {
		var err error
		var next position
		switch guess, next = p.takeUsual(guess); next {
		case afterValue:
			column = guess - 1
			continue
		case atValue:
			if column = guess; p.out.filled.has(column) {
				if err := p.otherField([]byte(p.schema[column].Name), Discarded); err != nil {
					return err
				}
				continue
			}
		case atName:
			if column, err = p.key(guess); err != nil {
				return err
			} else if column == noColumn {
				continue
			}
		}
		if err := p.value(p.out.Slot(column)); err != nil {
			return err
		}
		guess = column + 1
	}
	if p.take('}') {
		return nil
	} else if column == noColumn {
		return p.expected("a comma or a closing brace")
	}
	return p.expected(fmt.Sprintf("a comma or a closing brace after column %q", p.schema[column].Name))
}

const noColumn = -1

// key reads a name and its colon. If the field is no column, it reads the value too, and returns noColumn.
func (p *parser) key(guess int) (column int, err error) {
	name, err := p.name()
	if err != nil {
		return 0, err
	}
	column, err = p.out.Find(name, guess)
	if err != nil || column >= 0 {
		return column, err
	}
	return noColumn, p.otherField(name, column)
}

// name reads a name and its colon. The result is valid until the next string is read.
func (p *parser) name() ([]byte, error) {
	name, ok := p.text()
	if !ok {
		return nil, p.expected("a column's name in quotes")
	}
	if !p.take(':') {
		return nil, p.expected("a colon after " + excerpt(name))
	}
	return name, nil
}

// otherField reads the value of a field that is Discarded or Rescued.
func (p *parser) otherField(name []byte, fate int) error {
	value := p.rawValue()
	if fate == Rescued {
		return p.out.Rescue(name, value)
	}
	if !json.Valid(value) || !utf8.Valid(value) {
		return badField(name, value)
	}
	return nil
}

func (p *parser) value(s Slot) error {
	v := s.v
	p.skipSpace()
	if end := v.acceptUsual(p.rest, 0); end > 0 {
		p.rest = p.rest[end:]
		return nil
	}
	switch v.Type.Primitive {
	case table.JSON:
		return s.Text(p.rawValue())
	case table.Struct, table.List, table.Map:
		if opening, closing := brackets(v.Type); p.take(opening) {
			return p.nested(s, closing)
		}
	default:
	}
	if text, ok := p.text(); ok {
		if isQuoted(v.Type) && v.acceptText(text) || s.acceptQuotedNumber(text) {
			return nil
		}
		return s.badText("the string ", text)
	}
	end := 0
	for end < len(p.rest) && !endsWord[p.rest[end]] {
		end++
	}
	word := p.rest[:end]
	p.rest = p.rest[end:]
	if string(word) == "null" {
		v.addNull()
		return nil
	}
	if p.exact && roundsWhole(v.Type, word) {
		return table.Invalidf("column %q (%s) would round the whole number %s", s.Name(), v.Type, excerpt(word))
	}
	// A decimal is taken from the digits as they were sent, and never passes through a float.
	bare := !isQuoted(v.Type) || v.Type.Primitive == table.Decimal
	if bare && (v.Type.Primitive == table.Boolean || isNumber(word)) && v.acceptText(word) || v.acceptCount(word, s.Unit()) {
		return nil
	}
	return s.badText("the JSON ", word)
}

var endsWord = [256]bool{',': true, '}': true, ']': true, ' ': true, '\n': true, '\r': true, '\t': true}

// acceptQuotedNumber takes a whole number in quotes, which is how JavaScript and Protobuf's JSON keep 64 bits exact.
// "007" and "1.000" are refused: the first may be a code, and the second a thousand.
func (s Slot) acceptQuotedNumber(text []byte) bool {
	if !isNumber(text) || bytes.ContainsAny(text, ".eE") {
		return false
	}
	if p := s.v.Type.Primitive; p == table.Int || p == table.Long {
		return s.v.acceptText(text)
	}
	return s.v.acceptCount(text, s.Unit())
}

func (p *parser) expected(what string) error {
	if rest := bytes.TrimRight(p.rest, "\r\n"); len(rest) > 0 {
		return table.Invalidf("expected %s, but found %s", what, excerpt(rest))
	}
	return table.Invalidf("expected %s, but the %s ends", what, p.unit)
}

func isSpace(c byte) bool { return c == ' ' || c == '\n' || c == '\r' || c == '\t' }

func (p *parser) skipSpace() {
	for len(p.rest) > 0 && p.rest[0] <= ' ' && isSpace(p.rest[0]) {
		p.rest = p.rest[1:]
	}
}

func (p *parser) take(c byte) bool {
	if p.skipSpace(); len(p.rest) == 0 || p.rest[0] != c {
		return false
	}
	p.rest = p.rest[1:]
	return true
}

// text reads a JSON string, or nothing if there is no whole one. The result is valid until
// the next call, and is not yet known to be UTF-8.
func (p *parser) text() ([]byte, bool) {
	if p.skipSpace(); len(p.rest) == 0 || p.rest[0] != '"' {
		return nil, false
	}
	s := p.rest[1:]
	n := plainPrefix(s)
	text := s[:n]
	if s = s[n:]; len(s) > 0 && s[0] == '\\' {
		text = append(p.unescaped[:0], text...)
		for len(s) > 0 && s[0] == '\\' {
			r, size := unescape(s)
			if size == 0 {
				return nil, false
			}
			n = size + plainPrefix(s[size:])
			text, s = append(utf8.AppendRune(text, r), s[size:n]...), s[n:]
		}
		p.unescaped = text
	}
	if len(s) == 0 || s[0] != '"' {
		return nil, false
	}
	p.rest = s[1:]
	return text, true
}

// The short escapes, and what each stands for.
const escapeLetters, escapedBytes = `"\/bfnrt`, "\"\\/\b\f\n\r\t"

// unescape reads the escape that starts s. Its size is 0 if it is malformed, or half a
// surrogate pair, which UTF-8 cannot hold.
func unescape(s []byte) (r rune, size int) {
	if len(s) >= 2 {
		if i := strings.IndexByte(escapeLetters, s[1]); i >= 0 {
			return rune(escapedBytes[i]), 2
		}
	}
	if r, size = codeUnit(s); !utf16.IsSurrogate(r) {
		return r, size
	}
	low, _ := codeUnit(s[size:])
	if r = utf16.DecodeRune(r, low); r == utf8.RuneError {
		return 0, 0
	}
	return r, 2 * size
}

func codeUnit(s []byte) (r rune, size int) {
	size = len(`\u0000`)
	if len(s) < size || s[0] != '\\' || s[1] != 'u' {
		return 0, 0
	}
	n, err := strconv.ParseUint(string(s[2:size]), 16, 16)
	if err != nil {
		return 0, 0
	}
	return rune(n), size
}

// isNumber holds s to JSON's grammar, which is stricter than strconv's.
func isNumber(s []byte) bool {
	digits := func() (n int) {
		for n < len(s) && s[n] >= '0' && s[n] <= '9' {
			n++
		}
		s = s[n:]
		return n
	}
	s = bytes.TrimPrefix(s, []byte("-"))
	leadingZero := len(s) > 0 && s[0] == '0'
	n := digits()
	ok := n == 1 || n > 1 && !leadingZero
	if ok && len(s) > 0 && s[0] == '.' {
		s = s[1:]
		ok = digits() > 0
	}
	if ok && len(s) > 0 && (s[0] == 'e' || s[0] == 'E') {
		s, _ = cutSign(s[1:])
		ok = digits() > 0
	}
	return ok && len(s) == 0
}

// isQuoted reports whether JSON spells a type's values as strings.
func isQuoted(t table.Type) bool { return quotedTypes[t.Primitive] }

var quotedTypes = [256]bool{
	table.Decimal: true, table.Date: true, table.Timestamp: true, table.Timestamptz: true, table.String: true, table.UUID: true, table.Binary: true,
}

// AppendNDJSON appends a line for each row, with every column in order, nulls included.
func (b *Batch) AppendNDJSON(dst []byte) []byte {
	return b.StreamNDJSON(dst, keepText)
}

// StreamNDJSON is AppendNDJSON, but whenever there is more than a TextPiece it calls spill,
// and carries on appending to what that returns.
func (b *Batch) StreamNDJSON(dst []byte, spill func([]byte) []byte) []byte {
	keys := make([][]byte, len(b.Schema))
	for c := range keys {
		if c > 0 {
			keys[c] = []byte{','}
		}
		keys[c] = append(AppendString(keys[c], []byte(b.Schema[c].Name)), ':')
	}
	deleted := b.Schema.Index(table.DeletedColumn)
	for i := range b.Rows {
		dst = append(dst, '{')
		for c := range b.Columns {
			dst = append(dst, keys[c]...)
			switch v := &b.Columns[c]; {
			case v.IsNull(i) && c == deleted && c > 0: // Only a removal has this field.
				dst = dst[:len(dst)-len(keys[c])]
			case v.IsNull(i):
				dst = append(dst, "null"...)
			case v.inner != nil || v.IsLong(i):
				dst = v.StreamJSON(dst, i, spill) // That would do for all, at the cost of a call for each value.
			case v.Type.Primitive == table.String:
				dst = AppendString(dst, v.Bytes(i))
			case isQuoted(v.Type):
				dst = append(v.AppendText(append(dst, '"'), i), '"')
			default:
				dst = v.AppendText(dst, i)
			}
			if len(dst) > TextPiece {
				dst = spill(dst)
			}
		}
		dst = append(dst, '}', '\n')
	}
	return dst
}

func appendLong(dst []byte, v *Vector, i int, spill func([]byte) []byte) []byte {
	if v.Type.Primitive == table.JSON {
		for piece := range v.TextPieces(i) {
			dst = spill(append(dst, piece...))
		}
		return dst
	}
	dst = append(dst, '"')
	for piece := range v.TextPieces(i) {
		dst = spill(appendEscaped(dst, piece))
	}
	return append(dst, '"')
}

// AppendString appends s as a JSON string.
func AppendString(dst, s []byte) []byte { return append(appendEscaped(append(dst, '"'), s), '"') }

func appendEscaped(dst, s []byte) []byte {
	for {
		n := plainPrefix(s)
		if dst = append(dst, s[:n]...); n == len(s) {
			return dst
		}
		if i := strings.IndexByte(escapedBytes, s[n]); i >= 0 {
			dst = append(dst, '\\', escapeLetters[i])
		} else {
			dst = fmt.Appendf(dst, `\u%04x`, s[n])
		}
		s = s[n+1:]
	}
}
