package rollback

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	mathrand "math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

const (
	// interval bounds how much a rewind can lose unnoticed, if no stamp shows it and every node is killed with it.
	// One node then makes a listing and two PUTs.
	interval   = 2 * time.Second
	retryPause = 100 * time.Millisecond
	timeout    = 10 * time.Second
	// keep is how many markers pile up before the older ones are deleted.
	keep = 100
	// outOfTouch is how long a node may go without an answer from the catalog before it compares that with the store again.
	outOfTouch = 3 * time.Second
	// standIn is how long the other nodes let the keeper go without recording a marker. It may have lost the store.
	standIn = 3 * interval
	// A node that is not the keeper waits for one to three times answerDelay before it answers a request for a marker.
	answerDelay = 150 * time.Millisecond
)

// ErrMismatch means that the catalog and the store are not of the same cluster.
var ErrMismatch = errors.New("the catalog and the store do not belong together")

const remedy = "put the right catalog back, or run `turntable restore`"

// Packs is what a Guard needs of package packs, which Guard.Store leads to once they are admitted.
type Packs interface {
	Propose(ctx context.Context) (list []byte, err error)
	Admit(ctx context.Context, state catalog.State) error
}

// Guard keeps one node from acting on the wrong catalog or the wrong store.
type Guard struct {
	Catalog *catalog.Client // opened with Held
	Store   store.Store
	Packs   Packs // may be nil
	// Keeps tells whether this node should leave the cluster's markers now.
	Keeps func() bool
	// Position returns the highest that the node has seen.
	Position func() table.Position
	// Require, if set, is told of the object that uploads and deletes must find in the store.
	Require func(key string)
	// Vet, if set, may refuse the store for a new cluster.
	Vet func(context.Context) error
	// Migrate, if set, raises a cluster's format to table.OldestFormat. It is called once the catalog and the store are known to belong together.
	Migrate func(context.Context) error
	// Address is the node's own among its peers. A member with that address is an earlier start of it, and dead.
	Address string
	// Ended, if set, reports whether these members are all known to have ended. It is asked again and again, and must not wait.
	Ended func([]member.Member) bool
	// OnAllEnded, if set, is told the epoch when they have, and the catalog has passed the comparisons. No node then takes writes for a moment.
	OnAllEnded func(table.Epoch)
	// Self, if set, returns the node's incarnation, or 0 while it is no member.
	Self func() table.Incarnation
	// MakeRoom, if set, is called when the catalog is too full for a replay or a migration.
	MakeRoom func()
	// Archive, if set, is the node's own, which a replay then warms.
	Archive *archive.Archive
	Log     *slog.Logger

	cluster  string
	admitted bool
	ownClaim catalog.ReplayClaim // the last. If that replay has failed, this node need not wait for it
	// So many replays in a row have been found to stop, the last at that catalog.Recovery.Progress. Only one comparison runs at a time.
	stoppedReplays int
	stoppedAt      int64
	noted          atomic.Pointer[table.History] // see NoteHistory
	// predatesHistories is as in table.Format, as of the last look at the catalog.
	predatesHistories atomic.Bool

	mu       sync.Mutex
	required Marker    // the last that is known to have been recorded
	learned  time.Time // when
	evident  int64     // the revision up to which AwaitEvidence need not wait
}

