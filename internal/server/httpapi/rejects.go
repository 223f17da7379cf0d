package httpapi

import (
	"net/http"
	"strings"

	"github.com/turntable-db/turntable/internal/table"
)

// rejectVersion is what clients call the table.VersionColumn of a reject.
const rejectVersion = "version"

var rejectsParameters = []string{"after", "where", "columns", "limit"}

func (h *handler) readRejects(w http.ResponseWriter, r *http.Request) error {
	name, err := tableName(r)
	if err != nil {
		return err
	}
	p := parseParameters(r)
	q := scanQuery(p)
	if p.err != nil {
		return p.err
	}
	q.Content, q.Where, q.Generation = table.OfRejects, rejectConditions(q.Where), r.Header.Get(generationHeader)
	q.Columns = rejectColumns(q.Columns)
	ctx, s := newStream(w, r)
	return h.sendRows(ctx, w, s, name, q, ndjsonType)
}

// rejectColumns spells a client's columns of rejects as the scanner takes them. No name has a comma.
func rejectColumns(asked []string) []string {
	if len(asked) == 0 {
		asked = []string{rejectVersion}
		for _, c := range table.RejectSchema {
			asked = append(asked, c.Name)
		}
	}
	columns := strings.Split(strings.Join(asked, ","), ",")
	for i := range columns {
		if columns[i] == rejectVersion {
			columns[i] = table.VersionColumn
		}
	}
	return columns
}

// rejectConditions spells a client's conditions on rejects as the scanner takes them.
func rejectConditions(where []string) (conditions []string) {
	for _, text := range where {
		if rest, ok := strings.CutPrefix(text, rejectVersion+"."); ok {
			text = table.VersionColumn + "." + rest
		}
		conditions = append(conditions, text)
	}
	return conditions
}
