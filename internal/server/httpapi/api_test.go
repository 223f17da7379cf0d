package httpapi

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write"
)

func TestEveryDoorNeedsTheToken(t *testing.T) {
	f := serve(t)
	requests := []string{"GET /v1/nothing", "DELETE /v1/tables/scans", "GET /iceberg/v1/config", "POST /iceberg"}
	for _, rt := range new(handler).routes() {
		if strings.HasPrefix(rt.path, "/v1") {
			requests = append(requests, rt.method+" "+strings.Replace(rt.path, "{table}", "scans", 1))
		}
	}
	for _, request := range requests {
		for _, authorization := range []string{"", "Bearer ", "Bearer wrong", "Basic " + testToken, testToken} {
			if f.send(t, request, oneRow, "Authorization", authorization).expect(t, 401).Header.Get("WWW-Authenticate") == "" {
				t.Errorf("%s: no WWW-Authenticate", request)
			}
		}
	}
	f.send(t, "GET /healthz", "", "Authorization", "").expect(t, 200)
	f.send(t, "GET /readyz", "", "Authorization", "").expect(t, 200)
}

func TestALimitedTokenIsHeldToItsRightAndTables(t *testing.T) {
	f := serve(t)
	f.send(t, "PUT /v1/tables/other", `{"columns":[{"name":"a","type":"int"}]}`).expect(t, 201)
	for request, status := range map[string]int{
		getRows: 200, postRows: 403, "PUT /v1/tables/scans": 403,
		"GET /v1/tables/other": 403, "GET /v1/tables/other/rows": 403, "GET /v1/tables/other/versions": 403,
		"GET /iceberg/v1/namespaces/default/tables/scans": 200, "GET /iceberg/v1/namespaces/default/tables/other": 403,
		"GET /iceberg/v1/namespaces/north/tables/scans": 403, "GET /v1/tables/north.scans": 403, "GET /v1/tables/default.scans": 200,
	} {
		f.send(t, request, "", "Authorization", "bearer reader").expect(t, status)
	}
	if a := f.send(t, "GET /v1/tables", "", "Authorization", "Bearer reader").expect(t, 200, "scans"); strings.Contains(a.body, "other") {
		t.Errorf("the list shows a table that the token may not read: %s", a.body)
	}
}

func TestUnknownPathsAndMethodsAreProblems(t *testing.T) {
	f := serve(t)
	f.send(t, "GET /nothing", "").expect(t, 404, `"not_found"`)
	f.send(t, "GET /v1/tables/scans/rows/1", "").expect(t, 404, `"not_found"`)
	if a := f.send(t, "POST /v1/tables/scans", "").expect(t, 405, "method_not_allowed"); a.Header.Get("Allow") != "DELETE, GET, HEAD, PATCH, PUT" {
		t.Errorf("Allow: %s", a.Header.Get("Allow"))
	}
}

func TestOnlyAPromiseIsReportedAsNotWritten(t *testing.T) {
	f := serve(t)
	for _, c := range []struct {
		err     error
		status  int
		outcome string
	}{
		{table.ErrBusy, 429, "not_written"},
		{fmt.Errorf("draining: %w", table.ErrUnavailable), 503, "not_written"},
		{table.ErrNameReused, 422, "not_written"},
		{table.ErrOutcomeUnknown, 504, "unknown"},
		{errors.Join(table.ErrUnavailable, table.ErrOutcomeUnknown), 504, "unknown"},
		{context.DeadlineExceeded, 504, "unknown"},
		{errors.New("anything else"), 504, "unknown"},
	} {
		f.with(func() { f.writeErr = c.err })
		a := f.send(t, postRows, oneRow).expect(t, c.status)
		if a.problem.Outcome != c.outcome || (a.Header.Get("Retry-After") != "") != (c.status == 429 || c.status == 503) {
			t.Errorf("%v: %s with Retry-After %q", c.err, a.body, a.Header.Get("Retry-After"))
		}
		f.with(func() { f.unready = c.err })
		f.send(t, "GET /readyz", "").expect(t, 503)
		f.with(func() { f.unready = nil })
	}
	// Before the write is submitted, any failure is a promise.
	f.with(func() { f.readErr = context.DeadlineExceeded })
	f.send(t, "POST /v1/tables/uncached/rows", oneRow).expect(t, 503, "not_written")
}

