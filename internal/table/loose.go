package table

import "slices"

// A required field is *loose* if it lies in an optional struct, and so is null wherever that is. PyIceberg takes a required field to be
// never null, by the table's schema and again by each file's. Its filters would miss those rows, and its deletes take them.
// So data files, and the schemas that PyIceberg is shown, call such fields optional. No filter reaches into a list or a map.
//
// PyIceberg then takes such a field to be optional already, and sends it so with each schema that it commits.
// Therefore no new one may be defined. Only tables of earlier releases have them.

// FormatLoosening is the format from which a widening may make a column's loose fields optional.
const FormatLoosening = FormatContracts

// CheckLoose refuses a loose field that the columns before did not have.
func (s Schema) CheckLoose(before Schema) error {
	had := before.LooseFields()
	for _, id := range s.LooseFields() {
		if !slices.Contains(had, id) {
			fields := s.StructFields()
			at := slices.IndexFunc(fields, func(f Column) bool { return f.ID == id })
			return Invalidf("the field %q can't be `not null`, since it is null wherever its optional struct is: "+
				"make the field optional, or every struct around it required", fields[at].Name)
		}
	}
	return nil
}

// Loosens reports whether c is a widening that makes all of a column's loose fields optional.
func (c *Change) Loosens() bool {
	return c.Kind == WidenColumn && !c.Was.Type.WidensTo(c.Column.Type) && Schema{c.Was}.Loosened()[0].Type.WidensTo(c.Column.Type)
}

// LooseFields returns the ids of the loose fields.
func (s Schema) LooseFields() (ids []FieldID) {
	s.loosen(false, &ids)
	return ids
}

// InOptionalStructs returns the ids of the fields that are loose, or would be if they were required.
func (s Schema) InOptionalStructs() []FieldID { return s.appendInOptional(nil, false) }

func (s Schema) appendInOptional(ids []FieldID, inOptional bool) []FieldID {
	for _, c := range s {
		if inOptional {
			ids = append(ids, c.ID)
		}
		if c.Type.Primitive == Struct {
			ids = c.Type.Fields().appendInOptional(ids, inOptional || !c.Required)
		}
	}
	return ids
}

// MayHaveHadLooseFields reports whether the table has one, or a widening may have made one optional.
// Earlier releases wrote those as required, which only a file's footer shows.
func (r *Root) MayHaveHadLooseFields() bool {
	return len(r.Schema.LooseFields()) > 0 || r.Generation > 0 && len(r.Schema.InOptionalStructs()) > 0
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
