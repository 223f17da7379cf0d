package table

import "slices"

// Reused returns the earlier names that do not mean their columns in a record whose schema has these fields.
// Two fields are never one column. So if a schema has a later name of the column too, the earlier one belongs to a new field.
func (in Intake) Reused(columns Schema, hasField func(name string) bool) (reused []string) {
	var taken []FieldID
	for _, earlier := range slices.Backward(in.Renamed) {
		if !hasField(earlier.Name) {
			continue
		}
		if i := columns.Field(earlier.Field); i >= 0 && hasField(columns[i].Name) || slices.Contains(taken, earlier.Field) {
			reused = append(reused, earlier.Name)
		}
		taken = append(taken, earlier.Field)
	}
	return reused
}
