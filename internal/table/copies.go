package table

import (
	"errors"
	"fmt"
	"slices"
	"strings"
)

// Erasure takes only what a request has named: rows by their columns, or a column by its id. A reject, a rescued field or what is kept of a record may hold the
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

// Erasing is a request that takes values away for good: the drop of a column, or a delete of rows.
type Erasing struct {
	// Columns has the column that is dropped, or those by which the rows are picked.
	Columns Schema
	Drops   bool
}

// hideout is a part of a table's rows that may hold a column's values outside that column.
type hideout struct {
	CopiesError
	rows []string // the conditions that pick those rows; none for all
}

// CheckCopies returns a CopiesError if a request could leave its values behind. It is the only judge of that, for every door.
// anyLeft says whether the table has a row that meets some conditions, and that the request does not remove.
func (s *Snapshot) CheckCopies(q Erasing, anyLeft func(where []string) (bool, error)) error {
	if s.Root.KeepsCopies() {
		return nil
	}
	if held := s.Head.Rejects.Held; held > 0 {
		return CopiesError{fmt.Sprintf("the table's rejects (it has %d)", held), "To remove them, first resend or delete the rejects, with turntable rejects"}
	}
	if q.Columns = q.Columns.Ordinary(); len(q.Columns) == 0 || s.Head.Rows == 0 {
		return nil
	}
	for _, h := range slices.Concat(s.Root.recordsWith(q), s.Root.rescuedFieldsWith(q)) {
		if h.rows == nil {
			return h.CopiesError
		}
		if found, err := anyLeft(h.rows); err != nil {
			return err
		} else if found {
			return h.CopiesError
		}
	}
	return nil
}

// recordsWith returns what is kept of Kafka's records. A delete takes that with each row that it finds, and misses the unfit ones.
func (r *Root) recordsWith(q Erasing) (all []hideout) {
	if !q.Drops {
		for _, where := range r.Schema.Unfit() {
			all = append(all, hideout{CopiesError{"the table's unfit rows and tombstones", deleteFirst(where)}, where})
		}
		return all
	}
	if r.Schema.KeepsValues() || r.Schema.Index(ErrorColumn) >= 0 {
		return []hideout{{CopiesError: CopiesError{"the Kafka records that the table keeps", "To remove them, first drop " + ValueColumn + " and " + ErrorColumn}}}
	}
	for _, c := range []Column{KafkaSchema[KafkaKey], KafkaSchema[KafkaHeaders]} {
		where := []string{c.Name + isNotNull}
		all = append(all, hideout{CopiesError{"the keys and headers of the table's Kafka records", deleteFirst(where)}, where})
	}
	return all
}

// rescuedFieldsWith returns the rescue columns, past and present, that may have taken a value of q's columns.
func (r *Root) rescuedFieldsWith(q Erasing) (all []hideout) {
	for _, id := range append([]FieldID{r.Intake.Rescue}, r.Intake.FormerRescues...) {
		i := r.Schema.Field(id)
		if i < 0 {
			continue
		}
		rescue := r.Schema[i]
		suspects := slices.DeleteFunc(slices.Clone(q.Columns), func(c Column) bool { return !r.Intake.mayHaveRescued(rescue, c) })
		if len(suspects) == 0 {
			continue
		}
		h := hideout{CopiesError: CopiesError{"the rescue column " + rescue.Name, "To remove them, drop that column first"}}
		if !q.Drops {
			h.rows = []string{rescue.Name + isNotNull}
			// A row whose value was rescued has none in the column. A struct can have both.
			if len(suspects) == 1 && !suspects[0].Type.IsNested() {
				h.rows = append(h.rows, suspects[0].Name+isNull)
			}
			h.Remedy += ", or delete the rows " + asSQL(h.rows)
		}
		all = append(all, h)
	}
	return all
}

// mayHaveRescued reports whether a field that means c can have been unknown while the rescue column was there.
// That is so before c was added or got its name, and at any time for a field inside it.
func (in Intake) mayHaveRescued(rescue, c Column) bool {
	isRenamed := slices.ContainsFunc(in.Renamed, func(earlier EarlierName) bool { return earlier.Field == c.ID })
	return c.ID != rescue.ID && (c.ID > rescue.ID || isRenamed || c.Type.IsNested())
}

const isNull, isNotNull = ".is.null", ".is_not.null"

func deleteFirst(where []string) string {
	return "To remove them, first delete the rows " + asSQL(where)
}

func asSQL(where []string) string {
	return "where " + strings.NewReplacer(isNull, " IS NULL", isNotNull, " IS NOT NULL").Replace(strings.Join(where, " and "))
}
