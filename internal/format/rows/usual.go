package rows

import (
	"encoding/binary"
	"math/bits"
	"unicode/utf8"

	"github.com/turntable-db/turntable/internal/table"
)

// This file reads JSON as nearly every program writes it: fields in the order of the columns, strings without
// escapes, and numbers without exponents. It takes nothing that ndjson.go would refuse, and leaves all else, and every error, to that.

// position is where in a field takeUsual has stopped.
type position uint8

const (
	atName     position = iota // which is not the next column's, or not in its plainest spelling
	atValue                    // of the next column
	afterValue                 // of the column before that, and no comma follows at once
)

// takeUsual reads fields for as long as they are usual, beginning with a column's. It returns the next column.
func (p *parser) takeUsual(column int) (next int, stopped position) {
	s, i, vectors := p.rest, 0, p.out.batch.Columns
	for ; column < len(p.schema); column++ {
		i = afterBlank(s, i)
		name := p.schema[column].Name
		if !startsWithKey(s[i:], name) || column >= p.plain && plainPrefix(s[i+1:]) != len(name) {
			break
		}
		if column == p.plain {
			p.plain++
		}
		i = afterBlank(s, i+len(name)+len(`"":`))
		end := vectors[column].acceptUsual(s, i)
		if end == 0 {
			p.rest = s[i:]
			return column, atValue
		}
		if end == len(s) || s[end] != ',' {
			p.rest = s[end:]
			return column + 1, afterValue
		}
		i = end + 1
	}
	p.rest = s[i:]
	return column, atName
}

// afterBlank passes over the one blank that Python and others put after a comma or a colon.
func afterBlank(s []byte, i int) int {
	if i < len(s) && s[i] == ' ' {
		return i + 1
	}
	return i
}

// startsWithKey reports whether a name's very bytes come first, in quotes and before a colon.
func startsWithKey(s []byte, name string) bool {
	end := len(name) + 1
	return len(s) >= end+2 && s[0] == '"' && s[end] == '"' && s[end+1] == ':' && string(s[1:end]) == name
}

// acceptUsual adds the value that begins at s[i], and returns where it ends. It returns 0, and adds nothing, if that is no usual value of v's type.
func (v *Vector) acceptUsual(s []byte, i int) (end int) {
	if i == len(s) {
		return 0
	}
	switch kind := v.Type.Primitive; {
	case s[i] == '"':
		n, ascii := scanPlain(s[i+1:])
		if end = i + 1 + n; end == len(s) || s[end] != '"' {
			return 0
		}
		if text := s[i+1 : end]; kind == table.String && (ascii || utf8.Valid(text)) {
			v.addBytes(text)
		} else if !quotedTypes[kind] || !v.acceptText(text) {
			return 0
		}
		return end + 1
	case startsWithWord(s[i:], "null") && kind != table.JSON:
		v.addNull()
		return i + len("null")
	case kind == table.Int || kind == table.Long || kind == table.Double:
		return v.acceptUsualNumber(s, i)
	case kind == table.Boolean && startsWithWord(s[i:], "false"):
		v.addInt(0)
		return i + len("false")
	case kind == table.Boolean && startsWithWord(s[i:], "true"):
		v.addInt(1)
		return i + len("true")
	}
	return 0
}

func startsWithWord(s []byte, word string) bool {
	return len(s) > len(word) && string(s[:len(word)]) == word && endsWord[s[len(word)]]
}

// acceptUsualNumber takes few digits and no exponent.
func (v *Vector) acceptUsualNumber(s []byte, i int) (end int) {
	start := i
	if s[i] == '-' {
		start++
	}
	n, point := addDigits(0, s, start)
	if end = point; end < len(s) && s[end] == '.' {
		n, end = addDigits(n, s, point+1)
	}
	length, leadingZero := end-start, point > start+1 && s[start] == '0'
	if point == start || end == point+1 || leadingZero || length > 18 || end == len(s) || !endsWord[s[end]] {
		return 0
	}
	if v.Type.Primitive == table.Double && length < len(exactPowers) {
		// Both numbers are exact as doubles, so their quotient is rounded correctly.
		f := float64(n)
		if end > point {
			f /= exactPowers[end-point-1]
		}
		if start > i {
			f = -f
		}
		v.addFloat(f)
	} else if end > point || !v.acceptInt(n*int64(1-2*(start-i))) {
		return 0
	}
	return end
}

// addDigits appends to n the digits from s[i] on, and returns where they end.
func addDigits(n int64, s []byte, i int) (_ int64, end int) {
	for ; i < len(s) && s[i]-'0' <= 9; i++ {
		n = n*10 + int64(s[i]-'0')
	}
	return n, i
}

// plainPrefix counts the leading bytes that stand for themselves in a JSON string.
func plainPrefix(s []byte) int {
	n, _ := scanPlain(s)
	return n
}

// scanPlain is plainPrefix, and also reports whether it has seen only ASCII. It may have looked a little further.
func scanPlain(s []byte) (i int, ascii bool) {
	const ones, highBits = 0x0101010101010101, 0x8080808080808080
	var seen uint64
	for ; i+8 <= len(s); i += 8 {
		// Subtracting n from a byte below n sets its high bit. The borrow can mislead only about later bytes.
		w := binary.LittleEndian.Uint64(s[i:])
		seen |= w
		if found := ((w - ' '*ones) | ((w ^ '"'*ones) - ones) | ((w ^ '\\'*ones) - ones)) &^ w & highBits; found != 0 {
			return i + bits.TrailingZeros64(found)/8, seen&highBits == 0
		}
	}
	for ; i < len(s) && s[i] >= ' ' && s[i] != '"' && s[i] != '\\'; i++ {
		seen |= uint64(s[i])
	}
	return i, seen&highBits == 0
}