// Admit releases the catalog's client once it has compared the catalog with the store, for
// which it waits until both answer. An error other than ctx's is a verdict against them.
func (g *Guard) Admit(ctx context.Context) error {
	var complained time.Time
	for began := time.Now(); ; {
		life := g.Catalog.InOneLife(catalog.EvenIfHeld(ctx))
		err := g.admit(life)
		if err == nil {
			err = g.Catalog.Reassure(life)
		}
		if err == nil {
			g.admitted = true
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
	g.askEarly(ctx)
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
	standing, err := g.Catalog.Standing(ctx)
	if err != nil {
		return err
	}
	checks := newChecks(ctx, before.Joined)
	defer checks.abandon()
	checkSwaps := checks.add(func(ctx context.Context) error { return CheckSwaps(ctx, g.Catalog, g.Store) })
	checkLastObjects := checks.add(func(ctx context.Context) error { return CheckLastObjects(ctx, g.Catalog, g.Store, true) })
	pack, err := packAbove(ctx, g.Store, before)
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
	if err := checkSwaps(); err != nil {
		return err
	}
	g.cluster = state.Cluster
	g.predatesHistories.Store(state.Format.PredatesHistories())
	if !state.Joined { // a new cluster starts at the format of its first member
		if err := LeaveFormat(ctx, g.Store, table.NewestFormat()); err != nil {
			return err
		}
	}
	if state.Marker != "" { // before anything is put into a store that may be the wrong one
		if err := g.checkAge(ctx); err != nil {
			return err
		}
	}
	if err := checkLastObjects(); err != nil {
		return err
	}
	if tooOld := state.Format != 0 && !state.Format.Allows(table.OldestFormat); tooOld && g.Migrate != nil {
		return g.migrate(ctx, state.Format, standing)
	} else if state.Joined {
		replaceLostFormat(ctx, g.Store, state.Format)
	}
	if !slices.Contains(markers, g.clusterID()) {
		if err := Leave(ctx, g.Store, g.clusterID()); err != nil {
			return err
		}
	}
	return g.proveShared(ctx, standing)
}

// migrate raises the format of a stopped cluster, and admits this node to it.
func (g *Guard) migrate(ctx context.Context, from table.Format, standing catalog.Standing) error {
	// The packs may have acknowledged writes that the catalog has forgotten. A new view would pass for a sign that they have been replayed.
	if from.Allows(table.FormatGuarded) {
		if err := g.proveShared(ctx, standing); err != nil {
			return err
		}
	}
	if err := g.Migrate(ctx); err != nil {
		if catalog.IsFull(err) && g.MakeRoom != nil {
			g.MakeRoom()
		}
		return err
	}
	return g.admit(ctx)
}

// christen makes a new cluster, unless another node is quicker, and admits this node to it.
func (g *Guard) christen(ctx context.Context) (err error) {
	var list []byte
	if err = CheckVacant(ctx, g.Store); err == nil && g.Vet != nil {
		err = g.Vet(ctx)
	}
	if err == nil && g.Packs != nil {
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

func (g *Guard) clusterID() Marker { return Marker{Cluster: g.cluster} }

// Look reads the recorded marker, and holds the catalog's client while the store says that it has none.
// A node must call it every second or so, once Admit has succeeded.
func (g *Guard) Look(ctx context.Context) error {
	ctx, cancel := store.WithTimeout(ctx, g.Store, timeout)
	defer cancel()
	required, _ := g.requirement()
	err := findMarker(ctx, g.Store, required.Key())
	if errors.Is(err, store.ErrNotFound) { // which it may be because this node has slept
		err = g.checkAge(ctx)
	}
	switch {
	case err == nil:
		g.Catalog.Release()
	case errors.Is(err, ErrPromoted):
		g.Catalog.Bar(err)
	case errors.Is(err, ErrMismatch) && g.Catalog.Barred() == nil:
		g.Log.Error("refusing all reads and writes", "error", err)
		g.Catalog.Hold(store.ErrWrongStore)
	}
	return err
}

// compare reads the store first and the catalog second, so a healthy catalog is never behind.
func (g *Guard) compare(ctx context.Context, seen table.Position) ([]Marker, catalog.State, error) {
	markers, err := List(ctx, g.Store)
	if err != nil {
		return nil, catalog.State{}, err
	}
	if err := CheckNotMirror(ctx, g.Store, markers); err != nil {
		return nil, catalog.State{}, err
	}
	state, err := g.Catalog.State(ctx)
	if err != nil {
		return nil, state, err
	}
	if err := recordedIn(state).checkNotPromoted(); err != nil {
		return nil, state, err
	}
	for _, m := range markers {
		if m.leftBehindBy(state) {
			continue
		}
		// An etcd's revision may have been raised past the markers', as its own advice for a restore has it.
		forgotten := m.Epoch == state.Epoch && m.Count > recordedIn(state).Count+1
		if m.Cluster != state.Cluster || state.Less(m.Position) || forgotten {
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
		case forgotten:
			return nil, state, fmt.Errorf("%w: it has recorded %d markers, but the store has seen it record %d; %s",
				catalog.ErrRewound, recordedIn(state).Count, m.Count-1, remedy)
		case seen.Less(m.Position):
			seen = m.Position
		}
	}
	if state.Less(seen) {
		return nil, state, fmt.Errorf("%w: it is at epoch %d, revision %d, but the store has seen epoch %d, revision %d; %s",
			catalog.ErrRewound, state.Epoch, state.Revision, seen.Epoch, seen.Revision, remedy)
	}
	return markers, state, checkFinished(state)
}

// Run follows Admit. It leaves markers until ctx ends or the catalog is found rewound,
// and then a last one.
func (g *Guard) Run(ctx context.Context) {
	g.keepUp(ctx)
	if err := g.Catalog.Barred(); errors.Is(err, table.ErrUnsupportedFormat) {
		return // the store is no longer this build's to write to
	} else if errors.Is(err, catalog.ErrReplaced) {
		return // what this node has seen no longer counts
	} else if errors.Is(err, ErrPromoted) {
		g.Log.Error("refusing all reads and writes", "error", ErrPromoted)
	} else if isVerdict(err) {
		g.refuse(ctx, err)
	} else if _, err := g.leaveLast(ctx); err != nil {
		g.Log.Warn("could not leave a last marker", "error", err)
	}
}

// leaveLast leaves a marker of all that this node has seen, unless it can't tell that the store is the right one.
func (g *Guard) leaveLast(ctx context.Context) (left bool, _ error) {
	last, cancel := store.WithTimeout(context.WithoutCancel(ctx), g.Store, time.Second)
	defer cancel()
	if g.Look(last) != nil {
		return false, nil // a marker would make the wrong store look like the right one
	}
	m := Marker{History: g.Catalog.Lineage().Current(), Position: g.Position(), Cluster: g.cluster}
	if g.predatesHistories.Load() {
		m.History = table.History{}
	}
	if recorded, _ := g.requirement(); recorded.Count > 0 && recorded.Epoch == m.Epoch { // so no restore lies between them
		m.Count = recorded.Count + 1
	}
	err := Leave(last, g.Store, m)
	return err == nil, err
}

// keepUp follows the recorded marker, and records the next whenever that falls to this node.
func (g *Guard) keepUp(ctx context.Context) {
	var watches sync.WaitGroup
	defer watches.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	doubts := g.Catalog.DoubtAfter(outOfTouch)
	watches.Go(func() { g.settleDoubts(ctx, doubts) })
	watches.Go(func() { g.keepNoting(ctx) })
	requests := make(chan struct{}, 1)
	watches.Go(func() {
		g.Catalog.WatchMarker(ctx, func(key string) {
			if m, ok := parseMarker(key); ok && m.Cluster == g.cluster {
				g.learn(m)
			}
		})
	})
	watches.Go(func() {
		g.Catalog.WatchMarkerRequests(ctx, func() {
			select {
			case requests <- struct{}{}:
			default:
			}
		})
	})
	ticker := time.NewTicker(interval)
	defer ticker.Stop()
	for tended := time.Now(); !isVerdict(g.Catalog.Barred()); {
		due := false
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
			due = g.Keeps()
		case <-requests:
			if !g.Keeps() {
				time.Sleep(answerDelay + mathrand.N(2*answerDelay))
			}
		}
		if state, err := g.Catalog.State(ctx); err == nil && state.Cluster == g.cluster && state.Joined {
			g.learn(recordedIn(state))
			g.predatesHistories.Store(state.Format.PredatesHistories())
			_, age := g.requirement()
			due = due || state.MarkerRequest > recordedIn(state).Revision || min(age, time.Since(tended)) > standIn
		}
		if due {
			g.Tend(ctx)
			tended = time.Now()
		}
	}
}

// settleDoubts compares the catalog with the store whenever this node has been out of touch, and may have slept through a rewind.
func (g *Guard) settleDoubts(ctx context.Context, doubts <-chan struct{}) {
	var again <-chan time.Time
	for !isVerdict(g.Catalog.Barred()) {
		select {
		case <-ctx.Done():
			return
		case <-doubts:
		case <-again:
		}
		err := g.settleDoubt(g.Catalog.InOneLife(ctx))
		// A mismatch may be the store's fault, which Look deals with and which can pass.
		if again = nil; errors.Is(err, catalog.ErrRewound) || errors.Is(err, ErrPromoted) {
			g.Catalog.Bar(err)
		} else if err != nil {
			again = time.After(retryPause)
		}
	}
}

func (g *Guard) settleDoubt(ctx context.Context) error {
	standing, err := g.Catalog.Standing(ctx) // which also keeps an outage of the catalog from costing listings
	if err != nil {
		return err
	}
	g.acknowledge(ctx, standing.Claim) // which must not wait for the store
	checks := newChecks(ctx, true)
	defer checks.abandon()
	checkSwaps := checks.add(func(ctx context.Context) error { return CheckSwaps(ctx, g.Catalog, g.Store) })
	_, state, err := g.compare(ctx, table.Position{})
	if err != nil {
		return err
	}
	if err := checkSwaps(); err != nil {
		return err
	}
	if err := g.beginHistory(ctx, standing); err != nil {
		return err
	}
	g.learn(recordedIn(state))
	return g.Catalog.Reassure(ctx)
}

// Tend compares again, and leaves and records a marker. A node that
// stops calls it after its last write. It ignores failures: writes fail for the same reasons, and are louder.
func (g *Guard) Tend(ctx context.Context) {
	ctx, cancel := store.WithTimeout(ctx, g.Store, timeout)
	defer cancel()
	if g.Look(ctx) != nil {
		return
	}
	markers, state, err := g.compare(ctx, table.Position{})
	if isVerdict(err) {
		g.Catalog.Bar(err)
	}
	if err != nil || g.extend(ctx, state) != nil || len(markers) < keep {
		return
	}
	// The newer half stays, so that a listing in progress still finds some. So does any that is or may become the recorded one.
	var old []string
	for i, m := range markers {
		passed := m.Less(recordedIn(state).Position)
		if passed {
			old = append(old, m.spareKey())
		}
		if i < len(markers)-keep/2 && m != g.clusterID() && (state.Marker == "" || passed) {
			old = append(old, m.Key())
		}
	}
	_ = g.Store.Delete(ctx, old)
}
