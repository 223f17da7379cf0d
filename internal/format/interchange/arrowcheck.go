package interchange

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"

	flatbuffers "github.com/google/flatbuffers/go"

	"github.com/turntable-db/turntable/internal/table"
)

// The Arrow library trusts the counts in a stream's metadata: one changed byte makes it
// ask for hundreds of gigabytes, or recurse for ever, and Go can recover from neither. So
// the metadata is walked here first. A read out of bounds panics, which FromArrow recovers from.
//
// Any number of offsets may lead to the same bytes, and the library copies or decodes them for each. So
// what they lead to is added up, and must be in proportion to the stream.

// Slots and tags, from Arrow's Message.fbs and Schema.fbs.
const (
	messageKind, messageHeader, messageBodyLength   = 1, 2, 3
	messageMetadata                                 = 4
	schemaFields, schemaMetadata                    = 1, 2
	fieldName, fieldKind, fieldType, fieldChildren  = 0, 2, 3, 5
	fieldDictionary, fieldMetadata                  = 4, 6
	timestampZone                                   = 1
	dictionaryID, dictionaryData, dictionaryIsDelta = 0, 1, 2
	batchLength, batchBuffers, batchVariadicCounts  = 0, 2, 4

	schemaMessage, dictionaryMessage, batchMessage = 1, 2, 3
	timestampKind, binaryViewKind, utf8ViewKind    = 10, 23, 24
)

// flatKinds are null, int, float, binary, utf8, bool, decimal, date, timestamp, fixed-size
// binary, and the large and view forms of binary and utf8.
var flatKinds = []byte{1, 2, 3, 4, 5, 6, 7, 8, timestampKind, 15, 19, 20, binaryViewKind, utf8ViewKind}

// kindsWithChildren are list, struct, fixed-size list, map and large list.
var kindsWithChildren = []byte{12, 13, 16, 17, 21}

// maxSchemaText bounds all the names and metadata that a schema's offsets lead to.
const maxSchemaText = 4 << 20

// checkArrowStream returns no error if the library can be let loose on the stream, and
// then also how many rows its batches claim.
func checkArrowStream(stream []byte) (rows int64, err error) {
	check := arrowCheck{dictionaryViews: map[int64]int{}, metadataLeft: maxSchemaText + 2*len(stream)}
	err = check.stream(stream)
	return check.rows, err
}

// ArrowRows returns how many rows FromArrow would make of a body, or 0 if it would refuse
// the body without making any.
func ArrowRows(body []byte) int64 {
	defer func() { _ = recover() }() // FromArrow will say what is wrong
	if rows, err := checkArrowStream(body); err == nil && rows <= mostArrowRows(body) {
		return rows
	}
	return 0
}

// mostArrowRows asks a large write for one bit a row. A column of nulls takes none at all.
func mostArrowRows(body []byte) int64 { return max(64<<10, 8*int64(len(body))) }

func (c *arrowCheck) stream(stream []byte) error {
	for {
		metadata, _, rest, err := cutMessage(stream)
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		if err := c.message(flatTable{Bytes: metadata}.at(0)); err != nil {
			return err
		}
		stream = rest
	}
}

// arrowCheck remembers from the schema how many columns are views. The library reads that
// many buffer counts from each batch, without looking how many there are.
type arrowCheck struct {
	rows               int64
	views              int
	dictionaryViews    map[int64]int
	hasSchema          bool
	fields, schemaText int // at all depths
	metadataLeft       int // for the custom metadata of all messages
}

func (c *arrowCheck) message(message flatTable) error {
	metadata, body := message.metadataSize(messageMetadata), message.int64At(messageBodyLength)
	if c.metadataLeft -= metadata; metadata > maxSchemaText || c.metadataLeft < 0 {
		return errors.New("its custom metadata is too large")
	}
	switch header := message.child(messageHeader); message.byteAt(messageKind) {
	case schemaMessage:
		if c.hasSchema {
			return errors.New("it has a second schema")
		}
		c.hasSchema = true
		return c.schema(header)
	case dictionaryMessage:
		if header.byteAt(dictionaryIsDelta) != 0 {
			return errors.New("dictionary deltas are not supported")
		}
		return checkBatch(header.child(dictionaryData), c.dictionaryViews[header.int64At(dictionaryID)], body)
	case batchMessage:
		c.rows += min(max(header.int64At(batchLength), 0), math.MaxInt32)
		return checkBatch(header, c.views, body)
	}
	return errors.New("a message is of an unknown kind")
}

