// Package framed makes rows of the records that a schema registry's serializers send. Such a record
// is a zero byte, its schema's id in four more, and then Avro, Protobuf or JSON.
//
// Compile makes a Schema of the registry's text. Avro and Protobuf are decoded into the same values (value.go),
// which store.go gives to the columns. JSON goes to package rows as it is. encode.go makes a record of a row again, for consumers.
package framed

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"iter"
	"strings"

	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/table"
)

const (
	frameSize = 5
	// MaxSchemaBytes bounds the text of a schema together with all that it refers to.
	MaxSchemaBytes = 1 << 20
	// maxSchemaDepth bounds the nesting of its brackets. Avro takes up to five for each level of a record.
	maxSchemaDepth = 200
)

// ID returns the id of a record's schema, if the record has a frame.
func ID(record []byte) (id uint32, framed bool) {
	if len(record) < frameSize || record[0] != 0 {
		return 0, false
	}
	return binary.BigEndian.Uint32(record[1:]), true
}

// Reference is a schema that another refers to by Name.
type Reference struct{ Name, Text string }

// Schema is safe for concurrent use.
type Schema struct {
	// Size is about how many bytes of memory it takes.
	Size int64
	// open returns the type of a record without its frame, and the bytes of its value.
	open func(body []byte) (*recordType, []byte, error)
	// reopen does the same for a row's table.KafkaFrame, which has a binding in place of the value.
	reopen func(stored []byte) (*recordType, []byte, error)
}

// recordType is a whole Avro or JSON schema, or one message of a Protobuf schema.
type recordType struct {
	columns func() table.Schema
	names   func() fieldNames
	// JSON has a shape in place of these.
	decode func(*tape, []byte) error
	encode func(e *Encoder, dst []byte) ([]byte, error)
	shape  jsonShape
	// connect is what a JSON schema says of Debezium's values.
	connect *connectSchema
}

func (r *recordType) schema() *Schema {
	open := func(body []byte) (*recordType, []byte, error) { return r, body, nil }
	return &Schema{open: open, reopen: open}
}

// Unusable returns a schema whose records are all rejects.
func Unusable(why error) *Schema {
	open := func([]byte) (*recordType, []byte, error) { return nil, nil, why }
	return &Schema{Size: leastSize + int64(len(why.Error())), open: open, reopen: open}
}

// Unanswered stands for a schema that the registry could not be asked for. Its records become rejects.
func Unanswered(why error) *Schema {
	return Unusable(table.Invalidf("%v. A producer with acks=0 does not retry, so produce this record again", why))
}

// A compiled schema is taken to need leastSize, and so many bytes for each one of its text.
const leastSize, sizePerByte = 4 << 10, 24

// Compile takes the registry's name for a format, and references that each come after those which they refer to.
// If the schema can't be used, the rejects of its records say why.
func Compile(format, text string, references []Reference) (s *Schema) {
	const why = "the record's schema can't be used: %.300v"
	defer func() {
		if cause := recover(); cause != nil { // One schema must not end a node, whatever a library makes of it.
			s = Unusable(table.Invalidf(why, cause))
		}
	}()
	size, depth := len(text), bracketDepth(text)
	for _, r := range references {
		size, depth = size+len(r.Text), max(depth, bracketDepth(r.Text))
	}
	var err error
	switch {
	case size > MaxSchemaBytes || depth > maxSchemaDepth:
		err = fmt.Errorf("with its references it may have %d bytes, and brackets %d deep", MaxSchemaBytes, maxSchemaDepth)
	case format == "AVRO" || format == "":
		s, err = compileAvro(text, references)
	case format == "PROTOBUF":
		s, err = compileProtobuf(text, references)
	case format == "JSON":
		s = compileJSON(text, references)
	default:
		err = fmt.Errorf("it is in %q, and only Avro, Protobuf and JSON Schema are read", format)
	}
	if err != nil {
		return Unusable(table.Invalidf(why, err))
	}
	s.Size = leastSize + sizePerByte*int64(size)
	return s
}

