package rollback_test

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/cluster/trust"
	"github.com/turntable-db/turntable/internal/local/etcd"
	"github.com/turntable-db/turntable/internal/local/etcd/etcdtest"
	"github.com/turntable-db/turntable/internal/recovery/rollback"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

// forgetful is a cluster whose catalog can be restarted, also from a snapshot.
type forgetful struct {
	*testing.T
	at     etcdtest.Catalog
	bucket *store.Memory
	config etcd.Config
	stop   func()
}

func newForgetful(t *testing.T) *forgetful {
	return newForgetfulAt(t, table.NewestFormat(), table.NewestFormat())
}

// newForgetfulAt takes the cluster's format, and the newest of its one member.
func newForgetfulAt(t *testing.T, format, newest table.Format) *forgetful {
	keys, err := trust.New(trust.NewSecret())
	must(t, err)
	address := etcdtest.Addresses(t, 1)[0]
	f := &forgetful{
		T: t, at: etcdtest.Catalog{Endpoints: []string{"https://" + address}, TLS: keys.ClientTLS()}, bucket: &store.Memory{},
		config: etcd.Config{Listen: address, Trust: keys, Log: slog.New(slog.DiscardHandler)}, stop: func() {},
	}
	f.restartFrom(t.TempDir())
	c, err := admit(t, f.at, f.bucket)
	must(t, err)
	first := member.Member{Incarnation: 1, Name: "first", Address: "first", NewestFormat: newest}
	_, _, err = c.Propose(t.Context(), member.Propose{Next: member.View{ID: 1, Issued: 1, Format: format, Members: []member.Member{first}}})
	must(t, err)
	return f
}

func (f *forgetful) restartFrom(dir string) {
	f.stop()
	f.config.Dir = dir
	running, err := etcd.Start(f.Context(), f.config)
	must(f.T, err)
	f.stop = func() {
		f.stop = func() {}
		running.Close()
	}
	f.Cleanup(func() { f.stop() })
}

func (f *forgetful) snapshot() string {
	f.stop()
	dir := filepath.Join(f.TempDir(), "snapshot")
	must(f.T, os.CopyFS(dir, os.DirFS(f.config.Dir)))
	f.restartFrom(f.config.Dir)
	return dir
}

func (f *forgetful) node() (*rollback.Guard, error) {
	g := guard(f.T, f.at, f.bucket)
	return g, g.Admit(f.Context())
}

func (f *forgetful) start() *rollback.Guard {
	f.Helper()
	g, err := f.node()
	must(f.T, err)
	return g
}

// client is a node's, which has left nothing in the store that would give a snapshot away.
func (f *forgetful) client() *catalog.Client {
	c := guard(f.T, f.at, f.bucket).Catalog
	c.Release()
	return c
}

func TestWhatAForgottenHistoryStoresLateCountsForNothing(t *testing.T) {
	t.Parallel()
	f := newForgetful(t)
	old := f.start().Catalog.Lineage().Current()
	before, sleeper, idle := f.snapshot(), f.client(), f.client()
	must(t, idle.Confirm(t.Context()))
	lander(t, sleeper)(appendOf())
	state, err := sleeper.State(t.Context())
	must(t, err)
	f.restartFrom(before)
	for c := f.client(); c.Revision() < 100; { // as when a restored etcd's revision is raised
		must(t, c.Floor(t.Context(), "raise"))
	}
	now := f.start().Catalog.Lineage().Current()

	far := table.Position{Epoch: 1, Revision: 5000}
	for h, want := range map[table.History]error{old: nil, now: catalog.ErrRewound} {
		for _, key := range []string{
			table.StampedIn(table.StampPrefix+state.Position.String()+"-node-1", sleeper.SwapSeen()+50, h),
			table.StampedIn(table.PackPrefix+far.String()+"-node-1", 0, h),
			rollback.Marker{Position: far, Cluster: state.Cluster, Count: 2, History: h}.Key(),
		} {
			f.checkWith(key, want)
		}
	}

	if _, err := sleeper.View(t.Context()); !errors.Is(err, catalog.ErrReplaced) {
		t.Errorf("a node that has made a forgotten swap got %v", err)
	}
	if _, err := idle.View(t.Context()); err != nil || idle.Lineage().Current() != now {
		t.Errorf("a node that has seen nothing forgotten is in the history %s, not %s: %v", idle.Lineage().Current(), now, err)
	}
}

