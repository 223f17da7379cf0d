package rows

import (
	"bytes"
	"encoding/binary"
	"time"
	"unicode/utf8"

	"github.com/turntable-db/turntable/internal/table"
)

// KafkaRecord is a record as it was sent. A nil slice is a null.
type KafkaRecord struct {
	Key, Value []byte
	Headers    []Header
	Timestamp  int64 // in milliseconds since 1970
}

// Header is one of a KafkaRecord's.
type Header struct{ Key, Value []byte }

// noTimestamp is Kafka's number for a record without one.
const noTimestamp = -1

// size is about what the record adds to the Batch.size of each of its rows, beyond what any record does.
func (r *KafkaRecord) size() int64 {
	n := len(r.Key) + len(r.Headers)*table.KafkaSchema[table.KafkaHeaders].Type.Width()*valueSize
	for _, h := range r.Headers {
		n += len(h.Key) + len(h.Value)
	}
	return int64(n)
}

// kafkaSource is the record that a Builder is making a row or a reject of.
type kafkaSource struct {
	KafkaRecord
	partition table.Partition
	position  int64 // in its batch
	frame     []byte
	unfit     string // the row's table.ErrorColumn
	// nanoseconds is the row's table.KafkaNanoseconds, which is needed only if hasNanoseconds is set.
	nanoseconds    []byte
	hasNanoseconds bool
	// These are for kafka_notes.go. placeLength is how much of the next rescued name is the place of its struct.
	trustsNotes   bool
	rescuedFields uint64
	placeLength   int
}

// keepKafka gives b, which has no rows yet, the Kafka columns. EndRow fills them from source.
func (b *Builder) keepKafka(source *kafkaSource) {
	b.kafka, b.withKafka = source, append(append(b.withKafka[:0], b.batch.Schema...), table.KafkaSchema...)
	b.batch.reset(b.withKafka)
}

// addKafka gives the row that is being made those of its Kafka columns that are not null.
func (b *Builder) addKafka() {
	r, columns := b.kafka, b.batch.Columns[len(b.batch.Columns)-len(table.KafkaSchema):]
	if r.Key != nil {
		columns[table.KafkaKey].addBytes(r.Key)
	}
	columns[table.KafkaHeaders].addHeaders(r.Headers)
	const microsPerMilli = 1000
	micros := r.Timestamp * microsPerMilli
	if isTime := r.Timestamp != noTimestamp && micros/microsPerMilli == r.Timestamp; !isTime || !columns[table.KafkaTimestamp].acceptInt(micros) {
		columns[table.KafkaRawTimestamp].addInt(r.Timestamp)
	}
	columns[table.KafkaPartition].addInt(int64(r.partition.Number()))
	if shift := r.position - b.rows; shift != 0 {
		columns[table.KafkaShift].addInt(shift)
	}
	if r.frame != nil {
		columns[table.KafkaFrame].addBytes(r.frame)
	}
	if r.hasNanoseconds {
		columns[table.KafkaNanoseconds].addBytes(r.nanoseconds)
	}
}

// Time gives a timestamp its whole microseconds, as text does. Only the Kafka columns keep the rest.
func (s Slot) Time(t time.Time) error {
	if r, rest := s.b.kafka, t.Nanosecond()%1000; r != nil {
		r.nanoseconds = binary.AppendUvarint(binary.AppendUvarint(r.nanoseconds, uint64(s.column.ID)), uint64(rest))
		r.hasNanoseconds = r.hasNanoseconds || rest != 0
	}
	return s.Int(t.UnixMicro())
}

// addHeaders mends a key that is not UTF-8, as Kafka's Java consumer does.
func (v *Vector) addHeaders(headers []Header) {
	element := &v.inner.Columns[0]
	keys, values := &element.inner.Columns[0], &element.inner.Columns[1]
	for _, h := range headers {
		if !utf8.Valid(h.Key) {
			h.Key = bytes.ToValidUTF8(h.Key, []byte("\uFFFD"))
		}
		if keys.addBytes(h.Key); h.Value == nil {
			values.addNull()
		} else {
			values.addBytes(h.Value)
		}
		element.inner.Rows++
		element.addNested()
	}
	v.inner.Rows += len(headers)
	v.addNested()
}
