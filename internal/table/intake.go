package table

import (
	"slices"

	"github.com/turntable-db/turntable/internal/format/pb"
)

// Intake says what becomes of a row's fields that have no column's name. Depots are upgraded one by
// one, so they send names that the table does not have yet, and names that it no longer has.
//
// It changes only with an alteration or an added column. A write that has relied on it lands only
// if the table has had neither since, so a stale copy can delay a write but never misplace a value.
type Intake struct {
	// Rescue, unless it is 0, is the optional json column that takes unknown fields.
	// It keeps rows that would be refused, a gain that was not measured. Off because a misspelt field then goes unnoticed. Set it if
	// senders may get new fields before the table does (journal/r3-5-dirty-rows.md).
	Rescue FieldID
	// FormerRescues has the columns that have been the rescue column, and so may still hold rescued fields. See FormatFormerRescues.
	FormerRescues []FieldID
	// Renamed has the names that columns have had, and that no column has taken since.
	Renamed []EarlierName
	// Dropped has such names of dropped columns, oldest first. An evolving topic does not add them again.
	// To a write they are unknown like any other name.
	Dropped []string
	// KeyNames has the names that renamed columns of the key still have in the Kafka keys which nodes make. See FormatKeyNames.
	KeyNames []EarlierName
}

// FormatKeyNames lets a RenameColumn have KeepsKeyName. A consumer's copy goes by a row's Kafka key, so that must never change.
const FormatKeyNames = FormatReceipts

// KeyName returns the name that a column of the key has in Kafka keys.
func (in Intake) KeyName(c *Column) string {
	for _, kept := range in.KeyNames {
		if kept.Field == c.ID {
			return kept.Name
		}
	}
	return c.Name
}

// FormatFormerRescues lets a SetRescue name, as Was, the rescue column that it ends.
const FormatFormerRescues = FormatContracts

// EarlierName is a name by which writes may still mean a column.
type EarlierName struct {
	Name  string
	Field FieldID
}

// EarlierNames returns those of Renamed that are one column's.
func (in Intake) EarlierNames(id FieldID) (names []string) {
	for _, earlier := range in.Renamed {
		if earlier.Field == id {
			names = append(names, earlier.Name)
		}
	}
	return names
}

const (
	// maxNameBytes bounds each of the two lists, at some thousands of ordinary names. A rename beyond it
	// is refused, since a write with unknown=ignore would lose the values under a forgotten name. A drop
	// must not be refused, so the oldest of Dropped is forgotten, and a topic may then add it again.
	maxNameBytes = 64 << 10
	// bytesPerName is what a stored name takes at most, besides its text.
	bytesPerName = 16
)

func (in Intake) renamedBytes() (n int) {
	for _, earlier := range in.Renamed {
		n += bytesPerName + len(earlier.Name)
	}
	return n
}

func (in Intake) droppedBytes() (n int) {
	for _, name := range in.Dropped {
		n += bytesPerName + len(name)
	}
	return n
}

// IsZero reports whether there is no rescue column, past or present, and no earlier name.
func (in Intake) IsZero() bool {
	return in.Rescue == 0 && len(in.FormerRescues)+len(in.Renamed)+len(in.Dropped)+len(in.KeyNames) == 0
}

// After returns what a change that fits the table makes of in.
func (in Intake) After(c *Change) Intake {
	switch c.Kind {
	case SetRescue:
		if in.Rescue = c.Column.ID; c.Was.ID != 0 && !slices.Contains(in.FormerRescues, c.Was.ID) {
			in.FormerRescues = append(slices.Clip(in.FormerRescues), c.Was.ID)
		}
	case AddColumn:
		in = in.without(c.Column.Name)
	case RenameColumn:
		if c.KeepsKeyName && !slices.ContainsFunc(in.KeyNames, func(kept EarlierName) bool { return kept.Field == c.Was.ID }) {
			in.KeyNames = append(slices.Clip(in.KeyNames), EarlierName{c.Was.Name, c.Was.ID})
		}
		in.Renamed = append(slices.Clip(in.Renamed), EarlierName{c.Was.Name, c.Was.ID})
		in = in.without(c.Column.Name)
	case DropColumn:
		in = in.afterDrop(c.Was)
	default:
	}
	return in
}

