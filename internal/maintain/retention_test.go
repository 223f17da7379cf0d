package maintain

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/table"
)

// joining is a node that becomes active at a given time.
type joining struct {
	*instant
	at time.Time
}

func (n joining) Standing() (*member.View, table.Incarnation, bool) {
	view, self, _ := n.instant.Standing()
	return view, self, !time.Now().Before(n.at)
}

// The regular poll of node-1 comes 25 s after its start, and each of these lives is shorter.
func TestRetentionIsAppliedByANodeThatKeepsRestarting(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newInstant(1)
		c.tables[0].Root.Retention = table.Retention{Field: 1, Keep: time.Minute}
		for life := range 5 {
			var looks atomic.Int32
			m := c.maintainer()
			m.Name, m.Node = "node-1", joining{c, time.Now().Add(2 * time.Second)}
			m.Expire = func(context.Context, string, time.Time) (bool, error) {
				looks.Add(1)
				return false, nil
			}
			ctx, kill := context.WithTimeout(t.Context(), 12*time.Second)
			m.Run(ctx)
			kill()
			if n := looks.Load(); n != 1 {
				t.Errorf("in life %d the owner looked for expired rows %d times", life, n)
			}
		}
	})
}

// changing is incarnation 1. Its view has the first members for two seconds, and then the others.
type changing struct {
	*instant
	first, then int
}

func (n changing) Standing() (*member.View, table.Incarnation, bool) {
	view, members := &member.View{ID: 1}, n.first
	if time.Since(n.start) >= 2*time.Second {
		view.ID, members = 2, n.then
	}
	for i := range table.Incarnation(members) {
		view.Members = append(view.Members, member.Member{Incarnation: i + 1})
	}
	return view, 1, true
}

// expiresIn runs m as node-1 for less time than its regular poll needs, and returns how often it looked for expired rows.
func expiresIn(t *testing.T, c *instant, m *Maintainer) int {
	for i := range c.tables {
		c.tables[i].Root.Retention = table.Retention{Field: 1, Keep: time.Minute}
	}
	var looks atomic.Int32
	m.Name, m.Expire = "node-1", func(context.Context, string, time.Time) (bool, error) {
		looks.Add(1)
		return false, nil
	}
	ctx, kill := context.WithTimeout(t.Context(), 12*time.Second)
	defer kill()
	m.Run(ctx)
	return int(looks.Load())
}

func TestAYoungNodeAppliesTheRetentionOfTablesThatItInherits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newInstant(20)
		m := c.maintainer()
		m.Node = changing{c, 2, 1}
		if looks := expiresIn(t, c, m); looks != 20 {
			t.Errorf("it looked %d times at 20 tables", looks)
		}
	})
}

// stumbling is a catalog that does not answer in its first second.
type stumbling struct{ *instant }

func (c stumbling) LastID(ctx context.Context) (table.ID, table.Epoch, error) {
	if time.Since(c.start) < time.Second {
		return 0, 0, table.ErrUnavailable
	}
	return c.instant.LastID(ctx)
}

func TestAYoungNodeTriesAgainToApplyRetention(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newInstant(1)
		m := c.maintainer()
		m.Catalog = stumbling{c}
		if looks := expiresIn(t, c, m); looks != 1 {
			t.Errorf("it looked %d times", looks)
		}
	})
}

// Of 48 members, the oldest owns no table.
func TestTheFirstNodeToJoinCheckpointsNoTableOfThoseThatFollow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newInstant(20)
		for id := range table.ID(20) {
			c.write(id+1, "key", table.PackPrefixOf(c.Epoch())+"a")
		}
		m := c.maintainer()
		m.Name, m.Node = "node-1", changing{c, 1, 48}
		ctx, stop := context.WithTimeout(t.Context(), time.Duration(2*DefaultLimits.TailEpochs)*table.EpochLength)
		defer stop()
		if m.Run(ctx); c.puts.Load() != 0 {
			t.Errorf("it made %d PUTs", c.puts.Load())
		}
	})
}

// returning has started again. Its view names those that have left.
type returning struct {
	changing
	left string
}

func (n returning) Standing() (*member.View, table.Incarnation, bool) {
	view, self, active := n.changing.Standing()
	view.Departures = []member.Departure{{Name: "node-1"}, {Name: n.left}}
	return view, self, active
}

// Alone, it would go by its own clock and the store's, which may be one machine's.
func TestAYoungNodeThatIsAloneForAMomentExpiresNothing(t *testing.T) {
	for _, each := range []struct {
		left                     string
		first, then, least, most int
	}{{"node-2", 1, 1, 0, 0}, {"node-2", 1, 2, 1, 19}, {"node-2", 2, 1, 1, 19}, {"node-1", 1, 1, 20, 20}} {
		synctest.Test(t, func(t *testing.T) {
			c := newInstant(20)
			m := c.maintainer()
			m.Node = returning{changing{c, each.first, each.then}, each.left}
			if looks := expiresIn(t, c, m); looks < each.least || looks > each.most {
				t.Errorf("with %d and then %d members, after %s had left, it looked at %d of 20 tables", each.first, each.then, each.left, looks)
			}
		})
	}
}

// After a crash of all nodes, a look waits for the clocks of the dead, and fails once the view has settled.
func TestAYoungNodeRepeatsALookForExpiredRowsThatFailed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newInstant(1)
		c.tables[0].Root.Retention = table.Retention{Field: 1, Keep: time.Minute}
		var looks atomic.Int32
		m := c.maintainer()
		m.Name, m.Node = "node-1", changing{c, 1, 1}
		m.Expire = func(context.Context, string, time.Time) (bool, error) {
			if looks.Add(1) > 1 {
				return false, nil
			}
			time.Sleep(4 * time.Second)
			return false, table.ErrUnavailable
		}
		ctx, kill := context.WithTimeout(t.Context(), 12*time.Second)
		defer kill()
		if m.Run(ctx); looks.Load() != 2 {
			t.Errorf("it looked %d times", looks.Load())
		}
	})
}
