package api

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"time"
)

// What a slow client may cost. The limits on whole requests suit small ones; a large body
// or a stream moves its own deadline for as long as it makes progress.
const (
	headerWait  = 10 * time.Second
	requestWait = 30 * time.Second
	answerWait  = 2 * time.Minute
	idleWait    = 5 * time.Minute
	// slowestBody is in bytes a second.
	slowestBody   = 32 << 10
	maxHeaderSize = 64 << 10
)

// closingKey finds, in a request's context, a context that ends when the server shuts down.
type closingKey struct{}

// NewServer returns a server for h with limits on slow clients. Its Shutdown breaks off
// the reads that follow a table, which would never end by themselves.
func NewServer(h http.Handler) *http.Server {
	closing, cancel := context.WithCancel(context.Background())
	base := context.WithValue(context.Background(), closingKey{}, closing)
	server := &http.Server{
		BaseContext:       func(net.Listener) context.Context { return base },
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
