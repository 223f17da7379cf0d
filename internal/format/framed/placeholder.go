package framed

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"encoding/json"
	"strconv"
	"time"

	"github.com/turntable-db/turntable/internal/table"
)

// This file recognizes Debezium's placeholder, in a value as it was sent. Its form follows the source's type, whatever the column's is.

const unavailable = "__debezium_unavailable_value"

// maxPlaceholder is more than any form's JSON takes, even if it is indented.
const maxPlaceholder = 4 << 10

// placeholders has the JSON of its forms for text, bytes and hstore, for arrays of those, and for an array of UUIDs.
var placeholders = func() map[string]bool {
	forms := map[string]bool{`["b68a35a7-17ad-35b3-af2a-ae46edb4545a"]`: true}
	hstore, entry := map[string]string{unavailable: unavailable}, map[string]string{"key": unavailable, "value": unavailable}
	hstoreText, _ := json.Marshal(hstore)
	for _, form := range []any{unavailable, []byte(unavailable), hex.EncodeToString([]byte(unavailable)), hstore, string(hstoreText), entry} {
		text, _ := json.Marshal(form)
		forms[string(text)], forms["["+string(text)+"]"] = true, true
	}
	return forms
}()

// isPlaceholder takes JSON that s describes.
func (s *connectSchema) isPlaceholder(sent json.RawMessage) bool {
	if len(sent) < len(unavailable) || len(sent) > maxPlaceholder {
		return false
	} else if sent[0] != '[' && sent[0] != '{' {
		return placeholders[string(sent)]
	}
	var compact bytes.Buffer
	if json.Compact(&compact, sent) == nil && placeholders[compact.String()] {
		return true
	}
	// An array of numbers, or of what is sent as numbers, has one for each byte of the text.
	var items []json.RawMessage
	if bytes.Count(sent, []byte(",")) < len(unavailable)-1 || json.Unmarshal(sent, &items) != nil || len(items) != len(unavailable) {
		return false
	}
	for i, item := range items {
		if !cmp.Or(s, &connectSchema{}).Items.standsFor(item, unavailable[i]) {
			return false
		}
	}
	return true
}

// standsFor reports whether an array's item is a byte's number, or a decimal whose digits are.
func (s *connectSchema) standsFor(item json.RawMessage, b byte) bool {
	var unscaled []byte
	if item[0] == '"' && json.Unmarshal(item, &unscaled) == nil && bytes.Equal(unscaled, []byte{b}) {
		return true
	}
	number, _ := s.spell(nil, item, primitive(table.Double), 0) // Without one, parsing fails.
	f, err := strconv.ParseFloat(string(bytes.Trim(number, `"`)), 64)
	return err == nil && f == float64(b)
}

// isPlaceholder takes the value at a position.
func (t *tape) isPlaceholder(at int32) bool {
	const mostValues = 1 + 3*len(unavailable) // in a list of decimals with their scales
	v := &t.values[at]
	if tooShort := v.isScalar() && len(v.text) < len(unavailable); tooShort || len(v.text) > maxPlaceholder || int(v.end-at) > mostValues {
		return false
	} else if v.kind != list || int(v.end-at) != 1+len(unavailable) || !t.values[at+1].isTime() {
		return new(connectSchema).isPlaceholder(t.json(at))
	}
	for i, item := range t.values[at+1 : v.end] {
		if item.unit = cmp.Or(item.unit, time.Millisecond); item.kind == date { // Protobuf's times have no unit, but Connect's had.
			item.unit = connectCounts[days].unit
		}
		if item.count() != int64(unavailable[i]) {
			return false
		}
	}
	return true
}
