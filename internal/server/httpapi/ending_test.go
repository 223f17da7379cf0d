package httpapi

import (
	"bufio"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"
)

// In HTTP/1.0, which proxies still speak, an orderly close says that the answer is whole.
func TestAnAnswerThatEndsByClosingIsResetUnlessItIsWhole(t *testing.T) {
	for _, whole := range []bool{true, false} {
		proceed := make(chan struct{})
		server := newServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			io.WriteString(w, oneRow)
			http.NewResponseController(w).Flush()
			<-proceed
			io.WriteString(w, strings.Repeat(oneRow, 10_000))
		}))
		conn := dial(t, listen(t, server), "GET / HTTP/1.0", "\r\n")
		response, err := http.ReadResponse(bufio.NewReader(conn), nil)
		if err != nil {
			t.Fatal(err)
		}
		if whole {
			close(proceed)
			time.Sleep(100 * time.Millisecond) // A reset would destroy what is still on its way.
		} else {
			server.Close() // The handler has no say, as when the node is killed.
			defer close(proceed)
		}
		if body, err := io.ReadAll(response.Body); (err == nil) != whole {
			t.Errorf("an answer of %d bytes ended with %v", len(body), err)
		}
	}
}

func TestAFollowerEndsWithItsConnectionWhateverElseItSent(t *testing.T) {
	for name, rest := range map[string]string{
		"nothing": "\r\n", "an empty line": "\r\n\r\n", "a body": "Content-Length: 1\r\n\r\na",
		"another request": "\r\nGET /healthz HTTP/1.1\r\nHost: a\r\n\r\n",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, config := newFake()
			f.handler = newHandler(config)
			server := newServer(f.handler.mux())
			conn := dial(t, listen(t, server), getRows+"?follow=true HTTP/1.1", rest)
			statusOn(t, conn)
			conn.Close()
			f.awaitOpen(t, 0)
			await(t, "its place is free", func() bool { return server.door.Conns() == 0 })
		})
	}
}

func TestARequestEndsWhenTheNodeClosesItsConnection(t *testing.T) {
	ended := make(chan struct{})
	server := newServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		connOf(r).Abort() // as when it has to make room for another
		<-r.Context().Done()
		close(ended)
	}))
	dial(t, listen(t, server), "PUT / HTTP/1.1", "Content-Length: 1\r\n\r\na")
	select {
	case <-ended:
	case <-time.After(requestWait / 2):
		t.Error("the request goes on, though its place has been given to another")
	}
}
