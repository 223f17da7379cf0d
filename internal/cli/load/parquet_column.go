package load

import (
	"fmt"
	"strings"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/array"
	"github.com/apache/arrow-go/v18/parquet"
	"github.com/apache/arrow-go/v18/parquet/pqarrow"

	"github.com/turntable-db/turntable/internal/table"
)

// parquetColumn takes one column's values from a file to a batch.
type parquetColumn struct {
	parquetType
	name     string
	stored   parquet.Type
	hasBytes bool
	hasNanos func(value) bool // nil unless it has times in nanoseconds
	isJulian func(value) bool // nil unless Spark may have stored its old days by that calendar

	mayBeInfinite, mustBeFinite bool // see parquet_infinity.go

	// These depend on the table.
	target string     // the type of its column, if it has one
	exact  *exactType // nil unless that type may not keep all of the values, and must
	asText *bool      // nil until aimAt or setForm has decided
	size   int        // what each value counts for
	to     array.Builder
	add    func(value)

	values arrow.Array // of the present run

	nested table.Type // see parquet_nested.go
	fields []parquetColumn
}

func (f *footer) column(field *pqarrow.SchemaField, name string) (parquetColumn, error) {
	c := parquetColumn{name: name, size: valueSize}
	if !field.IsLeaf() {
		return f.nestedColumn(field, name)
	}
	leaf := f.leaves[field.ColIndex]
	if c.parquetType, c.stored = typeFor(leaf), leaf.PhysicalType(); c.text == nil {
		return c, errNoSuchType(name)
	}
	c.hasNanos, c.isJulian, c.mayBeInfinite = nanosTest(leaf), f.julianTest(leaf), f.mayBeInfinite(c.kind)
	c.hasBytes = c.kind == "string" || c.kind == "binary"
	return c, nil
}

// aimAt returns the type in which the values go to a table's column of the type target.
func (c *parquetColumn) aimAt(target string, exact *exactType) arrow.DataType {
	if c.fields != nil {
		return c.aimFieldsAt(target, exact)
	}
	c.target = target
	if isConverted := c.kind != target || c.hasNanos != nil; isConverted {
		c.exact = exact
	}
	if c.asText == nil {
		c.asText = new(c.goesAsText(target))
	}
	if *c.asText {
		return arrow.BinaryTypes.String
	}
	return c.native
}

// attach takes a builder of that type.
func (c *parquetColumn) attach(to array.Builder) {
	if c.fields != nil {
		c.attachFields(to)
		return
	}
	spell := c.sentText
	if isNumeric(c.kind) && isInteger(c.target) { // A node refuses the text 25.000, which may be 25000.
		spell = func(v value) string { return strings.TrimSuffix(c.sentText(v), ".000") }
	}
	if c.hasNanos != nil && c.target == "string" {
		spell = c.exactText
	}
	c.to, spell = to, c.guardInfinity(c.target, spell)
	if text, ok := to.(*array.StringBuilder); ok && *c.asText {
		c.add, c.size = func(v value) { text.Append(spell(v)) }, textSize
	} else if c.add = appender(to); to.Type().ID() == arrow.DECIMAL128 {
		c.size = arrow.Decimal128SizeBytes
	}
}

func (c *parquetColumn) sizeOf(i int) int {
	if c.fields != nil {
		return c.size + c.sizeOfMembers(i)
	}
	if c.hasBytes && c.values.IsValid(i) {
		return c.size + len(c.at(i).bytes)
	}
	return c.size
}

// copyTo adds a value to a batch. It makes a null of a NaN, which is how NumPy spells a missing number.
func (c *parquetColumn) copyTo(b *madeBatch, i int) error {
	if c.values.IsNull(i) {
		c.to.AppendNull()
		return nil
	}
	if c.fields != nil {
		return c.copyMembers(b, i)
	}
	v := c.at(i)
	switch {
	case v.isNaN():
		c.to.AppendNull()
		b.nans++
		return nil
	case c.isJulian != nil && c.isJulian(v):
		return fmt.Errorf("the value of column %q %s", c.name, julianAdvice)
	case c.mustBeFinite && infinity(v) != "": // It would be rescued as a far day, or stored as a time in 1677 or 2262.
		return fmt.Errorf("the value of column %q is %s, which no column but a string can keep", c.name, infinity(v))
	case c.exact == nil || b.inexact != nil:
	case c.hasNanos == nil || c.hasNanos(v):
		if err := c.exact.check([]byte(c.exactText(v))); err != nil {
			b.inexact = fmt.Errorf("row %d: %w", b.rows+1, err)
		}
	}
	c.add(v)
	return nil
}

// spell gives a value the same text however a file stores it.
func (c *parquetColumn) spell(i int) (text string, isNull bool) {
	if c.values.IsNull(i) || c.at(i).isNaN() {
		return "", true
	}
	if c.fields != nil {
		return c.spellMembers(i), false
	}
	return c.text(c.at(i)), false
}
