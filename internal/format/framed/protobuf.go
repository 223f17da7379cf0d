package framed

import (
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

func (t *tape) decodeProtobuf(m protoreflect.MessageDescriptor, body []byte) error {
	if err := t.measure(m, body, 1); err != nil {
		return err
	}
	t.recordLeft = maxRecordCost
	message := dynamicpb.NewMessage(m)
	if err := (proto.UnmarshalOptions{AllowPartial: true, Merge: true}).Unmarshal(body, message); err != nil {
		return err
	}
	return t.addFields(nil, message)
}

// measure charges for what the library would make of a message. It refuses the fields that the schema does not have, which no column could keep.
func (t *tape) measure(m protoreflect.MessageDescriptor, body []byte, depth int) error {
	if depth > maxDepth {
		return errTooDeep
	}
	err := t.charge(2 * valueCost)
	for len(body) > 0 && err == nil {
		number, wire, tagSize := protowire.ConsumeTag(body)
		if tagSize < 0 {
			return errCutOff
		}
		f, size := m.Fields().ByNumber(number), protowire.ConsumeFieldValue(number, wire, body[tagSize:])
		if f == nil {
			return fmt.Errorf("the record has a field with the number %d, which its schema lacks", number)
		} else if size < 0 {
			return in([]byte(f.Name()), errCutOff)
		}
		var content []byte
		if wire == protowire.BytesType {
			content, _ = protowire.ConsumeBytes(body[tagSize:])
		} else if wire == protowire.StartGroupType {
			content, _ = protowire.ConsumeGroup(number, body[tagSize:])
		}
		if body = body[tagSize+size:]; f.Message() != nil {
			err = t.measure(f.Message(), content, depth+1)
		} else if f.Kind() == protoreflect.StringKind && !utf8.Valid(content) {
			err = errors.New("expected valid UTF-8") // The library would not say where.
		} else {
			err = t.charge(valueCost + len(content) + valueCost*packedCount(f.Kind(), content))
		}
		if err != nil {
			return in([]byte(f.Name()), err)
		}
	}
	return err
}

func packedCount(k protoreflect.Kind, content []byte) (n int) {
	switch k {
	case protoreflect.StringKind, protoreflect.BytesKind:
	case protoreflect.DoubleKind, protoreflect.Fixed64Kind, protoreflect.Sfixed64Kind:
		n = len(content) / 8
	case protoreflect.FloatKind, protoreflect.Fixed32Kind, protoreflect.Sfixed32Kind:
		n = len(content) / 4
	default:
		for _, b := range content {
			n += int(^b >> 7) // the last byte of a varint
		}
	}
	return n
}

// addFields gives a field that was not sent its default if Protobuf can't tell that from it, and otherwise null.
func (t *tape) addFields(name []byte, m protoreflect.Message) error {
	fields := m.Descriptor().Fields()
	if err := checkWireTypes(m); err != nil {
		return err
	}
	return t.nest(object, name, func() error {
		for i := range fields.Len() {
			name := t.keep(string(fields.Get(i).Name()))
			if err := t.addField(name, fields.Get(i), m); err != nil {
				return in(name, err)
			}
		}
		return nil
	})
}

// checkWireTypes refuses a field that was sent in another type's encoding, which the library sets aside.
func checkWireTypes(m protoreflect.Message) error {
	if number, _, size := protowire.ConsumeTag(m.GetUnknown()); size > 0 {
		return in([]byte(m.Descriptor().Fields().ByNumber(number).Name()), errCutOff)
	}
	return nil
}

func (t *tape) addField(name []byte, f protoreflect.FieldDescriptor, m protoreflect.Message) error {
	switch {
	case f.IsList():
		return t.nest(list, name, func() (err error) {
			for i, all := 0, m.Get(f).List(); i < all.Len() && err == nil; i++ {
				err = t.addProtobuf(nil, f, all.Get(i))
			}
			return err
		})
	case f.IsMap():
		all := m.Get(f).Map()
		keys := make([]protoreflect.MapKey, 0, all.Len())
		for key := range all.Range {
			keys = append(keys, key)
		}
		slices.SortFunc(keys, func(a, b protoreflect.MapKey) int { return cmp.Compare(a.String(), b.String()) })
		return t.nest(object, name, func() (err error) {
			for i := 0; i < len(keys) && err == nil; i++ {
				err = t.addProtobuf(t.keep(keys[i].String()), f.MapValue(), all.Get(keys[i]))
			}
			return err
		})
	case f.HasPresence() && !m.Has(f):
		return t.add(value{name: name})
	}
	return t.addProtobuf(name, f, m.Get(f))
}

// addProtobuf takes one of a field's values.
func (t *tape) addProtobuf(name []byte, f protoreflect.FieldDescriptor, p protoreflect.Value) error {
	v := value{name: name, kind: integer}
	switch f.Kind() {
	case protoreflect.MessageKind, protoreflect.GroupKind:
		return t.addMessage(name, p.Message())
	case protoreflect.BoolKind:
		v.kind, v.n = boolean, int64(protowire.EncodeBool(p.Bool()))
	case protoreflect.Uint32Kind, protoreflect.Fixed32Kind, protoreflect.Uint64Kind, protoreflect.Fixed64Kind:
		if v.n = int64(p.Uint()); v.n < 0 {
			v.kind, v.text = decimal, t.keep(strconv.FormatUint(p.Uint(), 10))
		}
	case protoreflect.FloatKind:
		v.kind, v.n = single, int64(math.Float64bits(p.Float()))
	case protoreflect.DoubleKind:
		v.kind, v.n = double, int64(math.Float64bits(p.Float()))
	case protoreflect.StringKind:
		v.kind, v.text = text, t.keep(p.String())
	case protoreflect.BytesKind:
		v.kind, v.text = blob, p.Bytes()
	case protoreflect.EnumKind:
		v.kind, v.n = symbol, int64(p.Enum())
		if known := f.Enum().Values().ByNumber(p.Enum()); known != nil {
			v.text = t.keep(string(known.Name()))
		} else {
			v.text = t.keep(strconv.FormatInt(v.n, 10))
		}
	default:
		v.n = p.Int()
	}
	return t.add(v)
}

func (t *tape) addMessage(name []byte, m protoreflect.Message) error {
	if err := checkWireTypes(m); err != nil {
		return err
	}
	fields := m.Descriptor().Fields()
	field := func(position int) protoreflect.Value { return m.Get(fields.Get(position)) }
	switch kindOfMessage(m.Descriptor()) {
	case wrapper:
		return t.addProtobuf(name, fields.Get(0), field(0))
	case instant:
		at := timestamppb.Timestamp{Seconds: field(0).Int(), Nanos: int32(field(1).Int())}
		if !at.IsValid() {
			return fmt.Errorf("expected a time, but found %d s and %d ns", at.Seconds, at.Nanos)
		}
		return t.add(value{kind: instant, name: name, n: at.Seconds, nanos: at.Nanos})
	case date:
		year, month, day := int(field(0).Int()), time.Month(field(1).Int()), int(field(2).Int())
		at := time.Date(year, month, day, 0, 0, 0, 0, time.UTC)
		if year < 1 || at.Month() != month || at.Day() != day {
			return fmt.Errorf("expected a whole date, but found %d-%d-%d", year, month, day)
		}
		return t.add(value{kind: date, name: name, n: at.Unix()})
	case decimal:
		return t.addDecimal(name, field(0).Bytes(), int(field(2).Int()))
	case rawJSON:
		text, err := protojson.Marshal(m.Interface())
		return cmp.Or(err, t.add(value{kind: rawJSON, name: name, text: text}))
	default:
		return t.addFields(name, m)
	}
}
