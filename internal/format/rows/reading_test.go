package rows

import (
	"slices"
	"strings"
	"testing"

	"github.com/turntable-db/turntable/internal/table"
)

func columnsToRead() table.Schema {
	return table.NewRoot("t", table.Schema{
		{Name: "id", Type: table.Type{Primitive: table.Long}},
		{Name: "spare", Type: table.Type{Primitive: table.Long}},
		{Name: "km", Type: table.Type{Primitive: table.Float}},
	}).Schema
}

func readingOfBody(t testing.TB, s table.Schema, body string) uint64 {
	file, err := FromNDJSON(s, []byte(body), IgnoreUnknown)
	if err != nil {
		t.Fatal(err)
	}
	reading, err := file.Reading(s)
	if err != nil {
		t.Fatal(err)
	}
	return reading
}

func TestAReadingCoversTheColumnsThatAWriteFills(t *testing.T) {
	long := table.Type{Primitive: table.Long}
	// Only the last of several blocks has a value of km.
	body := strings.Repeat(`{"id":1,"spare":null}`+"\n", 100_000) + `{"id":2,"km":1.5,"later":3}` + "\n"
	for name, test := range map[string]struct {
		change func(table.Schema) table.Schema
		same   bool
	}{
		"another is dropped": {func(s table.Schema) table.Schema { return slices.Delete(s, 1, 2) }, true},
		"another is added":   {func(s table.Schema) table.Schema { return append(s, table.Column{ID: 4, Name: "new", Type: long}) }, true},
		"a field gets one":   {func(s table.Schema) table.Schema { return append(s, table.Column{ID: 4, Name: "later", Type: long}) }, false},
		"one is widened":     {func(s table.Schema) table.Schema { s[2].Type.Primitive = table.Double; return s }, false},
		"one is dropped":     {func(s table.Schema) table.Schema { return s[:2] }, false},
		"one is replaced":    {func(s table.Schema) table.Schema { s[2].ID = 4; return s }, false},
		"two swap names":     {func(s table.Schema) table.Schema { s[0].Name, s[2].Name = "km", "id"; s[0].Type = s[2].Type; return s }, false},
	} {
		if same := readingOfBody(t, columnsToRead(), body) == readingOfBody(t, test.change(columnsToRead()), body); same != test.same {
			t.Errorf("when %s, the readings are the same: %v", name, same)
		}
	}
}

func TestAReadingIsTheSameInEveryRelease(t *testing.T) {
	if got := readingOfBody(t, columnsToRead(), `{"id":2,"km":1.5}`); got != 0x610f7828fbd9aaaa {
		t.Errorf("got %#x", got)
	}
}

func BenchmarkReading(b *testing.B) {
	s, body := columnsToRead(), []byte(strings.Repeat(`{"id":2,"spare":7,"km":1.5}`+"\n", 5))
	file, _ := FromNDJSON(s, body)
	b.ReportAllocs()
	for b.Loop() {
		_, _ = file.Reading(s)
	}
}
