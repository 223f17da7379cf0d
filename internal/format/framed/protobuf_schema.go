package framed

import (
	"context"
	"slices"
	"strconv"
	"sync"

	"github.com/bufbuild/protocompile"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/turntable-db/turntable/internal/table"
)

func compileProtobuf(text string, references []Reference) (*Schema, error) {
	const own = "(schema)"
	texts := protobufTexts{own: text}
	for _, r := range references {
		texts[r.Name] = r.Text
	}
	implied := impliedEntries{}
	var finding sync.Mutex // The library asks from goroutines of its own.
	compiler := protocompile.Compiler{MaxParallelism: 1, Resolver: protocompile.ResolverFunc(func(path string) (protocompile.SearchResult, error) {
		finding.Lock()
		defer finding.Unlock()
		return texts.find(path, implied)
	})}
	files, err := compiler.Compile(context.Background(), own)
	if err != nil {
		return nil, err
	}
	messages := files[0].Messages()
	if imports := files[0].Imports(); messages.Len() == 0 && imports.Len() == 1 && imports.Get(0).IsPublic { // It only stands for that file.
		messages = imports.Get(0).Messages()
	}
	file := &choice{inner: messageTypes{}.choices(messages, implied)}
	return &Schema{open: file.open, reopen: file.reopen}, nil
}

// messageType has what reading needs of a descriptor.
type messageType struct {
	descriptor protoreflect.MessageDescriptor
	kind       kind
	fields     []messageField
	hasOneof   bool
}

type messageField struct {
	name   []byte
	number protowire.Number
	kind   protoreflect.Kind
	wire   protowire.Type
	// packs says that several values can come in one piece.
	isList, isMap, packs, nullable bool
	hasTwoNulls                    bool // as one google.protobuf.Value has
	oneof                          int  // its position among the message's, from 1 on
	message                        *messageType
	symbols                        protoreflect.EnumValueDescriptors
}

// find returns the position of a field. Most come in order, so guess is tried first.
func (m *messageType) find(number protowire.Number, guess int32) (position int32, known bool) {
	if int(guess) < len(m.fields) && m.fields[guess].number == number {
		return guess, true
	} else if f := m.descriptor.Fields().ByNumber(number); f != nil {
		return int32(f.Index()), true
	}
	return 0, false
}

// wireTypes leaves out the varints.
var wireTypes = map[protoreflect.Kind]protowire.Type{
	protoreflect.StringKind: protowire.BytesType, protoreflect.BytesKind: protowire.BytesType, protoreflect.MessageKind: protowire.BytesType,
	protoreflect.FloatKind: protowire.Fixed32Type, protoreflect.Fixed32Kind: protowire.Fixed32Type, protoreflect.Sfixed32Kind: protowire.Fixed32Type,
	protoreflect.DoubleKind: protowire.Fixed64Type, protoreflect.Fixed64Kind: protowire.Fixed64Type, protoreflect.Sfixed64Kind: protowire.Fixed64Type,
	protoreflect.GroupKind: protowire.StartGroupType,
}

type messageTypes map[protoreflect.MessageDescriptor]*messageType

func (known messageTypes) of(d protoreflect.MessageDescriptor) *messageType {
	if d == nil || known[d] != nil {
		return known[d]
	}
	m := &messageType{descriptor: d, kind: kindOfMessage(d)}
	known[d] = m
	for i := range d.Fields().Len() {
		from := d.Fields().Get(i)
		f := messageField{
			name: []byte(from.Name()), number: from.Number(), kind: from.Kind(), wire: wireTypes[from.Kind()],
			isList: from.IsList(), isMap: from.IsMap(), nullable: from.HasPresence() && !d.IsMapEntry(), message: known.of(from.Message()),
		}
		f.packs = f.message == nil && f.wire != protowire.BytesType
		if oneof := from.ContainingOneof(); oneof != nil && oneof.Fields().Len() > 1 {
			f.oneof, m.hasOneof = oneof.Index()+1, true
		}
		f.hasTwoNulls = f.nullable && f.message != nil && f.message.kind == rawJSON && from.Message().Name() == "Value"
		if from.Enum() != nil {
			f.symbols = from.Enum().Values()
		}
		m.fields = append(m.fields, f)
	}
	return m
}

func (m *messageType) fieldNames() (names []string) {
	for i := range m.fields {
		names = append(names, string(m.fields[i].name))
	}
	return names
}

// record returns the type of the records that are one such message.
func (m *messageType) record() *recordType {
	return &recordType{
		columns: sync.OnceValue(func() table.Schema { return fitted(protobufFields(&typer{inside: []any{m.descriptor}}, m.descriptor)) }),
		names:   sortedOnce(m.fieldNames),
		decode:  m.decodeRecord,
		encode:  m.encodeRecord,
	}
}

