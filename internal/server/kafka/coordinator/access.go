package coordinator

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/turntable-db/turntable/internal/server/auth"
	"github.com/turntable-db/turntable/internal/server/kafka/group"
	"github.com/turntable-db/turntable/internal/table"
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
	// Find is write.Service's.
	Find func(ctx context.Context, name string) (table.ID, error)

	refreshed atomic.Pointer[time.Time]
	absent    sync.Map // when each deleted topic's own name was last seen to have no table
}

// check returns nil if a token may read some topics of a group that has these offsets.
// Like the tokens, the topics may be auth.MaxAge old. But clients take a refusal as final, so for that they must be newer than the request.
func (a *Access) check(ctx context.Context, token string, names []string, offsets group.Offsets, came time.Time) error {
	if err := a.refresh(ctx, time.Now().Add(-auth.MaxAge)); err != nil {
		return err
	} else if err := a.allows(ctx, token, names, offsets); !errors.Is(err, auth.ErrForbidden) {
		return err
	} else if err := a.refresh(ctx, came); err != nil {
		return err
	}
	return a.allows(ctx, token, names, offsets)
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

func (a *Access) allows(ctx context.Context, token string, names []string, offsets group.Offsets) error {
	// Offsets of a known table say whose the group is. Those of a forgotten one, which never expire, must not shut that owner out.
	owned := false
	for name := range offsets {
		owned = owned || a.tableOf(name, false) != ""
	}
	for _, name := range names {
		err := a.Auth.Authorize(token, auth.Read, a.tableOf(name, offsets[name] != nil && !owned))
		if errors.Is(err, auth.ErrForbidden) {
			err = a.allowsDeleted(ctx, token, name, err)
		}
		if err != nil {
			return err
		}
	}
	return a.Auth.Authorize(token, auth.Read, "")
}

// allowsDeleted may lift a refusal. A deleted topic leads to the table of its own name, but while there is none, it counts as the one that it had.
func (a *Access) allowsDeleted(ctx context.Context, token, topic string, refusal error) error {
	route, _ := a.Topics.Route(topic)
	if route.Table == "" || route.BeforeDeletion == "" || a.Auth.Authorize(token, auth.Read, route.BeforeDeletion) != nil {
		return refusal
	} else if seen, known := a.absent.Load(route.Table); known && time.Since(seen.(time.Time)) < auth.MaxAge {
		return nil
	}
	asked := time.Now()
	if _, err := a.Find(ctx, route.Table); !errors.Is(err, table.ErrNotFound) {
		return cmp.Or(err, refusal)
	}
	a.absent.Store(route.Table, asked)
	return nil
}

// tableOf returns the table on which a topic needs the right. That is none for a topic that has yet to be defined.
func (a *Access) tableOf(topic string, hasOffsets bool) string {
	route, _ := a.Topics.Route(topic) // Even with an error, it names the table if there is one.
	name := cmp.Or(route.Table, route.BeforeDeletion)
	// Offsets are only taken for a topic with a table. If that has been forgotten, it may have been any.
	if forgotten := name == "" && hasOffsets; forgotten || topic == group.AnyTopic {
		return auth.AllTables
	}
	return name
}
