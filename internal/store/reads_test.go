package store

import (
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

func TestAFloodOfReadsIsBoundedAndHoldsUpNoWrite(t *testing.T) {
	var reads atomic.Int64
	answer := make(chan struct{})
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodGet {
			reads.Add(1)
			<-answer
		}
	}))
	defer server.Close()
	s, err := Open(t.Context(), Config{URL: server.URL, AccessKey: "a", SecretKey: "s"})
	if err != nil {
		t.Fatal(err)
	}
	var readers sync.WaitGroup
	defer readers.Wait()
	defer close(answer)
	for range maxReads + 50 {
		readers.Go(func() { _, _ = s.do(t.Context(), request{method: http.MethodGet, key: "k", patience: time.Hour}) })
	}
	for reads.Load() < maxReads {
		time.Sleep(10 * time.Millisecond)
	}
	if err := s.Put(t.Context(), "k", []byte("v")); err != nil {
		t.Fatal(err)
	}
	time.Sleep(100 * time.Millisecond)
	if got := reads.Load(); got != maxReads {
		t.Fatalf("%d reads reached the store", got)
	}
}
