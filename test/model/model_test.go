package model

import (
	"encoding/json"
	"slices"

	"github.com/turntable-db/turntable/test/model/data"
)

// model is all that a table should be: the changes that were acknowledged, oldest first.
// Versions that it does not list, such as checkpoints, must change no answer.
type model []change

// change is one version of the table.
type change struct {
	version uint64
	history historyLine  // what the history must say of it
	apply   func(*state) // what it does to the table
	drops   int          // the id of a column that no version shows any more, or 0
	// removes is the rows that it takes out. Once it is erased, earlier versions lack them too.
	removes map[rowKey]bool
	erased  bool
}

// state is the table at one version.
type state struct {
	columns []column
	rows    []row
	// Only a keyed table has these. See keyed_test.go.
	changes []row
	floors  map[string]data.Value // the greatest newest_by with which each key has been removed
}

// column has an id, by which rows know it whatever its name or place. Ids count from 1, as Iceberg's do in a flat table.
type column struct {
	data.Column
	id int
}

// versionColumn may be named in a read, but is in no table.
var versionColumn = column{Column: data.Column{Name: "_turntable_version", Type: "long", Required: true}}

type row struct {
	version uint64
	values  data.Row // by column id, less 1; columns that came later are missing
	removes bool     // its key
	// hidden says that its key has been deleted since. A read of changes then lacks this row too.
	hidden bool
	// brought says that it is the tombstone of a delete or an expiry. partition is 0, or one more than that of its Kafka record.
	brought   bool
	partition int32
}

// rowKey tells a row from others with the same values.
type rowKey struct {
	version uint64
	values  *data.Value
}

func (r row) key() rowKey { return rowKey{r.version, &r.values[0]} }

func (r row) value(c column) data.Value {
	switch {
	case c == versionColumn:
		return int64(r.version)
	case c == deletedColumn && r.removes:
		return true
	case c == deletedColumn || c.id > len(r.values):
		return nil
	default:
		return c.Within(r.values[c.id-1])
	}
}

// readable returns all that a read can name: the columns, the version, and structs' fields, which have their column's id.
func (s state) readable() []column {
	all := append(slices.Clone(s.columns), versionColumn)
	for _, c := range s.columns {
		for _, f := range c.StructFields() {
			all = append(all, column{f, c.id})
		}
	}
	return all
}

func (m model) head() uint64 { return m[len(m)-1].version }

func (m model) at(version uint64) (s state) {
	for _, c := range m {
		if c.version <= version || c.erased {
			c.apply(&s)
		}
		s.columns = slices.DeleteFunc(s.columns, func(col column) bool { return col.id == c.drops })
	}
	return s
}

func (m model) now() state { return m.at(m.head()) }

// query is a read. Its nil fields are left out of the request.
type query struct {
	columns        []column
	where          []condition
	version, after *uint64
	limit          *int
	partial        bool
}

type condition struct {
	column   column
	op       string
	constant data.Value
	list     []data.Value // of "in"
}

func (c condition) holds(r row) bool {
	switch v := r.value(c.column); c.op {
	case "is", "is_not":
		return (v == nil) == (c.op == "is")
	case "in":
		return slices.ContainsFunc(c.list, func(listed data.Value) bool { return data.Holds(v, "eq", listed) })
	default:
		return data.Holds(v, c.op, c.constant)
	}
}

func (c condition) String() string {
	operand := "null"
	if c.op == "in" {
		texts := []string{}
		for _, v := range c.list {
			texts = append(texts, c.column.Text(v))
		}
		list, _ := json.Marshal(texts)
		operand = string(list)
	} else if c.constant != nil {
		operand = c.column.Text(c.constant)
	}
	return c.column.Name + "." + c.op + "." + operand
}

// answer returns what a read of s must.
func (s state) answer(q query) (columns []data.Column, rows []data.Row) {
	if q.columns == nil {
		q.columns = s.columns
	}
	for _, r := range s.rows {
		if q.limit != nil && len(rows) == *q.limit {
			break
		}
		if q.after != nil && r.version <= *q.after || slices.ContainsFunc(q.where, func(c condition) bool { return !c.holds(r) }) {
			continue
		}
		picked := make(data.Row, len(q.columns))
		for i, c := range q.columns {
			picked[i] = r.value(c)
		}
		rows = append(rows, picked)
	}
	return plain(q.columns), rows
}

func plain(columns []column) (all []data.Column) {
	for _, c := range columns {
		all = append(all, c.Column)
	}
	return all
}
