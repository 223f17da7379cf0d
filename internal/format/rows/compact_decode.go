package rows

import (
	"math"
	"slices"

	"github.com/turntable-db/turntable/internal/table"
)

// Decode returns all rows of one write's file. Columns of s that it lacks are null.
func Decode(s table.Schema, file []byte) (*Batch, error) {
	b := NewBatch(s)
	err := eachBlock(file, s, func(d *decoder, from *block) error { return d.appendBlock(b, from, nil) })
	for c := range b.Columns {
		b.Columns[c].padTo(b.Rows)
	}
	return b, err
}

// Count decodes one write's file as Decode does, but only counts its rows, and so needs little memory.
func Count(s table.Schema, file []byte) (rows int64, err error) {
	b := NewBatch(s)
	err = eachBlock(file, s, func(d *decoder, from *block) error {
		b.reset(s)
		b.trim(OrdinaryBytes)
		rows += int64(from.rows)
		return d.appendBlock(b, from, nil)
	})
	return rows, err
}

// eachBlock shows visit the header of each block of one write's file that has rows of s, so that it can find
// room for the rows before it has them decoded.
func eachBlock(file []byte, s table.Schema, visit func(*decoder, *block) error) error {
	if len(file) < 2 || file[0] != compactFormat {
		return malformed("a write's rows are not in format %d; another version of Turntable may have written them", compactFormat)
	}
	d := decoders.Get().(*decoder)
	defer decoders.Put(d)
	in := input{rest: file[1:]}
	for rows := 0; len(in.rest) > 0; {
		err := d.block.read(&in)
		if err == nil && d.block.isOf(s) {
			if rows += d.block.rows; rows > maxRows {
				err = malformed("a write of over %d rows", maxRows)
			} else {
				err = visit(d, &d.block)
			}
		}
		clear(d.block.columns) // or an idle decoder would keep the file in memory
		if err != nil {
			return err
		}
	}
	return nil
}

// appendBlock appends a block's rows to b, in the columns that wanted marks, or all if it is nil.
// It leaves alone the vector of a column that the block has no value for, so that may be short.
func (d *decoder) appendBlock(b *Batch, from *block, wanted []bool) error {
	defer d.trim()
	next := 0
	for i := range from.columns {
		stored := &from.columns[i]
		c := findField(b.Schema, stored.id, &next)
		if c < 0 || wanted != nil && !wanted[c] {
			continue
		}
		v := &b.Columns[c]
		if v.Len() > b.Rows || !readsAs(stored.typ, v.Type) || b.Schema[c].Required && stored.encoding&hasNulls != 0 {
			return malformed("column %q is stored twice, in another type, or with nulls that it cannot have", b.Schema[c].Name)
		}
		v.padTo(b.Rows)
		if !d.appendColumn(v, stored, from.rows) {
			v.reset(v.Type)
			return malformed("the values of column %q", b.Schema[c].Name)
		}
	}
	b.Rows += from.rows
	for c := range b.Schema {
		if column := &b.Schema[c]; column.Required && b.Columns[c].Len() < b.Rows &&
			!isLineage(column.ID) && (wanted == nil || wanted[c]) {
			return errLacksRequired(column)
		}
	}
	return nil
}

// appendColumn may leave v in any state if it fails.
func (d *decoder) appendColumn(v *Vector, c *storedColumn, rows int) (ok bool) {
	in := input{rest: c.body}
	if c.encoding&compressed != 0 {
		// No encoding takes more for a value than its bytes, its length, its position and a bit.
		size := in.count(c.dataSize + rows*(2*8+1) + 64)
		var err error
		if d.page, err = decompressed(slices.Grow(d.page[:0], size), in.rest); err != nil || len(d.page) != size {
			return false
		}
		in.rest = d.page
	}
	first, data, n := v.Len(), len(v.data), rows
	v.reserve(rows, 0)
	nulls := v.nulls[first : first+rows]
	if clear(nulls); c.encoding&hasNulls != 0 {
		bitmap := in.take((rows + 7) / 8)
		for i := 0; i < rows && !in.failed; i++ {
			if bitmap[i/8]>>(i%8)&1 != 0 {
				nulls[i], n = true, n-1
			}
		}
	}
	if in.failed || n == 0 {
		return false
	}
	d.addValues(v, &in, c, n)
	if otherSize := len(v.data)-data != c.dataSize && v.inner == nil; otherSize || in.failed || len(in.rest) > 0 {
		return false
	}
	if v.nulls = v.nulls[:first+rows]; n < rows {
		v.spread(first)
	}
	return true
}

// addValues adds n values to v's numbers or bytes, and leaves v.nulls to its caller.
func (d *decoder) addValues(v *Vector, in *input, c *storedColumn, n int) {
	switch encoding, p := c.encoding&^(hasNulls|compressed), c.typ.Primitive; {
	case encoding == asStrings && hasBytes(c.typ):
		d.addStrings(v, in, n, c.dataSize)
	case encoding == asDictionary && hasBytes(c.typ):
		d.addRepeats(v, in, n, c.dataSize)
	case encoding == asIntegers && p == table.Decimal && c.dataSize == n*wideSize:
		v.reserve(n, c.dataSize)
		for _, unscaled := range d.readIntegers(in, n) {
			b := wideOfInt(unscaled).bytes()
			v.data = append(v.data, b[:]...)
			v.offsets = append(v.offsets, uint32(len(v.data)))
		}
	case encoding == asIntegers && !hasOffsets(c.typ):
		added := v.extend(n)
		in.integers(added)
		for i := 0; p == table.Float && i < n; i++ {
			added[i] = int64(math.Float64bits(float64(math.Float32frombits(uint32(added[i])))))
		}
	case encoding == asScaled && p == table.Double:
		places, added := in.count(len(exactPowers)-1), v.extend(n)
		in.integers(added)
		for i := range added {
			added[i] = unscaled(added[i], places)
		}
	case encoding == asEntries && v.inner != nil:
		d.addEntries(v, in, n, c.dataSize)
	default:
		in.fail()
	}
}

// readIntegers's result is valid until the next call.
func (d *decoder) readIntegers(in *input, n int) []int64 {
	d.integers = slices.Grow(d.integers[:0], n)[:n]
	in.integers(d.integers)
	return d.integers
}
