package table

import (
	"slices"
	"strings"
)

// A filled column is an optional column with a reserved name, whose values the node supplies. It is stored like any other, so
// filters, deletes, retention, erasure, restores and engines know nothing of it. Package rows fills it, and discards what a writer sends.

// FormatFilled lets a table have filled columns. An earlier release would store what writers send for them.
const FormatFilled = FormatContracts

// The names of the filled columns.
const (
	// WriterColumn has the name of the token that wrote the row.
	WriterColumn = "_turntable_writer"
	// ArrivedColumn has the time at which a node took the write.
	ArrivedColumn = "_turntable_arrived"
	// ValueColumn has a Kafka record's value as it was sent. In a table that has it, each record is one row.
	// A record whose value can't fill the ordinary columns is then an unfit row, in which they are all null.
	ValueColumn = "_turntable_value"
	// ErrorColumn says why a row is unfit.
	ErrorColumn = "_turntable_error"
)

// TombstoneError is the ErrorColumn of a record without a value.
const TombstoneError = "tombstone"

var filledColumns = Schema{
	{Name: WriterColumn, Type: Type{Primitive: String}},
	{Name: ValueColumn, Type: Type{Primitive: Binary}},
	{Name: ErrorColumn, Type: Type{Primitive: String}},
	{Name: ArrivedColumn, Type: Type{Primitive: Timestamptz}},
}

// TopicColumns is the filled columns of a table that a topic creates.
var TopicColumns = slices.Clip(filledColumns[1:])

// IsFilledName reports whether a name is that of a filled column.
func IsFilledName(name string) bool {
	return strings.HasPrefix(name, "_turntable_") && filledColumns.Index(name) >= 0
}

// FilledType returns the type of the filled column with this name.
func FilledType(name string) Type { return filledColumns[filledColumns.Index(name)].Type }

// IsFilled reports whether the node supplies the values of c, which is a table's column and no field of one.
func (c Column) IsFilled() bool { return IsFilledName(c.Name) }

// HasFilled reports whether any of the columns is filled.
func (s Schema) HasFilled() bool {
	for i := range s { // Every write asks, and slices.ContainsFunc would copy each column.
		if IsFilledName(s[i].Name) {
			return true
		}
	}
	return false
}

// Ordinary returns the columns whose values writers supply.
func (s Schema) Ordinary() Schema { return slices.DeleteFunc(slices.Clone(s), Column.IsFilled) }

// KeepsValues reports whether a table with these columns has ValueColumn.
func (s Schema) KeepsValues() bool { return s.Index(ValueColumn) >= 0 }

// checkFilled reports why a table can't have its filled columns.
func (s Schema) checkFilled() error {
	required := slices.IndexFunc(s, func(c Column) bool { return c.Required })
	for _, wanted := range filledColumns {
		switch i := s.Index(wanted.Name); {
		case i < 0:
		case !s[i].Same(wanted):
			return Invalidf("the nodes fill column %q, so it must be an optional %s without a unit", wanted.Name, wanted.Type)
		case required >= 0 && (wanted.Name == ValueColumn || wanted.Name == ErrorColumn):
			return Invalidf("a table with a key or a required column, such as %q, can't have %s, since a record that does not fit would leave it null. "+
				"Lead the topic to a table whose columns are all optional", s[required].Name, wanted.Name)
		}
	}
	return nil
}

// maxNullChecks keeps a search for unfit rows within a read's conditions. With fewer columns it can only find more rows.
const maxNullChecks = 32

// Unfit returns the lists of conditions that together pick a table's unfit rows, tombstones included.
// ErrorColumn alone can't, since it may be missing or newer than a row.
func (s Schema) Unfit() [][]string { return s.unfit(maxNullChecks) }

// SurelyUnfit is Unfit with a condition for every ordinary column, however many that makes. So it picks no row that has a value in one.
func (s Schema) SurelyUnfit() [][]string { return s.unfit(len(s)) }

func (s Schema) unfit(nullChecks int) (searches [][]string) {
	ordinary := s.Ordinary()
	if len(ordinary) == 0 { // Every row is then as good as unfit, and no filter can miss one.
		return nil
	}
	if s.Index(ErrorColumn) >= 0 {
		searches = append(searches, []string{ErrorColumn + isNotNull})
	}
	if s.KeepsValues() {
		var allNull []string
		for _, c := range ordinary[:min(len(ordinary), nullChecks)] {
			allNull = append(allNull, c.Name+isNull)
		}
		for _, kept := range []string{ValueColumn, KafkaSchema[KafkaKey].Name} {
			searches = append(searches, append(slices.Clip(allNull), kept+isNotNull))
		}
	}
	return searches
}

// ExpiresUnfit reports whether the table's retention rule needs a second search, for the unfit rows. Those have no value in
// the rule's column, so they expire by their arrival, as rejects do.
func (r *Root) ExpiresUnfit() bool {
	i := r.Schema.Field(r.Retention.Field)
	return i >= 0 && r.Schema[i].Name != ArrivedColumn && r.Schema.Index(ErrorColumn) >= 0 && r.Schema.Index(ArrivedColumn) >= 0
}

// CheckFilled reports why a change may not lead to r.
func (r *Root) CheckFilled() error {
	if IsManaged(r.Name) { // No record of its topic is unfit, so it may have a key.
		return nil
	}
	i := r.Schema.Field(r.Retention.Field)
	if missesUnfit := i >= 0 && r.Schema[i].Name != ArrivedColumn && !r.ExpiresUnfit(); missesUnfit && r.Schema.KeepsValues() {
		return Invalidf("a table with %s and a retention rule on %q needs %s and %s too, or records that do not fit would never expire. "+
			"Add those two before it, and drop them after it", ValueColumn, r.Schema[i].Name, ErrorColumn, ArrivedColumn)
	}
	return r.Schema.checkFilled()
}

// CheckColumnNames refuses the names that c may not give or take away.
func (c *Change) CheckColumnNames() error {
	for _, step := range c.Steps() {
		if step.Kind == RenameColumn && step.Was.IsFilled() {
			return Invalidf("column %q can't be renamed, since the nodes fill it by that name", step.Was.Name)
		}
		if givesName := step.Kind == RenameColumn || step.Kind == AddColumn && !step.Column.IsFilled(); givesName {
			if err := CheckColumnName(step.Column.Name); err != nil {
				return err
			}
		}
	}
	return nil
}
