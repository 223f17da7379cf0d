package load

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"iter"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/turntable-db/turntable/client"
	"github.com/turntable-db/turntable/internal/format/interchange"
)

// Rows are compared by their values, since a spreadsheet or a library that saves a file may spell each of them
// otherwise, and may put the columns in another order. The hashes are stored, so a change here blinds the notes that exist.

// sample is the lowest hashes of some rows. Inputs that share many rows share some of these, in any order.
type sample []uint64

const sampleSize = 32

func (s *sample) add(hash uint64) {
	if at, found := slices.BinarySearch(*s, hash); !found && at < sampleSize {
		*s = slices.Insert(*s, at, hash)
		*s = (*s)[:min(len(*s), sampleSize)]
	}
}

func (s sample) shared(other sample) (n int) {
	for _, h := range s {
		if slices.Contains(other, h) {
			n++
		}
	}
	return n
}

// field is a value that is not null.
type field struct {
	name string
	text []byte
}

// rowHashes passes over the rows that it cannot read, and those without a value.
func (in *input) rowHashes(b batch, t client.Table) iter.Seq[uint64] {
	places, rescues := map[string]int{}, t.Rescue != "" || slices.Contains(t.Columns, rescueColumn) // which a new table is about to use
	for i, c := range t.Columns {
		places[c.Name] = i
	}
	return func(yield func(uint64) bool) {
		var plain []byte
		for row := range in.fields(b) {
			var hash uint64
			for _, f := range row {
				// A column goes by its place, which a rename keeps.
				if at, known := places[cmp.Or(t.EarlierNames[f.name], f.name)]; known {
					plain = appendPlain(append(strconv.AppendInt(plain[:0], int64(at), 10), 0), t.Columns[at].Type, f.text)
				} else if rescues {
					plain = appendPlain(append(append(plain[:0], f.name...), 1), "", f.text)
				} else {
					continue
				}
				sum := sha256.Sum256(plain)
				hash += binary.BigEndian.Uint64(sum[:])
			}
			if hash != 0 && !yield(hash) {
				return
			}
		}
	}
}

func (in *input) fields(b batch) iter.Seq[[]field] {
	switch in.format {
	case client.CSV:
		return csvFields(b.body)
	case client.NDJSON:
		return jsonFields(b.body)
	default:
		return slices.Values(b.spelt)
	}
}

func csvFields(body []byte) iter.Seq[[]field] {
	return func(yield func([]field) bool) {
		reader := interchange.NewCSVReader(body)
		record, unreadable := reader.Next()
		var names []string
		for _, f := range record {
			names = append(names, string(f.Value))
		}
		var row []field
		for unreadable == nil || interchange.IsTooWide(unreadable) {
			if record, unreadable = reader.Next(); unreadable != nil || len(record) != len(names) {
				continue
			}
			row = row[:0]
			for i, f := range record {
				if len(f.Value) > 0 {
					row = append(row, field{names[i], f.Value})
				}
			}
			if !yield(row) {
				return
			}
		}
	}
}

func jsonFields(body []byte) iter.Seq[[]field] {
	return func(yield func([]field) bool) {
		var row []field
		object := map[string]json.RawMessage{}
		for line := range bytes.Lines(body) {
			if clear(object); json.Unmarshal(line, &object) != nil {
				continue
			}
			row = row[:0]
			for name, value := range object {
				if text := unquoted(value); len(text) > 0 && string(value) != "null" {
					row = append(row, field{name, text})
				}
			}
			if !yield(row) {
				return
			}
		}
	}
}

// timeLayouts has what a node takes, and what a spreadsheet makes of it. Each also takes a fraction after the seconds.
var timeLayouts = []string{
	"2006-01-02 15:04:05Z07:00", "2006-01-02 15:04:05", "2006-01-02", "2006-01-02 15:04:05Z0700", "2006-01-02 15:04:05Z07",
	"2006-01-02 15:04", "2006/1/2 15:04:05", "2006/1/2", "1/2/2006 15:04:05", "1/2/2006 15:04", "1/2/2006",
}

// appendPlain appends one spelling for all that may mean the same value in a column of that type.
func appendPlain(dst []byte, kind string, value []byte) []byte {
	text := strings.ToLower(string(bytes.TrimSpace(value)))
	switch {
	case text == "":
	case kind == "boolean":
		return strconv.AppendBool(dst, strings.Contains("ty1", text[:1]))
	case kind == "uuid":
		text = strings.ReplaceAll(text, "-", "")
	case text[0] == '{' || text[0] == '[':
		var nested any
		decoder := json.NewDecoder(bytes.NewReader(value))
		if decoder.UseNumber(); decoder.Decode(&nested) == nil && !decoder.More() {
			sorted, _ := json.Marshal(nested) // What was decoded can be encoded.
			return append(dst, sorted...)
		}
	case strings.Contains("+-.0123456789", text[:1]):
		if f, err := strconv.ParseFloat(text, 64); err == nil {
			return appendNumber(dst, kind, text, f)
		}
		if t, ok := parseAnyTime(text); ok {
			return strconv.AppendInt(append(dst, 0), t.UnixMicro(), 10)
		}
	}
	return append(dst, text...)
}

// appendNumber keeps the 15 digits that a spreadsheet does, but all those of a long id.
func appendNumber(dst []byte, kind, text string, f float64) []byte {
	const digits = 15
	switch {
	case kind == "float":
		return strconv.AppendFloat(dst, float64(float32(f)), 'e', -1, 32)
	case kind != "double" && math.Abs(f) >= 1e15:
		return append(dst, strings.TrimSuffix(text, ".0")...)
	}
	return strconv.AppendFloat(dst, f, 'e', digits-1, 64)
}

func parseAnyTime(text string) (time.Time, bool) {
	if len(text) < len("1/2/2006") || text[4] != '-' && !strings.Contains(text[:5], "/") {
		return time.Time{}, false
	}
	text = strings.Replace(strings.ToUpper(text), "T", " ", 1)
	for _, layout := range timeLayouts {
		if t, err := time.Parse(layout, text); err == nil {
			return t, true
		}
	}
	return time.Time{}, false
}

// unquoted returns the text of a JSON string, and any other value as it is.
func unquoted(value []byte) []byte {
	var text string
	if bytes.Contains(value, []byte(`\`)) && json.Unmarshal(value, &text) == nil {
		return []byte(text)
	}
	return bytes.Trim(value, `"`)
}
