package iceberg

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/table"
)

func TestAPublicationThatIsNotRenewedGoesOnlyIfItHasRemovedValues(t *testing.T) {
	for _, drops := range []bool{false, true} {
		w := newPublishing(t, time.Hour)
		w.addColumn()
		w.write()
		w.checkpoint(0)
		w.write()
		w.publish()
		hasValues := func(key string) bool {
			return strings.HasSuffix(key, dataSuffix) || strings.HasSuffix(key, manifestSuffix)
		}
		var held []string
		for o := range w.store.List(t.Context(), "", "") {
			if hasValues(o.Key) {
				held = append(held, o.Key)
			}
		}

		w.write()
		change := table.Change{Kind: table.RenameColumn}
		if drops {
			change.Kind = table.DropColumn
		}
		w.land(change.Kind, table.Write{})
		w.history[len(w.history)-1].Change = change
		w.snap.Root.Generation++
		w.checkpoint(0)
		w.collect(2 * grace)

		left := 0
		for o := range w.store.List(t.Context(), "", "") {
			if slices.Contains(held, o.Key) {
				left++
			}
		}
		if want := map[bool]int{false: len(held)}[drops]; left != want || len(held) == 0 {
			t.Errorf("after a %s, %d of %d objects are left", change.Kind, left, len(held))
		}
		w.publish()
		w.check(t, w.inBucket())
		w.check(t, load(t, w.node()))
	}
}