// wrapper is no kind of value. It stands for a message that only makes its one field optional.
const wrapper = object + 1

var wellKnownKinds = map[protoreflect.FullName]kind{
	"google.protobuf.Timestamp": instant, "google.type.Date": date, "confluent.type.Decimal": decimal,
	"google.protobuf.Struct": rawJSON, "google.protobuf.Value": rawJSON, "google.protobuf.ListValue": rawJSON,
	"google.protobuf.BoolValue": wrapper, "google.protobuf.StringValue": wrapper, "google.protobuf.BytesValue": wrapper,
	"google.protobuf.Int32Value": wrapper, "google.protobuf.Int64Value": wrapper, "google.protobuf.UInt32Value": wrapper,
	"google.protobuf.UInt64Value": wrapper, "google.protobuf.FloatValue": wrapper, "google.protobuf.DoubleValue": wrapper,
}

// kindOfMessage returns object for one that is not well known.
func kindOfMessage(m protoreflect.MessageDescriptor) kind {
	if k, ok := wellKnownKinds[m.FullName()]; ok {
		if _, err := builtInFiles.FindFileByPath(m.ParentFile().Path()); err == nil {
			return k
		}
	}
	return object
}

func protobufFields(y *typer, m protoreflect.MessageDescriptor) (fields table.Schema) {
	for i := range m.Fields().Len() {
		f := m.Fields().Get(i)
		column := table.Column{Name: string(f.Name())}
		switch {
		case f.IsMap():
			column.Type = y.nested(f, 2, func() table.Type { return table.MapOf(protobufType(y, f.MapKey()), protobufType(y, f.MapValue())) })
		case f.IsList():
			column.Type = y.nested(f, 1, func() table.Type { return table.ListOf(protobufType(y, f)) })
		default:
			column.Type = protobufType(y, f)
		}
		fields = append(fields, column)
	}
	return fields
}

var protobufPrimitives = map[protoreflect.Kind]table.Primitive{
	protoreflect.BoolKind: table.Boolean, protoreflect.FloatKind: table.Float, protoreflect.DoubleKind: table.Double,
	protoreflect.Int32Kind: table.Int, protoreflect.Sint32Kind: table.Int, protoreflect.Sfixed32Kind: table.Int,
	protoreflect.Int64Kind: table.Long, protoreflect.Sint64Kind: table.Long, protoreflect.Sfixed64Kind: table.Long,
	protoreflect.Uint32Kind: table.Long, protoreflect.Fixed32Kind: table.Long,
	protoreflect.StringKind: table.String, protoreflect.EnumKind: table.String, protoreflect.BytesKind: table.Binary,
}

// protobufType returns that of one of a field's values.
func protobufType(y *typer, f protoreflect.FieldDescriptor) table.Type {
	m := f.Message()
	if p, ok := protobufPrimitives[f.Kind()]; ok {
		return primitive(p)
	} else if m == nil {
		return decimalType(len("18446744073709551615"), 0) // 64 bits without a sign
	}
	switch k := kindOfMessage(m); k {
	case object:
		return y.nested(m, m.Fields().Len(), func() table.Type { return table.StructOf(protobufFields(y, m)...) })
	case wrapper:
		return protobufType(y, m.Fields().Get(0))
	case decimal:
		return decimalType(confluentParameter(f, "precision"), confluentParameter(f, "scale"))
	case rawJSON:
		return jsonType
	default:
		return primitive(typesOfKinds[k])
	}
}

// confluentParameter returns 0 if the field has none of that name. It goes by the option's bytes, since one that came in a descriptor is never parsed.
func confluentParameter(f protoreflect.FieldDescriptor, name string) (n int) {
	const fieldMeta, params, key, value = 1088, 2, 1, 2
	options, _ := proto.Marshal(f.Options())
	for _, entry := range contentsOf(slices.Concat(contentsOf(options, fieldMeta)...), params) {
		if string(slices.Concat(contentsOf(entry, key)...)) == name {
			n, _ = strconv.Atoi(string(slices.Concat(contentsOf(entry, value)...)))
		}
	}
	return n
}

// contentsOf returns the strings or messages that have a number in an encoded message.
func contentsOf(message []byte, wanted protowire.Number) (all [][]byte) {
	for {
		number, wire, size := protowire.ConsumeField(message)
		if size < 0 {
			return all
		} else if number == wanted && wire == protowire.BytesType {
			content, _ := protowire.ConsumeBytes(message[protowire.SizeTag(number):])
			all = append(all, content)
		}
		message = message[size:]
	}
}
