package httpapi

import (
	"errors"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/turntable-db/turntable/internal/format/interchange"
	"github.com/turntable-db/turntable/internal/read/scan"
	"github.com/turntable-db/turntable/internal/server/auth"
	"github.com/turntable-db/turntable/internal/server/iceberg"
	"github.com/turntable-db/turntable/internal/server/quota"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write"
	"github.com/turntable-db/turntable/internal/write/alter"
	"github.com/turntable-db/turntable/internal/write/topics"
)

// Errors that arise in HTTP itself.
var (
	errNoRoute    = errors.New("no such path")
	errMethod     = errors.New("this path does not take that method")
	errIncomplete = errors.New("the body was cut off, or came too slowly")
	errTooLarge   = errors.New("the body is too large")
	errMediaType  = errors.New("the body is in a form that is not supported")
	errNoColumn   = errors.New("the table has no such column")
)

// problemKind is how one error shows on the wire.
type problemKind struct {
	err    error
	status int
	code   string
	advice string
}

const lateAdvice = "send it again if its first attempt was less than 15 minutes ago, and otherwise look first whether that has landed"

// problemKinds is searched in order. An unknown outcome comes first, because whatever
// else it wraps, it must never be reported as not written.
var problemKinds = []problemKind{
	{table.ErrForgotten, http.StatusGatewayTimeout, "key_forgotten", lateAdvice},
	{table.ErrOutcomeUnknown, http.StatusGatewayTimeout, "outcome_unknown", "send it again under the same name, to any node"},
	{auth.ErrNotNoted, http.StatusGatewayTimeout, "revocation_not_noted", "take a new backup, or keep this node running until the store is back"},
	{quota.ErrExceeded, http.StatusTooManyRequests, "quota_exceeded", "wait, since other nodes will say the same"},
	{table.ErrBusy, http.StatusTooManyRequests, "overloaded", "wait, or try another node"},
	{table.ErrTooLate, http.StatusServiceUnavailable, "too_late", lateAdvice},
	{table.ErrUnavailable, http.StatusServiceUnavailable, "unavailable", "wait, or try another node"},
	{table.ErrCopiesRemain, http.StatusConflict, "copies_remain", ""},
	{table.ErrRowOutside, http.StatusForbidden, "row_forbidden", ""},
	{table.ErrOutsideWhere, http.StatusForbidden, "forbidden", ""},
	{errOtherColumns, http.StatusConflict, "table_altered", "repeat the next of the lost changes to the table, and send it again"},
	{table.ErrInvalid, http.StatusBadRequest, "invalid_request", ""},
	{errIncomplete, http.StatusBadRequest, "incomplete_body", "send it again"},
	{auth.ErrUnauthenticated, http.StatusUnauthorized, "unauthorized", "send the header Authorization: Bearer TOKEN"},
	{auth.ErrForbidden, http.StatusForbidden, "forbidden", ""},
	{table.ErrNoRoom, http.StatusForbidden, "catalog_full", "if that lasts, raise its quota, or drop tables and wait until they are erased"},
	{table.ErrNotFound, http.StatusNotFound, "table_not_found", "create it with PUT /v1/tables/{table}"},
	{table.ErrExpired, http.StatusGone, "version_expired", ""},
	{write.ErrErased, http.StatusGone, "table_erased", "no one can tell whether an earlier attempt had landed in it"},
	{auth.ErrNoSuchToken, http.StatusNotFound, "token_not_found", ""},
	{auth.ErrTokenExists, http.StatusConflict, "token_exists", "revoke it first, or choose another name"},
	{topics.ErrNotFound, http.StatusNotFound, "topic_not_found", ""},
	{errNoRoute, http.StatusNotFound, "not_found", ""},
	{errMethod, http.StatusMethodNotAllowed, "method_not_allowed", ""},
	{table.ErrExists, http.StatusConflict, "table_exists", "GET the table to see its columns"},
	{errNoColumn, http.StatusBadRequest, "column_not_found", "GET the table to see its columns"},
	{scan.ErrAltered, http.StatusConflict, "table_altered", "GET the table to see what it is now"},
	{write.ErrWhichTable, http.StatusConflict, "table_altered", "say which table you mean with the header Turntable-Generation, which every read and description gives (the command line has --generation)"},
	{errLaterRow, http.StatusConflict, "later_row", "if it has other keys, send their rows under a new name"},
	{errOtherToken, http.StatusConflict, "other_token", "finish it with a token that has the same producer and where as that one"},
	{errNoGeneration, http.StatusPreconditionRequired, "generation_required", ""},
	{table.ErrOvertaken, http.StatusConflict, "overtaken", "look at what has the name now"},
	{alter.ErrColumnExists, http.StatusConflict, "column_exists", "GET the table to see its columns"},
	{interchange.ErrTooLarge, http.StatusRequestEntityTooLarge, "body_too_large", "send the rows as several writes"},
	{errTooLarge, http.StatusRequestEntityTooLarge, "body_too_large", ""},
	{errNoChunks, http.StatusNotAcceptable, "needs_http_1_1", noChunksAdvice},
	{errMediaType, http.StatusUnsupportedMediaType, "unsupported_media_type", ""},
	{table.ErrNameReused, http.StatusUnprocessableEntity, "key_reused", "give each new write a new name. If this is a repeat, a restore has lost some or all of it, so look for its rows first"},
}

