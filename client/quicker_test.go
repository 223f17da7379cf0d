package client

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"
)

// zones returns a default client of so many silent nodes and six others, which take so long for a write and count them.
func zones(t *testing.T, silent int, takes time.Duration) (*Client, *atomic.Int64) {
	t.Parallel()
	var config Config
	var writes atomic.Int64
	for i := range silent + 6 {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			io.Copy(io.Discard, r.Body)
			if r.Method == http.MethodPost {
				writes.Add(1)
				time.Sleep(takes)
			}
			if i < silent {
				<-r.Context().Done()
			}
			w.Header().Set(generationHeader, "1.0")
			fmt.Fprint(w, "{}")
		}))
		t.Cleanup(func() { server.CloseClientConnections(); server.Close() })
		config.URLs = append(config.URLs, server.URL)
	}
	c, err := New(config)
	if err != nil {
		t.Fatal(err)
	}
	return c, &writes
}

func TestASilentZoneCostsThreeSecondsOnce(t *testing.T) {
	c, writes := zones(t, 3, 0)
	began := time.Now()
	for range 30 {
		if _, err := Append(t.Context(), c, "t", oneRow); err != nil {
			t.Fatal(err)
		}
	}
	if took := time.Since(began); took > 3*time.Second || writes.Load() > 31 {
		t.Errorf("30 writes took %v and %d attempts", took, writes.Load())
	}
}

func TestASlowWriteOnANodeThatAnswersIsSentOnce(t *testing.T) {
	c, writes := zones(t, 0, 3*time.Second)
	if _, err := Append(t.Context(), c, "t", oneRow); err != nil || writes.Load() != 1 {
		t.Errorf("got %v after %d attempts", err, writes.Load())
	}
}
