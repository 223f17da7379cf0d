package storefaults

import (
	"bytes"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/turntable-db/turntable/test/cluster"
)

// A behaviour answers a request in place of the store, which is next.
type behaviour func(w http.ResponseWriter, r *http.Request, next http.Handler)

func honest(w http.ResponseWriter, r *http.Request, next http.Handler) { next.ServeHTTP(w, r) }

func answer(status int) behaviour {
	return func(w http.ResponseWriter, _ *http.Request, _ http.Handler) { w.WriteHeader(status) }
}

// slow delays requests by up to longest, and then lets them through even if the node has given up.
func slow(longest time.Duration) behaviour {
	return func(w http.ResponseWriter, r *http.Request, next http.Handler) {
		body, _ := io.ReadAll(r.Body)
		time.Sleep(rand.N(longest))
		late, _ := http.NewRequest(r.Method, r.URL.String(), bytes.NewReader(body))
		late.Host, late.Header = r.Host, r.Header
		next.ServeHTTP(w, late)
	}
}

// loseAnswer lets the store do the work, and hangs up.
func loseAnswer(_ http.ResponseWriter, r *http.Request, next http.Handler) {
	next.ServeHTTP(httptest.NewRecorder(), r)
	panic(http.ErrAbortHandler)
}

func flipBit(b []byte) []byte {
	if len(b) > 0 {
		b[rand.N(len(b))] ^= 1 << rand.N(8)
	}
	return b
}

func damageRequest(w http.ResponseWriter, r *http.Request, next http.Handler) {
	body, _ := io.ReadAll(r.Body)
	r.Body = io.NopCloser(bytes.NewReader(flipBit(body)))
	next.ServeHTTP(w, r)
}

// damageAnswer also drops S3's checksum, as a store that has none would, so that only the
// checksums in our own files can notice.
func damageAnswer(w http.ResponseWriter, r *http.Request, next http.Handler) {
	good := httptest.NewRecorder()
	next.ServeHTTP(good, r)
	maps.Copy(w.Header(), good.Header())
	w.Header().Del("X-Amz-Checksum-Crc32c")
	w.WriteHeader(good.Code)
	w.Write(flipBit(good.Body.Bytes()))
}

func only(method string, b behaviour) behaviour {
	return func(w http.ResponseWriter, r *http.Request, next http.Handler) {
		if r.Method != method {
			honest(w, r, next)
			return
		}
		b(w, r, next)
	}
}

func anyOf(all ...behaviour) behaviour {
	return func(w http.ResponseWriter, r *http.Request, next http.Handler) { all[rand.N(len(all))](w, r, next) }
}

// proxy stands between a cluster's nodes and its store.
type proxy struct {
	behaviour atomic.Pointer[behaviour]
	requests  atomic.Int64
	address   string
}

func (p *proxy) set(b behaviour) { p.behaviour.Store(&b) }

// interpose restarts the nodes with a proxy as their store.
func interpose(t *testing.T, c *cluster.Cluster) *proxy {
	p, address := newProxy(t, c)
	restartNodes(t, c, "--store", address)
	return p
}

func newProxy(t *testing.T, c *cluster.Cluster) (_ *proxy, address string) {
	p := new(proxy)
	p.set(honest)
	p.address = c.StoreProxy(func(w http.ResponseWriter, r *http.Request, next http.Handler) {
		p.requests.Add(1)
		(*p.behaviour.Load())(w, r, next)
	})
	return p, p.address
}

func restartNodes(t *testing.T, c *cluster.Cluster, args ...string) {
	c.Terminate(nodes...)
	for _, name := range nodes {
		if err := c.Cluster.Restart(name, args...); err != nil {
			t.Fatal(err)
		}
	}
	c.AwaitReady(30*time.Second, nodes...)
}
