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
