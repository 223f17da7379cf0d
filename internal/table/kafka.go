package table

import (
	"slices"
	"strings"
)

// A row or a reject that was a Kafka record keeps the rest of that record in the Kafka columns. They are in no table's
// schema. A stored file has them after the table's own columns if any of its rows came from Kafka, and otherwise not at all.
// So they are compacted, deleted and erased with their rows, by the code for any column.

// FormatKafkaColumns is the format from which writes may have the Kafka columns.
const FormatKafkaColumns = FormatHistories

// The positions in KafkaSchema.
const (
	KafkaKey = iota
	KafkaHeaders
	KafkaTimestamp
	KafkaPartition
	// The others are kept for consumers, and no read shows them. See journal/r5-kafka-offsets.md.

	// KafkaShift is the record's position in its batch, less the row's position among its write's rows, or the reject's
	// among its rejects. It is null for 0, which it is until the batch has a reject or a record of several lines.
	KafkaShift
	// KafkaFrame is the bytes that a schema registry's serializer put before the value: the schema's id, and which Protobuf message it is.
	// Package framed follows them with the ids of the columns that took the record's fields.
	KafkaFrame
	// KafkaRawTimestamp is the number that was sent as the timestamp, if that is no time which KafkaTimestamp can hold.
	KafkaRawTimestamp
	// KafkaNanoseconds is the digits that the row's Avro or Protobuf times have lost in columns of microseconds, unless they are all 0.
	// For each such time in turn it has two varints: its field's id, and a number from 0 to 999. Other notes have the same form: see rows.Notes.
	KafkaNanoseconds
)

// firstKafkaField is in the range that Iceberg reserves, where engines pass over a column that they don't know.
const firstKafkaField FieldID = 2_147_483_460

// KafkaSchema is the Kafka columns. Headers are a list, because they have an order and may repeat a key.
var KafkaSchema = func() Schema {
	text, binary, long := Type{Primitive: String}, Type{Primitive: Binary}, Type{Primitive: Long}
	header := StructOf(Column{Name: "key", Type: text, Required: true}, Column{Name: "value", Type: binary})
	next := firstKafkaField - 1
	return Schema{
		KafkaKey:          {Name: "_turntable_key", Type: binary},
		KafkaHeaders:      {Name: "_turntable_headers", Type: ListOf(header)},
		KafkaTimestamp:    {Name: "_turntable_timestamp", Type: Type{Primitive: Timestamptz}},
		KafkaPartition:    {Name: "_turntable_partition", Type: Type{Primitive: Int}},
		KafkaShift:        {Name: "_turntable_shift", Type: long},
		KafkaFrame:        {Name: "_turntable_frame", Type: binary},
		KafkaRawTimestamp: {Name: "_turntable_raw_timestamp", Type: long},
		KafkaNanoseconds:  {Name: "_turntable_nanoseconds", Type: binary},
	}.mapIDs(func(FieldID) FieldID { next++; return next })
}()

// ShownKafkaSchema is those of them that a read may name.
var ShownKafkaSchema = slices.Clip(KafkaSchema[:KafkaShift])

// MaxKafkaFields is how many ids are set aside for the Kafka columns and their fields.
const MaxKafkaFields = 16

// IsKafka reports whether id is that of a Kafka column, or of a field in one.
func (id FieldID) IsKafka() bool { return id >= firstKafkaField && id < firstKafkaField+MaxKafkaFields }

// WithKafka returns s followed by the Kafka columns.
func (s Schema) WithKafka() Schema { return slices.Concat(s, KafkaSchema) }

// MayNameKafka is false only if none of a read's columns or conditions names a Kafka column.
func MayNameKafka(lists ...[]string) bool {
	names := func(text string) bool {
		return slices.ContainsFunc(ShownKafkaSchema, func(c Column) bool { return strings.Contains(text, c.Name) })
	}
	return slices.ContainsFunc(lists, func(list []string) bool { return slices.ContainsFunc(list, names) })
}

// HasKafka reports whether f has the Kafka columns, which are its last.
func (f *DataFile) HasKafka() bool {
	return len(f.Columns) > 0 && f.Columns[len(f.Columns)-1].Field.IsKafka()
}

// Partition is the Kafka partition of a write that has the Kafka columns. It is zero for any other write, unless that has a PartitionBeside.
//
// The values 1 to 16 are the partitions 0 to 15, and 17 to 32 are those of PartitionBeside. From 33 on come the partitions from 16 on.
type Partition uint32

// lastBeside is the highest value of PartitionBeside. LastPartition is the highest of all.
const lastBeside, LastPartition Partition = 2 * Partitions, Partitions + MaxPartitions

// PartitionBeside returns what puts a write without the Kafka columns into the partition of a producer's writes, whatever its own name is.
func PartitionBeside(producer string) Partition {
	return Partition(Partitions + 1 + partitionOfProducer(producer))
}

func partitionOfProducer(producer string) uint32 { return Checksum([]byte(producer)) % Partitions }

// FromKafka reports whether p's write has the Kafka columns.
func (p Partition) FromKafka() bool { return p != 0 && p <= Partitions || p > lastBeside }

// PartitionNumbered returns the one to which Kafka's clients give this number.
func PartitionNumbered(n int32) Partition {
	if n >= Partitions {
		n += Partitions
	}
	return Partition(n + 1)
}

// Number is the inverse of PartitionNumbered.
func (p Partition) Number() int32 {
	if p > lastBeside {
		p -= Partitions
	}
	return int32(p) - 1
}
