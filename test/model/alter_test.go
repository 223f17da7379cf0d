package model

import (
	"errors"
	"fmt"
	"net/url"
	"slices"

	"github.com/turntable-db/turntable/test/model/data"
)

// nameOr often returns a name that another column has had, which must not bring that column's values with it.
func (r *run) nameOr(fresh string) string {
	if len(r.oldNames) == 0 || r.random.OneIn(3) {
		return fresh
	}
	name := r.oldNames[0].name
	r.oldNames = r.oldNames[1:]
	return name
}

// answerFor returns rows that are by column id as the table's columns are now.
func (s state) answerFor(byID []data.Row) ([]data.Column, []data.Row) {
	s.rows = nil
	for _, values := range byID {
		s.rows = append(s.rows, row{values: values})
	}
	return s.answer(query{})
}

func (r *run) alterColumn(kind string, was, now column, body map[string]string) {
	r.note("%v becomes %v", was, now)
	r.call("PATCH", r.path("/columns/"+url.PathEscape(was.Name)), body, new(any))
	r.model = append(r.model, change{
		version: r.nextChange().Version,
		history: historyLine{Kind: kind, Column: now.Column},
		apply: func(s *state) {
			if i := slices.Index(s.columns, was); i >= 0 {
				s.columns[i] = now
			}
		},
	})
}

func (r *run) renameColumn() {
	was := data.Pick(r.random, r.model.now().columns...)
	r.writes++
	now := was
	now.Name = r.nameOr(r.random.Column(1000 + r.writes).Name)
	r.oldNames = append(r.oldNames, oldName{was.Name, was.id})
	r.alterColumn("rename_column", was, now, map[string]string{"name": now.Name})
}

func (r *run) widenColumn() {
	columns := r.model.now().columns
	for _, i := range r.random.Perm(len(columns)) {
		now := columns[i]
		if now.Column = r.random.Wider(now.Column); now != columns[i] {
			r.alterColumn("widen_column", columns[i], now, map[string]string{"type": now.Type})
			r.reached.add("widened columns", 1)
			return
		}
	}
}

// dropColumn keeps one of the first columns, so that every version has some to show.
func (r *run) dropColumn() {
	columns := r.model.now().columns
	was := data.Pick(r.random, columns...)
	if r.keying.needs(was) || !slices.ContainsFunc(columns, func(c column) bool { return c != was && c.id <= r.firstColumns }) {
		return
	}
	r.note("%v goes", was)
	r.remove(r.path("/columns/" + url.PathEscape(was.Name) + "?keep_copies=true"))
	r.oldNames = append(r.oldNames, oldName{was.Name, was.id})
	r.changed("drop_column")
	r.model[len(r.model)-1].drops = was.id
}

func (r *run) remove(path string) {
	_, _, err := r.send(r.request("DELETE", path))
	r.must(err, "DELETE ", path)
}

// changed adds a version that does nothing to the rows or the columns.
func (r *run) changed(kind string) {
	r.model = append(r.model, change{version: r.nextChange().Version, history: historyLine{Kind: kind}, apply: func(*state) {}})
}

func (r *run) expectNoTable() {
	for _, node := range r.nodes {
		for _, q := range []request{
			{node: node, method: "GET", path: r.path("/rows")},
			{node: node, method: "POST", path: r.path("/rows"), header: map[string]string{"Content-Type": ndjsonType}, body: []byte("{}")},
			{node: node, method: "GET", path: "/iceberg/v1/namespaces/default/tables/" + r.table},
		} {
			var refused refusal
			if _, _, err := r.send(q); !errors.As(err, &refused) || refused.status != 404 {
				r.Fatalf("%s %s got %v", q.method, q.path, err)
			}
		}
	}
}

// renameTable ends at the first name, by which the engines know the table.
func (r *run) renameTable() {
	for _, name := range []string{r.table + "_moved", r.table} {
		r.call("PATCH", r.path(""), map[string]string{"name": name}, new(any))
		r.expectNoTable()
		r.table, r.producerHasGoneOn = name, false
		r.changed("rename_table")
		data.Pick(r.random, r.write, r.read, r.checkIceberg)()
	}
}

// dropAndUndrop lets another table have the name in between, and take the same write names.
func (r *run) dropAndUndrop() {
	described, err := r.open(r.request("GET", r.path("")))
	r.must(err)
	described.Body.Close()
	r.remove(r.path(""))
	r.expectNoTable()

	other := &run{T: r.T, site: r.site, random: r.random, table: r.table, reached: r.reached, valueRoom: 1000}
	r.hasNamesake, other.hasNamesake, r.producerHasGoneOn = true, true, false
	other.create()
	other.write()
	other.readInEveryWay()
	r.remove(r.path(""))

	var id, generation int
	_, err = fmt.Sscanf(described.Header.Get("Turntable-Generation"), "%d.%d", &id, &generation)
	r.must(err)
	q := r.request("POST", r.path("/undrop"))
	q.header["Turntable-Generation"] = fmt.Sprintf("%d.%d", id, generation+1)
	_, _, err = r.send(q)
	r.must(err, "bringing it back")
	r.changed("drop_table")
	r.changed("undrop_table")
}
