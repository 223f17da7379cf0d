package load

import (
	"strings"
	"testing"

	"github.com/turntable-db/turntable/client"
)

func TestWhichColumnsCountAsLost(t *testing.T) {
	table := client.Table{EarlierNames: map[string]string{"g": "grams"}}
	columns := func(body string) (columnSet, []string) {
		in := input{format: client.CSV}
		if body[0] == '{' {
			in.format = client.NDJSON
		}
		return in.columnsOf(batch{body: []byte(body)})
	}
	const both, one = `{"id":1,"grams":2}` + "\n", `{"id":1}` + "\n"
	for name, c := range map[string]struct {
		before, now string
		lost        bool
	}{
		"a column":            {"id,grams\n1,\n", "id\n1\n", true},
		"only its values":     {"id,grams\n1,2\n", "grams,id,more\n,1,3\n", false},
		"its earlier name":    {"id,g\n1,2\n", "id,grams\n1,2\n", false},
		"its later name":      {"id,grams\n1,2\n", "id,g\n1,2\n", false},
		"a field of all rows": {strings.Repeat(both, sampleSize), one, true},
		"a field of most":     {strings.Repeat(both, sampleSize) + one, one, false},
		"a field of a few":    {both + both, one, false},
		"a field now null":    {strings.Repeat(both, sampleSize), `{"id":1,"grams":null}` + "\n", false},
		"a field now empty":   {strings.Repeat(both, sampleSize), `{"id":1,"grams":""}` + "\n", false},
	} {
		had, _ := columns(c.before)
		if _, names := columns(c.now); had.within(names, table) == c.lost {
			t.Errorf("%s: lost should be %v", name, c.lost)
		}
	}
}
