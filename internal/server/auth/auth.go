// Package auth decides what a bearer token may do.
package auth

import (
	"cmp"
	"crypto/subtle"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/turntable-db/turntable/internal/table"
)

// Right is what a token has, and what a request needs of it.
type Right uint8

// The rights.
const (
	// Read covers rows, history, descriptions and the Iceberg view.
	Read Right = iota + 1
	// Append covers sending rows to be appended, and nothing else.
	Append
	// Write covers both of those.
	Write
	// Admin covers creating and changing tables, and all else.
	Admin
	// Any is no token's right. It is what a request needs that any token for its table may make.
	Any
	// Produce is no token's right either. It is Append through Kafka's door, which alone adds rows to a managed topic's table.
	Produce
)

var rightNames = []string{Read: "read", Append: "append", Write: "write", Admin: "admin"}

func (r Right) String() string { return rightNames[r] }

func (r Right) includes(needed Right) bool {
	return needed == Any || r == needed || r >= Write && r > needed
}

// MarshalText spells the right as people do.
func (r Right) MarshalText() ([]byte, error) { return []byte(r.String()), nil }

// UnmarshalText reads what MarshalText wrote.
func (r *Right) UnmarshalText(b []byte) error {
	i := slices.Index(rightNames, string(b))
	if i < 1 {
		return table.Invalidf("the right must be read, append, write or admin")
	}
	*r = Right(i)
	return nil
}

// AllTables is the table of a request that shows or changes something about every table.
const AllTables = "*"

var (
	// ErrUnauthenticated means that the token is missing, not known, or no longer valid.
	ErrUnauthenticated = errors.New("the token is missing or wrong")
	// ErrForbidden means that the token is known but lacks the right.
	ErrForbidden = errors.New("the token does not allow this")
)

// Authorizer is asked on every request, so it must as a rule answer from memory.
type Authorizer interface {
	// Authorize returns nil if token has right on table. The table is empty for a request
	// that is about no one table.
	Authorize(token string, right Right, table string) error
	// Identify says whose token it is. It fails if the token has been revoked or has expired.
	Identify(token string) (Identity, error)
}

// Identity is who holds a token. It is zero for the first admin token.
type Identity struct {
	Name     string
	Producer string    // that the token is bound to, if any
	Expires  time.Time // zero for never
	// BytesPerSecond is its quota, or 0 if it has none.
	BytesPerSecond int64
}

// FirstTokenName stands for the token that is derived from the secret.
const FirstTokenName = "first"

// TokenName returns the name by which people know the holder's token.
func (id Identity) TokenName() string { return cmp.Or(id.Name, FirstTokenName) }

// Scope returns the name under which this holder's write is known to the table, or refuses it.
// A bound token can neither use up nor find out any name but those of its own producer.
func (id Identity) Scope(name table.Name) (table.Name, error) {
	switch {
	case id.Producer == "":
	case name.Kind == table.ByKey:
		return table.ProducerKey(id.Producer, name.Key), nil
	case name.Kind == table.ByProducer && name.Key != id.Producer:
		return table.Name{}, fmt.Errorf("%w: token %s may number its writes only as the producer %q", ErrForbidden, id.Name, id.Producer)
	}
	return name, nil
}

// Series returns the producer that stands for one of this holder's series. A bound token's series
// are its producer's own, as its keys are, so they use up none of that producer's numbers.
func (id Identity) Series(name string) string {
	if id.Producer == "" {
		return name
	}
	return table.ProducerKey(id.Producer, name).Key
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

// Identify implements Authorizer.
func (a AdminToken) Identify(token string) (Identity, error) {
	return Identity{}, a.Authorize(token, Admin, "")
}
