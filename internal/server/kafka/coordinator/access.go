package coordinator

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"github.com/turntable-db/turntable/internal/server/auth"
	"github.com/turntable-db/turntable/internal/server/kafka/group"
	"github.com/turntable-db/turntable/internal/write/topics"
)

// Topics is what this package needs of *topics.Service.
type Topics interface {
	Route(name string) (topics.Route, error)
	Refresh(context.Context) error
}

// Access decides whose a group is. It belongs to the tokens that may read all of its topics.
type Access struct {
	Auth   auth.Authorizer
	Topics Topics

	refreshed atomic.Pointer[time.Time]
}

// check returns nil if a token may read some topics. One that leads to no table needs only the right to read something.
// Like the tokens, the topics may be auth.MaxAge old. But clients take a refusal as final, so for that they must be newer than the request.
func (a *Access) check(ctx context.Context, token string, names []string, came time.Time) error {
	if err := a.refresh(ctx, time.Now().Add(-auth.MaxAge)); err != nil {
		return err
	} else if err := a.allows(token, names); !errors.Is(err, auth.ErrForbidden) {
		return err
	} else if err := a.refresh(ctx, came); err != nil {
		return err
	}
	return a.allows(token, names)
}

// refresh reads the topics, unless it has done so since a time.
func (a *Access) refresh(ctx context.Context, since time.Time) error {
	if now, last := time.Now(), a.refreshed.Load(); last == nil || last.Before(since) {
		if err := a.Topics.Refresh(ctx); err != nil {
			return err
		}
		a.refreshed.Store(&now)
	}
	return nil
}

func (a *Access) allows(token string, names []string) error {
	for _, name := range names {
		route, _ := a.Topics.Route(name) // Even with an error, it names the table if there is one.
		if name == group.AnyTopic {
			route.Table = auth.AllTables
		}
		if err := a.Auth.Authorize(token, auth.Read, route.Table); err != nil {
			return err
		}
	}
	return a.Auth.Authorize(token, auth.Read, "")
}
