package maintain

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/turntable-db/turntable/internal/table"
)

type unreadableTails struct{ *instant }

func (unreadableTails) ReadID(context.Context, table.ID, uint64) (table.Snapshot, error) {
	return table.Snapshot{}, table.ErrUnavailable
}

func TestAPackIsKeptWhileATailThatMayReferToItCannotBeRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, pack := newInstant(1), table.PackPrefixOf(1)+"a"
		_ = c.Put(t.Context(), pack, nil)
		c.write(1, "key", pack)
		gc, failed := newCollector(c.maintainer()), false
		gc.Catalog = unreadableTails{c}
		for range 2 * (DefaultLimits.TailEpochs + PackGraceEpochs) {
			failed = gc.step(t.Context()) != nil || failed
			time.Sleep(table.EpochLength)
		}
		if _, err := c.Get(t.Context(), pack, 0, 0); err != nil || !failed {
			t.Errorf("reading the pack gives %v, and a failure was reported: %v", err, failed)
		}
	})
}

func TestAPartIsKeptWhileItsTableHasNoCheckpoint(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, landed, orphan := newInstant(1), table.NewPartKey(1, 1), table.NewPartKey(1, 1)
		_ = c.Put(t.Context(), landed, nil)
		_ = c.Put(t.Context(), orphan, nil)
		c.write(1, "key", landed)
		gc := newCollector(c.maintainer())
		for range 2 * DefaultLimits.GraceEpochs {
			_ = gc.step(t.Context())
			time.Sleep(table.EpochLength)
		}
		if _, err := c.Get(t.Context(), landed, 0, 0); err != nil {
			t.Errorf("the rows of a version are gone: %v", err)
		}
		if _, err := c.Get(t.Context(), orphan, 0, 0); err == nil {
			t.Error("a part that never landed is still there")
		}
	})
}
