package framed

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/table"
)

// A tombstone says which row to remove only by its Kafka key, and a key has no type: the bytes "1234" are that number as text,
// and 825373492 from Java's IntegerSerializer. So a topic has one Spelling, and no key is ever read in another.

// Spelling is how a topic's Kafka keys name the rows of its keyed table. The values are stored.
type Spelling string

// The spellings. All but objects and framed records are plain: the value of a key that has one column.
const (
	// Unstated is Object, but for a frame that has the size of a long: a number from 16,777,216 on can look just like that.
	Unstated Spelling = ""
	// Object is a JSON object of the key's columns, or a record of them in a registry's frame.
	Object Spelling = "object"
	// Text is as in CSV.
	Text Spelling = "text"
	// JSON is a string in its quotes, a number or a boolean.
	JSON Spelling = "json"
	// Binary is a big-endian number, a UUID's 16 bytes, or a binary column's value.
	Binary Spelling = "binary"
	// Framed is any value in a registry's frame.
	Framed Spelling = "framed"
	// None says that the keys name no rows.
	None Spelling = "none"
)

// Spellings has those that an admin can state.
var Spellings = []Spelling{Object, Text, JSON, Binary, Framed, None}

// The sizes of what Java's serializers make of numbers.
const intBytes, longBytes = 4, 8

// usualIDs is above the ids that registries give out, and below nearly all that random bytes would seem to have.
const usualIDs = 1 << 20

// ErrTombstone is a table.ErrInvalid that refuses a batch. A tombstone that became a reject would leave its row in the table unnoticed.
var ErrTombstone = table.Invalidf("a tombstone's key must say which row to remove")

var (
	errNoObject = table.Invalidf("the topic's keys must be objects of the table's key columns, " +
		"unless an admin has said otherwise with turntable topic set --keys")
	errMayBeLong = table.Invalidf("these 8 bytes may be a number or a registry's frame: an admin must say which, with turntable topic set --keys")
	errNoFrame   = table.Invalidf("the topic's keys must be in a registry's frame")
	errNoScalar  = table.Invalidf("the topic's keys must be JSON strings, numbers or booleans")
	errNoRows    = table.Invalidf("the topic's keys are not the table's, as an admin has said or a record has shown. If they are, say so with turntable topic set --keys")
	errTooFew    = table.Invalidf("one value is too few, since the table's key has several columns")
)

// NeedsSchema reports whether the registry should be asked about a record's key. Binary keys can look like frames, and each
// schema that is missing holds a batch up. So while nobody has said that keys have frames, it is not asked about unlikely ones.
func (s Spelling) NeedsSchema(key []byte, isTombstone bool) bool {
	if s != Unstated {
		return s == Object || s == Framed
	}
	id, _ := ID(key)
	isLikely := 0 < id && id < usualIDs
	return len(key) != longBytes && (isTombstone || isLikely)
}

// tombstone removes the key of a record that has no value.
func (all Schemas) tombstone(t *tape, out *rows.Records, s Spelling) error {
	key := out.Key()
	if key == nil { // It names no row, so none is left behind.
		return out.Reject(nil, table.Invalidf("the record has neither a key nor a value"))
	}
	err := errMayBeLong
	if _, hasFrame := ID(key); !hasFrame || s != Unstated || len(key) != longBytes {
		err = all.removeKey(t, out, s, key)
	}
	switch {
	case err == nil, rows.IsOverLimit(err), errors.Is(err, table.ErrTooManyKeys), errors.Is(err, table.ErrOutsideWhere):
		return err
	case out.RejectsTombstones:
		return out.Reject(nil, err)
	}
	return fmt.Errorf("%w. For the key %.60q, %w", ErrTombstone, key, err)
}

// holdToKey tells out which row the key of a record with a value names, if it names any. Some producers send an empty key for none.
func (all Schemas) holdToKey(t *tape, out *rows.Records, s Spelling) {
	key := out.Key()
	if len(key) == 0 || s == None {
		return
	} else if _, hasFrame := ID(key); s == Unstated && !hasFrame && !isObject(key) { // This spares most producers all cost.
		return
	}
	out.HoldToKey(func(probe *rows.Records) error { return all.removeKey(t, probe, s, key) })
}

// removeKey makes the removal of the row that a key names.
func (all Schemas) removeKey(t *tape, out *rows.Records, s Spelling, key []byte) error {
	out.Remove(table.LacksNewestBy)
	id, hasFrame := ID(key)
	switch {
	case s == None:
		return errNoRows
	case s == Text:
		return plainKey(out, func(slot rows.Slot) error { return slot.Text(key) })
	case s == JSON:
		return plainKey(out, func(slot rows.Slot) error { return storeScalar(slot, key) })
	case s == Binary:
		return plainKey(out, func(slot rows.Slot) error { return storeBinary(slot, key) })
	case s != Unstated && !slices.Contains(Spellings, s):
		return table.Invalidf("this release does not know keys that are spelled as %q", s)
	case hasFrame:
		return all.framedKey(t, out, id, key[frameSize:], s == Framed)
	case s == Framed:
		return errNoFrame
	case isObject(key):
		return out.Object(key)
	}
	return errNoObject
}

func (all Schemas) framedKey(t *tape, out *rows.Records, id uint32, body []byte, mayBePlain bool) error {
	r, body, err := all.open(id, body)
	if err != nil {
		return err
	}
	store := func(slot rows.Slot) error { return storeScalar(slot, body) }
	if r.decode == nil && isObject(body) {
		return out.Object(body)
	} else if r.decode != nil {
		t.reset()
		if err := r.decode(t, body); err != nil {
			return table.Invalidf("%v", err)
		} else if value := &t.values[0]; value.kind == object && !value.isTag {
			return t.decodedRow(out.Builder)
		}
		store = func(slot rows.Slot) error { return t.store(out.Builder, slot, 0) }
	}
	if !mayBePlain {
		return errNoObject
	}
	return plainKey(out, store)
}

func isObject(key []byte) bool {
	return bytes.HasPrefix(bytes.TrimSpace(rows.TrimByteOrderMark(key)), []byte("{"))
}

// plainKey makes a row whose one key column has the value that store gives it.
func plainKey(out *rows.Records, store func(rows.Slot) error) error {
	columns, _ := out.Names()
	if slices.ContainsFunc(columns, func(c table.Column) bool { return c.KeyPart > 1 }) {
		return errTooFew
	} else if err := store(out.Slot(slices.IndexFunc(columns, func(c table.Column) bool { return c.KeyPart == 1 }))); err != nil {
		return err
	}
	return out.EndRow()
}

func storeScalar(s rows.Slot, key []byte) error {
	var text string
	if key = bytes.TrimSpace(key); !json.Valid(key) || strings.ContainsRune("{[n", rune(key[0])) {
		return errNoScalar
	} else if key[0] != '"' {
		return s.Text(key)
	} else if !utf8.Valid(key) || json.Unmarshal(key, &text) != nil {
		return errNoScalar
	}
	return s.Text([]byte(text))
}

func storeBinary(s rows.Slot, key []byte) error {
	kind := s.Type().Primitive
	switch isWhole := kind == table.Int || kind == table.Long; {
	case kind == table.Binary, kind == table.UUID:
		return s.Bytes(key)
	case isWhole && len(key) == intBytes:
		return s.Int(int64(int32(binary.BigEndian.Uint32(key))))
	case isWhole && len(key) == longBytes:
		return s.Int(int64(binary.BigEndian.Uint64(key)))
	}
	return table.Invalidf("%d bytes are no value of column %q (%s)", len(key), s.Name(), s.Type())
}
