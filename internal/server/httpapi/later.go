package httpapi

import (
	"net/http"
	"net/url"
)

// A write waits for a tenth of a second, and hundreds of others come and go meanwhile. So it gives back all that it can before it
// waits: the borrowed stack, the connection's buffers, and if it is a usual one its request and its response. The next request then finds those in a cache.

// waiter is the rest of a handler's work. It must not use the request.
type waiter interface {
	// await must do no more than wait.
	await()
	answer(http.ResponseWriter)
}

// waiting is a request whose handler has called later, until it is answered.
type waiting struct {
	waiter
	// response is nil if that has been given back. It then had no other header than epochHeader, with these values.
	response *response
	epoch    []string
}

// parkedWrite stands for the request of a response that is made anew. Nothing may change it.
var parkedWrite = &http.Request{Method: http.MethodPost, URL: &url.URL{Path: rowsPath}, ProtoMajor: 1, ProtoMinor: 1}

// later ends a handler, which must have read its body. If it can, it returns at once.
func later(w http.ResponseWriter, rest waiter) {
	if own, ok := w.(*response); ok && own.unwatch == nil {
		own.conn.waiting = waiting{waiter: rest, response: own}
		return
	}
	rest.await()
	rest.answer(w)
}

// shedRequest comes between a handler that has called later and the wait.
func (c *conn) shedRequest() {
	w := c.waiting.response
	epoch := w.header[epochHeader]
	if isBlank := len(w.header) == len(epoch) && w.status == 0 && !w.last; isBlank && c.usual != nil && w.unread == 0 {
		c.usual.recycle()
		w.recycle()
		c.usual, c.waiting.response, c.waiting.epoch = nil, nil, epoch
	}
	c.Shed()
}

func (c *conn) resumeRequest() {
	rest, w := c.waiting.waiter, c.waiting.response
	if w == nil {
		if w = newResponse(c, parkedWrite, func() {}); c.waiting.epoch != nil {
			w.header[epochHeader] = c.waiting.epoch
		}
	}
	c.waiting = waiting{}
	c.endRequest(w, c.handle(w, func() { rest.answer(w) }))
}
