package iceberg

import (
	"errors"
	"fmt"
	"net/http"

	"github.com/turntable-db/turntable/internal/server/auth"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write/alter"
)

// restError is the specification's error. Clients choose their exception by Code and Type.
type restError struct {
	Message string `json:"message"`
	Type    string `json:"type"`
	Code    int    `json:"code"`
}

func (e *restError) Error() string { return e.Message }

var errorTypes = map[int]string{
	http.StatusUnauthorized:        "NotAuthorizedException",
	http.StatusForbidden:           "ForbiddenException",
	http.StatusNotFound:            "NotFoundException",
	http.StatusConflict:            "CommitFailedException",
	http.StatusUnprocessableEntity: "UnprocessableEntityException",
	http.StatusTooManyRequests:     "SlowDownException",
	http.StatusServiceUnavailable:  "ServiceUnavailableException",
	http.StatusGatewayTimeout:      "CommitStateUnknownException",
}

func refusal(status int, format string, args ...any) *restError {
	e := &restError{Code: status, Type: errorTypes[status], Message: fmt.Sprintf(format, args...)}
	if e.Type == "" {
		e.Type = "BadRequestException"
	}
	return e
}

// Refusal returns the "error" member by which Iceberg's clients understand an answer from the door.
func Refusal(status int, message string) any { return refusal(status, "%s", message) }

var errReadOnly = refusal(http.StatusForbidden, "this Iceberg catalog is read-only: engines that write use the base URI %s", writersBase)

// unsupported refuses a feature of Iceberg's.
func unsupported(format string, args ...any) *restError {
	return refusal(http.StatusBadRequest, "Turntable does not support "+format, args...)
}

// conflict says that a commit was made for a state that the table is no longer in, and that it changed nothing.
func conflict(format string, args ...any) *restError {
	return refusal(http.StatusConflict, format, args...)
}

func noSuch(kind, name string) *restError {
	return &restError{
		Code: http.StatusNotFound, Type: "NoSuch" + kind + "Exception",
		Message: fmt.Sprintf("%s does not exist: %s", kind, name),
	}
}

func alreadyExists(kind, name string) *restError {
	return &restError{Code: http.StatusConflict, Type: "AlreadyExistsException", Message: fmt.Sprintf("%s already exists: %s", kind, name)}
}

// asRefusal is the one place where an error becomes a status. It returns nil for an error of no known kind.
// An unknown outcome comes first: after any other answer, an engine may delete the files of its commit.
func asRefusal(r *http.Request, err error) *restError {
	e, ready := errors.AsType[*restError](err)
	switch {
	case errors.Is(err, table.ErrOutcomeUnknown):
		return refusal(http.StatusGatewayTimeout, "%v", err)
	case ready:
		return e
	case errors.Is(err, table.ErrNotFound):
		return noSuch("Table", r.PathValue("namespace")+"."+r.PathValue("table"))
	case errors.Is(err, table.ErrInvalid), errors.Is(err, alter.ErrColumnExists):
		return refusal(http.StatusBadRequest, "%v", err)
	case errors.Is(err, auth.ErrUnauthenticated):
		return refusal(http.StatusUnauthorized, "%v", err)
	case errors.Is(err, auth.ErrForbidden), errors.Is(err, table.ErrNoRoom):
		return refusal(http.StatusForbidden, "%v", err)
	}
	return nil
}
