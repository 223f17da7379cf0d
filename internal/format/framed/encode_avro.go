package framed

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"
)

func (a *avroType) encodeRecord(e *Encoder, dst []byte) (_ []byte, err error) {
	if a.form != "union" {
		return e.appendAvro(dst, a, 0)
	}
	if b, kept := e.nextBranch(a); kept {
		return e.appendAvro(binary.AppendVarint(dst, int64(b.index)), a.inner[b.index], 0)
	}
	// The row has not kept its branch. It was the first that has all the row's values, and that needs the fewest others.
	best, fewest := -1, math.MaxInt
	for i, branch := range a.inner {
		if misfits := e.misfits(branch); branch.kind == object && misfits < fewest {
			best, fewest = i, misfits
		}
	}
	if best < 0 {
		return nil, errMisfit
	}
	return e.appendAvro(binary.AppendVarint(dst, int64(best)), a.inner[best], 0)
}

// misfits is lower the better a record's fields match the row's values.
func (e *Encoder) misfits(record *avroType) (n int) {
	for i, name := range record.names {
		if record.form != "record" {
			break
		} else if e.member(0, name, absent) != absent {
			n -= maxTyped
		} else if !record.inner[i].takesNull() {
			n++
		}
	}
	return n
}

func (a *avroType) takesNull() bool {
	return a.kind == null || a.form == "union" && slices.ContainsFunc(a.inner, (*avroType).takesNull)
}

func (e *Encoder) appendAvro(dst []byte, a *avroType, at int32) (_ []byte, err error) {
	v := e.at(at)
	if a.form == "union" {
		return e.appendBranch(dst, a, at)
	} else if a.kind != list && a.kind != object {
		return a.appendScalar(dst, v)
	} else if v.kind != null && v.kind != a.kind || e.depth > maxDepth {
		return nil, errMisfit
	}
	e.depth++
	defer func() { e.depth-- }()
	if a.form == "record" {
		for i, member := 0, int32(absent); i < len(a.inner) && err == nil; i++ {
			e.enterField(i)
			member = e.member(at, a.names[i], member)
			dst, err = e.appendAvro(dst, a.inner[i], member)
		}
		return dst, err
	}
	var count int64
	for i := at + 1; i < v.end; i = e.values[i].end {
		if !e.values[i].isUnset() {
			count++
		}
	}
	if count > 0 {
		dst = binary.AppendVarint(dst, count)
	}
	for i := at + 1; i < v.end && err == nil; i = e.values[i].end {
		if e.values[i].isUnset() {
			continue
		} else if a.kind == object {
			dst = appendAvroBytes(dst, e.values[i].name)
		}
		dst, err = e.appendAvro(dst, a.inner[0], i)
	}
	return append(dst, 0), err
}

func appendAvroBytes(dst, b []byte) []byte {
	return append(binary.AppendVarint(dst, int64(len(b))), b...)
}

// likelyKinds has, for a value whose own kind no branch has or fits, those that it is then most likely to have had.
var likelyKinds = map[kind][]kind{
	integer: {date, instant, localTime, timeOfDay},
	single:  {double, integer},
	double:  {single, integer},
	decimal: {integer, double, single},
	text:    {blob, date, instant, localTime, timeOfDay},
}

func (e *Encoder) appendBranch(dst []byte, union *avroType, at int32) ([]byte, error) {
	v := e.at(at)
	if v.kind != null && union.number != 0 {
		if b, kept := e.nextBranch(union); kept {
			if union.tagged && !b.isBare {
				at = e.member(at, union.names[b.index], absent)
			}
			return e.appendAvro(binary.AppendVarint(dst, int64(b.index)), union.inner[b.index], at)
		}
	}
	for i := 0; union.tagged && i < len(union.inner); i++ {
		if member := e.member(at, union.names[i], absent); member != absent {
			return e.appendAvro(binary.AppendVarint(dst, int64(i)), union.inner[i], member)
		}
	}
	// The last round tries every branch. No list or object comes to that, so none is tried twice.
	likely := likelyKinds[v.kind]
	for round := -1; round <= len(likely) && (round < 0 || v.isScalar()); round++ {
		for i, branch := range union.inner {
			if round < 0 && branch.kind != v.kind || round >= 0 && round < len(likely) && branch.kind != likely[round] {
				continue
			}
			if out, err := e.appendAvro(binary.AppendVarint(dst, int64(i)), branch, at); err == nil {
				return out, nil
			}
		}
	}
	return nil, errMisfit
}

func (a *avroType) appendScalar(dst []byte, v *value) ([]byte, error) {
	ok := v.kind == null
	switch a.form {
	case "null":
	case "boolean":
		if dst = append(dst, 0); v.kind == boolean {
			dst[len(dst)-1], ok = byte(v.n), true
		}
	case "int", "long":
		var n int64
		n, ok = a.numberOf(v)
		dst, ok = binary.AppendVarint(dst, n), ok && (a.form == "long" || n == int64(int32(n)))
	case "float":
		f, fits := v.toFloat(32)
		dst, ok = binary.LittleEndian.AppendUint32(dst, math.Float32bits(float32(f))), fits
	case "double":
		f, fits := v.toFloat(64)
		dst, ok = binary.LittleEndian.AppendUint64(dst, math.Float64bits(f)), fits
	case "enum":
		i := slices.IndexFunc(a.names, func(name []byte) bool { return bytes.Equal(name, v.text) })
		dst, ok = binary.AppendVarint(dst, int64(max(i, 0))), ok || i >= 0
	case "fixed":
		b, fits := a.bytesOf(v)
		if v.kind == null {
			b = make([]byte, min(a.size, maxRecordCost))
		}
		dst, ok = append(dst, b...), fits && len(b) == a.size
	default:
		b, fits := a.bytesOf(v)
		dst, ok = appendAvroBytes(dst, b), fits
	}
	if !ok {
		return nil, errMisfit
	}
	return dst, nil
}

func (a *avroType) numberOf(v *value) (int64, bool) {
	if a.unit == 0 {
		return v.toInteger()
	}
	t, ok := v.toTime(a.kind, a.unit)
	return t.count(), ok
}

func (a *avroType) bytesOf(v *value) ([]byte, bool) {
	switch {
	case a.kind == decimal:
		n, ok := v.toUnscaled(a.scale)
		return twosComplement(n, min(a.size, maxRecordCost)), ok
	case a.uuid && a.form == "fixed":
		return v.toUUID()
	case a.kind == text:
		return v.toText()
	}
	return v.toBytes()
}
