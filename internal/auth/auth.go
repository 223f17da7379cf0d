// Package auth decides what a bearer token may do.
package auth

import (
	"crypto/subtle"
	"errors"
)

// Right is what a request needs of its token.
type Right uint8

// The rights.
const (
	// Read covers rows, history, descriptions and the Iceberg view.
	Read Right = iota + 1
	// Write covers appending rows.
	Write
	// Admin covers creating and changing tables, and all else.
	Admin
)

var (
	// ErrUnauthenticated means that the token is missing or not known.
	ErrUnauthenticated = errors.New("the token is missing or wrong")
	// ErrForbidden means that the token is known but lacks the right.
	ErrForbidden = errors.New("the token does not allow this")
)

// Authorizer is asked on every request, so it must answer from memory.
type Authorizer interface {
	// Authorize returns nil if token has right on table. The table is empty for a request
	// that is about no one table.
	Authorize(token string, right Right, table string) error
}

// AdminToken is an Authorizer that knows one token, which may do everything.
type AdminToken string

// Authorize takes the same time wherever a wrong token differs.
func (a AdminToken) Authorize(token string, _ Right, _ string) error {
	if token == "" || subtle.ConstantTimeCompare([]byte(token), []byte(a)) != 1 {
		return ErrUnauthenticated
	}
	return nil
}
