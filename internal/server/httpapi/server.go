package httpapi

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/turntable-db/turntable/internal/write/admission"
)

// What a slow client may cost. The limits on whole requests suit small ones; a large body
// or a stream moves its own deadline for as long as it makes progress.
const (
	headerWait    = 10 * time.Second
	requestWait   = 30 * time.Second
	answerWait    = 2 * time.Minute
	idleWait      = 5 * time.Minute
	slowestBody   = admission.SlowestRate
	maxHeaderSize = 64 << 10
	// maxHeaderLines keeps the memory of a request's headers close to their size.
	maxHeaderLines = 256
)

// closingKey finds, in a request's context, a context that ends when the server shuts down.
type closingKey struct{}

// NewServer returns a server for h with limits on slow clients, for a listener from Listen.
// Its Shutdown breaks off the reads that follow a table, which would never end by themselves.
func NewServer(h http.Handler) *http.Server {
	closing, cancel := context.WithCancel(context.Background())
	base := context.WithValue(context.Background(), closingKey{}, closing)
	server := &http.Server{
		BaseContext:       func(net.Listener) context.Context { return base },
		ConnContext:       withConn,
		ConnState:         onConnState,
		Handler:           h,
		ReadHeaderTimeout: headerWait,
		ReadTimeout:       requestWait,
		WriteTimeout:      answerWait,
		IdleTimeout:       idleWait,
		MaxHeaderBytes:    maxHeaderSize,
		ErrorLog:          slog.NewLogLogger(slog.Default().Handler(), slog.LevelWarn),
	}
	server.RegisterOnShutdown(cancel)
	return server
}

// measureHeaders returns about how much memory a request's headers hold. If they have too many
// lines, it refuses the request as net/http refuses headers that are too long.
func measureHeaders(w http.ResponseWriter, r *http.Request) (size int, ok bool) {
	const lineCost = 64
	size, lines := len(r.RequestURI)+len(r.Host), 0
	for name, values := range r.Header {
		size, lines = size+len(name), lines+len(values)
		for _, value := range values {
			size += len(value) + lineCost
		}
	}
	if lines+len(r.Trailer) <= maxHeaderLines {
		return size, true
	}
	abandonBody(w)
	http.Error(w, "431 Request Header Fields Too Large", http.StatusRequestHeaderFieldsTooLarge)
	return size, false
}

// abandonBody keeps net/http from waiting for the rest of a body, while it holds the request.
func abandonBody(w http.ResponseWriter) {
	w.Header().Set("Connection", "close")
	_ = http.NewResponseController(w).SetReadDeadline(time.Unix(1, 0)) // fails only on a closed connection
}
