package maintain

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/turntable-db/turntable/internal/table"
)

func TestWhatARestoreHasSetAsideStaysForAWhileAndGoesInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newInstant(1)
		gc, restored := newCollector(c.maintainer()), time.Now()
		gc.EraseWithin = 24 * time.Hour
		copied, ofEarlierRelease := table.SetAsideFolder(c.Epoch())+"packs/x", table.SetAsidePrefix+"3/packs/x"
		_ = c.Put(t.Context(), copied, nil)
		_ = c.Put(t.Context(), ofEarlierRelease, nil)
		for ; time.Since(restored) < gc.EraseWithin/2; time.Sleep(table.EpochLength) {
			if err := gc.step(t.Context()); err != nil {
				t.Fatal(err)
			}
			// A table may have been dropped for three quarters of the deadline when it is copied.
			_, err := c.Get(t.Context(), copied, 0, 0)
			if age := time.Since(restored); age < gc.EraseWithin/10 && err != nil || age > gc.EraseWithin/5 && err == nil {
				t.Fatalf("reading a copy %v after the restore gives %v", age, err)
			}
		}
		if _, err := c.Get(t.Context(), ofEarlierRelease, 0, 0); err != nil {
			t.Error(err)
		}
	})
}
