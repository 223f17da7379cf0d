package coordinator

import (
	"cmp"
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

// check returns nil if a token may read some topics of a group that has these offsets.
// Like the tokens, the topics may be auth.MaxAge old. But clients take a refusal as final, so for that they must be newer than the request.
func (a *Access) check(ctx context.Context, token string, names []string, offsets group.Offsets, came time.Time) error {
	if err := a.refresh(ctx, time.Now().Add(-auth.MaxAge)); err != nil {
		return err
	} else if err := a.allows(token, names, offsets); !errors.Is(err, auth.ErrForbidden) {
		return err
	} else if err := a.refresh(ctx, came); err != nil {
		return err
	}
	return a.allows(token, names, offsets)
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

func (a *Access) allows(token string, names []string, offsets group.Offsets) error {
	// Offsets of a known table say whose the group is. Those of a forgotten one, which never expire, must not shut that owner out.
	owned := false
	for name := range offsets {
		owned = owned || a.tableOf(name, false) != ""
	}
	for _, name := range names {
		if err := a.Auth.Authorize(token, auth.Read, a.tableOf(name, offsets[name] != nil && !owned)); err != nil {
			return err
		}
	}
	return a.Auth.Authorize(token, auth.Read, "")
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