func TestACatalogFromBeforeANotedHistoryIsRefused(t *testing.T) {
	t.Parallel()
	f := newForgetful(t)
	before := f.snapshot()
	f.start()
	g := f.start()
	must(t, g.NoteHistory(t.Context(), g.Catalog.Lineage()))
	if forks, err := rollback.ListForks(t.Context(), f.bucket, table.History{}); err != nil || len(forks) != 2 {
		t.Errorf("after two starts the store has the forks %v: %v", forks, err)
	}
	f.restartFrom(before)
	if err := rollback.CheckSwaps(t.Context(), f.client(), f.bucket); !errors.Is(err, catalog.ErrRewound) {
		t.Errorf("got %v", err)
	}
}

func TestNoHistoryBeginsOnACatalogThatHasMovedOrRestartedSinceTheLook(t *testing.T) {
	t.Parallel()
	f := newForgetful(t)
	for what, meanwhile := range map[string]func(){
		"a swap":    func() { lander(t, f.client())(appendOf()) },
		"a restart": func() { f.restartFrom(f.config.Dir) },
	} {
		c := f.client()
		life := c.InOneLife(t.Context())
		standing, err := c.Standing(life)
		must(t, err)
		meanwhile()
		await(t, "the catalog", func() bool { return c.Confirm(t.Context()) == nil })
		_ = c.BeginHistory(life, standing)
		await(t, "the catalog", func() bool { return c.Confirm(t.Context()) == nil }) // News of its new leader may cancel a call.
		if c.Lineage() != nil {
			t.Fatalf("one has begun after %s", what)
		}
	}
}

func TestAFullCatalogChangesNothingUntilItHasANewHistory(t *testing.T) {
	t.Parallel()
	f, ctx := newForgetful(t), t.Context()
	conn, err := grpc.NewClient(f.config.Listen, grpc.WithTransportCredentials(credentials.NewTLS(f.at.TLS)))
	must(t, err)
	defer func() { _ = conn.Close() }()
	alarm := func(action pb.AlarmRequest_AlarmAction) {
		_, err := pb.NewMaintenanceClient(conn).Alarm(ctx, &pb.AlarmRequest{Action: action, MemberID: 1, Alarm: pb.AlarmType_NOSPACE})
		must(t, err)
	}
	alarm(pb.AlarmRequest_ACTIVATE)
	c := f.start().Catalog
	doubts := c.DoubtAfter(time.Hour)
	alarm(pb.AlarmRequest_DEACTIVATE)
	if _, err := c.OpenLanes(ctx, []table.Group{0}, 0); !catalog.IsFull(err) || c.Lineage() != nil {
		t.Errorf("a change in the history %s got %v", c.Lineage().Current(), err)
	}
	go c.WatchRoom(ctx, false, f.config.Log)
	await(t, "a doubt", func() bool { return c.Confirm(ctx) != nil && len(doubts) == 1 })
}

func TestNoHistoryBeginsWhileAMemberWouldNotHeedIt(t *testing.T) {
	t.Parallel()
	if lineage := newForgetfulAt(t, table.FormatGuarded, table.FormatGuarded).start().Catalog.Lineage(); lineage != nil {
		t.Errorf("it has the forks %v", lineage)
	}
}

func TestBeforeAnUpgradeIsFinishedOnlyWhatNamesAForgottenHistoryIsPassedOver(t *testing.T) {
	t.Parallel()
	f := newForgetfulAt(t, table.FormatGuarded, table.NewestFormat())
	c := f.start().Catalog
	state, err := c.State(t.Context())
	must(t, err)
	now, far := c.Lineage().Current(), table.Position{Epoch: 1, Revision: 5000}
	if now.Number != 1 || strings.Contains(state.Marker, now.String()) {
		t.Fatalf("the history is %s, and an older node could not read the marker %s", now, state.Marker)
	}
	for _, name := range []string{table.StampPrefix + state.Position.String() + "-node-1", table.PackPrefix + far.String() + "-node-1"} {
		for key, want := range map[string]error{
			table.Stamped(name, 5000) + "." + table.History{}.String():             nil,
			table.StampedIn(name, 5000, now):                                       catalog.ErrRewound,
			table.Stamped(name, 5000):                                              catalog.ErrRewound,
			rollback.Marker{Position: far, Cluster: state.Cluster, Count: 2}.Key(): catalog.ErrRewound,
		} {
			f.checkWith(key, want)
		}
	}
}

// checkWith compares the catalog with a store that has one more object.
func (f *forgetful) checkWith(key string, want error) {
	f.Helper()
	must(f.T, f.bucket.Put(f.Context(), key, nil))
	if err := rollback.Check(f.Context(), f.client(), f.bucket); !errors.Is(err, want) {
		f.Errorf("%s: got %v, want %v", key, err, want)
	}
	must(f.T, f.bucket.Delete(f.Context(), []string{key}))
}
