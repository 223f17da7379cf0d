package client

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

// pair returns a client that tries the first of two nodes first.
func pair(t *testing.T, config Config, first, second http.HandlerFunc) *Client {
	t.Parallel()
	for _, handler := range []http.HandlerFunc{first, second} {
		server := httptest.NewServer(handler)
		t.Cleanup(server.Close)
		t.Cleanup(server.CloseClientConnections)
		config.URLs = append(config.URLs, server.URL)
	}
	c, err := New(config)
	if err != nil {
		t.Fatal(err)
	}
	c.next = 1
	return c
}

func sendRow(w http.ResponseWriter, id int) {
	w.Header().Set("Turntable-Version", "1")
	fmt.Fprintf(w, `{"n":%d,"_turntable_row":%d}`+"\n", id, id)
	w.(http.Flusher).Flush()
}

func expectTwoRows(t *testing.T, c *Client) {
	var got []string
	for row, err := range c.Rows(t.Context(), "t", Query{}) {
		if got = append(got, string(row)); err != nil {
			t.Fatal(err)
		}
	}
	if !slices.Equal(got, []string{`{"n":0}`, `{"n":1}`}) {
		t.Errorf("it read %v", got)
	}
}

func TestAReadGoesOnElsewhereWhenItsNodeFreezes(t *testing.T) {
	expectTwoRows(t, pair(t, Config{TryTimeout: 3 * time.Second}, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/healthz" {
			sendRow(w, 0)
		}
		select {
		case <-r.Context().Done():
		case <-time.After(20 * time.Second): // ends the answer as if it were whole
		}
	}, func(w http.ResponseWriter, _ *http.Request) { sendRow(w, 1) }))
}

func TestAReadWaitsForANodeThatIsOnlySilent(t *testing.T) {
	var asked atomic.Int32
	enough := make(chan struct{})
	expectTwoRows(t, pair(t, Config{TryTimeout: 3 * time.Second}, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/healthz" {
			if asked.Add(1) == 4 {
				close(enough)
			}
			return
		}
		sendRow(w, 0)
		select {
		case <-enough:
			sendRow(w, 1)
		case <-r.Context().Done():
		}
	}, func(w http.ResponseWriter, _ *http.Request) { sendRow(w, 9) }))
}

func TestALargeBodyGoesToAnotherNodeWhenItsOwnIsFrozen(t *testing.T) {
	c := pair(t, Config{TryTimeout: 3 * time.Second, RetryFor: time.Second}, func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		staySilent(w, r)
	}, func(w http.ResponseWriter, r *http.Request) {
		_, _ = io.Copy(io.Discard, r.Body)
		acknowledge(w, r)
	})
	body, began := []byte(strings.Repeat("x", 30*slowestUpload)), time.Now()
	err := c.do(t.Context(), &request{method: http.MethodPost, path: "/", header: http.Header{}, body: body, into: new(struct{})})
	if err != nil || time.Since(began) > 20*time.Second {
		t.Errorf("after %v: %v", time.Since(began), err)
	}
}

func TestAReadBehindABalancerEndsOnceItsNodeIsEvicted(t *testing.T) {
	expectTwoRows(t, pair(t, Config{TryTimeout: 3 * time.Second}, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/healthz" { // Another node gets the question.
			w.Header().Set(evictedHeader, fmt.Sprint(r.Header.Get(processHeader) == "7"))
			return
		}
		w.Header().Set(processHeader, "7")
		sendRow(w, 0)
		select {
		case <-r.Context().Done():
		case <-time.After(20 * time.Second): // ends the answer as if it were whole
		}
	}, func(w http.ResponseWriter, _ *http.Request) { sendRow(w, 1) }))
}
