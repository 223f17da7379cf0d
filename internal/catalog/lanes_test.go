package catalog_test

import (
	"context"
	"testing"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/local/etcd/etcdtest"
	"github.com/turntable-db/turntable/internal/table"
)

// laned is a catalog with one table, which notes what its readers wait for.
type laned struct {
	*catalog.Client
	t       *testing.T
	id      table.ID
	head    table.GroupHead
	awaited int64
}

func newLaned(t *testing.T) *laned {
	etcd, l := etcdtest.Start(t), &laned{t: t}
	c, err := catalog.Open(catalog.Config{Endpoints: etcd.Endpoints, TLS: etcd.TLS, BeforeShowing: func(_ context.Context, revision int64) error {
		l.awaited = revision
		return nil
	}})
	must(t, err)
	t.Cleanup(c.Close)
	_, _, err = c.Propose(t.Context(), member.Propose{Next: member.View{ID: 1}})
	must(t, err)
	l.Client, l.id = c, create(t, c, "scans")
	return l
}

func (l *laned) swap(anchor, lane, reach int64) table.Refusal {
	r := &table.Record{Version: l.head.Sequence + 1, MadeIn: 1, Anchor: anchor}
	refusal, head, err := l.Swap(l.t.Context(), &table.Swap{
		Group: l.id.Group(table.DefaultGroups), View: 1, Parent: l.head, Oldest: 1, Lane: lane, Reach: reach, Versions: []table.Version{{Table: l.id, Record: r}},
	})
	must(l.t, err)
	l.head = head
	return refusal
}

func TestASwapIsRefusedInAFormerLaneOrBeyondItsReach(t *testing.T) {
	l := newLaned(t)
	group := l.id.Group(table.DefaultGroups)
	lane, err := l.OpenLanes(t.Context(), []table.Group{group}, 0)
	must(t, err)
	if l.swap(0, lane-1, 0) != table.LaneMoved || l.LaneSeen(group) != lane || l.swap(0, lane, 0) != table.NotRefused {
		t.Error("the lane is not compared")
	}
	if last := l.SwapSeen(); l.swap(0, lane, last) != table.LaneMoved || l.swap(0, lane, last+1) != table.NotRefused {
		t.Error("the reach is not compared")
	}
}

func TestAReadWaitsForItsTablesAnchor(t *testing.T) {
	l := newLaned(t)
	expect := func(ctx context.Context, want int64) {
		t.Helper()
		if _, err := l.ReadID(ctx, l.id, 0); err != nil || l.awaited != want {
			t.Errorf("it waits for revision %d, and not for %d: %v", l.awaited, want, err)
		}
	}
	l.swap(0, 0, 0)
	anchor := l.SwapSeen()
	expect(catalog.Showing(t.Context()), anchor)
	l.swap(anchor, 0, 0)
	expect(catalog.Archiving(t.Context()), l.SwapSeen())
	expect(catalog.Showing(t.Context()), anchor)
}

func TestASwapOfHundredsOfVersionsLandsWhole(t *testing.T) {
	const versions = 512
	l := newLaned(t)
	s := &table.Swap{Group: l.id.Group(table.DefaultGroups), View: 1, Oldest: 1}
	for n := range uint64(versions) {
		s.Versions = append(s.Versions, table.Version{Table: l.id, Record: &table.Record{Version: n + 1}})
	}
	for _, want := range []table.Refusal{table.NotRefused, table.HeadMoved} {
		if refusal, _, err := l.Swap(t.Context(), s); err != nil || refusal != want {
			t.Fatal(refusal, err)
		}
	}
	if got, err := l.ReadID(t.Context(), l.id, 0); err != nil || len(got.Tail) != versions {
		t.Errorf("the table has %d versions: %v", len(got.Tail), err)
	}
}

func TestMoreGroupsEndEveryLaneAndNoneIsOpenedByTheOldNumber(t *testing.T) {
	l := newLaned(t)
	l.swap(0, 0, 0)
	lastSwap := l.SwapSeen()
	if taken, err := l.RaiseGroups(t.Context(), member.View{ID: 2, Groups: 8}); !taken {
		t.Fatal(err)
	}
	if lane, err := l.OpenLanes(t.Context(), []table.Group{0}, 0); lane != 0 || err != nil {
		t.Errorf("it has opened lane %d: %v", lane, err)
	}
	loaded, err := l.Load(t.Context(), 7, nil, false)
	if err != nil || loaded.Groups != 8 || loaded.Lane <= lastSwap || l.SwapSeen() != loaded.Lane {
		t.Errorf("a new group has %+v, and follows revision %d: %v", loaded, l.SwapSeen(), err)
	}
	if lane, err := l.OpenLanes(t.Context(), []table.Group{0}, 8); lane == 0 {
		t.Errorf("it opens none by the new number: %v", err)
	}
}

func TestASwapLandsOnlyRightAfterTheOneThatItIsBehind(t *testing.T) {
	l := newLaned(t)
	send := func(parent, serial, behind uint64, want table.Refusal) {
		t.Helper()
		s := &table.Swap{
			Group: l.id.Group(table.DefaultGroups), View: 1, Ticket: table.Ticket{Counter: 1, Incarnation: 1}, Oldest: 1, Serial: serial, Behind: behind,
			Versions: []table.Version{{Table: l.id, Record: &table.Record{Version: parent + 1}}},
		}
		if parent > 0 {
			s.Parent = table.GroupHead{Ticket: s.Ticket, Sequence: parent}
		}
		if refusal, _, err := l.Swap(t.Context(), s); refusal != want || err != nil {
			t.Fatalf("swap %d behind %d: %v, %v", serial, behind, refusal, err)
		}
	}
	send(1, 2, 1, table.TooEarly)
	send(0, 3, 0, table.NotRefused) // in place of the first, which never came
	send(1, 2, 1, table.HeadMoved)
	send(2, 5, 4, table.TooEarly)
	send(1, 4, 3, table.NotRefused)
	send(2, 5, 4, table.NotRefused)
	send(2, 5, 4, table.HeadMoved)
}
