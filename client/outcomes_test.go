package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"syscall"
	"testing"
	"time"
)

// tellsOfWait is a context that says when it is first waited for.
type tellsOfWait struct {
	context.Context //nolint:containedctx // It is a context.
	waits           chan<- struct{}
}

func (c tellsOfWait) Done() <-chan struct{} {
	c.waits <- struct{}{}
	return nil
}

func TestEveryFlushThatWaitedForAFailedWriteFailsAndSoDoesClose(t *testing.T) {
	goOn, waits, results := make(chan struct{}), make(chan struct{}), make(chan error)
	c, _ := play(t, 1, Config{}, func(w http.ResponseWriter, r *http.Request) { <-goOn; answerLines(badLine)(w, r) }, answerLines(landedLine))
	w := c.NewWriter(WriterConfig{})
	if _, err := AppendTo(t.Context(), w, "t", oneRow); err != nil {
		t.Fatal(err)
	}
	for range 8 {
		go func() { results <- w.Flush(tellsOfWait{t.Context(), waits}) }()
		<-waits
	}
	close(goOn)
	for range 8 {
		if err := <-results; Code(err) != "invalid_request" {
			t.Errorf("a flush gave %v", err)
		}
	}
	if err := w.Flush(t.Context()); Code(err) != "invalid_request" {
		t.Errorf("the flush of the goroutine that made the write gave %v", err)
	}
	if _, err := AppendTo(t.Context(), w, "t", oneRow); err != nil || w.Flush(t.Context()) != nil {
		t.Error("a later write could not be flushed:", err)
	}
	if err := w.Close(t.Context()); Code(err) != "invalid_request" {
		t.Errorf("Close gave %v", err)
	}
}

func TestTheFailuresOfGoroutinesThatNeverFlushAreBounded(t *testing.T) {
	var u untold
	const last = 5 * maxUntold
	for id := range goroutineID(last + 1) {
		u.add(id, failures{1, ErrWriterClosed})
	}
	if held := len(u.recent) + len(u.older); held > 2*maxUntold || u.take(last-maxUntold+1).count != 1 {
		t.Errorf("it holds %d, which must include the last %d", held, maxUntold)
	}
}

func TestAWriteWithoutAGenerationMayBeInAFormerTable(t *testing.T) {
	lost := &script{steps: []http.HandlerFunc{hangUp, func(w http.ResponseWriter, _ *http.Request) {
		http.Error(w, `{"code":"table_altered","outcome":"not_written"}`, http.StatusConflict)
	}}}
	proxy := http.NewServeMux()
	proxy.Handle("POST /", lost)
	server := httptest.NewServer(proxy)
	defer server.Close()
	c, _ := New(Config{URLs: []string{server.URL}})
	_, err := c.Write(t.Context(), "t", Write{Body: []byte("{}\n"), Producer: "p", Sequence: 1})
	if _, ok := errors.AsType[*UnknownOutcomeError](err); !ok {
		t.Errorf("got %v", err)
	}
}

func TestOnlyThePeersOwnErrorsAreSignsOfLife(t *testing.T) {
	for cause, want := range map[error]bool{syscall.ECONNREFUSED: true, syscall.EHOSTUNREACH: false, syscall.ENETUNREACH: false, &net.DNSError{}: false} {
		dial := func(context.Context, string, string) (net.Conn, error) {
			return nil, &net.OpError{Op: "dial", Err: cause}
		}
		c, _ := New(Config{URLs: []string{"http://127.0.0.1:1"}, HTTPClient: &http.Client{Transport: &http.Transport{DialContext: dial}}})
		quiet := map[bool]time.Duration{true: time.Minute, false: 20 * time.Millisecond}[want]
		if got := c.answers(t.Context(), c.nodes[0], "", quiet); got != want {
			t.Errorf("after %v, the node is taken to run: %v", cause, got)
		}
	}
	if !isFromPeer(io.EOF) {
		t.Error("a connection that the peer closed passes for silence")
	}
}

func TestAFollowerResumesFromVersionZero(t *testing.T) {
	c, s := play(t, 1, Config{}, stream("3", "1 ", true))
	expectResumed(t, s, c.Follow(t.Context(), "t", Query{Generation: "1.0", Changes: true, Limit: 1}), "1", "after=0&follow=true&limit=1&marks=true")
}

func TestAGenerationAloneResumesNoFollower(t *testing.T) {
	c, s := play(t, 1, Config{}, stream("3", withID(10), true))
	expectResumed(t, s, c.Follow(t.Context(), "t", Query{Generation: "1.0", Limit: 1}), `{"a":1}`, "limit=1")
}

func TestAFollowerGainsNoColumnWhenItChangesNodes(t *testing.T) {
	c, s := play(t, 1, Config{}, stream("3", withID(10), true), stream("4", `{"a":{"b":2},"b":[1,2]} {"a":3,"b":null,"_turntable_deleted":true} `, true))
	expectResumed(t, s, c.Follow(t.Context(), "t", Query{Limit: 3}), `{"a":1} {"a":{"b":2}} {"a":3,"_turntable_deleted":true}`,
		"limit=3", "after=3&follow=true&limit=2&marks=true")
}

func TestWrappedAndQuotedValuesAreExactOrRefused(t *testing.T) {
	type wrapped struct{ time.Time }
	type quoted struct {
		V *float64 `json:"v,string"`
	}
	shifted := time.Date(2030, 1, 1, 0, 0, 0, 0, time.FixedZone("", 1172))
	for want, values := range map[string][]any{
		"+00:19:32":                    {shifted, wrapped{shifted}, []*wrapped{{shifted}}, map[time.Time]int{shifted: 1}},
		`{"v":"-1152921504606846976"}`: {quoted{new(-float64(1 << 60))}},
		"-1180591620717411303424}":     {-float32(1 << 70), -float64(1 << 70)},
		`{"v":null}`:                   {[]any{quoted{}, float64(1 << 60)}},
	} {
		for _, value := range values {
			if body, err := encodeRows(t.Context(), nil, "t", []map[string]any{{"a": value}}); !strings.Contains(fmt.Sprint(string(body), err), want) {
				t.Errorf("%v gave %s and %v, want %s", value, body, err, want)
			}
		}
	}
}