func TestWriteNames(t *testing.T) {
	f := serve(t)
	const key, producer, sequence = "Idempotency-Key", "Turntable-Producer", "Turntable-Sequence"
	for _, headers := range [][]string{
		{key, ""}, {key, strings.Repeat("k", 129)}, {key, "é"}, {key, "a\tb"}, {producer, "p"}, {sequence, "1"},
		{producer, "", sequence, "1"}, {producer, "p", sequence, "0"}, {producer, "p", sequence, "-1"},
		{producer, "p", sequence, "1.0"}, {producer, "p", sequence, "9223372036854775808"}, {key, "k", producer, "p", sequence, "1"},
	} {
		f.send(t, postRows, oneRow, headers...).expect(t, 400, "not_written")
	}
	f.send(t, postRows, oneRow, key, "a b/~").expect(t, 200, `{"table":"scans","version":1,"rows":1,"duplicate":false}`)
	f.send(t, postRows, oneRow+oneRow, producer, "depot-9", sequence, "41").expect(t, 200)
	f.send(t, "GET /v1/tables/scans/versions?limit=1", "").expect(t, 200, `"key":"a b/~"`)
	want := `{"version":2,"parent":1,"kind":"append","time":"1970-01-01T00:00:00.000000Z","ticket":"9041.77",` +
		`"node":"node-7","writes":[{"key":"depot-9/41","rows":2}]}` + "\n"
	if got := f.send(t, "GET /v1/tables/scans/versions?after=1", "").body; got != want {
		t.Errorf("history:\n%swant\n%s", got, want)
	}
}

func TestTheSchemaIsCachedUntilAColumnIsUnknown(t *testing.T) {
	f := serve(t)
	for range 3 {
		f.send(t, postRows, oneRow).expect(t, 200)
	}
	f.with(func() {
		if f.catalogReads != 1 {
			t.Errorf("three writes read the catalog %d times", f.catalogReads)
		}
	})
	const wider = `{"parcel":"p","note":1}`
	f.send(t, postRows, wider).expect(t, 400, "line 1", "note")
	// As if through another node.
	note := table.Column{Name: "note", Type: table.Type{Primitive: table.Int}}
	if _, err := f.Change(t.Context(), 1, table.Change{Kind: table.AddColumn, Column: note}, 0); err != nil {
		t.Fatal(err)
	}
	f.send(t, postRows, wider).expect(t, 200)
}

// unsized hides a body's length, so that it is sent in chunks.
type unsized struct{ io.Reader }

func TestBodiesOfEverySizeAreAdmittedAndReleased(t *testing.T) {
	f := serve(t)
	for _, size := range []int{tinyBody - 1, tinyBody, tinyBody + 1, smallBody - 1, smallBody, smallBody + 1, mediumBody, 300_000, testMaxBody, testMaxBody + 1, 3 * testMaxBody} {
		const frame = `{"parcel":""}`
		body := `{"parcel":"` + strings.Repeat("x", size-len(frame)) + `"}`
		for _, reader := range []io.Reader{strings.NewReader(body), unsized{strings.NewReader(body)}} {
			if a := whole(t, f.open(t, postRows, reader)); size <= testMaxBody {
				a.expect(t, 200, `"rows":1,`)
			} else {
				a.expect(t, 413, "not_written")
			}
		}
	}
	f.with(func() { f.budget = 100_000 })
	whole(t, f.open(t, postRows, unsized{strings.NewReader(strings.Repeat(oneRow, 10_000))})).expect(t, 429)
	f.awaitAdmitted(t, func(n int64) bool { return n == 0 })
}

func (f *fake) awaitAdmitted(t *testing.T, ok func(int64) bool) {
	t.Helper()
	var admitted int64
	for range 5000 {
		if admitted = int64(f.InProgress()); ok(admitted) {
			return
		}
		time.Sleep(time.Millisecond)
	}
	t.Fatalf("%d writes are admitted", admitted)
}

// dial sends a request line, the token, and the rest as it is.
func dial(t *testing.T, url, line, rest string) *net.TCPConn {
	conn, err := net.Dial("tcp", strings.TrimPrefix(url, "http://"))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	fmt.Fprintf(conn, "%s\r\nHost: a\r\nAuthorization: Bearer %s\r\n%s", line, testToken, rest)
	return conn.(*net.TCPConn)
}

