package alter_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/bench/history"
	"github.com/turntable-db/turntable/internal/local/up"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/test/cluster"
)

// namesWithOneHash returns names for which the catalog refuses a rename to any of them, if another
// has been given up since the rename was prepared.
func namesWithOneHash(count int) (names []string) {
	for i := 0; len(names) < count; i++ {
		if name := fmt.Sprint("n", i); byte(table.Checksum([]byte(name))) == 0 {
			names = append(names, name)
		}
	}
	return names
}

// A refused rename once took its whole swap with it, and so the writes of the other tables in its group.
func TestRefusedRenamesHoldUpNoOtherTable(t *testing.T) {
	const connections, columns = 16, `{"columns":[{"name":"n","type":"long"}]}`
	t.Parallel()
	c := cluster.Start(t, up.Config{CatalogLatency: 5 * time.Millisecond})
	all, names := cluster.NewCaller(c.Info().NodeURLs(), c.Info().Token, history.StallLimit), namesWithOneHash(3+connections)
	// Tables get their ids in order, so the first and the last of these are in one group.
	all.Expect(t, http.StatusCreated, "PUT", "/v1/tables/refused", columns)
	all.Expect(t, http.StatusCreated, "PUT", "/v1/tables/"+names[0], columns)
	for i := 2; i <= table.DefaultGroups; i++ {
		all.Expect(t, http.StatusCreated, "PUT", fmt.Sprint("/v1/tables/other", i), columns)
	}

	var renames sync.WaitGroup
	var stop atomic.Bool
	var released atomic.Int64
	rename := func(from, to string) bool {
		return all.Call("PATCH", "/v1/tables/"+from, `{"name":"`+to+`"}`).Status == http.StatusOK
	}
	renames.Go(func() {
		for i := 0; !stop.Load(); i = 1 - i {
			if rename(names[i], names[1-i]) {
				released.Add(1)
			}
		}
	})
	for _, name := range names[3:] {
		renames.Go(func() {
			for !stop.Load() {
				rename("refused", name)
				rename(name, "refused")
			}
		})
	}
	defer renames.Wait()
	defer stop.Store(true)

	var slowest time.Duration
	for began := time.Now(); time.Since(began) < history.StallLimit; time.Sleep(20 * time.Millisecond) {
		sent := time.Now()
		all.Expect(t, http.StatusOK, "POST", fmt.Sprintf("/v1/tables/other%d/rows", table.DefaultGroups), `{"n":1}`)
		slowest = max(slowest, time.Since(sent))
	}
	t.Logf("the slowest write took %v, beside %d renames", slowest, released.Load())
	if !slices.ContainsFunc(c.Info().Role(up.RoleNode), func(p up.Process) bool {
		return strings.Contains(c.Caller(p.Name, 0).Call("GET", "/metrics", "").Body, `reason="name_taken"`)
	}) {
		t.Error("no rename was refused, which proves nothing")
	}
}