func (c *arrowCheck) schema(schema flatTable) error {
	start, count := schema.vector(schemaFields, 4)
	if count == 0 || count > table.MaxColumns {
		return fmt.Errorf("it has %d columns", count)
	}
	c.schemaText = schema.metadataSize(schemaMetadata)
	for i := range count {
		if err := c.field(schema.at(start+4*i), 0, &c.views); err != nil {
			return err
		}
	}
	return nil
}

// field adds to views those in a field at some depth. A map counts as two levels, and as a field more than in a table.
func (c *arrowCheck) field(field flatTable, depth int, views *int) error {
	name, size := field.vector(fieldName, 1)
	first, children := field.vector(fieldChildren, 4)
	kind := field.byteAt(fieldKind)
	if flat := children == 0 && slices.Contains(flatKinds, kind); !flat && !slices.Contains(kindsWithChildren, kind) {
		return fmt.Errorf("column %.64q has a type that no table column can have", field.Bytes[name:name+size])
	}
	if c.fields++; c.fields > 2*table.MaxColumns || depth > 2*table.MaxDepth {
		return errors.New("its columns nest too deeply, or have too many fields")
	}
	if field.table().Offset(slot(fieldDictionary)) != 0 {
		id := field.child(fieldDictionary).int64At(dictionaryID)
		views = new(int)
		defer func() { c.dictionaryViews[id] = max(c.dictionaryViews[id], *views) }()
	}
	switch kind {
	case timestampKind:
		_, zone := field.child(fieldType).vector(timestampZone, 1)
		c.schemaText += zone
	case binaryViewKind, utf8ViewKind:
		*views++
	}
	if c.schemaText += size + field.metadataSize(fieldMetadata); c.schemaText > maxSchemaText {
		return errors.New("its schema is too large")
	}
	for i := range children {
		if err := c.field(field.at(first+4*i), depth+1, views); err != nil {
			return err
		}
	}
	return nil
}

func checkBatch(batch flatTable, views int, body int64) error {
	first, buffers := batch.vector(batchBuffers, 16)
	for i, left := 0, uint64(body); i < buffers; i++ {
		length := binary.LittleEndian.Uint64(batch.Bytes[first+16*i+8:])
		if length > left {
			return errors.New("a batch's buffers are larger than its body")
		}
		left -= length
	}
	start, count := batch.vector(batchVariadicCounts, 8)
	if count < views {
		return errors.New("a batch lacks buffer counts")
	}
	for i := range count {
		if binary.LittleEndian.Uint64(batch.Bytes[start+8*i:]) > uint64(buffers) {
			return errors.New("a column has more buffers than its batch")
		}
	}
	return nil
}

type flatTable flatbuffers.Table

func (t flatTable) table() *flatbuffers.Table { return (*flatbuffers.Table)(&t) }

func slot(n int) flatbuffers.VOffsetT { return flatbuffers.VOffsetT(4 + 2*n) }

func (t flatTable) byteAt(n int) byte { return t.table().GetByteSlot(slot(n), 0) }

func (t flatTable) int64At(n int) int64 { return t.table().GetInt64Slot(slot(n), 0) }

// at follows the offset that is stored at position.
func (t flatTable) at(position int) flatTable {
	return flatTable{Bytes: t.Bytes, Pos: t.table().Indirect(flatbuffers.UOffsetT(position))}
}

func (t flatTable) child(n int) flatTable {
	offset := t.table().Offset(slot(n))
	if offset == 0 {
		panic("a part that must be there is missing")
	}
	return t.at(int(t.Pos) + int(offset))
}

// vector returns where a vector or string starts, and its length, which is sure to fit in the message.
func (t flatTable) vector(n, elementSize int) (start, count int) {
	offset := flatbuffers.UOffsetT(t.table().Offset(slot(n)))
	if offset == 0 {
		return 0, 0
	}
	start, count = int(t.table().Vector(offset)), t.table().VectorLen(offset)
	if start+count*elementSize > len(t.Bytes) {
		panic("a list is longer than its message")
	}
	return start, count
}

// metadataSize returns the memory that a list of keys and values would take.
func (t flatTable) metadataSize(n int) (size int) {
	start, count := t.vector(n, 4)
	for i := range count {
		_, key := t.at(start+4*i).vector(0, 1)
		_, value := t.at(start+4*i).vector(1, 1)
		size += 64 + key + value
	}
	return size
}
