package rollback

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

const (
	// interval bounds how much a rewind can lose unnoticed, if every node is killed with it.
	// One node then makes a listing and a PUT, so the cluster pays for one such request a second.
	interval   = 2 * time.Second
	retryPause = 100 * time.Millisecond
	timeout    = 10 * time.Second
	// keep is how many markers pile up before the older ones are deleted.
	keep = 100
)

// ErrMismatch means that the catalog and the store are not of the same cluster.
var ErrMismatch = errors.New("the catalog and the store do not belong together")

var errNoClusterID = errors.New("the store no longer holds this cluster's data; put the right one back")

const remedy = "put the right catalog back, or run `turntable restore`"

// Packs is what a Guard needs of package packs, which Guard.Store leads to once they are admitted.
type Packs interface {
	Propose(ctx context.Context) (list []byte, err error)
	Admit(ctx context.Context, state catalog.State) error
}

// Guard keeps one node from acting on the wrong catalog.
type Guard struct {
	Catalog *catalog.Client // opened with Held
	Store   store.Store
	Packs   Packs // may be nil
	// Keeps tells whether this node should leave the cluster's markers now.
	Keeps func() bool
	// Position returns the highest that the node has seen.
	Position func() table.Position
	Log      *slog.Logger

	cluster string
}

// Admit releases the catalog's client once it has compared the catalog with the store, for
// which it waits until both answer. An error other than ctx's is a verdict against them.
func (g *Guard) Admit(ctx context.Context) error {
	var complained time.Time
	for began := time.Now(); ; {
		err := g.admit(ctx)
		if err == nil {
			g.Catalog.Release()
			return nil
		}
		if isVerdict(err) {
			return err
		}
		if min(time.Since(began), time.Since(complained)) > 2*interval {
			complained = time.Now()
			g.Log.Warn("waiting for the catalog and the store", "error", err)
		}
		select {
		case <-time.After(retryPause):
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func isVerdict(err error) bool {
	return errors.Is(err, catalog.ErrRewound) || errors.Is(err, ErrMismatch) || errors.Is(err, table.ErrOldFormat) ||
		errors.Is(err, table.ErrUnsupportedFormat)
}

// admit has no time limit but that of each request, since listing the pack stores takes as long as they have packs.
func (g *Guard) admit(ctx context.Context) error {
	before, err := g.Catalog.State(ctx)
	if err != nil {
		return err
	}
	if before.Cluster == "" { // otherwise the catalog has said which format the cluster is at
		if err := CheckStore(ctx, g.Store); err != nil {
			return err
		}
	}
	if before.Cluster != "" && g.Packs != nil {
		if err := g.Packs.Admit(ctx, before); err != nil {
			return err
		}
	}
	pack, err := PackAbove(ctx, g.Store, before.Position)
	if err != nil {
		return err
	}
	markers, state, err := g.compare(ctx, pack)
	switch {
	case err != nil:
		return err
	case len(markers) == 0 && before.Joined: // every node leaves one before it joins
		return fmt.Errorf("%w: the catalog has been in use, but this store has no trace of it; check --store", ErrMismatch)
	case before.Cluster == "":
		return g.christen(ctx)
	}
	g.cluster = state.Cluster
	if !state.Joined { // a new cluster starts at the format of its first member
		if err := LeaveFormat(ctx, g.Store, table.NewestFormat()); err != nil {
			return err
		}
	}
	if !slices.Contains(markers, g.clusterID()) {
		if err := Leave(ctx, g.Store, g.clusterID()); err != nil {
			return err
		}
	}
	return Leave(ctx, g.Store, Marker{state.Position, state.LastTable, g.cluster})
}

// christen makes a new cluster, unless another node is quicker, and admits this node to it.
func (g *Guard) christen(ctx context.Context) (err error) {
	var list []byte
	if g.Packs != nil {
		list, err = g.Packs.Propose(ctx)
	}
	if err == nil {
		err = g.Catalog.Christen(ctx, strings.ToLower(rand.Text()[:12]), list)
	}
	// What Propose held against the stores may have been the traces of that other node.
	state, unread := g.Catalog.State(ctx)
	if unread != nil || state.Cluster == "" {
		return cmp.Or(unread, err, catalog.ErrRewound)
	}
	return g.admit(ctx)
}

// ClusterIDKey returns the key of the cluster-id object, once Admit has succeeded.
func (g *Guard) ClusterIDKey() string { return g.clusterID().Key() }

func (g *Guard) clusterID() Marker { return Marker{Cluster: g.cluster} }

// Look reads the cluster-id object, and holds the catalog's client while the store says that it is gone.
// A node must call it every second or so, once Admit has succeeded.
func (g *Guard) Look(ctx context.Context) error {
	look, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	_, err := g.Store.Get(look, g.ClusterIDKey(), 0, -1)
	switch {
	case err == nil:
		g.Catalog.Release()
	case errors.Is(err, store.ErrNotFound) && g.Catalog.Barred() == nil:
		g.Log.Error("refusing all reads and writes", "error", errNoClusterID)
		g.Catalog.Hold(errNoClusterID)
	}
	return err
}

// compare reads the store first and the catalog second, so a healthy catalog is never behind.
func (g *Guard) compare(ctx context.Context, seen table.Position) ([]Marker, catalog.State, error) {
	markers, err := List(ctx, g.Store)
	if err != nil {
		return nil, catalog.State{}, err
	}
	state, err := g.Catalog.State(ctx)
	if err != nil {
		return nil, state, err
	}
	for _, m := range markers {
		if m.Cluster != state.Cluster || state.Less(m.Position) {
			if err := confirm(ctx, g.Store, m.Key()); err != nil {
				return nil, state, err
			}
		}
		switch {
		case state.Cluster == "":
			return nil, state, fmt.Errorf("%w: it is empty, but the store holds a cluster's data; %s", catalog.ErrRewound, remedy)
		case m.Cluster != state.Cluster:
			return nil, state, fmt.Errorf("%w: the store holds cluster %s, and the catalog cluster %s; give each "+
				"cluster a bucket or a prefix of its own", ErrMismatch, m.Cluster, state.Cluster)
		case seen.Less(m.Position):
			seen = m.Position
		}
	}
	if state.Less(seen) {
		return nil, state, fmt.Errorf("%w: it is at epoch %d, revision %d, but the store has seen epoch %d, revision %d; %s",
			catalog.ErrRewound, state.Epoch, state.Revision, seen.Epoch, seen.Revision, remedy)
	}
	return markers, state, nil
}

// Run follows Admit. It leaves markers until ctx ends or the catalog is found rewound,
// and then a last one.
func (g *Guard) Run(ctx context.Context) {
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	for !isVerdict(g.Catalog.Barred()) && ctx.Err() == nil {
		select {
		case <-ctx.Done():
		case <-ticker.C:
			if g.Keeps() && g.Look(ctx) == nil {
				g.tend(ctx)
			}
		}
	}
	if err := g.Catalog.Barred(); errors.Is(err, table.ErrUnsupportedFormat) {
		return // the store is no longer this build's to write to
	} else if isVerdict(err) {
		g.Log.Error("refusing all reads and writes until this node is restarted; "+remedy, "error", err)
	}
	last, cancel := context.WithTimeout(context.WithoutCancel(ctx), time.Second)
	defer cancel()
	if g.Look(last) != nil {
		return // a marker would make the wrong store look like the right one
	}
	if err := Leave(last, g.Store, Marker{Position: g.Position(), Cluster: g.cluster}); err != nil {
		g.Log.Warn("could not leave a last marker", "error", err)
	}
}

// tend compares again, for a rewind that this node slept through, and leaves a marker.
// It ignores failures: writes fail for the same reasons, and are louder.
func (g *Guard) tend(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	markers, state, err := g.compare(ctx, table.Position{})
	if isVerdict(err) {
		g.Catalog.Bar(err)
	}
	if err != nil || Leave(ctx, g.Store, Marker{state.Position, state.LastTable, g.cluster}) != nil || len(markers) < keep {
		return
	}
	// The newer half stays, so that a listing in progress still finds some.
	var old []string
	for _, m := range markers[:len(markers)-keep/2] {
		if m != g.clusterID() {
			old = append(old, m.Key())
		}
	}
	_ = g.Store.Delete(ctx, old)
}
