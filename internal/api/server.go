package api

import (
	"log/slog"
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

// NewServer returns a server for h with limits on slow clients.
func NewServer(h http.Handler) *http.Server {
	return &http.Server{
		Handler:           h,
		ReadHeaderTimeout: headerWait,
		ReadTimeout:       requestWait,
		WriteTimeout:      answerWait,
		IdleTimeout:       idleWait,
		MaxHeaderBytes:    maxHeaderSize,
		ErrorLog:          slog.NewLogLogger(slog.Default().Handler(), slog.LevelWarn),
	}
}
