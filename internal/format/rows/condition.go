package rows

import (
	"strings"

	"github.com/turntable-db/turntable/internal/table"
)

// operator is the set of outcomes of a comparison that satisfy it.
type operator uint8

const (
	less operator = 1 << iota
	equal
	greater
)

var operators = map[string]operator{
	"eq": equal, "ne": less | greater, "lt": less, "le": less | equal, "gt": greater, "ge": greater | equal,
}

// outcome names the result of Vector.compare.
func outcome(comparison int) operator { return less << (comparison + 1) }

// condition compares a column with a constant. As in SQL, a null satisfies none.
type condition struct {
	column int
	op     operator
	value  *Vector
	// keyed means that only rows with this key can match.
	keyed bool
	key   uint64
}

// parseCondition reads COLUMN.OP.VALUE. Names and values may hold dots too, so the column
// is the longest of the schema's names that an operator follows.
func parseCondition(s table.Schema, text string) (condition, error) {
	c, literal := condition{column: -1}, ""
	for i, column := range s {
		rest, named := strings.CutPrefix(text, column.Name+".")
		op, value, complete := strings.Cut(rest, ".")
		if named && complete && operators[op] != 0 && (c.column < 0 || len(value) < len(literal)) {
			c.column, c.op, literal = i, operators[op], value
		}
	}
	if c.column < 0 {
		if name, _, ok := strings.Cut(text, "."); ok && s.Index(name) < 0 {
			return c, UnknownColumn(name)
		}
		return c, table.Invalidf("where=%s is not COLUMN.OP.VALUE with one of eq, ne, lt, le, gt and ge",
			excerpt([]byte(text)))
	}
	// A constant may be larger than any value of the column.
	t := s[c.column].Type
	if t.Primitive == table.JSON {
		return c, table.Invalidf("column %q is json, whose equal values may be spelt differently: only is.null and is_not.null filter it", s[c.column].Name)
	}
	if t.Primitive == table.Int {
		t.Primitive = table.Long
	} else if t.Primitive == table.Decimal {
		t.Precision = maxPrecision
	}
	if c.value = newVector(t); !c.value.acceptText([]byte(literal)) {
		return c, badValue(s[c.column], excerpt([]byte(literal)))
	}
	if c.keyed = c.op == equal && isKey(t) && s[c.column].Name != table.VersionColumn; c.keyed {
		c.key = c.value.key(s[c.column].ID, 0)
	}
	return c, nil
}

func (c *condition) holds(v *Vector, i int) bool {
	return !v.nulls[i] && c.op&outcome(v.compare(i, c.value)) != 0
}

// mayHold is false only if none of the rows that stats describes satisfies c.
func (c *condition) mayHold(t table.Type, stats table.ColumnStats, rows int64) bool {
	lower, upper := boundOf(t, stats.Lower), boundOf(t, stats.Upper)
	if lower == nil || upper == nil {
		return stats.Nulls < rows
	}
	for o := lower.compare(0, c.value); o <= upper.compare(0, c.value); o++ {
		if c.op&outcome(o) != 0 {
			return true
		}
	}
	return false
}
