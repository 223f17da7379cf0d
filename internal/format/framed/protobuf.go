package framed

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"time"
	"unicode/utf8"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/dynamicpb"
	"google.golang.org/protobuf/types/known/timestamppb"
)

// Records are read with the library's protowire. Its dynamic messages more than doubled what a record costs a node
// (journal/r5-schema-registry.md). FuzzProtobuf holds this against them.

// piece is a field as it is on the wire, where it may come any number of times, in any order.
type piece struct {
	content []byte
	bits    uint64
	field   int32 // its position in the message
	wire    protowire.Type
}

func (m *messageType) decodeRecord(t *tape, body []byte) error {
	t.pieces = t.pieces[:0]
	return t.addFields(nil, m, []piece{{content: body}})
}

// consume reads a piece's value, and returns its size, which is negative if it is broken.
func (p *piece) consume(number protowire.Number, body []byte) (size int) {
	switch p.wire {
	case protowire.VarintType:
		p.bits, size = protowire.ConsumeVarint(body)
	case protowire.Fixed64Type:
		p.bits, size = protowire.ConsumeFixed64(body)
	case protowire.Fixed32Type:
		bits, n := protowire.ConsumeFixed32(body)
		p.bits, size = uint64(bits), n
	case protowire.StartGroupType:
		p.content, size = protowire.ConsumeGroup(number, body)
	default:
		p.content, size = protowire.ConsumeBytes(body)
	}
	return size
}

// split returns the pieces of a message that has come in some parts, in the order of its fields. They are at the end of t.pieces.
// It refuses the fields that the schema does not have, which no column could keep.
func (t *tape) split(m *messageType, parts []piece) ([]piece, error) {
	start, guess := len(t.pieces), int32(0)
	for _, part := range parts {
		for body := part.content; len(body) > 0; {
			number, wire, tagSize := protowire.ConsumeTag(body)
			position, known := m.find(number, guess)
			if tagSize < 0 {
				return nil, errCutOff
			} else if !known {
				return nil, fmt.Errorf("the record has a field with the number %d, which its schema lacks", number)
			}
			f, p := &m.fields[position], piece{field: position, wire: wire}
			size, packed := p.consume(number, body[tagSize:]), f.isList && f.packs && wire == protowire.BytesType
			if fits := wire == f.wire || packed; size < 0 || !fits {
				return nil, in(f.name, errCutOff)
			} else if len(t.pieces) == maxRecordCost/valueCost {
				return nil, in(f.name, errLargeRecord)
			}
			t.pieces, body, guess = append(t.pieces, p), body[tagSize+size:], position+1
		}
	}
	pieces := m.withoutOverruled(t.pieces[start:])
	if byField := func(a, b piece) int { return int(a.field - b.field) }; !slices.IsSortedFunc(pieces, byField) {
		slices.SortStableFunc(pieces, byField)
	}
	return pieces, nil
}

// withoutOverruled leaves, of each oneof, what has come since it last changed its field.
func (m *messageType) withoutOverruled(pieces []piece) []piece {
	if !m.hasOneof {
		return pieces
	}
	const changed = -1
	chosen, kept := map[int]int32{}, len(pieces)
	for _, p := range slices.Backward(pieces) {
		oneof := m.fields[p.field].oneof
		if last, seen := chosen[oneof]; oneof != 0 && seen && last != p.field {
			chosen[oneof] = changed
			continue
		}
		kept--
		chosen[oneof], pieces[kept] = p.field, p
	}
	return pieces[kept:]
}

// cutField returns the first pieces if they are of that field, and the rest.
func cutField(pieces []piece, field int) (own, rest []piece) {
	n := 0
	for n < len(pieces) && int(pieces[n].field) == field {
		n++
	}
	return pieces[:n], pieces[n:]
}

func (t *tape) addFields(name []byte, m *messageType, parts []piece) error {
	return t.nest(object, name, func() error {
		start := len(t.pieces)
		pieces, err := t.split(m, parts)
		if err != nil {
			return err
		}
		for i := range m.fields {
			var own []piece
			own, pieces = cutField(pieces, i)
			t.enterField(i)
			if err := t.addField(m.fields[i].name, &m.fields[i], own); err != nil {
				return in(m.fields[i].name, err)
			} else if m.fields[i].hasTwoNulls {
				t.noteNull(&m.fields[i])
			}
		}
		t.pieces = t.pieces[:start]
		return nil
	})
}

// addField gives a field that was not sent its default if Protobuf can't tell that from it, and otherwise null.
func (t *tape) addField(name []byte, f *messageField, pieces []piece) error {
	switch {
	case f.isList:
		return t.nest(list, name, func() (err error) {
			for i := 0; i < len(pieces) && err == nil; i++ {
				err = t.addElements(f, pieces[i:i+1])
			}
			return err
		})
	case f.isMap:
		return t.nest(object, name, func() error { return t.addEntries(f.message, pieces) })
	case len(pieces) == 0 && f.nullable:
		return t.add(value{name: name})
	case f.message != nil:
		return t.addMessage(name, f.message, pieces)
	case len(pieces) == 0:
		return t.addScalar(name, f, &piece{})
	}
	return t.addScalar(name, f, &pieces[len(pieces)-1])
}

