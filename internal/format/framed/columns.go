package framed

import (
	"slices"

	"github.com/turntable-db/turntable/internal/table"
)

// This file has what the three formats share in choosing types for a schema's fields.
// Whatever has no type of its own is json: a union, and a value that is recursive, empty, too deep or too wide.

var jsonType = primitive(table.JSON)

func primitive(p table.Primitive) table.Type { return table.Type{Primitive: p} }

// decimalType is string for a decimal that is too long, or whose size is not known.
func decimalType(precision, scale int) table.Type {
	if precision < 1 || precision > 38 || scale < 0 || scale > precision {
		return primitive(table.String)
	}
	return table.Type{Primitive: table.Decimal, Precision: precision, Scale: scale}
}

// maxTyped bounds the work on one schema. Twenty types that each use the next twice stand for a million fields.
const maxTyped = 10 * table.MaxColumns

// typer walks one schema.
type typer struct {
	inside []any // the definitions on the way to the present one
	typed  int
}

// nested returns the type that build makes for a definition with so many members.
func (y *typer) nested(definition any, members int, build func() table.Type) table.Type {
	if y.typed += members; members == 0 || y.typed > maxTyped || len(y.inside) > table.MaxDepth || slices.Contains(y.inside, definition) {
		return jsonType
	}
	y.inside = append(y.inside, definition)
	defer func() { y.inside = y.inside[:len(y.inside)-1] }()
	return build()
}

// fitted returns as many of the columns as a table can have beside its rescue column. To that end the widest become json.
func fitted(columns table.Schema) table.Schema {
	columns = columns[:min(len(columns), table.MaxColumns-1)]
	for i, c := range columns {
		if c.Type.IsNested() && (table.Schema{c}).Validate() != nil {
			columns[i].Type = jsonType
		}
	}
	for columns.Width() >= table.MaxColumns {
		widest := slices.MaxFunc(columns, func(a, b table.Column) int { return a.Type.Width() - b.Type.Width() })
		columns[slices.Index(columns, widest)].Type = jsonType
	}
	return slices.Clone(columns)
}
