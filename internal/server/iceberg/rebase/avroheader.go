package rebase

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
)

// While it parses a header, the library checks and expands the schema's default values, which can take
// exponential time and memory, and it cannot be interrupted. So it is never given an engine's header, but
// a new one that says only how the records are laid out.

const (
	avroMagic = "Obj\x01"
	// maxAvroTypes is for one schema. That of a manifest has about 70.
	maxAvroTypes = 1000
)

var (
	errAvroHeader = errors.New("its header is damaged or too long")
	errAvroSchema = errors.New("its schema is unlike Iceberg's")

	avroPrimitives = []string{"null", "boolean", "int", "long", "float", "double", "bytes", "string"}
)

// withBareHeader returns a file with only the codec and the bare schema left in its header.
func withBareHeader(file []byte) (io.Reader, error) {
	meta, size, err := readAvroHeader(file[:min(len(file), maxAvroHeader)])
	if err != nil {
		return nil, err
	}
	var schema any
	if json.Unmarshal(meta["avro.schema"], &schema) != nil {
		return nil, errAvroSchema
	}
	var b barer
	bare, err := json.Marshal(b.bare(schema))
	if err != nil || b.refused {
		return nil, errAvroSchema
	}
	codec, ok := meta["avro.codec"]
	if !ok {
		codec = []byte("null")
	}
	header := binary.AppendVarint([]byte(avroMagic), 2)
	for _, text := range [][]byte{[]byte("avro.codec"), codec, []byte("avro.schema"), bare} {
		header = append(binary.AppendVarint(header, int64(len(text))), text...)
	}
	return io.MultiReader(bytes.NewReader(append(header, 0)), bytes.NewReader(file[size:])), nil
}

// readAvroHeader returns the two entries of a file's metadata that matter, and where its sync marker starts.
func readAvroHeader(start []byte) (meta map[string][]byte, size int, _ error) {
	rest, ok := bytes.CutPrefix(start, []byte(avroMagic))
	number := func() int64 {
		n, length := binary.Varint(rest)
		if ok = ok && length > 0; !ok {
			return 0
		}
		rest = rest[length:]
		return n
	}
	text := func() (b []byte) {
		n := number()
		if ok = ok && n >= 0 && n <= int64(len(rest)); ok {
			b, rest = rest[:n], rest[n:]
		}
		return b
	}
	meta = map[string][]byte{}
	for count := number(); count != 0; count = number() {
		if count < 0 { // and then the block's size follows
			count, _ = -count, number()
		}
		for ; count > 0 && ok; count-- {
			if key, value := string(text()), text(); key == "avro.schema" || key == "avro.codec" {
				meta[key] = value
			}
		}
	}
	if !ok {
		return nil, 0, errAvroHeader
	}
	return meta, len(start) - len(rest), nil
}

// barer copies a schema without its defaults and other attributes. It refuses references to named types, and types that Iceberg does not use.
type barer struct {
	types   int
	refused bool
}

func (b *barer) bare(schema any) any {
	if b.types++; b.types > maxAvroTypes {
		schema = nil
	}
	switch s := schema.(type) {
	case string:
		if slices.Contains(avroPrimitives, s) {
			return s
		}
	case []any:
		branches := make([]any, len(s))
		for i, branch := range s {
			branches[i] = b.bare(branch)
		}
		return branches
	case map[string]any:
		switch kind, _ := s["type"].(string); kind {
		case "array":
			return map[string]any{"type": kind, "items": b.bare(s["items"])}
		case "record":
			name := fmt.Sprint("r", b.types)
			return map[string]any{"type": kind, "name": name, "fields": b.bareFields(s["fields"])}
		default:
			return b.bare(kind)
		}
	}
	b.refused = true
	return nil
}

func (b *barer) bareFields(list any) []any {
	fields, ok := list.([]any)
	b.refused = b.refused || !ok
	bare := []any{}
	for i := 0; i < len(fields) && !b.refused; i++ {
		field, _ := fields[i].(map[string]any)
		name, _ := field["name"].(string)
		bare = append(bare, map[string]any{"name": name, "type": b.bare(field["type"])})
	}
	return bare
}
