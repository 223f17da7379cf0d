package iceberg

import (
	"net/http"
	"slices"

	spec "github.com/apache/iceberg-go"
)

// PyIceberg is shown a table's loose fields as optional (table/loose.go), so every schema that it commits has them so. Such a commit makes that true.
// When it is told only to make such a field optional, it finds nothing to change, and would send nothing.
// But it chooses the first listed schema that equals the one that it wants, and commits that choice if it is not the current one.
// So the schema of such a table is listed twice, and the choice of its *twin* makes the fields optional.

// twinSchemaID is that of no other schema.
const twinSchemaID = 0

// loosened returns p as PyIceberg is shown it: see table.Schema.Loosened. A commit that has a null in such a field is still refused.
func (p *publication) loosened() *publication {
	loosen := func(columns []column) []column {
		columns = slices.Clone(columns)
		for i, c := range tableSchema(columns).Loosened() {
			columns[i].Type = c.Type
		}
		return columns
	}
	shown := *p
	shown.Schema, shown.Earlier = loosen(p.Schema), map[uint64][]column{}
	for generation, columns := range p.Earlier {
		shown.Earlier[generation] = loosen(columns)
	}
	return &shown
}

// addTwin adds it to m if r needs one. p has the table's true columns.
func (m *tableMetadata) addTwin(r *http.Request, p *publication) {
	if fromPyIceberg(r) && len(tableSchema(p.Schema).LooseFields()) > 0 {
		m.Schemas = slices.Insert(m.Schemas, 0, spec.NewSchema(twinSchemaID, m.Schemas[len(m.Schemas)-1].Fields()...))
	}
}

// choosesTwin reports whether that is all that c does to the columns. It then means the same whatever columns the table has, since none becomes loose.
func (c *commitRequest) choosesTwin() bool {
	return !c.changesColumns() && slices.ContainsFunc(c.Updates, func(u update) bool { return u.Action == setCurrentSchema && u.SchemaID == twinSchemaID })
}
