package rows

import (
	"slices"

	"github.com/turntable-db/turntable/internal/table"
)

// This file holds a write to its token's table.Where. It tests the values that are about to be stored,
// so no format, earlier name of a column or second spelling of a value can get round it.

// Within fails a write with table.ErrOutsideWhere unless all its rows meet w. Such a write leaves no rejects and no unfit rows.
func Within(w table.Where) Option { return Option{where: &w} }

// CheckWhere reports why w.Filter would not pick exactly w's rows from a table with the columns s.
func CheckWhere(s table.Schema, w table.Where) error {
	_, err := conditionOf(s, w)
	if err != nil {
		return err
	}
	// A read may name more than the columns, and the longest name that fits a filter counts.
	if selection, err := NewSelection(s, []string{w.Filter()}, nil); err != nil || selection.conditions[0].column != s.Index(w.Column) {
		return w.Refuse("that reads as a filter on another column")
	}
	return nil
}

func conditionOf(s table.Schema, w table.Where) (condition, error) {
	i := s.Index(w.Column)
	if i < 0 || s[i].ID.IsHidden() {
		return condition{}, w.Refuse("the table has no such column")
	}
	c, err := parseCondition(s[i:i+1], w.Filter())
	if err != nil {
		return c, w.Refuse("that does not fit the table: %v", err)
	}
	c.column = i
	return c, nil
}

// confinement is the part of a Builder that only a write Within a Where needs.
type confinement struct {
	where table.Where
	condition
	// refusal, once set, is the answer to everything. So a parser that passes over one error still makes no file.
	refusal error
}

func confine(s table.Schema, w table.Where) *confinement {
	c := &confinement{where: w}
	if c.condition, c.refusal = conditionOf(s, w); c.refusal == nil && s.IsKeyed() && s[c.column].KeyPart == 0 {
		c.refusal = w.Refuse("that column is not in the table's key, so a row could replace another's")
	}
	return c
}

// refuse keeps the first reason.
func (c *confinement) refuse(format string, args ...any) error {
	if c.refusal == nil {
		c.refusal = c.where.RefuseRow(format, args...)
	}
	return overLimit{c.refusal}
}

// checkRow takes the row that b is ending.
func (c *confinement) checkRow(b *Builder) error {
	if removesAll := b.keyed != nil && b.change(table.ChangeLacks).Int(b.batch.Rows) >= table.LacksKey; removesAll || !c.allows(&b.batch, b.batch.Rows+1) {
		return c.refuse("row %d of this write is not one of those", b.rows+1)
	}
	return nil
}

// allows reports whether the rows that are being added to a batch, up to end, meet the condition.
func (c *confinement) allows(batch *Batch, end int) bool {
	if c.refusal != nil {
		return false
	}
	v := &batch.Columns[c.column]
	if slices.Contains(v.nulls[batch.Rows:end], true) {
		return false
	}
	for row := batch.Rows; row < end; row++ {
		if v.compare(row, c.values) != 0 {
			return false
		}
	}
	return true
}

// OnlyValue returns the value that all rows of one write's file have in a column, if a table.Where could have it.
func OnlyValue(c table.Column, file []byte) (value string, isOnly bool, _ error) {
	if c.Type.IsNested() || c.Type.Primitive == table.JSON {
		return "", false, nil
	}
	s := table.Schema{c}
	b, first, isOnly := NewBatch(s), newVector(c.Type), true
	err := eachBlock(file, s, func(d *decoder, from *block) error {
		if b.reset(s); !isOnly {
			return nil
		} else if err := d.appendBlock(b, from, nil); err != nil {
			return err
		}
		for v, row := &b.Columns[0], 0; row < b.Rows && isOnly; row++ {
			if isOnly = !v.IsNull(row); isOnly && first.Len() == 0 {
				first.addFrom(v, row)
			}
			isOnly = isOnly && v.compare(row, first) == 0
		}
		return nil
	})
	if err != nil || !isOnly || first.Len() == 0 {
		return "", false, err
	}
	value = string(first.AppendText(nil, 0))
	return value, table.IsOneLine(value, table.MaxWhereValue), nil
}
