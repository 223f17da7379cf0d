package table

import (
	"context"
	"errors"
	"fmt"
	"math"
)

// A request may be held up for any time before it is committed: in a proxy, in the socket of a
// frozen node, or behind its own slow body. Meanwhile its client may have repeated it elsewhere, and
// gone on to other changes. So a request carries when it began, and that is judged at the commit.

const (
	// RequestEpochs is how long a request may take from its start to its commit. It has room for the
	// largest body that is allowed by default, sent at the lowest rate that is allowed.
	RequestEpochs = 48
	// KeyEpochs is for how many epochs after its landing the dedup index keeps a name that expires.
	// A repeat that began within NameEpochs therefore finds it for as long as the repeat may take.
	KeyEpochs = NameEpochs + RequestEpochs
	// LapsedKeptEpochs is for how long the dedup index still has a key that has lapsed, for the requests that began before.
	LapsedKeptEpochs = 5 * OpenEpochs
)

var (
	// ErrTooLate means that a request has been under way for more than RequestEpochs, and changes nothing.
	ErrTooLate = fmt.Errorf("%w for this request: it may have been under way for too long, as in a node that was paused", ErrUnavailable)
	// ErrForgotten is ErrTooLate for a request with a key, whose earlier attempts the table may have forgotten.
	ErrForgotten = fmt.Errorf("%w: the request took so long that the table may have forgotten its key, or a restore has lost what tells its repeats from other bodies", ErrOutcomeUnknown)
	// ErrOvertaken means that the name in a request may have changed hands since Start.Revision, or that a later request was about it.
	ErrOvertaken = errors.New("the name may have been given up, taken or used by another change since this request began")
)

// Start says when a request began, and what it was meant for. A part that is not known is 0.
type Start struct {
	// Epoch had begun before the request was sent.
	Epoch Epoch
	// A write lands only in this Generation of this Table.
	Table      ID
	Generation uint64
	// Revision is one of the catalog's. A client sends it with a request that is about a name, such
	// as one that creates a table or revokes a token, since there is no generation to tie that to.
	// It sends it with an alteration too, which then can't land after a later request has been answered.
	Revision int64
}

// AnyGeneration is the Start.Generation of a write whose door checks the columns by itself.
const AnyGeneration = math.MaxUint64

// TooLongBefore reports whether the request has been under way for too long in epoch now.
func (s Start) TooLongBefore(now Epoch) bool { return s.Epoch != 0 && now > s.Epoch+RequestEpochs }

// Allows reports whether the request was meant for a table as it is.
func (s Start) Allows(t *Snapshot) bool {
	fits := s.Generation == t.Root.Generation || s.Generation == AnyGeneration
	return s.Table == 0 || s.Table == t.ID && fits
}

type startKey struct{}

// WithStart returns the context of a request that began at s.
func WithStart(ctx context.Context, s Start) context.Context {
	return context.WithValue(ctx, startKey{}, s)
}

// StartOf returns the zero Start for work that no client has asked for.
func StartOf(ctx context.Context) Start {
	s, _ := ctx.Value(startKey{}).(Start)
	return s
}
