package store_test

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"path"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/local/objects"
	"github.com/turntable-db/turntable/internal/local/objects/objectstest"
)

// Uploads share buffers, and net/http goes on sending a body after an early answer or a cancellation.
func TestAnUploadNeverSendsAnothersBytes(t *testing.T) {
	var met sync.Map
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		n, _ := strconv.Atoi(path.Base(r.URL.Path))
		if _, again := met.LoadOrStore(n, true); !again || n%3 == 0 {
			control := http.NewResponseController(w)
			_ = control.EnableFullDuplex()
			w.Header().Set("Content-Length", "0")
			w.WriteHeader([]int{http.StatusForbidden, http.StatusInternalServerError}[min(n%3, 1)])
			_ = control.Flush()
			time.Sleep(30 * time.Millisecond) // the client meanwhile begins its next upload
		}
		body, _ := io.ReadAll(r.Body)
		if own := bytes.Count(body, []byte{byte(n)}); own != len(body) {
			t.Errorf("upload %d sent %d bytes of another", n, len(body)-own)
		}
	}))
	defer server.Close()
	s := objectstest.Client(t, server.URL, objectstest.Keys)
	var uploads sync.WaitGroup
	for first := range 4 {
		uploads.Go(func() {
			for n := first; n < 100; n += 4 {
				ctx, cancel := context.WithTimeout(t.Context(), []time.Duration{time.Minute, 20 * time.Millisecond}[n%7/6])
				size := []int{100, 400 << 10, 500 << 10, 500<<10 + 1, 5<<20 - 1}[n%5]
				_ = s.Upload(ctx, strconv.Itoa(n), bytes.NewReader(bytes.Repeat([]byte{byte(n)}, size))) // many are meant to fail
				cancel()
			}
		})
	}
	uploads.Wait()
}

func TestPartsGoSideBySideWithinTheNodesBudget(t *testing.T) {
	const uploads, spare = 3, 3
	bundled, err := objects.Open(objects.Config{Dir: t.TempDir(), Keys: objectstest.Keys})
	if err != nil {
		t.Fatal(err)
	}
	defer bundled.Close()
	var (
		mu      sync.Mutex
		open    = map[string]int{} // by upload
		refused bool
	)
	// Once the first upload has failed it hangs up, and its parts linger here although the node has their buffers back.
	count := func(key string, change int) (n, most int) {
		mu.Lock()
		defer mu.Unlock()
		if open[key] += change; refused {
			return open["1"] + open["2"], uploads - 1 + spare
		}
		return open["0"] + open["1"] + open["2"], uploads + spare
	}
	full := make(chan struct{})
	filled := sync.OnceFunc(func() { close(full) })
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if number := r.URL.Query().Get("partNumber"); number != "" {
			key := path.Base(r.URL.Path)
			if n, most := count(key, 1); n > most {
				t.Errorf("%d parts at once", n)
			} else if n == uploads+spare {
				filled()
			}
			<-full
			time.Sleep(rand.N(30 * time.Millisecond)) // so that they end in any order
			if count(key, -1); key == "0" && number == "3" {
				mu.Lock()
				refused = true
				mu.Unlock()
				w.WriteHeader(http.StatusBadRequest)
				return
			}
		}
		bundled.ServeHTTP(w, r)
	}))
	defer server.Close()
	s, body := objectstest.Client(t, server.URL, objectstest.Keys), make([]byte, 26<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(body)
	var all sync.WaitGroup
	for n := range uploads {
		all.Go(func() {
			key := strconv.Itoa(n)
			failed := s.Upload(t.Context(), key, bytes.NewReader(body[n:]))
			got, err := s.Get(t.Context(), key, 0, -1)
			if n == 0 && (failed == nil || err == nil) {
				t.Errorf("an upload with a refused part: %v; reading it: %v", failed, err)
			} else if n > 0 && !bytes.Equal(got, body[n:]) {
				t.Errorf("upload %d has other bytes: %v, %v", n, failed, err)
			}
		})
	}
	all.Wait()
}
