package rows

import (
	"bytes"
	"encoding/binary"
	"iter"
	"slices"
	"unicode/utf8"

	"github.com/turntable-db/turntable/internal/table"
)

// Notes are numbers that a row keeps in table.KafkaNanoseconds, so that its Kafka record can be made again. Each is kept under an id:
//
//	a timestamp's       its nanoseconds
//	BranchNotes         the branches of Avro's unions, in a form that package framed knows
//	TombstoneNote       0, if the record had no value
//	PositionNote        where Debezium's event is in its source's log, in a form that package framed knows
//	the rescue column's for each rescued field whose own name has a dot: its position there, and the length of that name
//	the headers'        if one of their keys is not UTF-8: all the keys, each after its length, in numbers of eight bytes

// BranchNotes is no column's id.
const BranchNotes table.FieldID = 0

// TombstoneNote is the id of a column that has no other notes.
var TombstoneNote = table.KafkaSchema[table.KafkaKey].ID

// PositionNote is another such id.
var PositionNote = table.KafkaSchema[table.KafkaTimestamp].ID

// TrustNotes says that every node reads all of them. It comes after KeepKafka.
func (r *Records) TrustNotes() { r.source.trustsNotes = true }

// TrustsNotes reports whether a row may depend on its notes. Older releases pass over all but the nanoseconds.
func (b *Builder) TrustsNotes() bool { return b.kafka != nil && b.kafka.trustsNotes }

// Note adds to those of the row that is being made, if that is from Kafka.
func (b *Builder) Note(id table.FieldID, numbers ...uint64) {
	if r := b.kafka; r != nil {
		for _, n := range numbers {
			r.nanoseconds, r.hasNanoseconds = binary.AppendUvarint(binary.AppendUvarint(r.nanoseconds, uint64(id)), n), true
		}
	}
}

// Notes yields those that a row has kept.
func Notes(stored []byte) iter.Seq2[table.FieldID, uint64] {
	return func(yield func(table.FieldID, uint64) bool) {
		for in := bytes.NewReader(stored); in.Len() > 0; {
			id, _ := binary.ReadUvarint(in)
			if n, err := binary.ReadUvarint(in); err != nil || !yield(table.FieldID(id), n) {
				return
			}
		}
	}
}

// noteRescued comes before each field that is rescued. Only a framed record is put together again.
func (b *Builder) noteRescued(name []byte) {
	r := b.kafka
	if r == nil || r.frame == nil {
		return
	}
	if own := name[min(r.placeLength, len(name)):]; bytes.IndexByte(own, '.') >= 0 {
		b.Note(b.options.intake.Rescue, r.rescuedFields, uint64(len(own)))
	}
	r.rescuedFields, r.placeLength = r.rescuedFields+1, 0
}

func (b *Builder) noteHeaderKeys(headers []Header) {
	if !slices.ContainsFunc(headers, func(h Header) bool { return !utf8.Valid(h.Key) }) {
		return
	}
	var keys []byte
	for _, h := range headers {
		keys = append(binary.AppendUvarint(keys, uint64(len(h.Key))), h.Key...)
	}
	for piece := range slices.Chunk(keys, 8) {
		var number [8]byte
		copy(number[:], piece)
		b.Note(table.KafkaSchema[table.KafkaHeaders].ID, binary.LittleEndian.Uint64(number[:]))
	}
}

// SentHeaderKeys returns the keys of a row's headers from its notes, or nil if table.KafkaHeaders has them unchanged.
func SentHeaderKeys(stored []byte, count int) (keys [][]byte) {
	var all []byte
	for id, n := range Notes(stored) {
		if id == table.KafkaSchema[table.KafkaHeaders].ID {
			all = binary.LittleEndian.AppendUint64(all, n)
		}
	}
	for range count {
		length, size := binary.Uvarint(all)
		if size <= 0 || length > uint64(len(all)-size) {
			return nil
		}
		keys, all = append(keys, all[size:][:length]), all[size:][length:]
	}
	return keys
}
