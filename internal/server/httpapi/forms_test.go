package httpapi

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"iter"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/gzip"
	"github.com/klauspost/compress/zstd"

	"github.com/turntable-db/turntable/internal/sys/tuning"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write/admission"
)

func compress(t *testing.T, encoding, text string) string {
	var out bytes.Buffer
	var w io.WriteCloser = gzip.NewWriter(&out)
	if encoding == "zstd" {
		w, _ = zstd.NewWriter(&out, zstd.WithEncoderConcurrency(1))
	}
	if _, err := io.WriteString(w, text); errors.Join(err, w.Close()) != nil {
		t.Fatal(err)
	}
	return out.String()
}

func TestCompressedBodies(t *testing.T) {
	f := serve(t)
	for _, encoding := range []string{"gzip", "zstd"} {
		send := func(body string) answer { return f.send(t, postRows, body, "Content-Encoding", encoding) }
		good := compress(t, encoding, strings.Repeat(oneRow, 3000))
		send(good).expect(t, 200, `"rows":3000`)
		send(good+good).expect(t, 200, `"rows":6000`)
		send(good[:len(good)-2]).expect(t, 400, "invalid_request")
		send(oneRow).expect(t, 400, "invalid_request")
		send(strings.Repeat(compress(t, encoding, strings.Repeat(" ", testMaxBody)), 300)).expect(t, 413, "not_written")
	}
	const hugeWindow = "\x28\xb5\x2f\xfd\x00\xa0\x09\x00\x00x" // asks for 1 GiB to send one byte
	f.send(t, postRows, compress(t, "zstd", oneRow)+hugeWindow, "Content-Encoding", "zstd").expect(t, 413, "window", "--long")
	f.send(t, postRows, oneRow, "Content-Encoding", "br").expect(t, 415, "not_written")
	f.send(t, postRows, oneRow, "Content-Type", "application/x-www-form-urlencoded").expect(t, 415, ndjsonType)
	f.send(t, "GET /v1/tables/scans", "").expect(t, 200, `"version":4`)
	f.awaitAdmitted(t, func(n int64) bool { return n == 0 })
}

func TestZstdWithALongWindowIsTakenIfItsContentFits(t *testing.T) {
	f := serve(t)
	send := func(text string) answer {
		var out bytes.Buffer
		w, _ := zstd.NewWriter(&out, zstd.WithEncoderConcurrency(1))
		if _, err := io.WriteString(w, text); errors.Join(err, w.Flush(), w.Close()) != nil { // A flush keeps the size out of the header.
			t.Fatal(err)
		}
		out.Bytes()[5] = 0xff // the largest window, 3.75 TiB
		return f.send(t, postRows, out.String(), "Content-Encoding", "zstd")
	}
	send(strings.Repeat(oneRow, 3000)).expect(t, 200, `"rows":3000`)
	send(strings.Repeat(" ", 2*testMaxBody)).expect(t, 413, "not_written")
}

func TestWhatIsReadInAFormatCanBeWrittenInIt(t *testing.T) {
	f := serve(t)
	const rows = `{"parcel":"a,\"b\"\r\n","grams":null}` + "\n" + `{"parcel":"","grams":-7}` + "\n"
	f.send(t, postRows, rows).expect(t, 200)
	for accept, want := range map[string]string{
		csvType: csvType, "text/csv;q=0.5, " + arrowType: arrowType, "application/json, */*": ndjsonType, "text/csv;q=0": ndjsonType,
	} {
		a := f.send(t, getRows+"?version=1", "", "Accept", accept).expect(t, 200)
		if got := a.Header.Get("Content-Type"); got != want {
			t.Errorf("Accept: %s gave %s", accept, got)
		}
		f.send(t, postRows, a.body, "Content-Type", want+"; charset=utf-8").expect(t, 200)
	}
	if got := f.send(t, getRows, "").body; got != strings.Repeat(rows, 5) {
		t.Errorf("read back:\n%s", got)
	}
}

func TestAddColumn(t *testing.T) {
	f := serve(t)
	const add = "POST /v1/tables/scans/columns"
	f.send(t, postRows, oneRow).expect(t, 200)
	f.send(t, add, `{"name":"note","type":"string"}`).expect(t, 201, `"version":2`, `"note"`)
	f.send(t, add, `{"name":"note","type":"string"}`).expect(t, 200, `"version":2`)
	f.send(t, add, `{"name":"note","type":"int"}`).expect(t, 409, "column_exists")
	f.send(t, add, `{"name":"Note","type":"string"}`).expect(t, 409, "column_exists")
	f.send(t, "PUT /v1/tables/cases", `{"columns":[{"name":"a","type":"int"},{"name":"A","type":"int"}]}`).expect(t, 400, "invalid_request")
	for _, body := range []string{`{"name":"a","type":"int","required":true}`, `{"name":"a"}`, `{"name":"_turntable_mark","type":"int"}`} {
		f.send(t, add, body).expect(t, 400)
	}
	f.send(t, getRows, "").expect(t, 200, `"note":null`)
	f.send(t, "GET /v1/tables/scans/versions?after=1", "").expect(t, 200, `"kind":"add_column"`, `"writes":[],"column":{"name":"note"`)
}

