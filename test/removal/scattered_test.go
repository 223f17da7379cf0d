package removal

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/turntable-db/turntable/client"
	"github.com/turntable-db/turntable/internal/local/up"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/test/cluster"
)

// The ids of one row in 16 take a bit for each row of the table, so these are too many to send to the
// holder. Each large delete must land whole beside small ones that keep taking some of its rows.
func TestLargeScatteredDeletesLandBesideAStreamOfSmallOnes(t *testing.T) {
	const writes, rowsInWrite, marked = 18, 1 << 20, 1000
	if cluster.Race() {
		t.Skip("searching so many rows takes minutes under the race detector; `make test` runs it")
	}
	s := start(t, up.Config{Nodes: 3}, table.EpochLength, 0)
	ctx, caller := t.Context(), s.Caller("node-1", 0)
	caller.Expect(t, http.StatusCreated, "PUT", "/v1/tables/t", `{"columns":[{"name":"depot","type":"int"},{"name":"at","type":"date"}]}`)
	body := "depot\n" + strings.Repeat("0\n"+strings.Repeat("1\n", 15), rowsInWrite/16)
	for range writes {
		caller.Expect(t, http.StatusOK, "POST", "/v1/tables/t/rows", body, "Content-Type", "text/csv")
	}
	var small strings.Builder
	for i := range marked {
		fmt.Fprintf(&small, "{\"depot\":0,\"at\":\"%d-01-01\"}\n", 2000+i)
	}
	last := must(s.client.Write(ctx, "t", client.Write{Body: []byte(small.String())})).Version

	var counted atomic.Int64
	remove := func(where ...string) int64 {
		receipt, err := s.client.Delete(ctx, "t", client.Delete{Where: where})
		if err != nil {
			t.Error(err)
		}
		counted.Add(receipt.Rows)
		return receipt.Rows
	}
	var done atomic.Bool
	var stream sync.WaitGroup
	for first := range 4 {
		stream.Go(func() {
			for i := first; i < marked && !done.Load(); i += 4 {
				remove(fmt.Sprint("_turntable_version.eq.", last), fmt.Sprintf("at.eq.%d-01-01", 2000+i))
			}
		})
	}
	if n := remove("depot.eq.0"); n < writes*rowsInWrite/16 {
		t.Errorf("the scattered delete removed %d rows", n)
	}
	// What is left is a plain range, but with as many holes.
	if n := remove("at.is.null"); n != writes*rowsInWrite/16*15 {
		t.Errorf("the second delete removed %d rows", n)
	}
	done.Store(true)
	stream.Wait()
	if left := must(s.client.Table(ctx, "t")).Rows; left != 0 || counted.Load() != writes*rowsInWrite+marked {
		t.Errorf("%d rows are left, and %d were counted", left, counted.Load())
	}
	s.verify()
}
