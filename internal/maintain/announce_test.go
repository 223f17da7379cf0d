package maintain

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/table"
)

type withLanes struct{ *instant }

func (w withLanes) Standing() (*member.View, table.Incarnation, bool) {
	view, self, active := w.instant.Standing()
	view.Format = table.FormatLanes
	return view, self, active
}

func TestGarbageCollectionLeavesWhatARestoreTellsALossBy(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, part := newInstant(1), table.StampPrefix+table.Position{Epoch: 1}.String()
		c.write(1, "key", table.PackPrefixOf(1)+"a")
		_ = c.Put(t.Context(), part, nil)
		gc := newCollector(c.maintainer())
		gc.Node, gc.AwaitLog = withLanes{c}, func(context.Context) error { return nil }
		var keys []string
		for range 3 * DefaultLimits.GraceEpochs {
			_ = gc.step(t.Context())
			time.Sleep(table.EpochLength)
			keys = nil
			for o := range c.List(t.Context(), "", "") {
				keys = append(keys, o.Key)
			}
			announced := slices.DeleteFunc(slices.Clone(keys), func(key string) bool { return !table.IsCollectedKey(key) })
			if len(announced) == 0 && !slices.Contains(keys, part) || len(announced) > int(table.OpenEpochs) {
				t.Fatalf("the store has %v", keys)
			}
		}
		spared := slices.ContainsFunc(keys, func(key string) bool {
			version, ok := table.TailSpareVersion(key)
			return ok && version == 1
		})
		if slices.Contains(keys, part) || !spared {
			t.Errorf("the store ends with %v", keys)
		}
	})
}
