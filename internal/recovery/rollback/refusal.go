package rollback

import (
	"context"
	"errors"
	"time"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/store"
)

// A node may be the only one that knows the catalog to be old, as when that lacks only heartbeats. The others then go on with it,
// and from there on it is the right one. So the node asks for another catalog only once the store has its marker, which stops
// the others too. If they have been quicker, it starts afresh, and compares the catalog with the store as they have.

// refuse follows a verdict against the catalog, and returns when ctx ends or the node is to start afresh.
func (g *Guard) refuse(ctx context.Context, verdict error) {
	advise := func() {
		g.Log.Error("refusing all reads and writes until this node is restarted; "+remedy, "error", verdict)
	}
	left, err := g.leaveLast(ctx)
	if !errors.Is(verdict, catalog.ErrRewound) {
		advise()
		return
	}
	if !left {
		g.Log.Error("refusing all reads and writes, and waiting for the store to show whether other nodes have gone on with this catalog",
			"error", errors.Join(verdict, err))
	}
	for advised := false; ; {
		switch goneOn, err := g.othersHaveGoneOn(ctx); {
		case goneOn:
			g.Log.Warn("other nodes have gone on with this catalog, so do not put another back")
			g.Catalog.GiveWay()
			return
		case left && err == nil && !advised:
			advise()
			advised = true
		}
		select {
		case <-time.After(interval):
		case <-ctx.Done():
			return
		}
		if !left {
			left, _ = g.leaveLast(ctx) // The log has its first failure.
		}
	}
}

// othersHaveGoneOn reports whether a node has begun a later history than this node's, and the catalog now passes as that history's.
func (g *Guard) othersHaveGoneOn(ctx context.Context) (bool, error) {
	ctx, cancel := store.WithTimeout(ctx, g.Store, timeout)
	defer cancel()
	if forks, err := ListForks(ctx, g.Store, g.Catalog.Lineage().Current()); len(forks) == 0 {
		return false, err
	}
	unbarred, err := g.Catalog.Reopen()
	if err != nil {
		return false, err
	}
	defer unbarred.Close()
	state, err := unbarred.State(ctx)
	if err != nil || !g.Catalog.Lineage().Current().Before(state.History) {
		return false, err
	}
	if err = Check(ctx, unbarred, g.Store); isVerdict(err) {
		return false, nil
	}
	return err == nil, err
}
