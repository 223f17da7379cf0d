package iceberg

import (
	"hash/maphash"
	"testing"

	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/table"
)

func TestOnlyTheSameRowsHaveTheSameSum(t *testing.T) {
	seed := maphash.MakeSeed()
	sum := func(lines string, names ...string) rowSum {
		var columns table.Schema
		for _, name := range names {
			kind, _ := table.ParseType(map[string]string{"a": "string", "b": "string", "l": "list<long>"}[name])
			columns = append(columns, table.Column{Name: name, Type: kind})
		}
		columns = table.NewRoot("t", columns).Schema
		file, err := rows.FromNDJSON(columns, []byte(lines))
		s, err := sumSent(t.Context(), columns, func(yield func(rows.File, error) bool) { yield(file, err) }, seed)
		if err != nil {
			t.Fatal(err)
		}
		return s
	}
	const first, second = `{"a":"x","b":"y","l":[1,2]}` + "\n", `{"a":"z","b":""}` + "\n"
	landed := sum(first+second, "a", "b", "l")
	if sum(second+first, "l", "b", "a") != landed {
		t.Error("the order of rows or columns counts")
	}
	if sum(second, "a", "b") != sum(second, "a", "b", "l") {
		t.Error("a column of nulls counts")
	}
	for what, lines := range map[string]string{
		"values that change rows":    `{"a":"z","b":"y","l":[1,2]}` + "\n" + `{"a":"x","b":""}`,
		"values that change columns": `{"a":"y","b":"x","l":[1,2]}` + "\n" + second,
		"a list in another order":    `{"a":"x","b":"y","l":[2,1]}` + "\n" + second,
		"an empty list for a null":   first + `{"a":"z","b":"","l":[]}`,
		"a null for an empty string": first + `{"a":"z"}`,
		"one row twice":              first + first,
		"a further row of nulls":     first + second + "{}",
	} {
		if sum(lines, "a", "b", "l") == landed {
			t.Errorf("%s passed for the same rows", what)
		}
	}
}
