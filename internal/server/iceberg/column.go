package iceberg

import (
	"encoding/json"

	"github.com/turntable-db/turntable/internal/table"
)

// column is a table.Column with its ids, which the HTTP API's JSON leaves out.
type column struct {
	ID       table.FieldID `json:"id"`
	Name     string        `json:"name"`
	Type     table.Type    `json:"type"`
	Required bool          `json:"required"`
	Comment  string        `json:"comment,omitempty"`
}

type plainColumn column // without the methods

type storedColumn struct {
	plainColumn
	FieldIDs []table.FieldID `json:"field_ids,omitempty"` // which a type's text lacks
}

func (c column) MarshalJSON() ([]byte, error) {
	return json.Marshal(storedColumn{plainColumn(c), c.Type.FieldIDs()})
}

func (c *column) UnmarshalJSON(text []byte) (err error) {
	var stored storedColumn
	if err := json.Unmarshal(text, &stored); err != nil {
		return err
	}
	*c = column(stored.plainColumn)
	c.Type, err = c.Type.WithFieldIDs(stored.FieldIDs)
	return err
}

func columnsOf(root *table.Root) []column {
	columns := make([]column, len(root.Schema))
	for i, c := range root.Schema {
		columns[i] = column{ID: c.ID, Name: c.Name, Type: c.Type, Required: c.Required, Comment: root.Annotations.Comments[c.ID]}
	}
	return columns
}

func tableSchema(columns []column) table.Schema {
	s := make(table.Schema, len(columns))
	for i, c := range columns {
		s[i] = table.Column{ID: c.ID, Name: c.Name, Type: c.Type, Required: c.Required}
	}
	return s
}
