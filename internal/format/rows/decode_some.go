package rows

import (
	"bytes"

	"github.com/parquet-go/parquet-go"
	"github.com/parquet-go/parquet-go/format"
)

// shortStretch is the average length below which stretches of wanted rows are picked from a whole decoded page, unless they are few.
const shortStretch = 8

// appendFromPage appends the wanted rows of a page, which begins with the row first. A lookup wants one row or
// one stretch of thousands, so the values between the stretches are passed over.
func (d *decoder) appendFromPage(v *Vector, c *chunk, body []byte, wanted []int32, first int) error {
	body, err := d.openPage(c, body)
	if err != nil {
		return err
	}
	if int(wanted[len(wanted)-1])-first >= len(d.levels) {
		return malformed("too few levels")
	}
	stretches := 1
	for i := 1; i < len(wanted); i++ {
		if wanted[i] != wanted[i-1]+1 {
			stretches++
		}
	}
	kind, width := storage(c.stored.Type)
	encoding := d.header.DataPageHeader.V.Encoding
	indexed, plain := encoding == format.RLEDictionary, encoding == format.Plain && kind != parquet.Boolean
	if scattered := stretches*shortStretch > len(d.levels); scattered || !indexed && !plain {
		return d.pickFromPage(v, c, body, wanted, first)
	}
	if indexed {
		err = d.readIndexes(body, d.levels)
	}
	v.reserve(len(wanted), 0)
	// body and indexes begin with the value of the row at.
	for at, indexes := 0, d.indexes; len(wanted) > 0 && err == nil; {
		n := 1
		for n < len(wanted) && wanted[n] == wanted[n-1]+1 {
			n++
		}
		from := int(wanted[0]) - first
		passed, levels := from-at-bytes.Count(d.levels[at:from], []byte{0}), d.levels[from:from+n]
		if at, wanted = from, wanted[n:]; indexed {
			indexes = indexes[passed:]
			err = d.addFromDictionary(v, indexes, levels)
		} else if body, err = skipPlain(kind, width, body, passed); err == nil {
			err = v.addPlain(c.stored.Type, body, levels)
		}
	}
	return err
}

func (d *decoder) pickFromPage(v *Vector, c *chunk, body []byte, wanted []int32, first int) error {
	d.pageValues.reset(v.Type)
	if err := d.addPage(&d.pageValues, c, body); err != nil {
		return err
	}
	for _, i := range wanted {
		v.addFrom(&d.pageValues, int(i)-first)
	}
	return nil
}

// skipPlain returns what follows so many values, which are not booleans.
func skipPlain(kind parquet.Kind, width int, body []byte, values int) (_ []byte, err error) {
	if kind != parquet.ByteArray {
		if values*width > len(body) {
			return nil, malformed("too few values")
		}
		return body[values*width:], nil
	}
	for ; values > 0 && err == nil; values-- {
		_, body, err = cutValue(body)
	}
	return body, err
}
