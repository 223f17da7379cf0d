package table

import (
	"cmp"
	"slices"
)

// An alteration renames, widens or drops a column, sets the rescue column, or renames, drops, brings back or erases
// a table. Unlike an added column, it can make a write wrong that was right before.
//
// To give a struct more fields, or a column another unit, counts as widening it.
//
// Each alteration raises the root's generation. Every version but a checkpoint
// names the generation that it was made for, and lands in no other. Generations only rise, so
// whatever has been turned down for this reason can never land, however late a copy of it arrives.

var alterationNames = [...]string{
	"rename_column", "widen_column", "drop_column", "rename_table", "drop_table", "undrop_table", "erase_table",
}

// Alters reports whether k is an alteration.
func (k Kind) Alters() bool {
	return RenameColumn <= k && k <= EraseTable || k == SetRescue || k == EditTable
}

// KeepsColumns reports whether a change of kind k is sure to leave the table's columns and its Intake as they are.
func (k Kind) KeepsColumns() bool {
	return slices.Contains([]Kind{Checkpoint, SetRetention, RenameTable, DropTable, UndropTable, EraseTable}, k)
}

// Alteration is the part of a Change that only alterations have. It holds enough to undo them.
type Alteration struct {
	// Was is the column as it was before a RenameColumn, WidenColumn or DropColumn.
	Was Column
	// KeepsKeyName has a RenameColumn note Was among Intake.KeyNames, unless the column is there already.
	KeepsKeyName bool
	// Name is the table's after a RenameTable or UndropTable. OldName is the one that it had
	// before any alteration.
	Name, OldName string
	// FreeAt is a revision of the catalog at which no table had Name.
	FreeAt int64
	// Epoch is that of a DropTable or EraseTable. An UndropTable has that of the drop.
	Epoch Epoch
}

// Releases returns the name that stops leading to the table, if any.
func (c *Change) Releases() string {
	if c.Kind == RenameTable || c.Kind == DropTable {
		return c.OldName
	}
	return ""
}

// WidensTo reports whether Iceberg lets a column go from one type to the other, or they are the same.
func (t Type) WidensTo(to Type) bool {
	switch t.Primitive {
	case Int:
		return to.Primitive == Int || to.Primitive == Long
	case Float:
		return to.Primitive == Float || to.Primitive == Double
	case Decimal:
		return to.Primitive == Decimal && to.Scale == t.Scale && to.Precision >= t.Precision
	case Struct, List, Map:
		return to.Primitive == t.Primitive && t.Fields().widensTo(to.Fields())
	default:
		return t == to
	}
}

func (r Root) alter(c Change) (Root, error) {
	if needsDropped := c.Kind == UndropTable || c.Kind == EraseTable; needsDropped != (r.Dropped != 0) {
		return r, Invalidf("the table is not in a state for %s", c.Kind)
	}
	if r.Generation++; c.Renumbering != nil {
		r.Jumps = c.Renumbering.Jumps
	}
	switch c.Kind {
	case RenameTable, UndropTable:
		if c.OldName != r.Name || c.Name == c.Releases() {
			return r, Invalidf("the table is called %s", r.Name)
		}
		r.Name, r.Dropped = c.Name, 0
		return r, CheckName(c.Name)
	case DropTable:
		if r.Dropped = c.Epoch; c.OldName != r.Name || c.Epoch == 0 {
			return r, Invalidf("a drop needs the table's name and an epoch")
		}
		return r, nil
	case EraseTable:
		// By then no write that landed before the drop still waits for its answer.
		if r.Erased = true; c.Epoch < r.Dropped+NameEpochs {
			return r, Invalidf("the table was dropped too recently to be erased")
		}
		return r, nil
	case SetRescue:
		return r, r.Intake.check(r.Schema)
	case EditTable:
		return r.edit(c.Edit)
	default:
		return r.alterColumn(c)
	}
}

