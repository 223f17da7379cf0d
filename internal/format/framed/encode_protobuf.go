package framed

import (
	"bytes"
	"math"
	"math/big"
	"slices"
	"strconv"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/dynamicpb"
)

func (m *messageType) encodeRecord(e *Encoder, dst []byte) ([]byte, error) {
	return e.appendFields(dst, m, 0)
}

func (e *Encoder) appendFields(dst []byte, m *messageType, at int32) (_ []byte, err error) {
	if e.values[at].kind != object {
		return nil, errMisfit
	}
	for i, member := 0, int32(absent); i < len(m.fields) && err == nil; i++ {
		f := &m.fields[i]
		if at == 0 {
			e.field = int32(i)
		}
		switch member = e.member(at, f.name, member); {
		case member == absent && m.descriptor.Fields().Get(i).Cardinality() == protoreflect.Required && f.message == nil:
			dst, err = f.appendScalar(dst, e.at(absent), true)
		case member == absent && f.hasTwoNulls:
			dst = e.appendNull(dst, f)
		case member == absent:
		case f.isList || f.isMap:
			dst, err = e.appendRepeated(dst, f, member)
		default:
			dst, err = e.appendField(dst, f, member, f.nullable)
		}
	}
	return dst, err
}

// enclose makes a field of what follows start.
func enclose(dst []byte, start int, f *messageField) []byte {
	var room [2 * 10]byte
	if f.wire == protowire.StartGroupType {
		return protowire.AppendTag(slices.Insert(dst, start, protowire.AppendTag(room[:0], f.number, f.wire)...), f.number, protowire.EndGroupType)
	}
	return slices.Insert(dst, start, protowire.AppendVarint(protowire.AppendTag(room[:0], f.number, protowire.BytesType), uint64(len(dst)-start))...)
}

func (e *Encoder) appendRepeated(dst []byte, f *messageField, at int32) (_ []byte, err error) {
	if e.values[at].isScalar() {
		return nil, errMisfit
	}
	all := len(dst)
	for i := at + 1; i < e.values[at].end && err == nil; i = e.values[i].end {
		switch {
		case e.values[i].isUnset():
		case f.isMap:
			dst, err = e.appendEntry(dst, f, i)
		case f.packs: // Every parser takes that, whatever the schema says.
			dst, err = f.appendNumber(dst, &e.values[i])
		default:
			dst, err = e.appendField(dst, f, i, true)
		}
	}
	if err == nil && f.packs && len(dst) > all {
		dst = enclose(dst, all, f)
	}
	return dst, err
}

func (e *Encoder) appendEntry(dst []byte, f *messageField, at int32) (_ []byte, err error) {
	start := len(dst)
	if dst, err = f.message.fields[0].appendScalar(dst, &value{kind: text, text: e.values[at].name}, true); err != nil {
		return nil, err
	} else if dst, err = e.appendField(dst, &f.message.fields[1], at, true); err != nil {
		return nil, err
	}
	return enclose(dst, start, f), nil
}

func (e *Encoder) appendField(dst []byte, f *messageField, at int32, evenIfZero bool) (_ []byte, err error) {
	if f.message == nil {
		return f.appendScalar(dst, &e.values[at], evenIfZero)
	}
	start := len(dst)
	if dst, err = e.appendMessage(dst, f.message, at); err != nil {
		return nil, err
	}
	return enclose(dst, start, f), nil
}

// appendMessage makes a well-known message's fields of one value.
func (e *Encoder) appendMessage(dst []byte, m *messageType, at int32) (_ []byte, err error) {
	var fields []value
	var ok bool
	v := &e.values[at]
	number := func(n int64) value { return value{kind: integer, n: n} }
	switch m.kind {
	case object:
		return e.appendFields(dst, m, at)
	case rawJSON:
		message := dynamicpb.NewMessage(m.descriptor)
		if err := protojson.Unmarshal(e.json(at), message); err != nil {
			return nil, err
		}
		return proto.MarshalOptions{Deterministic: true}.MarshalAppend(dst, message)
	case instant:
		t, fits := v.toTime(instant, 0)
		fields, ok = []value{number(t.n), number(int64(t.nanos))}, fits
	case date:
		t, fits := v.toTime(date, 0)
		year, month, day := time.Unix(t.n, 0).UTC().Date()
		fields, ok = []value{number(int64(year)), number(int64(month)), number(int64(day))}, fits
	case decimal:
		_, fraction, _ := bytes.Cut(v.text, []byte("."))
		n, fits := v.toUnscaled(len(fraction))
		digits := len(new(big.Int).Abs(n).String())
		fields, ok = []value{{kind: blob, text: twosComplement(n, 0)}, number(int64(digits)), number(int64(len(fraction)))}, fits
	default: // a wrapper
		fields, ok = []value{*v}, true
	}
	if !ok {
		return nil, errMisfit
	}
	for i := 0; i < len(fields) && err == nil; i++ {
		dst, err = m.fields[i].appendScalar(dst, &fields[i], false)
	}
	return dst, err
}

func (f *messageField) appendScalar(dst []byte, v *value, evenIfZero bool) (out []byte, err error) {
	out = protowire.AppendTag(dst, f.number, f.wire)
	content := len(out)
	if f.wire == protowire.BytesType {
		b, ok := v.toBytes()
		if f.kind == protoreflect.StringKind {
			b, ok = v.toText()
		}
		if out = protowire.AppendBytes(out, b); !ok {
			return nil, errMisfit
		}
	} else if out, err = f.appendNumber(out, v); err != nil {
		return nil, err
	}
	if !evenIfZero && len(bytes.TrimLeft(out[content:], "\x00")) == 0 {
		return out[:len(dst)], nil
	}
	return out, nil
}

func (f *messageField) appendNumber(dst []byte, v *value) ([]byte, error) {
	switch bits, ok := f.bitsOf(v); {
	case !ok:
		return nil, errMisfit
	case f.wire == protowire.Fixed32Type:
		return protowire.AppendFixed32(dst, uint32(bits)), nil
	case f.wire == protowire.Fixed64Type:
		return protowire.AppendFixed64(dst, bits), nil
	default:
		return protowire.AppendVarint(dst, bits), nil
	}
}

func (f *messageField) bitsOf(v *value) (uint64, bool) {
	switch f.kind {
	case protoreflect.BoolKind:
		if v.kind == boolean {
			return uint64(v.n), true
		} else if string(v.text) == "true" { // a map's key
			return 1, true
		}
		return 0, v.kind == null || string(v.text) == "false"
	case protoreflect.FloatKind:
		x, ok := v.toFloat(32)
		return uint64(math.Float32bits(float32(x))), ok
	case protoreflect.DoubleKind:
		x, ok := v.toFloat(64)
		return math.Float64bits(x), ok
	case protoreflect.Sint32Kind, protoreflect.Sint64Kind:
		n, ok := v.toInteger()
		return protowire.EncodeZigZag(n), ok
	case protoreflect.EnumKind:
		if known := f.symbols.ByName(protoreflect.Name(v.text)); known != nil {
			return uint64(known.Number()), true
		}
	case protoreflect.Uint64Kind, protoreflect.Fixed64Kind:
		whole, _, _ := bytes.Cut(v.text, []byte("."))
		if n, err := strconv.ParseUint(string(whole), 10, 64); len(whole) > 0 && err == nil {
			return n, true
		}
	default:
	}
	n, ok := v.toInteger()
	return uint64(n), ok
}