func expectLines(t *testing.T, stream *bufio.Reader, want ...string) {
	t.Helper()
	for _, line := range want {
		if got, err := stream.ReadString('\n'); got != line {
			t.Fatalf("got %q (%v), want %q", got, err, line)
		}
	}
}

func TestFollow(t *testing.T) {
	t.Parallel()
	f, config := newFake()
	server := newServer(New(config))
	// A stream must outlive the limits on ordinary requests.
	server.ReadTimeout, server.WriteTimeout = 500*time.Millisecond, 500*time.Millisecond
	f.url = listen(t, server)
	follow := func(query string) *bufio.Reader {
		return bufio.NewReader(f.open(t, getRows+"?follow=true"+query, http.NoBody).Body)
	}
	plain, marked, limited := follow(""), follow("&marks=true"), follow("&marks=true&limit=2")
	expectLines(t, marked, `{"_turntable_mark":0}`+"\n")
	time.Sleep(2 * server.WriteTimeout)
	f.send(t, postRows, oneRow+oneRow+oneRow).expect(t, 200)
	expectLines(t, plain, oneRow, oneRow, oneRow)
	expectLines(t, marked, oneRow, oneRow, oneRow, `{"_turntable_mark":1}`+"\n")
	// No mark for version 1, of which the limit left a row out.
	if got, err := io.ReadAll(limited); string(got) != `{"_turntable_mark":0}`+"\n"+oneRow+oneRow || err != nil {
		t.Errorf("with a limit: %s, %v", got, err)
	}
	expectLines(t, follow("&marks=true&after=1"), `{"_turntable_mark":1}`+"\n")

	for _, query := range []string{"follow=yes", "marks=true", "follow=true&version=1"} {
		f.send(t, getRows+"?"+query, "").expect(t, 400)
	}
	f.send(t, getRows+"?follow=true", "", "Accept", csvType).expect(t, 400)

	if err := server.Shutdown(t.Context()); err != nil {
		t.Fatal(err)
	}
	if _, err := io.ReadAll(plain); !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Errorf("after a shutdown the stream ended with %v", err)
	}
}

func TestAFollowerThatResumesMayAskForEarlyMarks(t *testing.T) {
	f := serve(t)
	many := strings.Repeat(oneRow, 300<<10/len(oneRow))
	for _, body := range []string{many, oneRow} {
		f.send(t, postRows, body).expect(t, 200)
	}
	generation := f.open(t, getRows+"?limit=0", http.NoBody).Header.Get(generationHeader)
	resumed := f.open(t, getRows+"?follow=true&marks=true&after=0", http.NoBody, generationHeader, generation, earlyMarksHeader, "true")
	lines := bufio.NewReader(resumed.Body)
	if _, err := lines.Discard(len(many)); err != nil {
		t.Fatal(err)
	}
	expectLines(t, lines, `{"_turntable_mark":1}`+"\n", oneRow, `{"_turntable_mark":2}`+"\n")
}

func TestReadsBeyondTheBoundAreRefusedAndWritesAreNot(t *testing.T) {
	t.Parallel()
	expectRoomForReads(t, admission.MaxReads)
}

// It is not parallel, because the memory is the whole process's.
func TestALargerNodeTakesMoreReadsAtOnce(t *testing.T) {
	tuning.FindMemory(2 * tuning.LeastMemory)
	defer tuning.FindMemory(tuning.LeastMemory)
	expectRoomForReads(t, 2*admission.MaxReads)
}

func expectRoomForReads(t *testing.T, reads int) {
	f, config := newFake()
	stuck := stuckArchive{entered: make(chan struct{})}
	config.Archive = stuck
	f.url = listen(t, newServer(New(config)))
	f.send(t, postRows, oneRow).expect(t, 200)
	for range reads {
		dial(t, f.url, "GET /v1/tables/scans/versions HTTP/1.1", "\r\n")
		<-stuck.entered
	}
	f.send(t, getRows, "").expect(t, 429)
	f.send(t, postRows, oneRow).expect(t, 200)
}

type stuckArchive struct {
	Archive
	entered chan struct{}
}

func (a stuckArchive) History(ctx context.Context, _ table.Snapshot, _ uint64) iter.Seq2[table.Record, error] {
	a.entered <- struct{}{}
	<-ctx.Done()
	return func(yield func(table.Record, error) bool) { yield(table.Record{}, ctx.Err()) }
}

func (stuckArchive) Trimmed(context.Context, table.Root) (uint64, error) { return 0, nil }

func TestReservedColumnNames(t *testing.T) {
	f := serve(t)
	for name := range strings.FieldsSeq(`_file _pos _POS _deleted _partition _spec_id _row_id _last_updated_sequence_number
		_change_type _change_ordinal _commit_snapshot_id __filename _turntable _turntable_version _Turntable_later`) {
		column := `{"name":"` + name + `","type":"int"}`
		f.send(t, "PUT /v1/tables/other", `{"columns":[`+column+`]}`).expect(t, 400, "reserved")
		f.send(t, "POST /v1/tables/scans/columns", column).expect(t, 400, "reserved")
		f.send(t, "PATCH /v1/tables/scans/columns/parcel", `{"name":"`+name+`"}`).expect(t, 400, "reserved")
	}
	f.send(t, "POST /v1/tables/scans/columns", `{"name":"_position","type":"int"}`).expect(t, 201)
}
