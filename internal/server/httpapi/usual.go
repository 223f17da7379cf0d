package httpapi

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"sync"
)

// http.ReadRequest makes some twenty allocations for the head of a write, in memory that no cache has. So a write that
// is spelt in the usual way is read here, into memory that the last write has just used. Any other request, and so
// every malformed one, is left to net/http. FuzzUsualRequest holds this file to the same results (journal/r5-the-usual-write.md).

// These are about twice what clients send, and bound what a usualRequest keeps of earlier requests.
// The longest line is for a JWT.
const maxUsualHeaders, maxUsualLine = 16, 4 << 10

// usualRequest is the memory of one request. Its strings are kept for the next, which mostly has the same.
type usualRequest struct {
	request       http.Request
	url           url.URL
	header        http.Header
	spelt         [maxUsualHeaders]string // each header's name as it was sent
	names, values [maxUsualHeaders]string
	body          sizedBody
}

var usualRequests = sync.Pool{New: func() any { return &usualRequest{header: http.Header{}} }}

// read takes a head off in, if all of it is buffered there and it is a usual write's. Otherwise it takes nothing, and returns nil.
func (u *usualRequest) read(in *bufio.Reader) *http.Request {
	buffered, _ := in.Peek(in.Buffered())
	line, rest := cutLine(buffered)
	line, isPost := bytes.CutPrefix(line, []byte("POST "))
	path, isCurrent := bytes.CutSuffix(line, []byte(" HTTP/1.1"))
	if !isPost || !isCurrent || !isWritePath(path) {
		return nil
	}
	clear(u.header)
	u.url = url.URL{Path: string(path)}
	u.request = http.Request{
		Method: http.MethodPost, URL: &u.url, RequestURI: u.url.Path, Proto: "HTTP/1.1", ProtoMajor: 1, ProtoMinor: 1, Header: u.header, Body: &u.body,
	}
	for i := 0; !bytes.HasPrefix(rest, []byte("\r\n")); i++ {
		if line, rest = cutLine(rest); i == maxUsualHeaders || !u.addHeader(i, line) {
			return nil
		}
	}
	if u.request.Host == "" || u.request.ContentLength == 0 {
		return nil
	}
	_, _ = in.Discard(len(buffered) - len(rest) + len("\r\n")) // They are buffered.
	u.body = sizedBody{in, u.request.ContentLength}
	return &u.request
}

// cutLine returns nothing unless a line is short, and ends as it should.
func cutLine(b []byte) (line, rest []byte) {
	end := bytes.IndexByte(b, '\n')
	if end < 1 || end > maxUsualLine || b[end-1] != '\r' {
		return nil, nil
	}
	return b[:end-1], b[end+1:]
}

func isWritePath(path []byte) bool {
	name, isTable := bytes.CutPrefix(path, []byte("/v1/tables/"))
	name, isRows := bytes.CutSuffix(name, []byte("/rows"))
	return isTable && isRows && isWord(name, "_-.") || string(path) == writesPath
}

// isWord reports whether b has only letters, digits and those marks, and at least one.
func isWord(b []byte, marks string) bool {
	for _, c := range b {
		if isLetter := (c|' ')-'a' <= 'z'-'a'; !isLetter && c-'0' > 9 && strings.IndexByte(marks, c) < 0 {
			return false
		}
	}
	return len(b) > 0
}

// isPrintable takes eight bytes at a time, for the sake of JWTs. A byte that is out of range sets its high bit in one of the three terms.
func isPrintable(b []byte) bool {
	const ones, highs = 0x0101010101010101, 0x8080808080808080
	var outside uint64
	for ; len(b) >= 8; b = b[8:] {
		word := binary.LittleEndian.Uint64(b)
		outside |= word | (word - ' '*ones) | (word + ones)
	}
	return outside&highs == 0 && !slices.ContainsFunc(b, func(c byte) bool { return c < ' ' || c > '~' })
}

// addHeader takes the i-th line of headers, and reports whether it is a usual one.
func (u *usualRequest) addHeader(i int, line []byte) bool {
	name, value, found := bytes.Cut(line, []byte(": "))
	if !found || len(name) == 0 || len(value) == 0 || value[0] == ' ' || value[len(value)-1] == ' ' {
		return false
	}
	if string(name) != u.spelt[i] {
		if !isWord(name, "-") {
			return false
		}
		u.spelt[i] = string(name)
		u.names[i] = http.CanonicalHeaderKey(u.spelt[i])
	}
	if string(value) != u.values[i] {
		if !isPrintable(value) {
			return false
		}
		u.values[i] = string(value)
	}
	switch r := &u.request; u.names[i] {
	case "Host":
		first := r.Host == ""
		r.Host = u.values[i]
		return first
	case "Content-Length":
		length, err := strconv.ParseUint(u.values[i], 10, 63)
		if r.ContentLength = int64(length); err != nil {
			return false
		}
	case "Connection":
		if !strings.EqualFold(u.values[i], "keep-alive") {
			return false
		}
	case "Transfer-Encoding", "Trailer", "Pragma": // These mean something to net/http's parser.
		return false
	}
	before := len(u.header)
	u.header[u.names[i]] = u.values[i : i+1 : i+1]
	return len(u.header) > before
}

// recycle must wait until nothing uses the request or its headers.
func (u *usualRequest) recycle() {
	u.request, u.body = http.Request{}, sizedBody{}
	usualRequests.Put(u)
}

// sizedBody is a body with a Content-Length.
type sizedBody struct {
	in   *bufio.Reader
	left int64
}

func (b *sizedBody) Read(p []byte) (int, error) {
	if b.left == 0 {
		return 0, io.EOF
	}
	n, err := b.in.Read(p[:min(int64(len(p)), b.left)])
	if b.left -= int64(n); b.left == 0 {
		return n, io.EOF
	} else if errors.Is(err, io.EOF) {
		return n, io.ErrUnexpectedEOF
	}
	return n, err
}

func (*sizedBody) Close() error { return nil }
