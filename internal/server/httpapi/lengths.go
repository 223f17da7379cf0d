package httpapi

import (
	"bytes"
	"net/http"
)

const lengthHeader, encodingHeader = "content-length:", "transfer-encoding:"

// lengths notes how a request's head says where its body ends. It looks at the bytes, because
// http.ReadRequest drops the header that it does not go by.
type lengths struct {
	start            [len(encodingHeader)]byte // of the current line
	size             int                       // how much of start is filled
	begun, ended     bool                      // the head has
	length, encoding bool
}

// scan takes the next bytes of a request.
func (l *lengths) scan(p []byte) {
	for len(p) > 0 && !l.ended {
		part, rest, whole := bytes.Cut(p, []byte("\n"))
		l.size += copy(l.start[l.size:], part)
		if !whole {
			return
		}
		line := bytes.TrimRight(l.start[:l.size], "\r")
		l.length = l.length || bytes.EqualFold(line[:min(len(line), len(lengthHeader))], []byte(lengthHeader))
		l.encoding = l.encoding || bytes.EqualFold(line, []byte(encodingHeader))
		l.ended = l.begun && len(line) == 0 && l.size <= len("\r")
		l.begun = l.begun || len(line) > 0
		l.size, p = 0, rest
	}
}

// isAmbiguous reports whether a proxy may have seen r end elsewhere. What follows it on the connection could then
// be a part of its body, and must not be taken for a request (RFC 9112, 6.1).
func (l *lengths) isAmbiguous(r *http.Request) bool {
	return l.encoding && (l.length || !r.ProtoAtLeast(1, 1))
}
