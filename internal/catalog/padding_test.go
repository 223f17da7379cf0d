package catalog

import (
	"context"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/table"
)

func TestPaddingSendsNoMoreAtOnceThanAllClientsMay(t *testing.T) {
	t.Parallel()
	c := (&fullMember{size: func(context.Context, *fullMember) int64 { return 50 }}).open(t)
	var sending, most atomic.Int64
	c.config.OnCall = func() {
		if n := sending.Add(1); n > clientCalls {
			most.Store(n)
		}
		time.Sleep(20 * time.Millisecond)
		sending.Add(-1)
	}
	_ = c.PadLog(t.Context(), &table.Root{Name: strings.Repeat("n", 64*entryBytes)})
	if n := most.Load(); n > 0 {
		t.Errorf("%d calls were sent at once", n)
	}
}
