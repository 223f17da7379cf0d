package maintain

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/table"
)

// logging is restarting at a format that has the version log.
type logging struct{ *restarting }

func (l logging) Standing() (*member.View, table.Incarnation, bool) {
	view, self, active := l.restarting.Standing()
	view.Format = table.FormatGuarded
	return view, self, active
}

func TestATailIsSavedBeforeASavedMarkGivesUpItsLog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, logged := logging{&restarting{instant: newInstant(1), marks: map[string][]byte{}}}, table.PackPrefixOf(10)+"log"
		_ = c.Put(t.Context(), logged, nil)
		c.write(1, "key", table.PackPrefixOf(10)+"rows")
		var gone bool
		for range 2 * DefaultLimits.GraceEpochs {
			m := c.maintainer()
			m.Node, m.Marks = c, c
			life, end := context.WithTimeout(t.Context(), table.EpochLength)
			newCollector(m).run(life)
			m.jobs.Wait()
			end()
			var tails int
			for range c.List(t.Context(), table.Prefix(1)+"tails/", "") {
				tails++
			}
			_, err := c.Get(t.Context(), logged, 0, -1)
			if gone = err != nil; gone && tails == 0 {
				t.Fatalf("in epoch %d the version is logged nowhere", c.Epoch())
			}
		}
		if !gone {
			t.Error("the pack is still there")
		}
	})
}
