package storefaults

import (
	"bytes"
	"crypto/rand"
	"io"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/turntable-db/turntable/internal/local/up"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/test/cluster"
)

// narrow has all requests take turns on a link of so many bytes a second, as TCP's connections do.
func narrow(perSecond rate.Limit) behaviour {
	const chunk = 16 << 10
	link := rate.NewLimiter(perSecond, 4*chunk)
	return func(w http.ResponseWriter, r *http.Request, next http.Handler) {
		body, _ := io.ReadAll(r.Body)
		for part := range slices.Chunk(body, chunk) {
			_ = link.WaitN(r.Context(), len(part))
		}
		r.Body = io.NopCloser(bytes.NewReader(body))
		next.ServeHTTP(w, r)
	}
}

// The waits depend on the machine, so they are only printed. Package upload's model asserts them.
func TestLargeWritesOnASlowLinkGetNoSmallOneRefused(t *testing.T) {
	c := cluster.Start(t, up.Config{Nodes: len(nodes), StoreLatency: 25 * time.Millisecond, CatalogLatency: 5 * time.Millisecond})
	r := &rig{Cluster: c, t: t, proxy: interpose(t, c)}
	r.proxy.set(narrow(20e6))
	for _, name := range []string{"notes", "bulky"} {
		r.expect(http.StatusCreated, "node-1", "PUT", "/v1/tables/"+name, "", `{"columns":[{"name":"note","type":"string"}]}`)
	}
	p99 := func() time.Duration {
		waits := make([]time.Duration, 2500)
		var refused atomic.Int64
		var writes sync.WaitGroup
		for i := range waits {
			time.Sleep(3 * time.Millisecond)
			writes.Go(func() {
				got := r.write(r.Part(nodes[i%len(nodes)]).URL, "notes", table.Name{}, row("small"))
				waits[i] = got.took
				if got.status != http.StatusOK {
					refused.Add(1)
				}
			})
		}
		writes.Wait()
		if n := refused.Load(); n > 0 {
			t.Errorf("%d of %d small writes were refused", n, len(waits))
		}
		slices.Sort(waits)
		return waits[len(waits)*99/100]
	}
	alone := p99()

	var body []byte
	for len(body) < 1e6 {
		body = append(body, row(rand.Text()+rand.Text()+rand.Text()+rand.Text())...)
	}
	var flood sync.WaitGroup
	var stop atomic.Bool
	var landed, failed atomic.Int64
	for i := range 64 {
		flood.Go(func() {
			for !stop.Load() {
				if r.write(r.Part(nodes[i%len(nodes)]).URL, "bulky", table.Name{}, string(body)).status == http.StatusOK {
					landed.Add(1)
				} else {
					failed.Add(1)
				}
			}
		})
	}
	beside := p99()
	stop.Store(true)
	flood.Wait()
	t.Logf("p99 was %v alone, and %v beside %d large writes that landed and %d that did not", alone, beside, landed.Load(), failed.Load())
	if landed.Load() <= 64 {
		t.Error("the large writes made no progress")
	}
}
