package rows

import (
	"encoding/binary"

	"github.com/turntable-db/turntable/internal/table"
)

// A write's rows are stored as a compact batch. Only Turntable reads packs, so it need not be
// Parquet, whose footer and page headers cost more than twenty rows do. Numbers are varints.
//
//	file    = compactFormat block...
//	block   = rows columns column...
//	column  = fieldID type encoding dataSize length body
//	body    = [a bit for each row, set for a null] values
//
// A block is the most that must be in memory at once. It leaves out the columns in which it has
// no value. dataSize is the total length of a column's strings, or what is in its nested values, so the header tells how much memory
// the rows will take, and a reader can pass over a column whose type and encoding it does not know.
// The rows' blocks are followed by those of the write's rejects, which have other field ids.
// See integers.go and strings.go for the values. There is no checksum: the version record has one.
const compactFormat = 1

// The encodings of a column's values.
const (
	asIntegers   = iota // floats as their bits, and decimals unscaled, if all fit in 64 bits
	asScaled            // doubles as a number of decimal places, and then as integers
	asStrings           // any type that has bytes
	asDictionary        // a count, that many strings, and then their positions as integers
	asEntries           // a nested type: see nested_compact.go

	hasNulls   = 0x40 // the body starts with a bitmap
	compressed = 0x80 // the body is its own length and a zstd frame
)

const (
	// blockSize is the Batch.size at which a block ends, with the row that reaches it.
	blockSize = 1 << 20
	// maxBlockValues and maxBlockData bound what a few hostile bytes can make a reader allocate.
	maxBlockValues  = blockSize/valueSize + maxBlockColumns + 1
	maxBlockColumns = table.MaxColumns + table.MaxKafkaFields + table.MaxChangeFields
	maxBlockData    = 256 << 20
)

// block is a block's header, with the bodies of its columns still encoded.
type block struct {
	rows    int
	columns []storedColumn
}

type storedColumn struct {
	id       table.FieldID
	typ      table.Type
	encoding byte
	dataSize int
	body     []byte
}

func typeCode(t table.Type) uint64 {
	return uint64(t.Primitive) | uint64(t.Precision)<<8 | uint64(t.Scale)<<16
}

func typeOfCode(code int) table.Type {
	return table.Type{Primitive: table.Primitive(code & 0xff), Precision: code >> 8 & 0xff, Scale: code >> 16}
}

// read takes the next block from in.
func (b *block) read(in *input) error { return b.readUpTo(in, maxBlockValues) }

func (b *block) readUpTo(in *input, values int) error {
	b.rows, b.columns = in.count(values), b.columns[:0]
	data := 0
	for range in.count(min(maxBlockColumns, values/max(b.rows, 1))) {
		c := storedColumn{
			id: table.FieldID(in.count(VersionFieldID - 1)), typ: typeOfCode(in.count(1<<24 - 1)),
			encoding: in.byte(), dataSize: in.count(maxBlockData - data),
		}
		c.body = in.take(in.count(len(in.rest)))
		b.columns, data = append(b.columns, c), data+c.dataSize
	}
	if in.failed || b.rows == 0 {
		return malformed("a block's header is cut short or out of bounds")
	}
	return nil
}

// size is the Batch.size of the block's rows.
func (b *block) size() (n int64) {
	for i := range b.columns {
		n += int64(b.rows*valueSize + b.columns[i].dataSize)
	}
	return n
}

// input reads bytes that may be damaged. After a failure it gives only zeros, so that its
// caller need not check each step.
type input struct {
	rest   []byte
	failed bool
}

func (in *input) fail() { in.rest, in.failed = nil, true }

func (in *input) take(n int) []byte {
	if n > len(in.rest) {
		in.fail()
		return nil
	}
	b := in.rest[:n]
	in.rest = in.rest[n:]
	return b
}

func (in *input) byte() byte {
	if b := in.take(1); len(b) == 1 {
		return b[0]
	}
	return 0
}

// count reads a number from 0 to most.
func (in *input) count(most int) int {
	u, n := binary.Uvarint(in.rest)
	if n <= 0 || u > uint64(most) {
		in.fail()
		return 0
	}
	in.rest = in.rest[n:]
	return int(u)
}

func (in *input) signed() int64 {
	i, n := binary.Varint(in.rest)
	if n <= 0 {
		in.fail()
		return 0
	}
	in.rest = in.rest[n:]
	return i
}