func kindOf(err error) (problemKind, bool) {
	for _, k := range problemKinds {
		if errors.Is(err, k.err) {
			return k, true
		}
	}
	return problemKind{}, false
}

// problem is an RFC 9457 body.
type problem struct {
	Title   string `json:"title"`
	Status  int    `json:"status"`
	Code    string `json:"code"`
	Detail  string `json:"detail"`
	Outcome string `json:"outcome,omitempty"`
	Iceberg any    `json:"error,omitempty"` // the same again, for Iceberg's clients
}

const (
	problemType = "application/problem+json"
	notWritten  = "not_written"
)

func (k problemKind) problem(err error) problem {
	p := problem{Title: http.StatusText(k.status), Status: k.status, Code: k.code, Detail: err.Error()}
	if k.advice != "" {
		p.Detail += "; " + k.advice
	}
	return p
}

// count returns the kind of an error that is about to be sent. It is the only place where an error becomes a status.
func (h *handler) count(r *http.Request, err error) problemKind {
	kind, known := kindOf(err)
	if !known {
		if r.Context().Err() == nil {
			h.Log.Warn("request failed", "method", r.Method, "path", r.URL.Path, "error", err)
		}
		kind, _ = kindOf(table.ErrUnavailable)
	}
	h.problems.WithLabelValues(kind.code).Inc()
	return kind
}

// fail answers with err.
func (h *handler) fail(w http.ResponseWriter, r *http.Request, err error) {
	kind := h.count(r, err)
	p := kind.problem(err)
	if strings.HasPrefix(r.URL.Path, "/iceberg/") {
		p.Iceberg = iceberg.Refusal(p.Status, p.Detail)
	}
	switch {
	case kind.status == http.StatusGatewayTimeout:
		p.Outcome = "unknown"
	// A PUT that timed out in the catalog may yet create its table.
	case r.Method == http.MethodPost, r.Method == http.MethodPatch, r.Method == http.MethodDelete && r.PathValue("table") != "",
		r.Method == http.MethodPut && kind.status < http.StatusInternalServerError:
		p.Outcome = notWritten
	}
	if p.Outcome == notWritten && r.Method == http.MethodPost && r.Pattern == rowsPath {
		h.Refusals.Refused(clientOf(r), kind.code, err)
	}
	switch kind.status {
	case http.StatusTooManyRequests, http.StatusServiceUnavailable:
		w.Header().Set("Retry-After", retryAfter(err))
	case http.StatusUnauthorized:
		w.Header().Set("WWW-Authenticate", `Bearer realm="turntable"`)
	}
	if bare, ok := errors.AsType[noGeneration](err); ok {
		w.Header().Set(generationHeader, bare.present)
	}
	if r.ContentLength < 0 || r.ContentLength > mediumBody {
		w.Header().Set("Connection", "close")
		defer linger(w, r, 4*h.MaxBody, h.isWorthWaitingFor(r, kind))
	}
	sendJSON(w, kind.status, problemType, p)
}

// lingerTime is how long the rest of a refused body is read and dropped, or else each slowestBody of it.
const lingerTime = 2 * time.Second

// isWorthWaitingFor reports whether a client may take as long for a refused body as for one that is wanted.
// It may if it has a token, and every other attempt would get the same refusal, which it might then never read.
func (h *handler) isWorthWaitingFor(r *http.Request, kind problemKind) bool {
	if kind.status >= http.StatusInternalServerError || kind.status == http.StatusTooManyRequests || errors.Is(kind.err, errIncomplete) {
		return false
	}
	_, err := h.Auth.Identify(bearer(r))
	return err == nil
}

// linger sends the answer now, and then drops what is still coming of the body. Many
// clients read nothing until they have sent everything, and closing on them would turn a
// clear refusal into a broken pipe, whose outcome they must take as unknown.
func linger(w http.ResponseWriter, r *http.Request, most int64, patient bool) {
	c, step := http.NewResponseController(w), most
	if patient {
		step = slowestBody
	}
	for err := c.Flush(); err == nil && most > 0; most -= step {
		if err = c.SetReadDeadline(time.Now().Add(lingerTime)); err == nil {
			_, err = io.CopyN(io.Discard, r.Body, step)
		}
	}
}
