package httpapi

import (
	"bufio"
	"encoding/binary"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"
)

// sendOld asks in HTTP/1.0, as nginx does by default.
func (f *fake) sendOld(t *testing.T, request, accept string) answer {
	t.Helper()
	return whole(t, openOld(t, f.url, request, accept))
}

func openOld(t *testing.T, url, request, accept string) *http.Response {
	t.Helper()
	conn := dial(t, url, request+" HTTP/1.0", "Accept: "+accept+"\r\n\r\n")
	response, err := http.ReadResponse(bufio.NewReader(conn), httptest.NewRequest(http.MethodGet, "/", nil))
	if err != nil {
		t.Fatal(err)
	}
	return response
}

// unwrap returns what an envelope holds, and whether it ends as a whole one does.
func unwrap(envelope string) (content string, whole bool) {
	var pieces strings.Builder
	for len(envelope) >= 4 {
		length := int(binary.BigEndian.Uint32([]byte(envelope[:4])))
		if envelope = envelope[4:]; length == 0 || length > len(envelope) {
			return pieces.String(), length == 0 && envelope == ""
		}
		pieces.WriteString(envelope[:length])
		envelope = envelope[length:]
	}
	return pieces.String(), false
}

func TestEveryStreamShowsItsEndInHTTP10(t *testing.T) {
	f := serve(t)
	for range 40 {
		f.send(t, postRows, strings.Repeat(oneRow, 500)).expect(t, 200)
	}
	for _, request := range []string{
		getRows, getRows + "?limit=0", getRows + "?follow=true&limit=0", getRows + "?follow=true&limit=700",
		"GET /v1/tables/scans/rejects", "GET /v1/tables/scans/versions", "GET /v1/tables",
	} {
		for _, format := range []string{ndjsonType, csvType, arrowType} {
			if format != ndjsonType && strings.Contains(request, "follow") {
				continue
			}
			want := f.send(t, request, "", "Accept", format).expect(t, 200)
			old := f.sendOld(t, request, format).expect(t, 200)
			if old.body != want.body || old.ContentLength != int64(len(want.body)) || old.Header.Get("Content-Type") != want.Header.Get("Content-Type") {
				t.Errorf("%s as %s: got %d bytes of %d, with %v", request, format, len(old.body), len(want.body), old.Header)
			}
			both := format + ", " + envelopeType
			for _, a := range []answer{f.sendOld(t, request, both), f.send(t, request, "", "Accept", both)} {
				if content, whole := unwrap(a.expect(t, 200).body); content != want.body || !whole || a.Header.Get("Content-Type") != envelopeType {
					t.Errorf("%s as %s in %s: the envelope has %d bytes of %d, and is whole: %t", request, format, a.Proto, len(content), len(want.body), whole)
				}
			}
		}
	}
}

func TestHTTP10NeedsAnEnvelopeForALongAnswerAndToFollow(t *testing.T) {
	f := serve(t)
	batch := strings.Repeat(`{"parcel":"`+strings.Repeat("p", 1000)+`","grams":5}`+"\n", 20)
	for range maxGathered/20_000 + 1 {
		f.send(t, postRows, batch).expect(t, 200)
	}
	for _, format := range []string{ndjsonType, csvType, arrowType} {
		f.sendOld(t, getRows, format).expect(t, 406, "needs_http_1_1", "proxy_http_version 1.1")
		if content, whole := unwrap(f.sendOld(t, getRows, format+","+envelopeType).expect(t, 200).body); !whole || len(content) <= maxGathered {
			t.Errorf("as %s the envelope has %d bytes, and is whole: %t", format, len(content), whole)
		}
	}
	const follow = getRows + "?follow=true&where=grams.eq.7"
	f.sendOld(t, follow, "").expect(t, 406, "needs_http_1_1", "follower")
	follower := openOld(t, f.url, follow, envelopeType)
	const row = `{"parcel":"new","grams":7}` + "\n"
	f.send(t, postRows, row).expect(t, 200)
	piece := make([]byte, 4+len(row))
	if _, err := io.ReadFull(follower.Body, piece); err != nil || string(piece[4:]) != row || follower.Header.Get("X-Accel-Buffering") != "no" {
		t.Errorf("the follower got %q and %v, with %v", piece, err, follower.Header)
	}
}

// The Iceberg endpoint and the metrics give no length themselves.
func TestAnyOtherAnswerHasALengthInHTTP10(t *testing.T) {
	const rows = 10_000
	url := listen(t, newServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		for range rows {
			io.WriteString(w, oneRow)
		}
	})))
	if a := whole(t, openOld(t, url, "GET /", "")); a.body != strings.Repeat(oneRow, rows) || a.ContentLength != int64(len(a.body)) {
		t.Errorf("an answer of %d bytes has the length %d", len(a.body), a.ContentLength)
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