// startUpload announces a body of the given length, and sends one row of it.
func startUpload(t *testing.T, url string, length int) (*net.TCPConn, func() answer) {
	conn := dial(t, url, postRows+" HTTP/1.1", fmt.Sprintf("Content-Length: %d\r\n\r\n%s", length, oneRow))
	return conn, func() answer {
		response, err := http.ReadResponse(bufio.NewReader(conn), httptest.NewRequest(http.MethodPost, "/", nil))
		if err != nil {
			t.Fatal(err)
		}
		defer response.Body.Close()
		return whole(t, response)
	}
}

func TestABodyCutOffAtALineEndLandsNothing(t *testing.T) {
	f := serve(t)
	conn, finish := startUpload(t, f.url, testMaxBody)
	// What it announced is not what it holds.
	f.awaitOpen(t, 1)
	if held := f.uploading(); held > 0 {
		t.Errorf("one row holds %d bytes", held)
	}
	f.awaitAdmitted(t, func(n int64) bool { return n == 0 })
	if err := conn.CloseWrite(); err != nil {
		t.Fatal(err)
	}
	finish().expect(t, 400, "incomplete_body", "not_written")
	f.send(t, "GET /v1/tables/scans", "").expect(t, 200, `"version":0`)
}

func TestASlowBodyHitsTheLimit(t *testing.T) {
	t.Parallel()
	f, config := newFake()
	server := newServer(New(config))
	server.ReadTimeout /= 100
	_, finish := startUpload(t, listen(t, server), 1000)
	finish().expect(t, 400, "incomplete_body")
	f.awaitAdmitted(t, func(n int64) bool { return n == 0 })
}

func TestAFailedReadIsAnErrorBeforeTheFirstByteAndAnAbortAfter(t *testing.T) {
	f := serve(t)
	for range 600 { // more than the scanner fetches in one go
		f.send(t, postRows, strings.Repeat(oneRow, 500)).expect(t, 200)
	}
	if err := f.store.Put(t.Context(), table.PackPrefixOf(1)+"600", make([]byte, 10_000)); err != nil {
		t.Fatal(err)
	}
	if a := f.send(t, getRows, ""); a.StatusCode != http.StatusOK || !errors.Is(a.err, io.ErrUnexpectedEOF) {
		t.Errorf("a stream that failed part-way ended with %d, %v", a.StatusCode, a.err)
	}
	if a := f.sendOld(t, getRows, ""); a.StatusCode < http.StatusBadRequest {
		t.Errorf("in HTTP/1.0, a stream that failed part-way was answered with %d", a.StatusCode)
	}
	if content, whole := unwrap(f.sendOld(t, getRows, envelopeType).body); whole || content == "" {
		t.Errorf("an envelope that failed part-way has %d bytes, and is whole: %t", len(content), whole)
	}
	if a := f.send(t, getRows+"?after=599", "").expect(t, 503); a.Header.Get(versionHeader) != "" {
		t.Error("an error names a version")
	}
}

func TestBadParametersAreRefusedNotDropped(t *testing.T) {
	f := serve(t)
	for _, query := range []string{
		"limit=-1", "limit=x", "limit=1&limit=2", "after=", "version=1.5", "version=9", "wher=grams.eq.1", "where=grams.eq.1;",
		"where=%zz", "where=grams.like.1", "where=grams.eq.x", "where=nothing.eq.1", "columns=nothing", "columns=",
	} {
		f.send(t, getRows+"?"+query, "").expect(t, 400, "invalid_request")
	}
}

// nullWrites acknowledges at once, so that the benchmark times this package and the parser.
type nullWrites struct{ Writes }

func (nullWrites) Append(write.Write) (table.Receipt, error) {
	return table.Receipt{Version: 812}, nil
}

func BenchmarkWrite(b *testing.B) { benchmarkWrite(b, false) }

func BenchmarkResendableWrite(b *testing.B) { benchmarkWrite(b, true) }

func benchmarkWrite(b *testing.B, resendable bool) {
	_, config := newFake()
	config.Writes = nullWrites{config.Writes}
	h, text := New(config), strings.Repeat(oneRow, 20)
	body := strings.NewReader(text)
	r, w := httptest.NewRequest(http.MethodPost, "/v1/tables/scans/rows", body), httptest.NewRecorder()
	r.Header = http.Header{"Authorization": {"Bearer " + testToken}, "Content-Type": {ndjsonType}, "Idempotency-Key": {"k"}}
	if resendable {
		r.Header.Set(resendableHeader, "true")
	}
	w.Body = nil
	b.ReportAllocs()
	for b.Loop() {
		body.Reset(text)
		h.ServeHTTP(w, r)
	}
	if w.Code != http.StatusOK {
		b.Fatal(w.Code)
	}
}
