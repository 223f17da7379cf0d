package rows

import (
	"encoding/json"
	"slices"
	"sort"
	"strings"

	"github.com/turntable-db/turntable/internal/table"
)

// operator is the set of outcomes of a comparison that satisfy it.
type operator uint8

const (
	less operator = 1 << iota
	equal
	greater
	absent // the row has a null

	present = less | equal | greater
)

var operators = map[string]operator{
	"eq": equal, "ne": less | greater, "lt": less, "le": less | equal, "gt": greater, "ge": greater | equal,
	"in": equal, "is": absent, "is_not": present,
}

// outcome names the result of Vector.compare.
func outcome(comparison int) operator { return less << (comparison + 1) }

// MaxListed is the most values that "in" takes.
const MaxListed = 1000

// condition tests one column. As in SQL, a null satisfies no comparison.
type condition struct {
	column int
	op     operator
	// values are the constants, in order. The comparison must hold for any one of them. Only
	// "in" can have several, and a test for null has none.
	values *Vector
	// If there are keys, only rows with one of them can match.
	keys []uint64
}

// parseCondition reads COLUMN.OP.VALUE. Names and values may hold dots too, so the column
// is the longest of the schema's names that an operator follows.
func parseCondition(s table.Schema, text string) (condition, error) {
	c, word, literal := condition{column: -1}, "", ""
	for i, column := range s {
		rest, named := strings.CutPrefix(text, column.Name+".")
		op, value, complete := strings.Cut(rest, ".")
		if named && complete && operators[op] != 0 && (c.column < 0 || len(value) < len(literal)) {
			c.column, c.op, word, literal = i, operators[op], op, value
		}
	}
	if c.column < 0 {
		if name, _, ok := strings.Cut(text, "."); ok && s.Index(name) < 0 {
			return c, UnknownColumn(name)
		}
		return c, table.Invalidf("where=%s is not COLUMN.OP.VALUE with one of eq, ne, lt, le, gt, ge, in, is and is_not",
			excerpt([]byte(text)))
	}
	if c.op == absent || c.op == present {
		if literal != "null" {
			return c, table.Invalidf("%s must be followed by null, not %s", word, excerpt([]byte(literal)))
		}
		return c, nil
	}
	column, literals := s[c.column], [][]byte{[]byte(literal)}
	if column.Type.Primitive == table.JSON {
		return c, table.Invalidf("column %q is json, whose equal values may be spelt differently: only is.null and is_not.null filter it", column.Name)
	}
	if column.Type.IsNested() {
		return c, table.Invalidf("column %q is nested: only is.null and is_not.null filter it, or name a struct's field as COLUMN.FIELD", column.Name)
	}
	column.Unit = 0 // That is for writes.
	if word == "in" {
		var err error
		if literals, err = parseList(column, literals[0]); err != nil {
			return c, err
		}
	}
	return c, c.setValues(column, literals)
}

// parseList returns the text of each value in a JSON array. A string can spell a value of any type.
func parseList(column table.Column, list []byte) (literals [][]byte, _ error) {
	var items []json.RawMessage
	if json.Unmarshal(list, &items) != nil || items == nil || len(items) > MaxListed {
		return nil, table.Invalidf(`in needs a JSON array of up to %d values, such as ["a","b"], not %s`, MaxListed, excerpt(list))
	}
	for _, item := range items {
		p := parser{rest: item}
		text, isString := p.text()
		switch {
		case isString:
		case string(item) == "null":
			return nil, table.Invalidf("the list of in can't hold a null: use %s.is.null", column.Name)
		case isQuoted(column.Type) && column.Type.Primitive != table.Decimal:
			return nil, badValue(column, "the JSON "+excerpt(item))
		default:
			text = item
		}
		literals = append(literals, text)
	}
	return literals, nil
}

func (c *condition) setValues(column table.Column, literals [][]byte) error {
	// A constant may be larger than any value of the column.
	t := column.Type
	if t.Primitive == table.Int {
		t.Primitive = table.Long
	} else if t.Primitive == table.Decimal {
		t.Precision = maxPrecision
	}
	given, order := newVector(t), make([]int, len(literals))
	for i, literal := range literals {
		if !given.acceptText(literal) {
			return badValue(column, excerpt(literal))
		}
		if off := excess(t, literal); off != 0 {
			if c.op == equal || c.op == less|greater {
				return table.Invalidf("column %q can't hold %s exactly: a write would have stored it as %s", column.Name, excerpt(literal), given.AppendText(nil, i))
			}
			c.op = c.op.forRounded(off)
		}
		order[i] = i
		if c.op == equal && isKey(t) && column.Name != table.VersionColumn {
			c.keys = append(c.keys, given.key(column.ID, i))
		}
	}
	slices.SortFunc(order, func(a, b int) int { return given.compareRows(a, given, b) })
	c.values = newVector(t)
	for _, i := range order {
		c.values.addFrom(given, i)
	}
	return nil
}

// count returns how many constants c has.
func (c *condition) count() int {
	if c.values == nil {
		return 0
	}
	return c.values.Len()
}

// holdsForNull also tells whether c holds for rows that lack its column.
func (c *condition) holdsForNull() bool { return c.op&absent != 0 }

func (c *condition) holds(v *Vector, i int) bool {
	switch {
	case v.nulls[i]:
		return c.holdsForNull()
	case c.count() == 0:
		return c.op == present
	}
	return c.op&outcome(v.compareRows(i, c.values, c.nearest(v, i))) != 0
}

// nearest returns the place of the least of c's values that is not below v's row i, or else the greatest.
func (c *condition) nearest(v *Vector, i int) int {
	return sort.Search(c.values.Len()-1, func(n int) bool { return v.compareRows(i, c.values, n) <= 0 })
}

// mayHold is false only if none of the rows that stats describes satisfies c.
func (c *condition) mayHold(t table.Type, stats table.ColumnStats, rows int64) bool {
	switch {
	case c.holdsForNull() && stats.Nulls > 0:
		return true
	case c.count() == 0:
		return c.op == present && stats.Nulls < rows
	}
	lower, upper := boundOf(t, stats.Lower), boundOf(t, stats.Upper)
	if lower == nil || upper == nil {
		return stats.Nulls < rows
	}
	value := c.nearest(lower, 0)
	for o := lower.compareRows(0, c.values, value); o <= upper.compareRows(0, c.values, value); o++ {
		if c.op&outcome(o) != 0 {
			return true
		}
	}
	return false
}

// anyKey reports whether a Bloom filter may hold one of c's keys, given a stripe for each.
func (c *condition) anyKey(stripes [][]byte, mayHold func(key uint64, stripe []byte) bool) bool {
	for i, key := range c.keys {
		if mayHold(key, stripes[i]) {
			return true
		}
	}
	return len(c.keys) == 0
}
