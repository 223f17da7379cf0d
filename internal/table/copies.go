package table

import (
	"errors"
	"fmt"
)

// Erasure takes only what a request has named: rows by their columns, or a column by its id. A reject, a rescued field or a kept record may hold the
// same values, and no node can tell whether its user wants those gone or wants them back. So a request that could leave such copies
// behind is refused until its sender says that they may stay (journal/r7-erasure-asks-about-copies.md).

// KeepCopiesProperty says so for every request about a table. Engines have no other way to say it.
const KeepCopiesProperty = "turntable.keep-copies"

// KeepsCopies reports whether a table has that property.
func (r *Root) KeepsCopies() bool { return r.Annotations.Properties[KeepCopiesProperty] == "true" }

// ErrCopiesRemain is that refusal.
var ErrCopiesRemain = errors.New("nothing has been changed, because the same values may stay")

// CopiesError is an ErrCopiesRemain, and an ErrInvalid.
type CopiesError struct {
	// Where the values may stay, and Remedy how to remove them from there.
	Where, Remedy string
}

func (e CopiesError) Unwrap() []error { return []error{ErrCopiesRemain, ErrInvalid} }

func (e CopiesError) Error() string {
	return fmt.Sprintf("%v in %s, which erasure would not search. %s. "+
		"If they may stay, say so with keep_copies=true, --keep-copies or the table property %s=true", ErrCopiesRemain, e.Where, e.Remedy, KeepCopiesProperty)
}

// CopiesOfRows returns a CopiesError if a delete of rows could leave their values behind.
func (s *Snapshot) CopiesOfRows() error { return s.copiesInRejects() }

// CopiesOfColumn returns a CopiesError if the drop of a column could leave its values behind.
func (s *Snapshot) CopiesOfColumn(c *Column) error {
	if err := s.copiesInRejects(); err != nil {
		return err
	}
	if c.IsFilled() {
		return nil
	}
	if hasBytes := s.Root.Schema.KeepsValues() || s.Root.Schema.Index(ErrorColumn) >= 0; hasBytes && s.Head.Rows > 0 {
		return CopiesError{"the Kafka records that the table keeps", "To remove them, first drop " + ValueColumn + " and " + ErrorColumn}
	}
	// Only unknown fields are rescued, so a column that is older than the rescue column has none there.
	for _, rescue := range append([]FieldID{s.Root.Intake.Rescue}, s.Root.Intake.FormerRescues...) {
		if i := s.Root.Schema.Field(rescue); i >= 0 && rescue < c.ID && s.Head.Rows > 0 {
			return CopiesError{"the rescue column " + s.Root.Schema[i].Name, "To remove them, drop that column first"}
		}
	}
	return nil
}

func (s *Snapshot) copiesInRejects() error {
	if held := s.Head.Rejects.Held; held > 0 {
		return CopiesError{fmt.Sprintf("the table's rejects (it has %d)", held), "To remove them, first resend or delete the rejects, with turntable rejects"}
	}
	return nil
}
