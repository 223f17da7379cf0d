// Package auth decides what a bearer token may do.
package auth

import (
	"cmp"
	"crypto/sha256"
	"crypto/subtle"
	"encoding/hex"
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

// OwnRows is added to the right that a request needs, by code that holds the request to its token's Where.
// Without it a token that has a Where is refused, so whatever is added to a door later shows such a token nothing.
const OwnRows Right = 1 << 7

var rightNames = []string{Read: "read", Append: "append", Write: "write", Admin: "admin"}

func (r Right) String() string { return rightNames[r&^OwnRows] }

func (r Right) includes(needed Right) bool {
	needed &^= OwnRows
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
	// Where confines it to some rows, unless it is zero.
	Where table.Where
	// Issuer is the URL of a JWT's. It is empty for any other token.
	Issuer string
}

// FirstTokenName stands for the token that is derived from the secret.
const FirstTokenName = "first"

// TokenName returns the name by which people know the holder's token.
func (id Identity) TokenName() string { return cmp.Or(id.Name, FirstTokenName) }

// Principal takes the holder's token, and returns what stands for the holder in things that outlast a request, such as a producer's id.
// That is a stored token itself, and so a secret. For a JWT it is the issuer and the subject, which a renewal keeps.
func (id Identity) Principal(token string) string {
	if id.Issuer == "" {
		return token
	}
	return id.Issuer + "\n" + id.Name
}

// Scope returns the name under which this holder's write is known to the table, or refuses it.
// A bound token can neither use up nor find out any name but those of its own producer,
// and a confined one none but those of its own rows.
func (id Identity) Scope(name table.Name) (table.Name, error) {
	switch {
	case name.Kind == table.ByKey, name.Kind == table.ByProducer && id.Producer == "":
		name.Key = id.Series(name.Key)
	case name.Kind == table.ByProducer && name.Key != id.Producer:
		return table.Name{}, fmt.Errorf("%w: token %s may number its writes only as the producer %q", ErrForbidden, id.Name, id.Producer)
	}
	return name, nil
}

// Series returns the producer that stands for one of this holder's series. A bound token's series
// are its producer's own, as its keys are, so they use up none of that producer's numbers.
func (id Identity) Series(name string) string { return InSpace(id.Space(), name) }

// Space returns what sets the names of this holder's writes apart from others'. It is empty for a token without limits.
func (id Identity) Space() string {
	if id.Producer != "" || id.Where.IsZero() {
		return id.Producer
	}
	digest := sha256.Sum256([]byte(id.Where.Column + "\n" + id.Where.Value)) // It is short and printable, whatever the value.
	return "where-" + hex.EncodeToString(digest[:10])
}

// InSpace returns the key that a name has in a Space.
func InSpace(space, name string) string {
	if space == "" {
		return name
	}
	return table.ProducerKey(space, name).Key
}

// EarlierSpaces returns what a confined holder's Space was under the earlier names of its column in a table, the latest first.
func (id Identity) EarlierSpaces(root *table.Root) (spaces []string) {
	if id.Producer != "" || id.Where.IsZero() || len(root.Intake.Renamed) == 0 {
		return nil
	}
	if i := root.Schema.Index(id.Where.Column); i >= 0 {
		for _, id.Where.Column = range slices.Backward(root.Intake.EarlierNames(root.Schema[i].ID)) {
			spaces = append(spaces, id.Space())
		}
	}
	return spaces
}

// AdminToken is an Authorizer that knows one token, which may do everything.
type AdminToken string

// Authorize takes the same time wherever a wrong token differs.
func (a AdminToken) Authorize(token string, _ Right, _ string) error {
	if token == "" || len(token) != len(a) || subtle.ConstantTimeCompare([]byte(token), []byte(a)) != 1 {
		return ErrUnauthenticated
	}
	return nil
}

// Identify implements Authorizer.
func (a AdminToken) Identify(token string) (Identity, error) {
	return Identity{}, a.Authorize(token, Admin, "")
}