// addElements takes one piece of a list.
func (t *tape) addElements(f *messageField, one []piece) (err error) {
	if f.message != nil {
		return t.addMessage(nil, f.message, one)
	} else if one[0].wire == f.wire {
		return t.addScalar(nil, f, &one[0])
	}
	for packed, p := one[0].content, (piece{wire: f.wire}); len(packed) > 0 && err == nil; {
		size := p.consume(0, packed)
		if size < 0 {
			return errCutOff
		}
		packed, err = packed[size:], t.addScalar(nil, f, &p)
	}
	return err
}

// addEntries puts a map's keys in order. Of equal ones the last counts.
func (t *tape) addEntries(m *messageType, pieces []piece) (err error) {
	type entry struct {
		key   []byte
		value []piece
	}
	entries := make([]entry, 0, len(pieces))
	for i := range slices.Backward(pieces) {
		both, err := t.split(m, pieces[i:i+1])
		key, rest := cutField(both, 0)
		at, start := len(t.values), len(t.bytes)
		if err = cmp.Or(err, t.addField(nil, &m.fields[0], key)); err != nil {
			return err
		}
		t.bytes, t.values = t.values[at].appendText(t.bytes[:start]), t.values[:at]
		entries = append(entries, entry{t.bytes[start:], rest})
	}
	slices.SortStableFunc(entries, func(a, b entry) int { return bytes.Compare(a.key, b.key) })
	entries = slices.CompactFunc(entries, func(a, b entry) bool { return bytes.Equal(a.key, b.key) })
	for i := 0; i < len(entries) && err == nil; i++ {
		err = t.addField(entries[i].key, &m.fields[1], entries[i].value)
	}
	return err
}

func (t *tape) addScalar(name []byte, f *messageField, p *piece) error {
	v := value{name: name, kind: integer, n: int64(p.bits), text: p.content}
	switch f.kind {
	case protoreflect.BoolKind:
		v.kind, v.n = boolean, int64(min(p.bits, 1))
	case protoreflect.Int32Kind, protoreflect.Sfixed32Kind:
		v.n = int64(int32(p.bits))
	case protoreflect.Uint32Kind:
		v.n &= math.MaxUint32
	case protoreflect.Sint32Kind:
		v.n = protowire.DecodeZigZag(p.bits & math.MaxUint32)
	case protoreflect.Sint64Kind:
		v.n = protowire.DecodeZigZag(p.bits)
	case protoreflect.Uint64Kind, protoreflect.Fixed64Kind:
		if v.n < 0 {
			v.kind, v.text = decimal, t.keep(strconv.FormatUint(p.bits, 10))
		}
	case protoreflect.FloatKind:
		v.kind, v.n = single, widenedBits(p.bits)
	case protoreflect.DoubleKind:
		v.kind = double
	case protoreflect.StringKind:
		if v.kind = text; !utf8.Valid(v.text) {
			return errors.New("expected valid UTF-8")
		}
	case protoreflect.BytesKind:
		v.kind = blob
	case protoreflect.EnumKind:
		v.kind, v.n = symbol, int64(int32(p.bits))
		if known := f.symbols.ByNumber(protoreflect.EnumNumber(v.n)); known != nil {
			v.text = t.keep(string(known.Name()))
		} else {
			v.text = t.keep(strconv.FormatInt(v.n, 10))
		}
	default:
	}
	return t.add(v)
}

// addMessage makes one value of a well-known message's fields.
func (t *tape) addMessage(name []byte, m *messageType, parts []piece) error {
	at := len(t.values)
	if err := t.addFields(name, m, parts); err != nil || m.kind == object {
		return err
	}
	fields := t.values[at+1:]
	switch t.values = t.values[:at]; m.kind {
	case instant:
		if !(&timestamppb.Timestamp{Seconds: fields[0].n, Nanos: int32(fields[1].n)}).IsValid() {
			return fmt.Errorf("expected a time, but found %d s and %d ns", fields[0].n, fields[1].n)
		}
		return t.add(value{kind: instant, name: name, n: fields[0].n, nanos: int32(fields[1].n)})
	case date:
		year, month, day := int(fields[0].n), time.Month(fields[1].n), int(fields[2].n)
		midnight := time.Date(year, month, day, 0, 0, 0, 0, time.UTC)
		if year < 1 || midnight.Month() != month || midnight.Day() != day {
			return fmt.Errorf("expected a whole date, but found %d-%d-%d", year, month, day)
		}
		return t.add(value{kind: date, name: name, n: midnight.Unix()})
	case decimal:
		return t.addDecimal(name, fields[0].text, int(fields[2].n))
	case rawJSON: // By now it is known to be within the bounds.
		message := dynamicpb.NewMessage(m.descriptor)
		for _, part := range parts {
			if err := (proto.UnmarshalOptions{Merge: true}).Unmarshal(part.content, message); err != nil {
				return err
			}
		}
		text, err := protojson.Marshal(message)
		return cmp.Or(err, t.add(value{kind: rawJSON, name: name, text: text}))
	default: // a wrapper
		fields[0].name = name
		return t.add(fields[0])
	}
}
