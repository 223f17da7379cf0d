package rows

import (
	"bytes"
	"iter"
)

// Members yields the names and values of a JSON object, or the elements of an array with nil for their names.
// A name is decoded, and valid until the next one. A value is as the text has it, and not empty.
// Members does not validate the text: it stops where it can find no next member.
func Members(text []byte) iter.Seq2[[]byte, []byte] {
	return func(yield func(name, value []byte) bool) {
		p := parser{rest: text}
		named := p.take('{')
		for more := named || p.take('['); more; more = p.take(',') {
			var name []byte
			if named {
				var ok bool
				if name, ok = p.text(); !ok || !p.take(':') {
					return
				}
			}
			if value := bytes.TrimSpace(p.rawValue()); len(value) == 0 || !yield(name, value) {
				return
			}
		}
	}
}

// Unquote returns the characters of a JSON string, and any other value as it is.
func Unquote(value []byte) []byte {
	p := parser{rest: value}
	if text, ok := p.text(); ok {
		return text
	}
	return value
}
