package e2e

import (
	"fmt"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/local/up"
	"github.com/turntable-db/turntable/test/cluster"
)

func TestCachedLookupsSeeEveryChangeThroughAnotherNode(t *testing.T) {
	t.Parallel()
	const path, calls = "/v1/tables/scans", "turntable_catalog_calls_total"
	c := cluster.Start(t, up.Config{Nodes: 2, CatalogLatency: 20 * time.Millisecond})
	writer, reader := c.Caller("node-1", time.Minute), c.Caller("node-2", time.Minute)
	expect := func(want string) {
		if a := reader.Call("GET", path+"/rows?where=parcel.eq.P", ""); a.Status != http.StatusOK || a.Body != want {
			t.Errorf("got %v, want %q", a, want)
		}
	}
	// The second table has the first one's name, versions and row ids.
	for life := range 2 {
		writer.Expect(t, http.StatusCreated, "PUT", path, `{"columns":[{"name":"parcel","type":"string"},{"name":"n","type":"int"}]}`)
		var all, last string
		for n := range 10 {
			last = fmt.Sprintf(`{"parcel":"P","n":%d}`+"\n", 10*life+n)
			writer.Expect(t, http.StatusOK, "POST", path+"/rows", `{"parcel":"Q"}`+"\n"+last)
			all += last
			expect(all)
		}
		const readers, each = 32, 10
		before := c.Metric("node-2", calls)
		var reading sync.WaitGroup
		for range readers {
			reading.Go(func() {
				for range each {
					expect(all)
				}
			})
		}
		reading.Wait()
		if made := c.Metric("node-2", calls) - before; made >= readers*each || c.Metric("node-2", "turntable_read_cache_bytes") == 0 {
			t.Errorf("%d lookups made %v calls to the catalog, or cached nothing", readers*each, made)
		}
		writer.Expect(t, http.StatusOK, "DELETE", fmt.Sprint(path, "/rows?where=n.lt.", 10*life+9), "")
		expect(last)
		writer.Expect(t, http.StatusNoContent, "DELETE", path+"/columns/n", "")
		expect(`{"parcel":"P"}` + "\n")
		writer.Expect(t, http.StatusNoContent, "DELETE", path, "")
		reader.Expect(t, http.StatusNotFound, "GET", path+"/rows?where=parcel.eq.P", "")
	}
}
