package iceberg

import (
	"cmp"
	"slices"

	"github.com/turntable-db/turntable/internal/table"
)

// A base lists the sorted copy of each file that has one. No file's entry claims the table's sort order,
// since a copy may consist of several sorted runs, and an engine that believed the claim would not sort for an ORDER BY.

// sortField is one term of a sort order, in Iceberg's words.
type sortField struct {
	Source    table.FieldID `json:"source-id"`
	Transform string        `json:"transform"`
	Direction string        `json:"direction"`
	Nulls     string        `json:"null-order"`
}

type sortOrder struct {
	ID     int         `json:"order-id"`
	Fields []sortField `json:"fields"`
}

func sortFieldsOf(root *table.Root) (fields []sortField) {
	for _, term := range root.SortOrder() {
		fields = append(fields, sortField{term.Field, cmp.Or(term.Transform, "identity"), "asc", "nulls-first"})
	}
	return fields
}

// setSortOrder shows the table's order to readers only. A writer would sort its rows in vain, since nodes write them anew.
func (m *tableMetadata) setSortOrder(fields []sortField, writers bool) {
	if m.SortOrders = []sortOrder{{Fields: []sortField{}}}; len(fields) > 0 && !writers {
		m.SortOrders, m.DefaultSortOrderID = append(m.SortOrders, sortOrder{1, fields}), 1
	}
}

// withoutSorted returns files without the sorted copies of the outdated ones, which a base knows by their own objects.
func withoutSorted(files []table.DataFile, outdated map[string]bool) []table.DataFile {
	if len(outdated) == 0 {
		return files
	}
	files = slices.Clone(files)
	for i := range files {
		if outdated[files[i].LiveOrSelf().Object] {
			files[i].SetSorted(nil)
		}
	}
	return files
}
