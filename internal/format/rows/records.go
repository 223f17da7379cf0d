package rows

import (
	"bytes"
	"encoding/json"
	"iter"
	"slices"

	"github.com/turntable-db/turntable/internal/table"
)

// Records makes the file of one write from Kafka's records. It reads those in JSON, and the caller gives any other to the Builder.
type Records struct {
	*Builder
	// SplitLines lets a record have an object on each line, unless the table KeepsValues.
	SplitLines bool
	// RejectsTombstones makes a reject of a keyed table's tombstone whose key names no row. Otherwise that fails the write.
	RejectsTombstones bool
	// RejectsMiskeyed makes a reject of a record that is Miskeyed.
	RejectsMiskeyed bool

	schema     table.Schema
	probe      *Records // see HoldToKey
	parser     parser
	extraLines int64
	source     kafkaSource
	repeated   int64 // the size of the keys and headers that further lines have had
}

// maxRepeated bounds Records.repeated. A long key over many short lines could otherwise stand for terabytes.
const maxRepeated = 64 << 20

var errRepeated = table.Invalidf("each line of a record gets its key and headers, and a batch may repeat %d MiB of those: send the lines as records", maxRepeated>>20)

// NewRecords is NewBuilder.
func NewRecords(s table.Schema, options ...Option) *Records {
	p := newParser(s, "record", options)
	p.exact = true
	return &Records{Builder: p.out, schema: s, parser: p}
}

// KeepKafka gives the rows and rejects the Kafka columns. It comes before the first record, and Begin before each.
func (r *Records) KeepKafka(partition table.Partition) {
	r.source = kafkaSource{partition: partition, position: -1}
	r.keepKafka(&r.source)
}

// Begin says which record the next value is from. r keeps its slices until the next call.
func (r *Records) Begin(record *KafkaRecord) {
	s := &r.source
	s.KafkaRecord, s.frame, s.nanoseconds, s.hasNanoseconds = *record, nil, s.nanoseconds[:0], false
	s.position, s.rescuedFields, s.placeLength, s.unfit = s.position+1, 0, 0, ""
	r.noteHeaderKeys(record.Headers)
	r.freeOfKey()
}

// freeOfKey ends HoldToKey.
func (r *Records) freeOfKey() {
	if r.keyed != nil {
		r.keyed.held.named = r.keyed.held.named[:0]
	}
}

// Key returns that of the record which has begun.
func (r *Records) Key() []byte { return r.source.Key }

// HasHeader is about that record too.
func (r *Records) HasHeader(key string) bool {
	return slices.ContainsFunc(r.source.Headers, func(h Header) bool { return string(h.Key) == key })
}

// SetFrame gives that record its table.KafkaFrame.
func (r *Records) SetFrame(frame []byte) { r.source.frame = frame }

// JSON takes a record that is one object. If it has one on each line, each line is a row or a reject by itself.
func (r *Records) JSON(record []byte) error {
	if !r.SplitLines || r.KeepsValues() || !hasLines(record) {
		return r.parser.row(record)
	}
	repeated := r.repeated + r.source.size()*int64(bytes.Count(record, []byte("\n")))
	if repeated > maxRepeated {
		return r.Reject(record, errRepeated)
	}
	r.repeated = repeated
	r.extraLines--
	before := r.rows
	for line := range bytes.Lines(record) {
		if len(bytes.TrimSpace(line)) == 0 {
			continue
		}
		r.extraLines++
		if err := r.parser.row(TrimLineEnd(line)); err != nil {
			return err
		} else if r.rows > before { // One key can name only one of the rows.
			r.freeOfKey()
		}
	}
	return nil
}

// hasLines reports whether the first line is a whole object, and more follow that each look like one.
// So no part of an indented object is ever taken for a row.
func hasLines(record []byte) bool {
	first, rest, more := bytes.Cut(bytes.TrimSpace(TrimByteOrderMark(record)), []byte("\n"))
	for line := range bytes.Lines(rest) {
		if line = bytes.TrimSpace(line); len(line) > 0 && (line[0] != '{' || line[len(line)-1] != '}') {
			return false
		}
	}
	return more && first[0] == '{' && json.Valid(first)
}

// FramedJSON takes a record that is one object after a frame of so many bytes. Its reject keeps the frame.
func (r *Records) FramedJSON(record []byte, frame int) error {
	return r.parser.rowIn(record, record[frame:])
}

// JSONOf takes the one object that stands for a record. Its reject keeps the record.
func (r *Records) JSONOf(record, object []byte) error { return r.parser.rowIn(record, object) }

// AddsRow says that the record which has begun makes one row more.
func (r *Records) AddsRow() { r.extraLines++ }

// Object makes a row of one object. It leaves a bad one to the caller.
func (r *Records) Object(object []byte) error { return r.parser.object(object) }

// File is that of the Builder.
func (r *Records) File() (File, error) {
	r.releaseProbe()
	f, err := r.Builder.File()
	f.ExtraLines, f.Partition = r.extraLines, r.source.partition
	return f, err
}

// FromRecords makes the file of one write from records that are each one JSON object.
func FromRecords(s table.Schema, records iter.Seq[[]byte], options ...Option) (File, error) {
	r := NewRecords(s, options...)
	for record := range records {
		if err := r.JSON(record); err != nil {
			return File{}, err
		}
	}
	return r.File()
}
