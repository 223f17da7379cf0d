package framed

import (
	"bytes"
	"encoding/json"
	"iter"
	"strconv"

	"github.com/turntable-db/turntable/internal/table"
)

// This file chooses the columns that an evolving topic adds for Debezium's events.

// EventColumns is Columns for Debezium's events. Their schemas are in the registry, or else in the records themselves.
func (all Schemas) EventColumns(records iter.Seq[[]byte]) (each []table.Schema) {
	for _, envelope := range all.Columns(records) {
		if i := envelope.Index("after"); i >= 0 && envelope[i].Type.Primitive == table.Struct {
			each = append(each, envelope[i].Type.Fields())
		}
	}
	var last json.RawMessage
	for record := range records {
		rest, _ := bytes.CutPrefix(record, []byte(`{"schema":`))
		if isSame := last != nil && bytes.HasPrefix(rest, last); isSame || len(each) >= MaxSchemas {
			continue
		}
		var wrapped struct{ Schema json.RawMessage }
		var schema *connectSchema
		if json.Unmarshal(record, &wrapped) != nil || bytes.Equal(wrapped.Schema, last) || json.Unmarshal(wrapped.Schema, &schema) != nil {
			continue
		}
		if row := schema.field("after"); row != nil {
			last, each = wrapped.Schema, append(each, fitted(row.columns(&typer{inside: []any{row}})))
		}
	}
	return each
}

func (s *connectSchema) columns(y *typer) (columns table.Schema) {
	for _, f := range s.Fields {
		if f != nil {
			columns = append(columns, table.Column{Name: f.Field, Type: f.columnType(y)})
		}
	}
	return columns
}

// connectPrimitives is by a schema's name, or else by its type.
var connectPrimitives = map[string]table.Primitive{
	"io.debezium.time.ZonedTimestamp": table.Timestamptz, "io.debezium.data.Uuid": table.UUID,
	"boolean": table.Boolean, "int8": table.Int, "int16": table.Int, "int32": table.Int, "int64": table.Long,
	"float": table.Float, "double": table.Double, "string": table.String, "bytes": table.Binary,
}

func (s *connectSchema) columnType(y *typer) table.Type {
	if s == nil {
		return jsonType
	}
	is := connectTypes[s.Name]
	switch count := connectCounts[is]; {
	case is == fixedDecimal:
		precision, _ := strconv.Atoi(s.Parameters["connect.decimal.precision"]) // Without one, its column is a string.
		scale, _ := strconv.Atoi(s.Parameters["scale"])
		return decimalType(precision, scale)
	case is == jsonText:
		return jsonType
	case count.kind == date, count.kind == localTime:
		return primitive(typesOfKinds[count.kind])
	case is == variableDecimal, count.unit != 0:
		return primitive(table.String)
	case s.Type == "struct":
		return y.nested(s, len(s.Fields), func() table.Type { return table.StructOf(s.columns(y)...) })
	case s.Type == "array":
		return y.nested(s, 1, func() table.Type { return table.ListOf(s.Items.columnType(y)) })
	}
	for _, name := range []string{s.Name, s.Type} {
		if p, ok := connectPrimitives[name]; ok {
			return primitive(p)
		}
	}
	return jsonType
}
