package scan

import (
	"slices"
	"strings"

	"github.com/turntable-db/turntable/internal/table"
)

// splitColumns returns the names in the elements of Query.Columns. Most HTTP libraries escape every comma, so an
// escaped one separates names too, unless it is part of a column's name. The longest such name counts.
func splitColumns(schema table.Schema, elements []string) (names []string) {
	if len(elements) > 0 {
		schema = append(slices.Clip(schema), schema.StructFields()...)
	}
	for _, element := range elements {
		for rest := element + ","; rest != "" && len(names) <= 2*table.MaxColumns; { // Any more are refused for a name that stands twice.
			name, _, _ := strings.Cut(rest, ",")
			for i := 0; i < len(schema) && len(name)+1 < len(rest); i++ {
				longer := schema[i].Name
				if after, begins := strings.CutPrefix(rest, longer); begins && len(longer) > len(name) && strings.HasPrefix(after, ",") {
					name = longer
				}
			}
			names, rest = append(names, name), rest[len(name)+1:]
		}
	}
	return names
}
