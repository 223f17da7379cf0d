package framed

import (
	"encoding/base64"
	"math/big"
	"strconv"
	"time"

	"github.com/google/uuid"
)

// These undo the ways of store.go. Each reports whether the value can have been what is asked for. A null gives zero.

func (v *value) isTime() bool { return date <= v.kind && v.kind <= timeOfDay }

func (v *value) isScalar() bool { return v.kind != list && v.kind != object }

// number is for what is too rare to have a quicker way.
func (v *value) number() (*big.Rat, bool) {
	const maxDigits = 400
	if spelt := v.appendText(nil); v.kind != null {
		if f, err := strconv.ParseFloat(string(spelt), 64); err != nil || len(spelt) > maxDigits {
			return nil, false
		} else if f != 0 { // So the exponent is small.
			return new(big.Rat).SetString(string(spelt))
		}
	}
	return new(big.Rat), true
}

func (v *value) toInteger() (int64, bool) {
	if v.kind == integer {
		return v.n, true
	} else if v.isTime() && v.unit != 0 {
		return v.count(), true
	}
	r, ok := v.number()
	if !ok {
		return 0, false
	}
	return r.Num().Int64(), r.IsInt() && r.Num().IsInt64()
}

func (v *value) toFloat(bits int) (float64, bool) {
	switch v.kind {
	case null:
		return 0, true
	case single, double:
		return v.float(), bits == 64 || float64(float32(v.float())) == v.float()
	default:
		spelt := string(v.appendText(nil))
		f, err := strconv.ParseFloat(spelt, bits)
		meant, _ := strconv.ParseFloat(spelt, 64)
		got, _ := strconv.ParseFloat(strconv.FormatFloat(f, 'g', -1, bits), 64)
		return f, err == nil && got == meant
	}
}

// toUnscaled returns the value times ten to the power of scale.
func (v *value) toUnscaled(scale int) (*big.Int, bool) {
	r, ok := v.number()
	if !ok {
		return new(big.Int), false
	}
	factor := new(big.Rat).SetInt(new(big.Int).Exp(big.NewInt(10), big.NewInt(int64(max(scale, -scale))), nil))
	if scale < 0 {
		factor.Inv(factor)
	}
	r.Mul(r, factor)
	return r.Num(), r.IsInt()
}

// twosComplement returns n big-endian, in as few bytes as it can, and at least so many.
func twosComplement(n *big.Int, least int) []byte {
	if n.Sign() >= 0 {
		return n.FillBytes(make([]byte, max(least, n.BitLen()/8+1)))
	}
	b := twosComplement(new(big.Int).Not(n), least)
	for i := range b {
		b[i] = ^b[i]
	}
	return b
}

func (v *value) toText() ([]byte, bool) {
	if v.kind == null || v.kind == text || v.kind == blob {
		return v.text, true
	}
	return v.appendText(nil), v.isScalar()
}

func (v *value) toBytes() ([]byte, bool) {
	switch {
	case v.kind == text && v.n == inJSON:
		b, err := base64.StdEncoding.AppendDecode(nil, v.text)
		return b, err == nil
	case v.kind == text && v.n == inUUID:
		return v.toUUID()
	}
	return v.text, v.kind == null || v.kind == text || v.kind == blob
}

func (v *value) toUUID() ([]byte, bool) {
	id, err := uuid.ParseBytes(v.text)
	return id[:], err == nil || v.kind == null
}

// toTime returns a time of a kind, which counts in a unit if that is not 0.
func (v *value) toTime(k kind, unit time.Duration) (value, bool) {
	t := value{kind: k, unit: unit}
	switch {
	case v.kind == null:
	case v.isTime():
		t.n, t.nanos = v.n, v.nanos
	case v.kind == integer && unit != 0:
		t.setCount(v.n)
	default:
		parsed, err := time.Parse(timeLayouts[k], string(v.text))
		if k == timeOfDay {
			parsed = parsed.AddDate(1970, 0, 0)
		}
		t.n, t.nanos = parsed.Unix(), int32(parsed.Nanosecond())
		return t, err == nil
	}
	return t, true
}

// setCount is the inverse of count.
func (v *value) setCount(count int64) {
	if v.unit > time.Second {
		v.n = count * int64(v.unit/time.Second)
		return
	}
	perSecond := int64(time.Second / v.unit)
	v.n, v.nanos = count/perSecond, int32(count%perSecond*int64(v.unit))
}
