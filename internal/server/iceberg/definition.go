package iceberg

import (
	"cmp"
	"encoding/json"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/turntable-db/turntable/internal/table"
)

// This file turns what an engine says that a table should be into Turntable's terms. Whatever
// would not be honoured is refused.

// schemaRequest is a schema as an engine sends it.
type schemaRequest struct {
	ID          int   `json:"schema-id"`
	Identifiers []int `json:"identifier-field-ids"`
	Fields      []struct {
		ID             table.FieldID `json:"id"`
		Name           string        `json:"name"`
		Type           any           `json:"type"`
		Required       bool          `json:"required"`
		Doc            string        `json:"doc"`
		InitialDefault any           `json:"initial-default"`
		WriteDefault   any           `json:"write-default"`
	} `json:"fields"`
}

// columns returns the schema's columns, with the engine's ids, and their comments in the same order.
func (q *schemaRequest) columns() (columns table.Schema, comments []string, _ error) {
	if len(q.Identifiers) > 0 {
		return nil, nil, unsupported("identifier fields: a table has no key")
	}
	for _, f := range q.Fields {
		spelt, primitive := f.Type.(string)
		t, err := table.ParseType(spelt)
		switch {
		case !primitive:
			return nil, nil, unsupported("nested types, which column %q has: store it as a string of JSON", f.Name)
		case err != nil:
			return nil, nil, unsupported("the type of column %q: %v", f.Name, err)
		case f.InitialDefault != nil || f.WriteDefault != nil:
			return nil, nil, unsupported("default values, which column %q has", f.Name)
		}
		columns, comments = append(columns, table.Column{ID: f.ID, Name: f.Name, Type: t, Required: f.Required}), append(comments, f.Doc)
	}
	return columns, comments, nil
}

func commentsByID(columns table.Schema, comments []string) map[table.FieldID]string {
	byID := map[table.FieldID]string{}
	for i, comment := range comments {
		if comment != "" {
			byID[columns[i].ID] = comment
		}
	}
	return byID
}

// layout is a partition spec or a sort order.
type layout struct {
	Fields []json.RawMessage `json:"fields"`
}

func checkLayout(partitions, order layout) error {
	if len(partitions.Fields) > 0 {
		return unsupported("partition specs: it lays files out by itself, in the order that rows arrive")
	}
	if len(order.Fields) > 0 {
		return unsupported("sort orders: it keeps rows in the order that they arrive")
	}
	return nil
}

// ownProperties are shown for every table, and cannot be changed.
// gc.enabled keeps an engine's own garbage collection away from files that it cannot account for.
var ownProperties = map[string]string{"gc.enabled": "false"}

// impliedProperties are true of every table without being shown. Engines send some of them unasked.
var impliedProperties = map[string]string{
	"format-version": strconv.Itoa(formatVersion), "write.format.default": "parquet", "write.parquet.compression-codec": "zstd",
}

// shredProperty is about variant columns, which no table has. DuckDB 2 sends it with every new table.
const shredProperty = "write.parquet.shred-variants"

// choices has the properties by which users steer engines' statements, each with its values.
var choices = map[string][]string{
	deleteIsolation: {serializableLevel, snapshotLevel}, updateIsolation: {serializableLevel, snapshotLevel}, mergeIsolation: {serializableLevel, snapshotLevel},
	allowOverwrite: {"true", "false"},
}

// reservedProperties are the prefixes of those by which Iceberg controls how a table is written and maintained.
var reservedProperties = []string{"write.", "commit.", "history.", "gc.", "schema.", "compatibility.", "encryption.", "format-version", "location"}

// setProperties puts into kept those of the properties that are the user's own.
func setProperties(kept, properties map[string]string) error {
	for _, key := range slices.Sorted(maps.Keys(properties)) {
		value, fixed := properties[key], cmp.Or(ownProperties[key], writersProperties[key], impliedProperties[key])
		switch {
		case choices[key] != nil:
			if kept[key] = strings.ToLower(value); !slices.Contains(choices[key], kept[key]) {
				return table.Invalidf("the property %s must be %s, not %.40q", key, strings.Join(choices[key], " or "), value)
			}
		case key == shredProperty, key == retriesProperty && value == "1": // PyIceberg is shown the latter, and may copy it to a new table.
		case fixed != "" && strings.EqualFold(value, fixed):
		case fixed != "":
			return unsupported("the property %s=%s: it is always %s", key, value, fixed)
		case slices.ContainsFunc(reservedProperties, func(prefix string) bool { return strings.HasPrefix(key, prefix) }):
			return unsupported("the property %s: it decides by itself how tables are stored and maintained", key)
		default:
			kept[key] = value
		}
	}
	return nil
}

func removeProperties(kept map[string]string, keys []string) error {
	for _, key := range keys {
		if fixed := cmp.Or(ownProperties[key], writersProperties[key]); fixed != "" {
			return unsupported("removing the property %s: it is always %s", key, fixed)
		}
		delete(kept, key)
	}
	return nil
}

// steps returns the changes that take a table's columns to those wanted. Columns are told apart by their ids.
func steps(root *table.Root, wanted table.Schema) ([]table.Change, error) {
	var drops, changes []table.Change
	for _, was := range root.Schema {
		if wanted.Field(was.ID) < 0 {
			drops = append(drops, table.Change{Kind: table.DropColumn, Alteration: table.Alteration{Was: was}})
		}
	}
	lastField := root.LastField
	for i, c := range wanted {
		at := root.Schema.Field(c.ID)
		switch {
		case i > 0 && c.ID <= wanted[i-1].ID:
			return nil, unsupported("moving columns: a new one goes at the end, and %q stays where it is", c.Name)
		case at < 0 && c.ID != lastField+1:
			return nil, table.Invalidf("the new column %q must have the field id %d, not %d", c.Name, lastField+1, c.ID)
		case at < 0:
			changes, lastField = append(changes, table.Change{Kind: table.AddColumn, Column: c}), c.ID
			continue
		}
		was := root.Schema[at]
		if c.Required != was.Required {
			return nil, unsupported("changing whether column %q is required", c.Name)
		}
		step := func(kind table.Kind, now table.Column) {
			if now != was {
				changes = append(changes, table.Change{Kind: kind, Column: now, Alteration: table.Alteration{Was: was}})
			}
			was = now
		}
		renamed := was
		renamed.Name = c.Name
		step(table.RenameColumn, renamed)
		if !typeOf(c.Type).Equals(typeOf(was.Type)) { // An engine sees json as a string, and sends it back so.
			widened := was
			widened.Type = c.Type
			step(table.WidenColumn, widened)
		}
	}
	return append(drops, changes...), nil // A dropped column's name is free for the others.
}
