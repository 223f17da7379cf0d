package model

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strconv"

	"github.com/turntable-db/turntable/test/model/data"
)

// oldName is a name that a column has had, and that none has now.
type oldName struct {
	name string
	id   int
}

// present returns the column with this id, unless it has been dropped.
func (r *run) present(id int) (column, bool) {
	columns := r.model.now().columns
	if i := slices.IndexFunc(columns, func(c column) bool { return c.id == id }); i >= 0 {
		return columns[i], true
	}
	return column{}, false
}

// setRescue turns the rescue column off, or moves it to another column, which it may have to add.
func (r *run) setRescue() {
	var to column
	var name *string
	if _, on := r.present(r.rescue); !on || r.random.OneIn(2) {
		fit := slices.DeleteFunc(r.model.now().columns, func(c column) bool { return c.Type != "json" || c.Required || c.id == r.rescue })
		if len(fit) == 0 {
			fit = append(fit, r.add(data.Column{Name: fmt.Sprint("extra", r.lastID), Type: "json"}))
		}
		to = data.Pick(r.random, fit...)
		name = &to.Name
	}
	r.call("PATCH", r.path(""), map[string]any{"rescue": name}, new(any))
	r.rescue = to.id
	r.changed("set_rescue")
	r.model[len(r.model)-1].history.Column = to.Column
}

// asAnotherFirmware returns drawRows's results as a depot of another age might send them in a format: under earlier
// names, and if the table has a rescue column, with a field that it does not know or has dropped.
// ignores says that the write will have unknown=ignore, under which nothing is rescued.
func (r *run) asAnotherFirmware(format string, ignores bool, columns []data.Column, rows, byID []data.Row) ([]data.Column, []data.Row, []data.Row) {
	rescue, rescues := r.present(r.rescue)
	if rescues && !ignores && r.random.OneIn(2) {
		columns, rows, byID = r.withRescuedField(rescue, format, columns, rows, byID)
	}
	columns = slices.Clone(columns)
	for _, old := range r.oldNames {
		now, present := r.present(old.id)
		at := slices.Index(columns, now.Column)
		if r.random.OneIn(2) && present && at >= 0 {
			columns[at].Name = old.name
			r.reached.add("earlier names", 1)
		}
	}
	return columns, rows, byID
}

func (r *run) withRescuedField(rescue column, format string, columns []data.Column, rows, byID []data.Row) ([]data.Column, []data.Row, []data.Row) {
	// A date is the same string in every format. A null is rescued only from JSON, and only if it is spelt out.
	field := data.Column{Name: "novel", Type: "date"}
	for _, old := range r.oldNames {
		if _, present := r.present(old.id); !present && r.random.OneIn(2) {
			field.Name = old.name
			r.reached.add("rescued fields of dropped columns", 1)
		}
	}
	name := strconv.Quote(field.Name)
	if format == ndjsonType || format == jsonType {
		field.Type, field.Required = "json", true
	}
	// The row may not set the rescue column, so the field takes its place.
	at := slices.Index(columns, rescue.Column)
	if at < 0 {
		at = len(columns)
	}
	rows, byID = slices.Clone(rows), slices.Clone(byID)
	for i, value := range r.random.Rows([]data.Column{field}, len(rows), 100) {
		rows[i], byID[i] = slices.Concat(rows[i][:at], value, rows[i][min(at+1, len(columns)):]), slices.Clone(byID[i])
		var object data.Value
		if field.Type == "json" {
			object = "{" + name + ":" + field.Text(value[0]) + `}`
		} else if value[0] != nil {
			object = "{" + name + `:"` + field.Text(value[0]) + `"}`
		}
		byID[i][rescue.id-1] = object
	}
	r.reached.add("rescued fields", len(rows))
	return slices.Concat(columns[:at], []data.Column{field}, columns[min(at+1, len(columns)):]), rows, byID
}

// misnamedRow returns a row that is bad for its names: it has two of one column, or a field with nowhere to go.
func (r *run) misnamedRow(columns []data.Column, row data.Row) []byte {
	fields := map[string]any{"nonesuch": 1}
	if rescue, on := r.present(r.rescue); on {
		fields[rescue.Name] = 1
	}
	for _, old := range r.oldNames {
		if now, present := r.present(old.id); present && r.random.OneIn(2) {
			fields = map[string]any{old.name: nil, now.Name: nil}
		}
	}
	// The rest of it is good.
	var good map[string]json.RawMessage
	r.must(json.Unmarshal(r.random.NDJSON(columns, []data.Row{row}), &good))
	for name, value := range good {
		if fields[name] == nil {
			fields[name] = value
		}
	}
	line, err := json.Marshal(fields)
	r.must(err)
	return line
}

func (r *run) checkIntake(rescue string, earlierNames map[string]string) {
	want := map[string]string{}
	for _, old := range r.oldNames {
		if now, present := r.present(old.id); present {
			want[old.name] = now.Name
		}
	}
	if now, _ := r.present(r.rescue); rescue != now.Name || !maps.Equal(earlierNames, want) {
		r.Fatalf("the table is described with the rescue column %q and the earlier names %q, want %q and %q", rescue, earlierNames, now.Name, want)
	}
}
