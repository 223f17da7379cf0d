package store

import (
	"errors"
	"net/http"
	"syscall"
)

// notStored is the error of a PUT of which every attempt was turned down.
type notStored struct{ error }

func (e notStored) Unwrap() error { return e.error }

// IsNotStored reports whether a Put that has failed with err is certain never to make its object.
// That does not hold for an error which wraps such a one, since it may speak of other requests too.
func IsNotStored(err error) bool {
	_, ok := err.(notStored) //nolint:errorlint // as said above
	return ok
}

// isTurnedDown leaves out most answers of 500 and above, which a proxy may give after it has passed the request on.
func isTurnedDown(err error) bool {
	if r, ok := errors.AsType[*refusal](err); ok {
		return r.Is(ErrFull) || r.throttled() || r.Status == http.StatusBadRequest || r.Status == http.StatusForbidden
	}
	return errors.Is(err, syscall.ECONNREFUSED)
}
