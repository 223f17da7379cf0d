package framed

import (
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/google/uuid"
)

// The library parses schemas, but records are walked here. Their size and depth can be known only by such a walk, which
// then has all the values. journal/r5-schema-registry.md has the times, and FuzzAvro holds this against the library.

// avroReader goes on after it has run out of bytes, with zeros, so that its callers need look only once for each value.
type avroReader struct {
	*tape
	rest   []byte
	broken bool
}

func (a *avroType) decodeRecord(t *tape, body []byte) error {
	r := avroReader{tape: t, rest: body}
	if a.form == "union" { // The row has the fields of its branch.
		i, err := r.index(len(a.inner))
		if err != nil {
			return err
		}
		r.noteBranch(a, i)
		a = a.inner[i]
	}
	err := r.value(a, nil)
	if err == nil && len(r.rest) > 0 {
		return errors.New("the record goes on after its last field, so it was not written with its schema")
	}
	return err
}

func (r *avroReader) long() int64 {
	n, size := binary.Varint(r.rest)
	r.rest, r.broken = r.rest[max(size, 0):], r.broken || size <= 0
	return n
}

// take returns nothing if there are fewer bytes.
func (r *avroReader) take(size int64) (b []byte) {
	if r.broken = r.broken || size < 0 || size > int64(len(r.rest)); !r.broken {
		b, r.rest = r.rest[:size], r.rest[size:]
	}
	return b
}

func (r *avroReader) littleEndian(size int64) uint64 {
	var b [8]byte
	copy(b[:], r.take(size))
	return binary.LittleEndian.Uint64(b[:])
}

func (r *avroReader) index(count int) (int64, error) {
	if i := r.long(); !r.broken && i >= 0 && i < int64(count) {
		return i, nil
	}
	return 0, errCutOff
}

func (r *avroReader) value(a *avroType, name []byte) error {
	switch a.form {
	case "union":
		i, err := r.index(len(a.inner))
		if err != nil {
			return err
		}
		return r.branch(a, i, name)
	case "record":
		return r.nest(object, name, func() error {
			r.values[len(r.values)-1].is = a.is
			for i, field := range a.inner {
				r.enterField(i)
				if err := r.value(field, a.names[i]); err != nil {
					return in(a.names[i], err)
				}
			}
			return nil
		})
	case "array", "map":
		return r.nest(a.kind, name, func() error { return r.blocks(a) })
	case "enum":
		i, err := r.index(len(a.names))
		if err != nil {
			return err
		}
		return r.add(value{kind: text, name: name, text: a.names[i]})
	}
	return r.scalar(a, name)
}

func (r *avroReader) noteBranch(union *avroType, i int64) {
	if union.number != 0 && union.inner[i].kind != null {
		r.branches = append(r.branches, branch{unionPlace: unionPlace{r.field, union.number}, index: int32(i)})
	}
}

func (r *avroReader) branch(union *avroType, i int64, name []byte) error {
	if r.noteBranch(union, i); !union.tagged || union.inner[i].kind == null {
		return r.value(union.inner[i], name)
	}
	return r.nest(object, name, func() error {
		tag, followsNull := &r.values[len(r.values)-1], i == 1 && union.inner[0].kind == null
		tag.isTag, tag.isFirst, tag.n = true, i == 0 || followsNull, int64(len(r.branches)-1)
		return r.value(union.inner[i], union.names[i])
	})
}

func (r *avroReader) blocks(a *avroType) error {
	for count := r.long(); count != 0 && !r.broken; count = r.long() {
		if count < 0 {
			count = -count
			r.broken = r.long() < 0 || r.broken || count < 0 // the block's size in bytes
		}
		for ; count > 0 && !r.broken; count-- {
			var key []byte
			if a.kind == object {
				key = r.take(r.long())
			}
			if err := r.value(a.inner[0], key); err != nil {
				return err
			}
		}
	}
	if r.broken {
		return errCutOff
	}
	return nil
}

func (r *avroReader) scalar(a *avroType, name []byte) error {
	v := value{kind: a.kind, name: name, unit: a.unit, is: a.is}
	if a.is == decimalBytes {
		v.n = int64(a.scale)
	}
	switch a.form {
	case "boolean":
		v.n = int64(r.littleEndian(1))
		r.broken = r.broken || v.n > 1
	case "int":
		v.n = r.long()
		r.broken = r.broken || v.n != int64(int32(v.n))
	case "long":
		v.n = r.long()
	case "float":
		v.n = widenedBits(r.littleEndian(4))
	case "double":
		v.n = int64(r.littleEndian(8))
	case "string", "bytes":
		v.text = r.take(r.long())
	case "fixed":
		v.text = r.take(int64(a.size))
	}
	switch {
	case r.broken:
		return errCutOff
	case a.kind == decimal:
		return r.addDecimal(name, v.text, a.scale)
	case a.uuid && a.form == "fixed":
		v.text = r.keep(uuid.UUID(v.text).String())
	case a.kind == timeOfDay && (v.n < 0 || v.n >= int64(24*time.Hour/a.unit)):
		return fmt.Errorf("expected a time of day, but found %d", v.n)
	case a.unit != 0:
		v.setCount(v.n)
	}
	return r.add(v)
}
