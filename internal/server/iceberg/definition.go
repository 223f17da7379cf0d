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
	ID          int            `json:"schema-id"`
	Identifiers []int          `json:"identifier-field-ids"`
	Fields      []fieldRequest `json:"fields"`
}

// columns returns the schema's columns, with the engine's ids, and their comments in the same order.
func (q *schemaRequest) columns() (columns table.Schema, comments []string, _ error) {
	if len(q.Identifiers) > 0 {
		return nil, nil, unsupported("identifier fields: a table has no key")
	}
	for _, f := range q.Fields {
		c, err := f.column(0)
		if err != nil {
			return nil, nil, err
		}
		columns, comments = append(columns, c), append(comments, f.Doc)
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
		return errSortOrder
	}
	return nil
}

// ownProperties are shown for every table, and cannot be changed.
// gc.enabled keeps an engine's own garbage collection away from files that it cannot account for.
var ownProperties = map[string]string{"gc.enabled": "false"}

// impliedProperties are true of every table without being shown. Engines send some of them unasked.
var impliedProperties = map[string]string{
	"format-version": strconv.Itoa(formatVersion), "write.format.default": "parquet",
}

// isHint reports whether a property only says how data files should be encoded or sized. Nodes write all of those anew, so it is
// taken and forgotten. Showing it would let an engine stage files that a node can't read. DuckDB 2 sends one with every new table.
func isHint(key string) bool {
	return strings.HasPrefix(key, "write.parquet.") || key == "write.target-file-size-bytes"
}

// choices has the properties by which users steer engines' statements, each with its values.
var choices = map[string][]string{
	deleteIsolation: {serializableLevel, snapshotLevel}, updateIsolation: {serializableLevel, snapshotLevel}, mergeIsolation: {serializableLevel, snapshotLevel},
	allowOverwrite: {"true", "false"}, allowInexactRepeats: {"true", "false"}, table.KeepCopiesProperty: {"true", "false"},
}

// reservedProperties are the prefixes of those by which Iceberg controls how a table is written and maintained.
var reservedProperties = []string{"write.", "commit.", "history.", "gc.", "schema.", "compatibility.", "encryption.", "format-version", "location"}

var (
	errPublishProperty = unsupported("properties for publishing: use `turntable publish`")
	errFullProperty    = unsupported("changing the property %s: nodes set it while the table has too many keys", table.FullProperty)
	errSortOrder       = unsupported("sort orders that an engine sets: use `turntable sort`")
)

// setProperties puts into kept those of the properties that are the user's own.
func setProperties(kept, properties map[string]string) error {
	for _, key := range slices.Sorted(maps.Keys(properties)) {
		value, fixed := properties[key], cmp.Or(ownProperties[key], writersProperties[key], impliedProperties[key])
		switch {
		case table.IsPublishProperty(key):
			return errPublishProperty
		case key == table.SortProperty:
			return errSortOrder
		case key == table.FullProperty:
			return errFullProperty
		case choices[key] != nil:
			if kept[key] = strings.ToLower(value); !slices.Contains(choices[key], kept[key]) {
				return table.Invalidf("the property %s must be %s, not %.40q", key, strings.Join(choices[key], " or "), value)
			}
		case isHint(key), key == retriesProperty, key == retryWaitProperty: // Engines are shown the last two, and may copy them to a new table.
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
		if table.IsPublishProperty(key) {
			return errPublishProperty
		}
		if key == table.SortProperty {
			return errSortOrder
		}
		if key == table.FullProperty {
			return errFullProperty
		}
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
	for i, c := range wanted {
		at := root.Schema.Field(c.ID)
		switch {
		case i > 0 && c.ID <= wanted[i-1].ID:
			return nil, unsupported("moving columns: a new one goes at the end, and %q stays where it is", c.Name)
		case at < 0:
			changes = append(changes, table.Change{Kind: table.AddColumn, Column: c})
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
		widened := was
		var err error
		if widened.Type, err = evolvedType(was, c.Type); err != nil {
			return nil, err
		}
		step(table.WidenColumn, widened)
	}
	err := orderByNewIDs(changes, root.LastField)
	return append(drops, changes...), err // A dropped column's name is free for the others.
}

// orderByNewIDs puts the changes that add fields last, so that each takes the ids that follow those given out before it.
func orderByNewIDs(changes []table.Change, last table.FieldID) error {
	newIDs := func(c table.Change) []table.FieldID {
		had := append(c.Was.Type.FieldIDs(), c.Was.ID)
		ids := slices.DeleteFunc(append(c.Column.Type.FieldIDs(), c.Column.ID), func(id table.FieldID) bool { return id != 0 && slices.Contains(had, id) })
		return slices.Sorted(slices.Values(ids))
	}
	slices.SortStableFunc(changes, func(a, b table.Change) int { return slices.Compare(newIDs(a), newIDs(b)) })
	for _, c := range changes {
		ids := newIDs(c)
		if len(ids) < int(c.NewFields()) {
			return table.Invalidf("column %q has a field id twice", c.Column.Name)
		}
		for _, id := range ids {
			if last++; id != last {
				return table.Invalidf("the new column %q, or a new field in it, must have the field id %d, not %d: add them one at a time", c.Column.Name, last, id)
			}
		}
	}
	return nil
}
