package maintain

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/cluster/placement"
	"github.com/turntable-db/turntable/internal/sys/limit"
	"github.com/turntable-db/turntable/internal/table"
)

// oneRoot is a catalog that knows only how far a table has been archived.
type oneRoot struct {
	Catalog
	through uint64
}

func (c *oneRoot) Heads(_ context.Context, ids []table.ID) ([]table.Snapshot, error) {
	return []table.Snapshot{{ID: ids[0], Root: table.Root{Through: c.through}}}, nil
}

// reliefs returns the seconds of a minute in which one of three members steps in for a long tail.
func reliefs(t *testing.T, self table.Incarnation, holder, progress bool, edits ...func(*Maintainer)) (seconds []int) {
	catalog, long := new(oneRoot), []table.ID{7}
	m := New(Config{
		Node:    standingNode{view: &member.View{Members: []member.Member{{Incarnation: 1}, {Incarnation: 2}, {Incarnation: 3}}}, self: self},
		Catalog: catalog, Registerer: prometheus.NewRegistry(),
		LongTails: func() (held, refused []table.ID) {
			if holder {
				return long, nil
			}
			return nil, long
		},
	})
	for _, edit := range edits {
		edit(m)
	}
	tails := map[table.ID]*longTail{}
	for second := range 60 {
		if progress {
			catalog.through++
		}
		state := m.table(7)
		state.backlog, state.backoff.until = backlog{}, time.Now().Add(time.Hour)
		if err := m.relieve(t.Context(), tails, time.Unix(int64(second), 0)); err != nil {
			t.Fatal(err)
		}
		if state.backlog.urgent && state.backoff.until.IsZero() {
			seconds = append(seconds, second)
		}
	}
	return seconds
}

func TestALongTailWithoutCheckpointsIsRelievedByOneNodeAfterAnother(t *testing.T) {
	var first []int
	for self := range table.Incarnation(3) {
		first = append(first, reliefs(t, self+1, false, false)[0])
		if got := reliefs(t, self+1, true, false); !slices.Equal(got, []int{3, 12, 24, 48}) {
			t.Errorf("the holder steps in at %v", got)
		}
		if got := reliefs(t, self+1, true, true); got != nil {
			t.Errorf("it races an owner that makes progress at %v", got)
		}
	}
	if slices.Sort(first); !slices.Equal(first, []int{3, 6, 9}) {
		t.Errorf("the members step in at %v", first)
	}
}

func TestANodeThatIsShortOfCPUIsSlowToRedoACheckpoint(t *testing.T) {
	looks := 0
	nowAndThen := func(m *Maintainer) { m.Starved = func() bool { looks++; return looks%4 == 1 } }
	if got := reliefs(t, 1, true, false, nowAndThen); !slices.Equal(got, []int{24}) {
		t.Errorf("the holder steps in at %v", got)
	}
}

// amongTwo is a cluster whose other member makes no checkpoints. It notes in which share rows are compacted.
type amongTwo struct {
	*instant
	share *limit.Share
}

func (*amongTwo) Standing() (*member.View, table.Incarnation, bool) {
	return &member.View{Format: table.NewestFormat(), Members: []member.Member{{Incarnation: 1}, {Incarnation: 2}}}, 1, true
}

func (c *amongTwo) Compact(ctx context.Context, id table.ID, root table.Root, key func() string, files []table.DataFile, tail []table.Record) (table.DataFile, error) {
	c.share = limit.ShareOf(ctx)
	return c.instant.Compact(ctx, id, root, key, files, tail)
}

func TestOnlyItsKeeperCheckpointsAHotTableAndInTheShareOfUpkeep(t *testing.T) {
	for keeper, want := range map[table.Incarnation]*limit.Share{1: limit.Upkeep, 2: nil} {
		c := &amongTwo{instant: newInstant(1)}
		c.write(1, "key", table.PackPrefixOf(c.Epoch()))
		m := c.maintainer()
		m.Node, m.Compactor = c, c
		m.Hot = func() placement.Hot {
			return placement.Hot{Tables: []table.ID{1}, Keepers: map[table.ID]table.Incarnation{1: keeper}}
		}
		m.Notice(1, m.Limits.TailWrites, 0)
		m.startDue(t.Context(), c.Epoch())
		if m.jobs.Wait(); c.share != want {
			t.Errorf("node %d keeps the table, and node 1 has compacted its rows in the share %v", keeper, c.share)
		}
	}
}

// refusing is a cluster in which no checkpoint lands before a time.
type refusing struct {
	*instant
	until time.Time
}

func (c refusing) Change(ctx context.Context, id table.ID, change table.Change, oldest table.Epoch) (uint64, error) {
	if time.Now().Before(c.until) {
		return 0, errors.New("refused")
	}
	return c.instant.Change(ctx, id, change, oldest)
}

// An outage of 0 is a restart, after which the owner knows of no tail.
func TestACrowdedCatalogWaitsForNoPollAndNoBackOff(t *testing.T) {
	for _, outage := range []time.Duration{0, 5 * time.Minute, 5*time.Minute + 20*time.Second, 5*time.Minute + 40*time.Second} {
		synctest.Test(t, func(t *testing.T) {
			c := newInstant(5)
			for i := range 500 {
				c.write(table.ID(min(i+1, 5)), fmt.Sprint(i), table.PackPrefixOf(c.Epoch()))
			}
			m, always := c.maintainer(), func() bool { return true }
			m.Node, m.Pressed, m.Crowded, m.Log = refusing{c, time.Now().Add(outage)}, always, always, slog.New(slog.DiscardHandler)
			go m.Run(t.Context())
			time.Sleep(outage + 4*time.Second)
			if s, _ := c.ReadID(t.Context(), 5, 0); s.Root.Through == 0 {
				t.Errorf("4 s after an outage of %v, the longest tail has had no checkpoint", outage)
			}
		})
	}
}
