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
