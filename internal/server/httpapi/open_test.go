package httpapi

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/server/auth"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write/admission"
)

// revocable lets any token do anything, but answers testToken with its verdict once it has one.
type revocable struct{ verdict atomic.Pointer[error] }

func (a *revocable) Authorize(token string, _ auth.Right, _ string) error {
	if verdict := a.verdict.Load(); verdict != nil && token == testToken {
		return *verdict
	}
	return nil
}

func (a *revocable) Identify(token string) (auth.Identity, error) {
	return auth.Identity{}, a.Authorize(token, auth.Read, "")
}

func serveRevocable(t *testing.T, change func(*Config)) (f *fake, revoke func(error)) {
	t.Parallel()
	f, config := newFake()
	tokens := new(revocable)
	config.Auth = tokens
	change(&config)
	f.handler = newHandler(config)
	f.url = listen(t, newServer(f.handler.mux()))
	return f, func(err error) { tokens.verdict.Store(&err) }
}

// await fails well before any of the server's own limits would have ended a request.
func await(t *testing.T, what string, done func() bool) {
	t.Helper()
	for began := time.Now(); !done(); time.Sleep(time.Millisecond) {
		if time.Since(began) > requestWait/2 {
			t.Fatalf("still waiting until %s", what)
		}
	}
}

func (f *fake) awaitOpen(t *testing.T, n int) {
	t.Helper()
	await(t, fmt.Sprint(n, " requests are open"), func() bool {
		return f.handler.Watchlist.Len() == n
	})
}

func statusOn(t *testing.T, conn net.Conn) int {
	t.Helper()
	conn.SetReadDeadline(time.Now().Add(requestWait / 2))
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	if err != nil {
		t.Fatal(err)
	}
	return response.StatusCode
}

func TestABodyFinishedJustAfterARevocationDoesNothing(t *testing.T) {
	f, revoke := serveRevocable(t, func(*Config) {})
	rest := map[net.Conn]string{}
	for request, body := range map[string]string{
		postRows: oneRow, "POST /v1/tokens": `{"name":"heir","right":"admin"}`,
		"PUT /v1/tables/planted": `{"columns":[{"name":"a","type":"int"}]}`, "POST /v1/tables/scans/columns": `{"name":"a","type":"int"}`,
	} {
		rest[dial(t, f.url, request+" HTTP/1.1", fmt.Sprintf("Content-Length: %d\r\n\r\n", len(body)))] = body
	}
	f.awaitOpen(t, len(rest))
	revoke(auth.ErrUnauthenticated)
	for conn, body := range rest {
		io.WriteString(conn, body)
		if status := statusOn(t, conn); status != http.StatusUnauthorized {
			t.Errorf("%s got %d", body, status)
		}
	}
	f.send(t, "GET /v1/tables/scans", "", "Authorization", "Bearer other").expect(t, 200, `"version":0`)
}

// endlessArchive has a history that never ends, and takes no notice of its context.
type endlessArchive struct {
	Archive
	lines *atomic.Int64
}

func (a endlessArchive) History(context.Context, table.Snapshot, uint64) iter.Seq2[table.Record, error] {
	return func(yield func(table.Record, error) bool) {
		for yield(table.Record{Kind: table.Append, Node: strings.Repeat("n", 4000)}, nil) {
			a.lines.Add(1)
		}
	}
}

func TestRevocationEndsRequestsThatAreWaiting(t *testing.T) {
	for verdict, status := range map[error]int{auth.ErrUnauthenticated: 401, table.ErrUnavailable: 503} {
		t.Run(fmt.Sprint(status), func(t *testing.T) {
			lines := new(atomic.Int64)
			f, revoke := serveRevocable(t, func(c *Config) { c.Archive = endlessArchive{lines: lines} })
			f.send(t, postRows, oneRow).expect(t, 200)
			const follow = getRows + "?follow=true&after=1"
			follower := f.open(t, follow, http.NoBody)
			bystander := f.open(t, follow, http.NoBody, "Authorization", "Bearer other")
			_, finish := startUpload(t, f.url, 1000)
			dial(t, f.url, "GET /v1/tables/scans/versions HTTP/1.1", "\r\n")
			f.awaitOpen(t, 4)
			await(t, "the reader that never reads has blocked its stream", func() bool {
				before := lines.Load()
				time.Sleep(200 * time.Millisecond)
				return before > 0 && lines.Load() == before
			})

			revoke(verdict)
			f.awaitOpen(t, 1)
			finish().expect(t, status, "not_written")
			if _, err := io.ReadAll(follower.Body); !errors.Is(err, io.ErrUnexpectedEOF) {
				t.Errorf("the follower's stream ended with %v", err)
			}
			f.send(t, postRows, oneRow, "Authorization", "Bearer other").expect(t, 200)
			expectLines(t, bufio.NewReader(bystander.Body), oneRow)
		})
	}
}

func TestAStreamSendsNothingMoreOnceItsTokenIsRevoked(t *testing.T) {
	tokens := new(revocable)
	h, r := newHandler(Config{Account: admission.New(0, 0), Auth: tokens}), httptest.NewRequest(http.MethodGet, "/", nil)
	r.Header.Set("Authorization", "Bearer "+testToken)
	tokens.verdict.Store(&auth.ErrUnauthenticated)
	w := httptest.NewRecorder()
	ctx, s := newStream(w, r)
	err := h.send(ctx, s, func(out *bufio.Writer) error {
		_, err := out.WriteString(oneRow)
		return err
	})
	if !errors.Is(err, auth.ErrUnauthenticated) || w.Body.Len() > 0 {
		t.Errorf("sent %q, and ended with %v", w.Body, err)
	}
}

func (endlessArchive) Trimmed(context.Context, table.Root) (uint64, error) { return 0, nil }
