package rows_test

import (
	"io"
	"testing"

	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/table"
)

func TestACompactorYieldsForEachWriteAndEachPage(t *testing.T) {
	s := table.Schema{{ID: 1, Name: "x", Type: table.Type{Primitive: table.Double}}}
	m, yields := rows.NewCompactor(s, io.Discard, 0, 0), 0
	m.Yield = func() { yields++ }
	const writes, pages = 40_000, 3 * 5 // The version and the id are columns too.
	write := mustFile(t, s, `{"x":1}`).Bytes
	for version := range uint64(writes) {
		if err := m.AddFile(at(version+1), write); err != nil {
			t.Fatal(err)
		}
	}
	if _, err := m.Close(); err != nil || yields < writes+pages {
		t.Fatalf("it yielded %d times: %v", yields, err)
	}
}
