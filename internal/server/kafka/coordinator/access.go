package coordinator

import (
	"context"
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
// Like the tokens, the topics may be auth.MaxAge old.
func (a *Access) check(ctx context.Context, token string, names []string) error {
	if now, last := time.Now(), a.refreshed.Load(); last == nil || now.Sub(*last) > auth.MaxAge {
		if err := a.Topics.Refresh(ctx); err != nil {
			return err
		}
		a.refreshed.Store(&now)
	}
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
