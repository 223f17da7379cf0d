package rollback

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

// This file tells the right store from a snapshot or a copy of it, which have the cluster's id too.
//
// A marker that has been left is then recorded in the catalog, in place of the one before. It is put only into a
// store that has that one, and recorded only if the catalog still names that one. So the recorded markers form one
// chain, and only a store that has taken part in all of it has the last. Every upload and delete requires that marker.
// Each has a spare, since the loss of one object would otherwise make the right store look old, and stop the cluster.

// answerPatience is how long a starting node waits for the members to record a marker, before it takes them for dead.
const answerPatience, answerPoll = 2 * time.Second, 20 * time.Millisecond

const storeRemedy = "check --store, or put the right disk back. If that is lost, take a `turntable backup` and `restore` it with --overwrite"

// recordedIn returns the marker that the right store has: the recorded one, or else the cluster-id object.
func recordedIn(state catalog.State) Marker {
	if m, ok := parseMarker(state.Marker); ok {
		return m
	}
	return Marker{Cluster: state.Cluster}
}

// nextMarker returns the marker that follows the recorded one.
func nextMarker(state catalog.State) Marker {
	m := Marker{Position: state.Position, LastTable: state.LastTable, Cluster: state.Cluster}
	if state.Joined {
		m.Count = recordedIn(state).Count + 1
	}
	if state.Format.Allows(table.FormatHistories) {
		m.History, m.Logged = state.History, state.Logged
	}
	return m
}

// StateReader is what CheckOwn needs of *catalog.Client.
type StateReader interface {
	State(context.Context) (catalog.State, error)
}

// CheckOwn fails with ErrMismatch unless s is the main store of c's cluster, and no older than c knows it to be.
func CheckOwn(ctx context.Context, c StateReader, s store.Store) error {
	_, err := findRecorded(ctx, c, s)
	return err
}

// findRecorded is CheckOwn, and returns the marker that it found.
func findRecorded(ctx context.Context, c StateReader, s store.Store) (Marker, error) {
	// A marker is deleted minutes after the next is recorded, so its absence counts only if the catalog still names it.
	for missing := (Marker{}); ; {
		state, err := c.State(ctx)
		if err != nil {
			return Marker{}, err
		}
		m := recordedIn(state)
		if err := m.checkNotPromoted(); err != nil {
			return m, err
		}
		if m == missing {
			return m, replaceLost(ctx, s, m)
		}
		if err := findMarker(ctx, s, m.Key()); !errors.Is(err, store.ErrNotFound) {
			return m, err
		}
		missing = m
	}
}

// replaceLost puts the recorded marker again if its spare shows that the store has merely lost it.
func replaceLost(ctx context.Context, s store.Store, m Marker) error {
	err := findMarker(ctx, s, m.spareKey())
	if errors.Is(err, store.ErrNotFound) {
		return fmt.Errorf("%w: the store lacks %s, so it is empty, old, a copy or another cluster's; %s", ErrMismatch, m.Key(), storeRemedy)
	} else if err != nil {
		return err
	}
	return Leave(ctx, s, m)
}

// learn makes m the marker that this node requires of the store, unless it knows of a later one.
func (g *Guard) learn(m Marker) {
	if err := m.checkNotPromoted(); err != nil {
		g.Catalog.Bar(err)
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.required.Cluster == "" || g.required.Less(m.Position) {
		// It takes two markers to show a catalog whose revision has been raised to be old. A starting node records the second, unless the store is full.
		g.evident = max(g.evident, cmp.Or(g.required, m).Revision)
		g.required, g.learned = m, time.Now()
		if m.Count > 0 {
			g.Catalog.ExpectMarker(m.Key())
		}
		if g.Require != nil {
			g.Require(m.Key())
		}
	}
}

func (g *Guard) requirement() (_ Marker, age time.Duration) {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.required, time.Since(g.learned)
}

// checkAge is CheckOwn for the guard's own store.
func (g *Guard) checkAge(ctx context.Context) error {
	m, err := findRecorded(ctx, g.Catalog, g.Store)
	if err == nil {
		g.learn(m)
	}
	return err
}

// extend leaves the marker that follows state's, and records it unless another node is quicker.
func (g *Guard) extend(ctx context.Context, state catalog.State) error {
	g.learn(recordedIn(state))
	m := nextMarker(state)
	if m.Count == 0 {
		return Leave(ctx, g.Store, m)
	}
	if err := LeaveWithSpare(ctx, g.Store, m); err != nil {
		return err
	}
	recorded, err := g.Catalog.RecordMarker(ctx, state.Marker, m.Key())
	if recorded {
		g.learn(m)
		_ = g.Catalog.ForgetLanded(ctx, m.Revision) // If the lists stay, they go with the next marker.
	}
	return err
}

// proveShared returns once this node's store has a marker that was recorded after the node started. A copy that
// was made a moment ago has all the earlier ones. The members get to record it first, so that their store stays
// the cluster's. If they were only paused, and this node is on a copy, they stop when they miss its marker.
func (g *Guard) proveShared(ctx context.Context, before catalog.Standing) error {
	others, err := g.otherMembers(ctx)
	if err != nil {
		return err
	}
	var shared bool
	if len(others) > 0 {
		if shared, err = g.awaitFreshMarker(ctx, others); err != nil && !catalog.IsFull(err) {
			return err
		}
	}
	if err := g.checkAge(ctx); err != nil {
		return err
	}
	// A member's marker has made this needless, and this node's own would tell others that it is.
	if err := g.beginHistory(ctx, before); err != nil || shared {
		return err
	}
	state, err := g.Catalog.State(ctx)
	if err != nil {
		return err
	}
	// A full store or catalog is still good for reads, takes no write that could go astray, and needs nodes to free it.
	err = g.extend(ctx, state)
	if full := errors.Is(err, store.ErrFull) || catalog.IsFull(err); err != nil && (!full || !state.Joined) {
		return err
	}
	return g.checkAge(ctx)
}

func (g *Guard) otherMembers(ctx context.Context) ([]member.Member, error) {
	view, err := g.Catalog.View(ctx)
	return slices.DeleteFunc(slices.Clone(view.Members), func(m member.Member) bool { return m.Address == g.Address }), err
}

// askEarly lets Ended find its answer while the store is being compared.
func (g *Guard) askEarly(ctx context.Context) {
	if others, err := g.otherMembers(ctx); err == nil && g.Ended != nil {
		g.Ended(others)
	}
}

// awaitFreshMarker reports whether another node has recorded one.
func (g *Guard) awaitFreshMarker(ctx context.Context, members []member.Member) (bool, error) {
	requested, err := g.Catalog.RequestMarker(ctx)
	for began := time.Now(); err == nil && time.Since(began) < answerPatience; time.Sleep(answerPoll) {
		var state catalog.State
		if state, err = g.Catalog.State(ctx); recordedIn(state).Revision >= requested {
			return true, err
		}
		if g.Ended != nil && g.Ended(members) {
			if err == nil && g.OnAllEnded != nil {
				g.OnAllEnded(state.Epoch)
			}
			break
		}
	}
	return false, err
}