// without forgets a name that a column has taken.
func (in Intake) without(name string) Intake {
	left := Intake{Rescue: in.Rescue, FormerRescues: in.FormerRescues, KeyNames: in.KeyNames}
	for _, earlier := range in.Renamed {
		if earlier.Name != name {
			left.Renamed = append(left.Renamed, earlier)
		}
	}
	for _, dropped := range in.Dropped {
		if dropped != name {
			left.Dropped = append(left.Dropped, dropped)
		}
	}
	return left
}

func (in Intake) afterDrop(c Column) Intake {
	left := Intake{Dropped: slices.Clip(in.Dropped), KeyNames: in.KeyNames}
	if in.Rescue != c.ID {
		left.Rescue = in.Rescue
	}
	for _, former := range in.FormerRescues {
		if former != c.ID {
			left.FormerRescues = append(left.FormerRescues, former)
		}
	}
	for _, earlier := range in.Renamed {
		if earlier.Field == c.ID {
			left.Dropped = append(left.Dropped, earlier.Name)
		} else {
			left.Renamed = append(left.Renamed, earlier)
		}
	}
	left.Dropped = append(left.Dropped, c.Name)
	for size := left.droppedBytes(); size > maxNameBytes; left.Dropped = left.Dropped[1:] {
		size -= bytesPerName + len(left.Dropped[0])
	}
	return left
}

// check reports why a table with these columns cannot have in.
func (in Intake) check(s Schema) error {
	if in.renamedBytes() > maxNameBytes {
		return Invalidf("the columns' earlier names, which writes may still use, fill their %d KiB. "+
			"To retire one, add a column of that name and drop it", maxNameBytes>>10)
	}
	if i := s.Field(in.Rescue); in.Rescue != 0 && (i < 0 || s[i].Type.Primitive != JSON || s[i].Required) {
		return Invalidf("the rescue column must be an optional column of the type json")
	}
	return nil
}

// RescueColumn returns the name of the table's rescue column, or "" if it has none.
func (r *Root) RescueColumn() string {
	if i := r.Schema.Field(r.Intake.Rescue); i >= 0 {
		return r.Schema[i].Name
	}
	return ""
}

func (in Intake) proto() *pb.Intake {
	if in.IsZero() {
		return nil
	}
	p := &pb.Intake{Rescue: int32(in.Rescue), Dropped: in.Dropped}
	for _, former := range in.FormerRescues {
		p.FormerRescues = append(p.FormerRescues, int32(former))
	}
	for _, earlier := range in.Renamed {
		p.Renamed = append(p.Renamed, &pb.Column{Id: int32(earlier.Field), Name: earlier.Name})
	}
	for _, kept := range in.KeyNames {
		p.KeyNames = append(p.KeyNames, &pb.Column{Id: int32(kept.Field), Name: kept.Name})
	}
	return p
}

func intakeFromProto(p *pb.Intake) Intake {
	in := Intake{Rescue: FieldID(p.GetRescue()), Dropped: p.GetDropped()}
	for _, former := range p.GetFormerRescues() {
		in.FormerRescues = append(in.FormerRescues, FieldID(former))
	}
	for _, earlier := range p.GetRenamed() {
		in.Renamed = append(in.Renamed, EarlierName{earlier.GetName(), FieldID(earlier.GetId())})
	}
	for _, kept := range p.GetKeyNames() {
		in.KeyNames = append(in.KeyNames, EarlierName{kept.GetName(), FieldID(kept.GetId())})
	}
	return in
}
