package store_test

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httptest"
	"path"
	"strconv"
	"sync"
	"testing"
	"time"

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
