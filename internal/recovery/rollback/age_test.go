package rollback_test

import (
	"context"
	"errors"
	"iter"
	"log/slog"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/local/etcd/etcdtest"
	"github.com/turntable-db/turntable/internal/local/objects/objectstest"
	"github.com/turntable-db/turntable/internal/recovery/rollback"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

// founded returns a cluster at a format, whose one member has the address "first", and a client of its catalog.
func founded(t *testing.T, format table.Format) (etcdtest.Catalog, *catalog.Client, *store.Memory) {
	t.Helper()
	etcd, bucket := etcdtest.Start(t), &store.Memory{}
	c, err := admit(t, etcd, bucket)
	must(t, err)
	first := member.Member{Incarnation: 1, Name: "first", Address: "first", NewestFormat: table.NewestFormat()}
	_, _, err = c.Propose(t.Context(), member.Propose{Next: member.View{ID: 1, Issued: 1, Format: format, Members: []member.Member{first}}})
	must(t, err)
	return etcd, c, bucket
}

// guard returns that of the member, not yet admitted. It leaves markers only when it is asked to.
func guard(t *testing.T, etcd etcdtest.Catalog, s store.Store) *rollback.Guard {
	t.Helper()
	c, err := catalog.Open(catalog.Config{Endpoints: etcd.Endpoints, TLS: etcd.TLS, Held: true})
	must(t, err)
	t.Cleanup(c.Close)
	return &rollback.Guard{Catalog: c, Store: s, Address: "first", Keeps: func() bool { return false }, Log: slog.New(slog.DiscardHandler)}
}

func keysOf(t *testing.T, s store.Store) (keys []string) {
	t.Helper()
	for o, err := range s.List(t.Context(), "", "") {
		must(t, err)
		keys = append(keys, o.Key)
	}
	return keys
}

// snapshot copies a store whose objects are all empty.
func snapshot(t *testing.T, s store.Store) *store.Memory {
	t.Helper()
	copied := &store.Memory{}
	for _, key := range keysOf(t, s) {
		must(t, copied.Put(t.Context(), key, nil))
	}
	return copied
}

func recorded(t *testing.T, c *catalog.Client) string {
	t.Helper()
	state, err := c.State(t.Context())
	must(t, err)
	return state.Marker
}

func TestAnOldStoreIsRefusedUntilTheRightOneIsBack(t *testing.T) {
	t.Parallel()
	etcd, c, right := founded(t, table.FormatGuarded)
	var required string
	g := guard(t, etcd, right)
	g.Require = func(key string) { required = key }
	must(t, g.Admit(t.Context()))
	old := snapshot(t, right)
	g.Tend(t.Context())
	if required != recorded(t, c) {
		t.Errorf("uploads require %s, and the catalog names %s", required, recorded(t, c))
	}

	before := len(keysOf(t, old))
	if err := guard(t, etcd, old).Admit(t.Context()); !errors.Is(err, rollback.ErrMismatch) {
		t.Errorf("a node that starts on the old store gets %v", err)
	}
	g.Store = old
	if g.Tend(t.Context()); g.Look(t.Context()) == nil || g.Catalog.Barred() == nil {
		t.Error("a running node goes on with the old store")
	}
	if len(keysOf(t, old)) != before {
		t.Errorf("the old store was written to: %v", keysOf(t, old))
	}
	g.Store = right
	must(t, g.Look(t.Context()))
	must(t, g.Catalog.Barred())
}

func TestANodeOnAFreshCopyOfTheStoreIsRefused(t *testing.T) {
	t.Parallel()
	etcd, c, right := founded(t, table.FormatGuarded)
	first := guard(t, etcd, right)
	must(t, first.Admit(t.Context()))
	second := guard(t, etcd, snapshot(t, right))
	second.Address = "second"
	verdict := make(chan error, 1)
	go func() { verdict <- second.Admit(t.Context()) }()
	await(t, "a request for a marker", func() bool {
		state, err := c.State(t.Context())
		return err == nil && state.MarkerRequest != 0 || len(verdict) > 0
	})
	first.Tend(t.Context())
	if err := <-verdict; !errors.Is(err, rollback.ErrMismatch) {
		t.Errorf("the node on the copy gets %v", err)
	}
	must(t, first.Look(t.Context()))
}

func TestANodeDoesNotWaitForMembersThatHaveEnded(t *testing.T) {
	t.Parallel()
	etcd, _, bucket := founded(t, table.FormatGuarded)
	second, asked := guard(t, etcd, bucket), 0
	second.Address, second.Ended = "second", func(members []member.Member) bool {
		asked++
		return len(members) == 1 && members[0].Address == "first"
	}
	must(t, second.Admit(t.Context()))
	if asked != 2 {
		t.Errorf("it asked %d times whether the members have ended, and not once ahead and once in its wait", asked)
	}
}

func TestAMemberAnswersARequestForAMarker(t *testing.T) {
	t.Parallel()
	etcd, c, bucket := founded(t, table.FormatGuarded)
	run(t, etcd, &rollback.Guard{Store: bucket, Address: "first", Keeps: func() bool { return false }})
	before := recorded(t, c)
	_, err := c.RequestMarker(t.Context())
	must(t, err)
	await(t, "a fresh marker", func() bool { return recorded(t, c) > before })
}

// readOnly counts the uploads that it refuses.
type readOnly struct {
	store.Store
	refused atomic.Int32
}

func (r *readOnly) Put(context.Context, string, []byte) error {
	r.refused.Add(1)
	return store.ErrFull
}

// A marker of its own would take seven more calls in a row, which is long on a slow catalog.
func TestAMembersFreshMarkerIsEnoughForAStartingNode(t *testing.T) {
	t.Parallel()
	etcd, _, bucket := founded(t, table.FormatGuarded)
	first, watched := guard(t, etcd, bucket), &readOnly{Store: bucket}
	must(t, first.Admit(t.Context()))
	second := guard(t, etcd, watched)
	second.Address, second.Ended = "second", func([]member.Member) bool {
		first.Tend(t.Context())
		return false
	}
	if must(t, second.Admit(t.Context())); watched.refused.Load() > 0 {
		t.Error("it tried to leave a marker of its own")
	}
}

// meeting holds listings of the markers and the forks back until the stamps have been listed.
type meeting struct {
	store.Store
	met  context.Context
	meet context.CancelFunc
}

func (m meeting) List(ctx context.Context, prefix, after string) iter.Seq2[store.Object, error] {
	switch prefix {
	case table.StampPrefix:
		m.meet()
	case table.ForksPrefix, "rollback-markers/":
		<-m.met.Done()
	}
	return m.Store.List(ctx, prefix, after)
}

func TestAStartingNodeComparesSideBySide(t *testing.T) {
	t.Parallel()
	etcd, _, bucket := founded(t, table.FormatGuarded)
	met, meet := context.WithTimeout(t.Context(), time.Minute)
	defer meet()
	if must(t, guard(t, etcd, meeting{bucket, met, meet}).Admit(t.Context())); !errors.Is(met.Err(), context.Canceled) {
		t.Error("one comparison waited for the other")
	}
}

func TestFormat3IsRaisedOnlyOnTheClustersOwnStore(t *testing.T) {
	t.Parallel()
	etcd, c, bucket := founded(t, table.FormatShortRoots)
	before := keysOf(t, bucket)
	for s, want := range map[*store.Memory]error{{}: rollback.ErrMismatch, bucket: table.ErrUnsupportedFormat} {
		g := guard(t, etcd, s)
		g.Migrate = func(context.Context) error { return table.ErrUnsupportedFormat }
		if err := g.Admit(t.Context()); !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
	}
	if after := keysOf(t, bucket); recorded(t, c) != "" || !slices.Equal(before, after) {
		t.Errorf("the refused node has recorded %q, and left %q in the store", recorded(t, c), after)
	}
}

func TestANodeThatSleptFindsTheRecordedMarkerAfterItsOwnIsDeleted(t *testing.T) {
	t.Parallel()
	etcd, _, bucket := founded(t, table.FormatGuarded)
	sleeper, keeper := guard(t, etcd, bucket), guard(t, etcd, bucket)
	must(t, errors.Join(sleeper.Admit(t.Context()), keeper.Admit(t.Context())))
	for range 110 {
		keeper.Tend(t.Context())
	}
	if n := len(keysOf(t, bucket)); n > 100 {
		t.Errorf("%d markers have piled up", n)
	}
	must(t, sleeper.Look(t.Context()))
}

func TestAStoppedClusterOutlivesTheLossOfTheRecordedMarker(t *testing.T) {
	t.Parallel()
	etcd, c, bucket := founded(t, table.FormatGuarded)
	g := guard(t, etcd, bucket)
	must(t, g.Admit(t.Context()))
	state, err := c.State(t.Context())
	must(t, err)
	g.Position = func() table.Position { return state.Position }
	stopped, stop := context.WithCancel(t.Context())
	stop()
	g.Run(stopped)
	must(t, bucket.Delete(t.Context(), []string{state.Marker}))
	must(t, guard(t, etcd, bucket).Admit(t.Context()))
}

func TestTheRecordedMarkerIsPutAgainIfItAloneIsLost(t *testing.T) {
	t.Parallel()
	etcd, c, bucket := founded(t, table.FormatGuarded)
	g := guard(t, etcd, bucket)
	must(t, g.Admit(t.Context()))
	for who, goOn := range map[string]func(context.Context) error{
		"a running node":  g.Look,
		"a starting node": func(ctx context.Context) error { return guard(t, etcd, bucket).Admit(ctx) },
		"a command":       func(ctx context.Context) error { return rollback.CheckOwn(ctx, c, bucket) },
	} {
		g.Tend(t.Context())
		lost := recorded(t, c)
		must(t, bucket.Delete(t.Context(), []string{lost}))
		if err := goOn(t.Context()); err != nil || !slices.Contains(keysOf(t, bucket), lost) {
			t.Errorf("%s gets %v, and leaves %v", who, err, keysOf(t, bucket))
		}
		must(t, bucket.Put(t.Context(), lost, nil))
	}
}

func TestARecordedMarkerCostsAListingAndTwoPuts(t *testing.T) {
	t.Parallel()
	etcd, c, memory := founded(t, table.FormatGuarded)
	bucket := &metered{Store: memory}
	g := guard(t, etcd, bucket)
	must(t, g.Admit(t.Context()))
	before := bucket.priced.Load()
	if g.Tend(t.Context()); bucket.priced.Load()-before != 3 {
		t.Errorf("%d priced requests", bucket.priced.Load()-before)
	}
	if !slices.Contains(keysOf(t, bucket), strings.Replace(recorded(t, c), "rollback-markers/", "spare-markers/", 1)) {
		t.Errorf("%s has no spare among %v", recorded(t, c), keysOf(t, bucket))
	}
}

type full struct{ store.Store }

func (full) Put(context.Context, string, []byte) error { return store.ErrFull }

func TestANodeStartsOnAFullStore(t *testing.T) {
	t.Parallel()
	etcd, _, bucket := founded(t, table.FormatGuarded)
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
	defer cancel()
	must(t, guard(t, etcd, full{bucket}).Admit(ctx))
}

// rewind leaves the catalog as a snapshot is after a restore that raises its revision. It names an earlier marker.
func rewind(t *testing.T, c *catalog.Client, to string) {
	t.Helper()
	_, err := c.RecordMarker(t.Context(), recorded(t, c), to)
	must(t, err)
}

func TestAnOldCatalogIsRefusedWhateverItsRevision(t *testing.T) {
	t.Parallel()
	etcd, c, bucket := founded(t, table.FormatGuarded)
	g := guard(t, etcd, bucket)
	must(t, g.Admit(t.Context()))
	old := recorded(t, c)
	g.Tend(t.Context())
	g.Tend(t.Context())
	rewind(t, c, old)
	if _, err := g.Catalog.View(t.Context()); !errors.Is(err, catalog.ErrRewound) {
		t.Errorf("a running node's next read gives %v", err)
	}
	if err := guard(t, etcd, bucket).Admit(t.Context()); !errors.Is(err, catalog.ErrRewound) {
		t.Errorf("a node that starts gets %v", err)
	}
}

func TestAClientThatWasOutOfTouchWaitsForAComparison(t *testing.T) {
	t.Parallel()
	_, c, _ := founded(t, table.FormatGuarded)
	doubts := c.DoubtAfter(time.Millisecond)
	time.Sleep(10 * time.Millisecond)
	if err := c.Floor(t.Context(), "probe"); !errors.Is(err, table.ErrUnavailable) || len(doubts) != 1 {
		t.Errorf("a call gave %v, and %d doubts", err, len(doubts))
	}
	c.DoubtAfter(time.Hour)
	if _, err := c.State(t.Context()); err != nil || c.Floor(t.Context(), "probe") == nil {
		t.Errorf("reading the state gave %v, or ended the doubt", err)
	}
	must(t, c.Reassure(t.Context()))
	must(t, c.Floor(t.Context(), "probe"))
}

func TestANewClusterKeepsOutOfAnothersFolders(t *testing.T) {
	t.Parallel()
	url := objectstest.Start(t) + "/turntable/"
	at := func(prefix string) *store.S3 { return objectstest.Client(t, url+prefix, objectstest.Keys) }
	must(t, rollback.Leave(t.Context(), at("outer"), rollback.Marker{Cluster: "outer"}))
	for prefix, refused := range map[string]bool{
		"outer/staging": true, "outer/packs/db": true, "outer/tables/1/x": true, "outer/inner": false, "other/tables/1": false, "staging": false,
	} {
		if err := rollback.CheckNotNested(t.Context(), at(prefix)); errors.Is(err, rollback.ErrMismatch) != refused || err != nil && !refused {
			t.Errorf("%s: %v", prefix, err)
		}
	}

	// The other way round, or a store whose markers are lost together with the catalog.
	etcd := etcdtest.Start(t)
	for _, key := range []string{"tables/2027/01-report.csv", table.NewObjectKey(1, table.DataFolder, 7, "parquet")} {
		used := &store.Memory{}
		must(t, used.Put(t.Context(), key, nil))
		if _, err := admit(t, etcd, used); !errors.Is(err, rollback.ErrMismatch) {
			t.Errorf("a store with %s: %v", key, err)
		}
	}
}

func TestTheKeysOfMarkersStayAsTheyAre(t *testing.T) {
	bucket := &store.Memory{}
	m := rollback.Marker{Position: table.Position{Epoch: 26, Revision: 255}, LastTable: 7, Cluster: "abc", Count: 12}
	must(t, bucket.Put(t.Context(), "rollback-markers/0000001a/0000000000ff-7.12-abc", nil))
	if markers, err := rollback.List(t.Context(), bucket); err != nil || len(markers) != 1 || markers[0] != m || m.Key() != keysOf(t, bucket)[0] {
		t.Errorf("%s is read as %v (%v)", m.Key(), markers, err)
	}
}
