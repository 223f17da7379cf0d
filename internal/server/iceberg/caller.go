package iceberg

import (
	"context"
	"time"

	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/server/auth"
)

// Caller is whoever sent a request. Before a request gets here, its token has been checked for the right
// to read the table in its path, if there is one. Whatever needs more asks Authorize.
type Caller struct {
	// Sender has the token's name, which is for the history too.
	rows.Sender
	// ID is auth.IDOf its holder, and Array is auth.ArrayOf the token.
	ID, Array string
	// Expires is zero for a token that never does.
	Expires time.Time
	// Renews says that the token is a JWT, which its client may replace in the middle of a statement.
	Renews bool
	// Authorize returns nil if the token has the right on a table, given by its canonical name, at this moment.
	Authorize func(right auth.Right, table string) error
	// Charge, if set, counts bytes against the token's quota, for a request that the door has let in free.
	Charge func(bytes int)
}

type callerKey struct{}

// WithCaller says who sent the request that has this context. Without it, a request may only read.
func WithCaller(ctx context.Context, c Caller) context.Context {
	return context.WithValue(ctx, callerKey{}, c)
}

func callerOf(ctx context.Context) Caller {
	if c, ok := ctx.Value(callerKey{}).(Caller); ok {
		return c
	}
	return Caller{Authorize: func(right auth.Right, _ string) error {
		if right != auth.Read {
			return auth.ErrForbidden
		}
		return nil
	}}
}
