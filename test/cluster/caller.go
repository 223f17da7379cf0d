package cluster

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

// Caller sends plain HTTP requests, each once and to the next of its URLs. Unlike package client
// it does not retry, so a test sees every answer. Any goroutine may use it.
type Caller struct {
	URLs   []string
	Token  string // none is sent if it is empty
	Client *http.Client
	turn   atomic.Int64
}

// NewCaller returns a caller with connections of its own, whose requests may take up to timeout.
// With timeout 0 they may take any time.
func NewCaller(urls []string, token string, timeout time.Duration) *Caller {
	return &Caller{URLs: urls, Token: token, Client: &http.Client{Transport: &http.Transport{}, Timeout: timeout}}
}

// Caller returns a caller of one node, with the admin token. Such callers share their connections.
func (c *Cluster) Caller(node string, timeout time.Duration) *Caller {
	return &Caller{URLs: []string{c.Part(node).URL}, Token: c.Info().Token, Client: &http.Client{Timeout: timeout}}
}

// At returns a caller like c, of one URL.
func (c *Caller) At(url string) *Caller {
	return &Caller{URLs: []string{url}, Token: c.Token, Client: c.Client}
}

// Open sends a request, and leaves the body of the response unread. headers are pairs of a name and
// a value. Rows are taken to be NDJSON unless a header says otherwise.
func (c *Caller) Open(ctx context.Context, method, path, body string, headers ...string) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, method, c.URLs[c.turn.Add(1)%int64(len(c.URLs))]+path, strings.NewReader(body))
	if err != nil {
		return nil, err
	}
	if c.Token != "" {
		request.Header.Set("Authorization", "Bearer "+c.Token)
	}
	if strings.HasSuffix(request.URL.Path, "/rows") {
		request.Header.Set("Content-Type", "application/x-ndjson")
	}
	for pair := range slices.Chunk(headers, 2) {
		request.Header.Set(pair[0], pair[1])
	}
	return Do(c.Client, request)
}

// Answer is a response that has been read to its end, or an error.
type Answer struct {
	Status int // 0 if there was no whole answer
	Header http.Header
	Body   string
	Err    error
}

func (a Answer) String() string {
	if a.Err != nil {
		return a.Err.Error()
	}
	return fmt.Sprintf("%d %.2000s", a.Status, a.Body)
}

// Call is Open, and reads the answer. It works after the test's context has ended, as in a t.Cleanup.
func (c *Caller) Call(method, path, body string, headers ...string) Answer {
	response, err := c.Open(context.Background(), method, path, body, headers...)
	if err != nil {
		return Answer{Err: err}
	}
	defer func() { _ = response.Body.Close() }()
	got, err := io.ReadAll(response.Body)
	if err != nil {
		return Answer{Err: err}
	}
	return Answer{Status: response.StatusCode, Header: response.Header, Body: string(got)}
}

// Expect is Call, and ends the test unless the answer has this status.
func (c *Caller) Expect(t testing.TB, status int, method, path, body string, headers ...string) Answer {
	t.Helper()
	a := c.Call(method, path, body, headers...)
	if a.Status != status {
		t.Fatalf("%s %s: got %v, want %d", method, path, a, status)
	}
	return a
}
