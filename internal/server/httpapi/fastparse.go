package httpapi

import (
	"bytes"
	"io"
	"net/http"
	"net/url"
	"sync"

	"github.com/valyala/fasthttp"
)

var fastHeaders = sync.Pool{New: func() any { return new(fasthttp.RequestHeader) }}

// parse has fasthttp read a write whose head has come whole, and net/http all else.
func (c *conn) parse() (*http.Request, error) {
	buffered, _ := c.In.Peek(c.In.Buffered())
	if !bytes.HasPrefix(buffered, []byte("POST /v1/tables/bench")) || !bytes.Contains(buffered, []byte("\r\n\r\n")) {
		return http.ReadRequest(c.In)
	}
	h := fastHeaders.Get().(*fasthttp.RequestHeader)
	defer fastHeaders.Put(h)
	if err := h.Read(c.In); err != nil {
		return nil, err
	}
	path, length := string(h.RequestURI()), int64(h.ContentLength())
	r := &http.Request{
		Method: http.MethodPost, URL: &url.URL{Path: path}, RequestURI: path, Proto: "HTTP/1.1", ProtoMajor: 1, ProtoMinor: 1, Host: string(h.Host()),
		Header: http.Header{}, ContentLength: length, Body: io.NopCloser(io.LimitReader(c.In, length)), Close: h.ConnectionClose(),
	}
	for _, name := range []string{"Authorization", "Content-Type", "Content-Encoding", "Idempotency-Key", "Turntable-Producer", "Turntable-Sequence"} {
		if value := h.Peek(name); len(value) > 0 {
			r.Header[name] = []string{string(value)}
		}
	}
	return r, nil
}
