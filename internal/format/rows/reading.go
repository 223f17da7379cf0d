package rows

import (
	"encoding/binary"
	"hash/crc64"
	"slices"
	"strings"
	"sync"

	"github.com/turntable-db/turntable/internal/table"
)

var (
	readingTable = crc64.MakeTable(crc64.ECMA)
	spareHeaders = sync.Pool{New: func() any { return new(block) }}
)

// Reading returns a digest of how a write was read by the columns s, and never 0. It covers the columns in which the
// write has a value: their ids, names, types, units and places in the key. If one body gets the same Reading twice,
// its values mean the same both times, whatever has become of the table's other columns.
//
// Senders keep it in their receipts, so it must not change from one release to the next.
func (f *File) Reading(s table.Schema) (uint64, error) {
	used, b := make([]table.FieldID, 0, 32), spareHeaders.Get().(*block)
	defer func() {
		clear(b.columns[:cap(b.columns)]) // They point into f.
		spareHeaders.Put(b)
	}()
	for in, left := (input{rest: f.Bytes[min(1, len(f.Bytes)):]}), f.Rows; left > 0; left -= int64(b.rows) {
		if err := b.read(&in); err != nil {
			return 0, err
		}
		for i := range b.columns {
			used = append(used, b.columns[i].id)
		}
		slices.Sort(used)
		used = slices.Compact(used)
	}
	text := binary.AppendVarint(binary.AppendVarint(make([]byte, 0, 512), f.Rows), f.Rejects)
	for _, id := range used {
		// The node gives filled and hidden columns their values.
		if i := s.Field(id); i >= 0 && !table.IsFilledName(s[i].Name) {
			text = appendMeaning(text, &s[i])
		}
	}
	return readingOf(text), nil
}

// ReadingOfWhere is File.Reading for a delete. It covers the columns that its conditions may name.
func ReadingOfWhere(s table.Schema, where []string) uint64 {
	var text []byte
	for i := range s {
		if slices.ContainsFunc(where, func(condition string) bool { return strings.HasPrefix(condition, s[i].Name+".") }) {
			text = appendMeaning(text, &s[i])
		}
	}
	return readingOf(text)
}

func readingOf(text []byte) uint64 { return max(crc64.Checksum(text, readingTable), 1) }

func appendMeaning(text []byte, c *table.Column) []byte {
	var newestBy byte
	if c.NewestBy {
		newestBy = 1
	}
	text = append(binary.AppendUvarint(text, uint64(c.ID)), byte(c.Unit), c.KeyPart, newestBy)
	for _, word := range [...]string{c.Name, c.Type.String()} {
		text = append(binary.AppendUvarint(text, uint64(len(word))), word...)
	}
	return text
}