// bracketDepth measures JSON and Protobuf's language alike. It passes over strings and comments.
func bracketDepth(text string) (deepest int) {
	for depth := 0; text != ""; {
		c := text[0]
		switch text = text[1:]; {
		case c == '{' || c == '[' || c == '<':
			depth++
			deepest = max(deepest, depth)
		case c == '}' || c == ']' || c == '>':
			depth = max(depth-1, 0)
		case c == '"' || c == '\'':
			end := 0
			for ; end < len(text) && text[end] != c; end++ {
				if text[end] == '\\' {
					end++
				}
			}
			text = text[min(end+1, len(text)):]
		case c == '/' && strings.HasPrefix(text, "/"):
			_, text, _ = strings.Cut(text, "\n")
		case c == '/' && strings.HasPrefix(text, "*"):
			_, text, _ = strings.Cut(text[1:], "*/")
		}
	}
	return deepest
}

// Schemas has those of one batch, by their ids. It is nil if there is no registry.
type Schemas map[uint32]*Schema

// MaxSchemas bounds them, and the kinds of message that one batch gives columns to.
const MaxSchemas = 256

var (
	errNoRegistry = table.Invalidf("the record has a schema registry's frame and is no JSON: start the nodes with --schema-registry")
	errTooMany    = table.Invalidf("the records of one batch may have %d schemas", MaxSchemas)
	plainJSON     = &recordType{columns: func() table.Schema { return nil }, names: func() fieldNames { return fieldNames{} }}
)

func (all Schemas) open(id uint32, body []byte) (*recordType, []byte, error) {
	switch s := all[id]; {
	case s != nil:
		return s.open(body)
	case all != nil:
		return nil, nil, errTooMany
	case json.Valid(body) && strings.HasPrefix(strings.TrimSpace(string(body[:min(len(body), 16)])), "{"):
		return plainJSON, body, nil
	}
	return nil, nil, errNoRegistry
}

// Columns returns those that the records' schemas call for, for each schema by itself. All are optional.
func (all Schemas) Columns(records iter.Seq[[]byte]) (each []table.Schema) {
	if all == nil {
		return nil
	}
	seen := map[*recordType]bool{nil: true}
	for record := range records {
		if id, framed := ID(record); framed && len(seen) <= MaxSchemas {
			if r, _, _ := all.open(id, record[frameSize:]); !seen[r] {
				seen[r], each = true, append(each, r.columns())
			}
		}
	}
	return each
}

// Read gives out a row or a reject for each record, whether it has a frame or not. It takes no tombstone of a keyed table.
func (all Schemas) Read(out *rows.Records, records iter.Seq[[]byte]) (rows.File, error) {
	return all.ReadWithKeys(out, records, None)
}

// ReadWithKeys is Read for a keyed table, whose rows the records' keys name in a spelling.
func (all Schemas) ReadWithKeys(out *rows.Records, records iter.Seq[[]byte], keys Spelling) (rows.File, error) {
	t, bindings := tape{batchLeft: maxBatchCost}, binder{known: map[*recordType]newBinding{}}
	for record := range records {
		var err error
		if out.Disown(nil); record != nil && out.IsKeyed() {
			all.holdToKey(&t, out, keys)
		}
		if record == nil && out.IsKeyed() {
			err = all.tombstone(&t, out, keys)
		} else if id, framed := ID(record); !framed {
			err = out.JSON(record)
		} else if r, body, bad := all.open(id, record[frameSize:]); bad != nil {
			err = out.Reject(record, bad)
		} else if bindings.bind(out, r, record, body); r.decode == nil {
			err = out.FramedJSON(record, frameSize)
		} else if bad := t.row(out.Builder, r, body); bad != nil {
			err = out.Reject(record, bad)
		}
		if err != nil {
			return rows.File{}, err
		}
	}
	return out.File()
}
