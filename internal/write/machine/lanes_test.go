package machine

import (
	"fmt"
	"testing"

	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write/commit"
)

func TestAWriteThatTruncatesManyPartitionsRidesInNoConvoy(t *testing.T) {
	l, status := newLone(), statusOf(1, 1, 2)
	status.Status.View.Format, l.config.Commit.Mode = table.FormatChecked, commit.Shared
	l.step(status)
	a := &Attempt{Rows: []byte("rows"), Entry: commit.Entry{Change: table.Change{Kind: table.Append}}}
	for origins := range uint64(6) {
		check(t, l.mayRide(a) == (origins <= 3), fmt.Sprint("wrong with ", origins))
		a.Write.Truncation, _ = (&table.Truncation{Source: table.LoggedSource(1, 1, origins, 0, 't')}).InWrite(a.Write.Truncation)
	}
}
