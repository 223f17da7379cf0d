package iceberg

import (
	"encoding/json"
	"slices"

	spec "github.com/apache/iceberg-go"

	"github.com/turntable-db/turntable/internal/table"
)

var primitives = map[table.Primitive]spec.Type{
	table.Boolean: spec.PrimitiveTypes.Bool, table.Int: spec.PrimitiveTypes.Int32, table.Long: spec.PrimitiveTypes.Int64,
	table.Float: spec.PrimitiveTypes.Float32, table.Double: spec.PrimitiveTypes.Float64,
	table.Date: spec.PrimitiveTypes.Date, table.Timestamp: spec.PrimitiveTypes.Timestamp,
	table.Timestamptz: spec.PrimitiveTypes.TimestampTz, table.String: spec.PrimitiveTypes.String,
	table.UUID: spec.PrimitiveTypes.UUID, table.Binary: spec.PrimitiveTypes.Binary, table.JSON: spec.PrimitiveTypes.String,
}

func typeOf(t table.Type) spec.Type {
	fields := make([]spec.NestedField, len(t.Fields()))
	for i, f := range t.Fields() {
		fields[i] = spec.NestedField{ID: int(f.ID), Name: f.Name, Type: typeOf(f.Type), Required: f.Required}
	}
	switch t.Primitive {
	case table.Decimal:
		return spec.DecimalTypeOf(t.Precision, t.Scale)
	case table.Struct:
		return &spec.StructType{FieldList: fields}
	case table.List:
		return &spec.ListType{ElementID: fields[0].ID, Element: fields[0].Type, ElementRequired: fields[0].Required}
	case table.Map:
		key, value := fields[0], fields[1]
		return &spec.MapType{KeyID: key.ID, KeyType: key.Type, ValueID: value.ID, ValueType: value.Type, ValueRequired: value.Required}
	default:
		return primitives[t.Primitive]
	}
}

// fieldRequest is a column, or a struct's field, as an engine sends it.
type fieldRequest struct {
	ID             table.FieldID   `json:"id"`
	Name           string          `json:"name"`
	Type           json.RawMessage `json:"type"` // a name, or a nestedRequest
	Required       bool            `json:"required"`
	Doc            string          `json:"doc"`
	InitialDefault any             `json:"initial-default"`
	WriteDefault   any             `json:"write-default"`
}

type nestedRequest struct {
	Type            string          `json:"type"`
	Fields          []fieldRequest  `json:"fields"`
	ElementID       table.FieldID   `json:"element-id"`
	Element         json.RawMessage `json:"element"`
	ElementRequired bool            `json:"element-required"`
	KeyID           table.FieldID   `json:"key-id"`
	Key             json.RawMessage `json:"key"`
	ValueID         table.FieldID   `json:"value-id"`
	Value           json.RawMessage `json:"value"`
	ValueRequired   bool            `json:"value-required"`
}

// column returns f, which is in so many nested types, with the engine's ids.
func (f *fieldRequest) column(depth int) (c table.Column, err error) {
	c = table.Column{ID: f.ID, Name: f.Name, Required: f.Required}
	var name string
	var nested nestedRequest
	switch {
	case depth > table.MaxDepth:
		return c, unsupported("types that nest more than %d levels deep", table.MaxDepth)
	case f.InitialDefault != nil || f.WriteDefault != nil:
		return c, unsupported("default values, which column %q has", f.Name)
	case depth > 0 && f.Doc != "":
		return c, unsupported("comments on a struct's fields, such as %q: put it on the column", f.Name)
	case json.Unmarshal(f.Type, &name) != nil && json.Unmarshal(f.Type, &nested) == nil:
		c.Type, err = nested.tableType(depth)
		return c, err
	}
	if c.Type, err = table.ParseType(name); err != nil {
		return c, unsupported("the type of column %q: %v", f.Name, err)
	}
	return c, nil
}

func (q *nestedRequest) tableType(depth int) (t table.Type, err error) {
	sent := q.Fields
	switch q.Type {
	case "struct":
		t.Primitive = table.Struct
	case "list":
		t.Primitive, sent = table.List, []fieldRequest{{ID: q.ElementID, Name: "element", Type: q.Element, Required: q.ElementRequired}}
	case "map":
		t.Primitive, sent = table.Map, []fieldRequest{
			{ID: q.KeyID, Name: "key", Type: q.Key, Required: true}, {ID: q.ValueID, Name: "value", Type: q.Value, Required: q.ValueRequired},
		}
	default:
		return t, unsupported("the type %.64q", q.Type)
	}
	fields := make(table.Schema, len(sent))
	for i := range sent {
		if fields[i], err = sent[i].column(depth + 1); err != nil {
			return t, err
		}
	}
	return t.WithFields(fields), nil
}

// evolvedType returns what an engine means by the type that it has sent for a column or field that the table has.
func evolvedType(was table.Column, sent table.Type) (_ table.Type, err error) {
	if typeOf(sent).Equals(typeOf(was.Type)) { // An engine sees json as a string, and sends it back so.
		return was.Type, nil
	}
	if !sent.IsNested() || sent.Primitive != was.Type.Primitive {
		return sent, nil
	}
	fields := slices.Clone(sent.Fields())
	for i, f := range was.Type.Fields() {
		if i == len(fields) || fields[i].ID != f.ID || fields[i].Name != f.Name {
			return sent, unsupported("dropping, renaming or moving the field %q of %q: a struct can only gain fields, at its end", f.Name, was.Name)
		}
		if fields[i].Type, err = evolvedType(f, fields[i].Type); err != nil {
			return sent, err
		}
	}
	return sent.WithFields(fields), nil
}
