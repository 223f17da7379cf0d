package table

import "slices"

// mapIDs returns s with the ids that f gives. It goes in the order in which Iceberg numbers a new table:
// all the fields of a level, and then what is in each of them.
func (s Schema) mapIDs(f func(FieldID) FieldID) Schema {
	s = slices.Clone(s)
	for i := range s {
		s[i].ID = f(s[i].ID)
	}
	for i, c := range s {
		if c.Type.IsNested() {
			s[i].Type = c.Type.WithFields(c.Type.Fields().mapIDs(f))
		}
	}
	return s
}

func (c Column) withoutIDs() Column { return Schema{c}.mapIDs(func(FieldID) FieldID { return 0 })[0] }

// FieldIDs returns the ids of t's fields at all depths.
func (t Type) FieldIDs() (ids []FieldID) {
	t.Fields().mapIDs(func(id FieldID) FieldID { ids = append(ids, id); return id })
	return ids
}

// WithFieldIDs gives back to a type that has been read from its text what FieldIDs returned.
func (t Type) WithFieldIDs(ids []FieldID) (Type, error) {
	if len(ids) != t.Width() {
		return t, ErrMalformed
	} else if len(ids) == 0 {
		return t, nil
	}
	return t.WithFields(t.Fields().mapIDs(func(FieldID) (id FieldID) { id, ids = ids[0], ids[1:]; return id })), nil
}

// NewFields returns how many field ids c gives out, apart from those of its Steps.
func (c *Change) NewFields() FieldID {
	switch c.Kind {
	case AddColumn:
		return FieldID(1 + c.Column.Type.Width())
	case WidenColumn:
		return FieldID(c.Column.Type.Width() - c.Was.Type.Width())
	default:
		return 0
	}
}

// number gives the table's next ids to so many new fields, which are column itself or in it. If an engine has chosen
// their ids, these must be just the next ones, in any order: its files must not fill another column.
func (r *Root) number(column Column, added FieldID) (Column, error) {
	next, unused := r.LastField, map[FieldID]bool{}
	for range added {
		r.LastField++
		unused[r.LastField] = true
	}
	column = Schema{column}.mapIDs(func(id FieldID) FieldID {
		if id == 0 {
			next++
			id = next
		}
		delete(unused, id)
		return id
	})[0]
	if len(unused) > 0 {
		return column, ErrStale
	}
	return column, nil
}

// withIDsOf returns t, to which was widens, with the ids of the fields that was has.
func (t Type) withIDsOf(was Type) Type {
	if !t.IsNested() {
		return t
	}
	fields := slices.Clone(t.Fields())
	for i, f := range was.Fields() {
		fields[i].ID, fields[i].Type = f.ID, fields[i].Type.withIDsOf(f.Type)
	}
	return t.WithFields(fields)
}

// widensTo reports whether to has all of these fields, in order and no narrower, and after them only optional ones.
func (s Schema) widensTo(to Schema) bool {
	return len(to) >= len(s) && !slices.ContainsFunc(to[len(s):], func(f Column) bool { return f.Required }) &&
		slices.EqualFunc(s, to[:len(s)], func(was, now Column) bool {
			return was.Name == now.Name && was.Required == now.Required && was.Type.WidensTo(now.Type)
		})
}
