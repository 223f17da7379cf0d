package table

import "slices"

// A required field is *loose* if it lies in an optional struct, and so is null wherever that is. PyIceberg takes a required field to be
// never null, by the table's schema and again by each file's. Its filters would miss those rows, and its deletes take them.
// So data files, and the schemas that PyIceberg is shown, call such fields optional. No filter reaches into a list or a map.

// LooseFields returns their ids.
func (s Schema) LooseFields() (ids []FieldID) {
	s.loosen(false, &ids)
	return ids
}

// Loosened returns s with those fields optional.
func (s Schema) Loosened() Schema { return s.loosen(false, new([]FieldID)) }

// loosen returns s itself if it has no such field.
func (s Schema) loosen(inOptional bool, ids *[]FieldID) Schema {
	loosened := s
	for i, c := range s {
		if c.Required && inOptional {
			c.Required, *ids = false, append(*ids, c.ID)
		}
		if found := len(*ids); c.Type.Primitive == Struct {
			if fields := c.Type.Fields().loosen(!c.Required, ids); len(*ids) > found {
				c.Type = c.Type.WithFields(fields)
			}
		}
		if c != s[i] {
			if &loosened[0] == &s[0] {
				loosened = slices.Clone(s)
			}
			loosened[i] = c
		}
	}
	return loosened
}
