package client

import (
	"bytes"
	"encoding/json"
	"iter"
)

// pinnedColumns keeps a follower to the columns of its first row. A stream that is opened again has those that were added meanwhile.
type pinnedColumns struct {
	names map[string]bool
	agree bool // the present stream is known to have no others
}

// keep returns a row without the other columns.
func (p *pinnedColumns) keep(row []byte) []byte {
	if p.agree {
		return row
	}
	if p.names == nil {
		p.names = map[string]bool{"_turntable_deleted": true} // Only a keyed table's changes have that one.
		for name := range membersOf(row) {
			p.names[name] = true
		}
	}
	var kept [][]byte
	p.agree = true
	for name, text := range membersOf(row) {
		if p.names[name] {
			kept = append(kept, text)
		} else {
			p.agree = false
		}
	}
	if p.agree {
		return row
	}
	return append(append([]byte{'{'}, bytes.Join(kept, []byte{','})...), '}')
}

// membersOf yields each name of a JSON object, with the text of that name and its value.
func membersOf(object []byte) iter.Seq2[string, []byte] {
	return func(yield func(string, []byte) bool) {
		decoder := json.NewDecoder(bytes.NewReader(object))
		if _, err := decoder.Token(); err != nil {
			return
		}
		for decoder.More() {
			start := decoder.InputOffset()
			key, err := decoder.Token()
			if err != nil || decoder.Decode(new(json.RawMessage)) != nil {
				return
			}
			if name, _ := key.(string); !yield(name, bytes.TrimLeft(object[start:decoder.InputOffset()], ", ")) {
				return
			}
		}
	}
}
