package removal

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/local/up"
	"github.com/turntable-db/turntable/internal/table"
)

// Two depots whose batches alternate leave the most runs of ids that a set can have. Checking such
// a set once took seconds, during which the holder answered no ping.
func TestDeletingOneOfTwoAlternatingDepotsDisturbsNoOne(t *testing.T) {
	const writes, rowsInWrite, rowsInBatch = 16, 1_020_000, 17
	s := start(t, up.Config{Nodes: 3}, time.Hour, 0)
	nodes := []string{"node-1", "node-2", "node-3"}
	first := s.Caller(nodes[0], 0)
	const columns = `{"columns":[{"name":"depot","type":"int"}]}`
	body := "depot\n" + strings.Repeat(strings.Repeat("0\n", rowsInBatch)+strings.Repeat("1\n", rowsInBatch), rowsInWrite/rowsInBatch/2)
	// The tables are in different groups, so that some delete has to go to a holder on another node.
	for i := range nodes {
		first.Expect(t, http.StatusCreated, "PUT", fmt.Sprint("/v1/tables/t", i), columns)
		for range writes {
			first.Expect(t, http.StatusOK, "POST", fmt.Sprintf("/v1/tables/t%d/rows", i), body, "Content-Type", "text/csv")
		}
	}

	for g := range table.DefaultGroups {
		first.Expect(t, http.StatusCreated, "PUT", fmt.Sprint("/v1/tables/other", g), columns)
	}

	done := make(chan struct{})
	var others sync.WaitGroup
	for _, node := range nodes {
		others.Go(func() {
			var slowest time.Duration
			defer func() { t.Logf("the slowest write through %s took %v", node, slowest) }()
			for caller, i := s.Caller(node, 0), 0; ; i++ {
				began := time.Now()
				if a := caller.Call("POST", fmt.Sprintf("/v1/tables/other%d/rows", i%table.DefaultGroups), `{"depot":1}`); a.Status != http.StatusOK {
					t.Errorf("a write to another table through %s got %v", node, a)
					return
				}
				slowest = max(slowest, time.Since(began))
				select {
				case <-done:
					return
				case <-time.After(20 * time.Millisecond):
				}
			}
		})
	}
	for i := range nodes {
		path, began := fmt.Sprintf("/v1/tables/t%d/rows", i), time.Now()
		if a := first.Call("DELETE", path+"?where=depot.eq.0", ""); a.Status != http.StatusOK {
			t.Errorf("the delete got %v", a)
			continue
		}
		deleted := time.Now()
		if a := first.Call("GET", path+"?limit=1", "", "Accept", "text/csv"); a.Body != "depot\n1\n" {
			t.Errorf("the first row is %v", a)
		}
		t.Logf("the delete took %v and a read %v", deleted.Sub(began), time.Since(deleted))
	}
	close(done)
	others.Wait()
	for _, node := range nodes {
		if n := s.Metric(node, "turntable_evictions_total"); n > 0 {
			t.Errorf("%s evicted %v members", node, n)
		}
	}
}