func (r Root) alterColumn(c Change) (Root, error) {
	i := r.Schema.Field(c.Was.ID)
	if i < 0 || r.Schema[i] != c.Was {
		return r, Invalidf("the table has no column %q", c.Was.Name)
	}
	r.Schema = slices.Clone(r.Schema)
	switch c.Kind {
	case DropColumn:
		if c.Was.KeyPart != 0 || c.Was.NewestBy {
			return r, Invalidf("column %q can't be dropped, since the table's key or newest_by names it", c.Was.Name)
		}
		if r.Retention.Field == c.Was.ID {
			r.Retention = Retention{}
		}
		if r.Schema = slices.Delete(r.Schema, i, i+1); len(r.Schema) == 0 {
			return r, Invalidf("column %q is the table's only one: drop the table instead", c.Was.Name)
		}
	case WidenColumn:
		if !c.Was.Type.WidensTo(c.Column.Type) && !c.Loosens() {
			return r, Invalidf("column %q can't go from %s to %s: only int to long, float to double, "+
				"a decimal to more digits with the same scale, and a struct to more optional fields at its end", c.Was.Name, c.Was.Type, c.Column.Type)
		}
		wider := c.Was
		wider.Type, wider.Unit = c.Column.Type.withIDsOf(c.Was.Type), c.Column.Unit
		wider, err := r.number(wider, c.NewFields())
		r.Schema[i] = wider
		return r, cmp.Or(err, wider.validate(i), r.Schema.checkWidth())
	default:
		name := folded(c.Column.Name)
		if slices.ContainsFunc(r.Schema, func(other Column) bool { return other.ID != c.Was.ID && folded(other.Name) == name }) {
			return r, ErrExists
		}
		r.Schema[i].Name = c.Column.Name
		return r, cmp.Or(r.Schema[i].validate(i), r.Intake.check(r.Schema), r.Schema.checkWidth())
	}
	return r, nil
}

// Before returns the name, columns, annotations and generation that the table had before its newest
// records, which are oldest first. It leaves the rest of the root as it is.
func (r Root) Before(records []Record) Root {
	for i := range slices.Backward(records) {
		if records[i].Kind.Alters() {
			r.Generation--
		}
		r.undo(&records[i].Change)
	}
	return r
}

func (r *Root) undo(c *Change) {
	if r.LastField -= c.NewFields(); c.Renumbering != nil {
		r.Jumps = c.Renumbering.Former
	}
	switch c.Kind {
	case EditTable:
		for i := range slices.Backward(c.Edit.Steps) {
			r.undo(&c.Edit.Steps[i])
		}
		r.Annotations = c.Edit.Former
	case AddColumn:
		r.Schema = r.Schema[:len(r.Schema)-1]
	case RenameColumn, WidenColumn:
		r.Schema = r.Schema.With(c.Was)
	case DropColumn:
		// Columns are only ever added at the end, so their ids are in order.
		at, _ := slices.BinarySearchFunc(r.Schema, c.Was.ID, func(c Column, id FieldID) int { return int(c.ID - id) })
		r.Schema = slices.Insert(slices.Clone(r.Schema), at, c.Was)
	case RenameTable:
		r.Name = c.OldName
	case DropTable:
		r.Dropped = 0
	case UndropTable:
		r.Name, r.Dropped = c.OldName, c.Epoch
	case EraseTable:
		r.Erased = false
	default:
	}
}

// With returns s with c in place of the column that has its id, if there is one.
func (s Schema) With(c Column) Schema {
	if i := s.Field(c.ID); i >= 0 {
		s = slices.Clone(s)
		s[i] = c
	}
	return s
}

// Forgotten stands for a table that has been erased, and whose keys the catalog no longer has in epoch now.
func Forgotten(id ID, now Epoch) Snapshot {
	// Dropped is the latest that it can have been.
	return Snapshot{ID: id, Epoch: now, Root: Root{Schema: Schema{}, Erased: true, Dropped: max(now, NameEpochs+1) - NameEpochs}}
}
