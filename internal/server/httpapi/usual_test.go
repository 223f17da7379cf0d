package httpapi

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"net/http"
	"reflect"
	"strings"
	"testing"
)

const usualWrite = "POST /v1/tables/shop.scans_2/rows HTTP/1.1\r\nHost: a:7400\r\nauthorization: Bearer a\r\nConnection: keep-alive\r\n" +
	"Idempotency-Key: a: b\r\nContent-Length: 3\r\n\r\n{}\n"

func filled(sent []byte) *bufio.Reader {
	in := bufio.NewReader(bytes.NewReader(sent))
	_, _ = in.Peek(1)
	return in
}

// FuzzUsualRequest reads a request into memory that another has used. It must be left alone, or come out as net/http has it.
func TestIsPrintableSeesEachByteInEachPlace(t *testing.T) {
	for _, around := range []string{" ", "~"} {
		for place := range 19 {
			for c := range 256 {
				text := []byte(strings.Repeat(around, 19))
				if text[place] = byte(c); isPrintable(text) != (c >= ' ' && c <= '~') {
					t.Fatalf("%q", text)
				}
			}
		}
	}
}

func FuzzUsualRequest(f *testing.F) {
	if usualRequests.New().(*usualRequest).read(filled([]byte(usualWrite))) == nil {
		f.Fatal("a usual write was left to net/http")
	}
	f.Add([]byte(usualWrite), []byte(usualWrite+usualWrite))
	f.Add([]byte(usualWrite), []byte("POST /v1/writes HTTP/1.1\r\nContent-Length: 30\r\nHost: b\r\n\r\n{}"))
	for _, line := range []string{
		"Transfer-Encoding: chunked", "transfer-encoding: chunked", "Content-Length: 3", "content-length: 2", "Content-Length: +3", "Content-Length : 3",
		"Host: b", "Connection: close", "Pragma: no-cache", "Trailer: A", "Expect: 100-continue", "Authorization: Bearer b", " folded: x", "\tfolded: x",
		"A:b", "A: ", "A:  b", "A: b ", "A: b\t", "A: b\nC: d", "A: b\rC: d", "A: \x00", "A: é", "A_b: c", "A b: c", ": a", "A",
	} {
		odd := []byte(strings.Replace(usualWrite, "Connection: keep-alive", line, 1))
		f.Add([]byte(usualWrite), odd)
		f.Add(odd, odd)
	}
	for _, path := range []string{"..", "", "a/b", "a%2Fb", "a?b", "a#b", "a b"} {
		f.Add([]byte{}, []byte(strings.Replace(usualWrite, "shop.scans_2", path, 1)))
	}
	f.Fuzz(func(t *testing.T, earlier, sent []byte) {
		u := usualRequests.New().(*usualRequest)
		u.read(filled(earlier))
		ours, theirs := filled(sent), filled(sent)
		got := u.read(ours)
		if got == nil {
			if rest, _ := io.ReadAll(ours); !bytes.Equal(rest, sent) {
				t.Fatalf("%q was not read, but only %q is left", sent, rest)
			}
			return
		}
		want, err := http.ReadRequest(theirs)
		if err != nil {
			t.Fatalf("%q was read, but net/http says: %v", sent, err)
		}
		gotBody, gotErr := io.ReadAll(got.Body)
		wantBody, wantErr := io.ReadAll(want.Body)
		gotRest, _ := io.ReadAll(ours)
		wantRest, _ := io.ReadAll(theirs)
		got.Body, want.Body = nil, nil
		if !reflect.DeepEqual(got, want) || !bytes.Equal(gotBody, wantBody) || !errors.Is(gotErr, wantErr) || !bytes.Equal(gotRest, wantRest) {
			t.Fatalf("%q was read as\n%+v, %q, %v, but by net/http as\n%+v, %q, %v", sent, got, gotBody, gotErr, want, wantBody, wantErr)
		}
	})
}
