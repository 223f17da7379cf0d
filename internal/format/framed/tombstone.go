package framed

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"unicode"

	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/table"
)

// A tombstone says which row to remove only by its Kafka key. That is an object of the table's key columns, or else a plain key:
// the value of a key that has one column, as one of the usual serializers spells it. docs/reference/kafka.md lists those.

// The sizes of what Java's serializers make of numbers, and of a bare UUID.
const intBytes, longBytes, uuidBytes = 4, 8, 16

// ErrTombstone is a table.ErrInvalid that refuses a batch. A tombstone that became a reject would leave its row in the table unnoticed.
var ErrTombstone = table.Invalidf("a tombstone's key must say which row to remove: send a JSON object of the table's key columns")

var errOnlyObjects = table.Invalidf("with acks=0, a batch that has a tombstone whose key can't be trusted takes only keys that are objects")

// tombstone removes the key of a record that has no value.
func (all Schemas) tombstone(t *tape, out *rows.Records) error {
	key := out.Key()
	if key == nil { // It names no row, so none is left behind.
		return out.Reject(nil, table.Invalidf("the record has neither a key nor a value"))
	}
	out.Remove(table.LacksNewestBy)
	err := all.readKey(t, out, key)
	switch {
	case err == nil, rows.IsOverLimit(err), errors.Is(err, table.ErrTooManyKeys), errors.Is(err, table.ErrOutsideWhere):
		return err
	case out.RejectsTombstones:
		return out.Reject(nil, err)
	}
	return fmt.Errorf("%w. For the key %.60q, %w", ErrTombstone, key, err)
}

// readKey makes a row of a key.
func (all Schemas) readKey(t *tape, out *rows.Records, key []byte) error {
	id, framed := ID(key)
	if !framed {
		return readUnframedKey(out, key)
	}
	r, body, err := all.open(id, key[frameSize:])
	if err == nil && r.decode == nil && json.Valid(body) {
		return readUnframedKey(out, body)
	} else if err == nil && r.decode != nil {
		if t.reset(); r.decode(t, body) == nil {
			if value := &t.values[0]; value.kind == object && !value.isTag {
				if len(key) == longBytes { // It may be a plain number that only happens to fit a schema.
					out.PlainKeys = append(out.PlainKeys, key)
				}
				return t.row(out.Builder, r, body)
			}
			return plainKey(out, func(s rows.Slot) error { return t.store(out.Builder, s, 0) })
		}
	}
	// A small number in eight bytes begins as a frame does.
	if plain := plainKey(out, func(s rows.Slot) error { return storePlainKey(s, key) }); plain == nil || err == nil {
		return plain
	}
	return err
}

func readUnframedKey(out *rows.Records, key []byte) error {
	if text := bytes.TrimSpace(rows.TrimByteOrderMark(key)); bytes.HasPrefix(text, []byte("{")) && json.Valid(text) {
		return out.Object(key)
	}
	return plainKey(out, func(s rows.Slot) error { return storePlainKey(s, key) })
}

// plainKey makes a row whose one key column has the value that store gives it.
func plainKey(out *rows.Records, store func(rows.Slot) error) error {
	columns, _ := out.Names()
	if out.RejectsTombstones {
		return errOnlyObjects
	} else if slices.ContainsFunc(columns, func(c table.Column) bool { return c.KeyPart > 1 }) {
		return table.Invalidf("one value is too few, since the table's key has several columns")
	}
	if err := store(out.Slot(slices.IndexFunc(columns, func(c table.Column) bool { return c.KeyPart == 1 }))); err != nil {
		return err
	}
	out.PlainKeys = append(out.PlainKeys, out.Key())
	return out.EndRow()
}

func storePlainKey(s rows.Slot, key []byte) error {
	kind := s.Type().Primitive
	isWhole, isText := kind == table.Int || kind == table.Long, !bytes.ContainsFunc(key, isNoText)
	switch {
	case kind == table.Binary, kind == table.UUID && len(key) == uuidBytes:
		return s.Bytes(key)
	case isText && bytes.HasPrefix(key, []byte(`"`)) && json.Valid(key):
		var text string
		_ = json.Unmarshal(key, &text) // It is a valid string.
		return s.Text([]byte(text))
	case isText && (!isWhole || len(key) != intBytes && len(key) != longBytes):
		return s.Text(key)
	case isText && s.Text(key) == nil: // The bytes of a large number can be other text, and are read below.
		return nil
	case isWhole && len(key) == intBytes:
		return s.Int(int64(int32(binary.BigEndian.Uint32(key))))
	case isWhole && len(key) == longBytes:
		return s.Int(int64(binary.BigEndian.Uint64(key)))
	}
	return table.Invalidf("column %q (%s) needs text", s.Name(), s.Type())
}

func isNoText(r rune) bool { return r == unicode.ReplacementChar || unicode.IsControl(r) }
