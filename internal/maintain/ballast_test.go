package maintain

import (
	"context"
	"fmt"
	"math"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

const quotaPackBytes = 64 << 10

// quotaCluster is one running node on a store that refuses what would pass its quota. A checkpoint's file takes half of what its packs did.
type quotaCluster struct {
	*instant
	t *testing.T
	m *Maintainer

	putting                 sync.Mutex
	quota                   atomic.Int64
	fullAnswers             atomic.Uint64
	noRoom, refusesEmpty    atomic.Bool
	keepsAll, hasStuckTable atomic.Bool
	written                 int
}

func withQuotaCluster(t *testing.T, test func(*quotaCluster)) {
	synctest.Test(t, func(t *testing.T) {
		q := &quotaCluster{instant: newInstant(4), t: t}
		q.quota.Store(math.MaxInt64)
		q.m = New(Config{Node: q, Catalog: q, Store: q, Quota: q, Archive: archive.New(q), Compactor: q})
		go q.m.Run(t.Context())
		test(q)
	})
}

func (q *quotaCluster) NeedsBallast() bool  { return true }
func (q *quotaCluster) FullAnswers() uint64 { return q.fullAnswers.Load() }
func (q *quotaCluster) SetNoRoom(none bool) { q.noRoom.Store(none) }

func (q *quotaCluster) Standing() (*member.View, table.Incarnation, bool) {
	view, self, active := q.instant.Standing()
	view.Format = table.FormatBallast
	return view, self, active
}

func (q *quotaCluster) used(prefix string) (bytes int64) {
	for o := range q.Memory.List(q.t.Context(), prefix, "") {
		bytes += o.Size
	}
	return bytes
}

func (q *quotaCluster) Put(ctx context.Context, key string, body []byte) error {
	q.putting.Lock()
	defer q.putting.Unlock()
	if (len(body) > 0 || q.refusesEmpty.Load()) && q.used("")+int64(len(body)) >= q.quota.Load() {
		q.fullAnswers.Add(1)
		return store.ErrFull
	}
	return q.Memory.Put(ctx, key, body)
}

func (q *quotaCluster) Delete(ctx context.Context, keys []string) error {
	if q.keepsAll.Load() {
		return table.ErrUnavailable
	}
	return q.Memory.Delete(ctx, keys)
}

func (q *quotaCluster) Compact(ctx context.Context, id table.ID, root table.Root, key func() string, files []table.DataFile, tail []table.Record,
) (table.DataFile, error) {
	if id == 1 && q.hasStuckTable.Load() {
		return table.DataFile{}, table.ErrUnavailable
	}
	f, err := q.instant.Compact(ctx, id, root, key, files, tail)
	if err != nil {
		return f, err
	}
	return f, q.Put(ctx, f.Object, make([]byte, len(tail)*quotaPackBytes/2))
}

// offer sends ten writes an epoch, and returns how many were taken.
func (q *quotaCluster) offer(epochs int) (taken int) {
	for range 10 * epochs {
		time.Sleep(table.EpochLength / 10)
		synctest.Wait()
		id, pack := table.ID(q.written%len(q.tables)+1), fmt.Sprint(table.PackPrefixOf(q.Epoch()), q.written)
		if !q.noRoom.Load() && q.Put(q.t.Context(), pack, make([]byte, quotaPackBytes)) == nil {
			q.write(id, pack, pack)
			q.m.Notice(id, 1, quotaPackBytes)
			q.written, taken = q.written+1, taken+1
		}
	}
	return taken
}

// fillUp has the store reach its quota while no pack is garbage, and offers writes until the node refuses them.
func (q *quotaCluster) fillUp() {
	q.offer(3)
	q.quota.Store(q.used(""))
	if q.offer(1); !q.noRoom.Load() {
		q.t.Fatal("the store has been full for an epoch, and the node still sends it new rows")
	}
}

func TestAFullStoreRecoversBesideWritesThatKeepComing(t *testing.T) {
	for _, refusesEmpty := range []bool{false, true} {
		withQuotaCluster(t, func(q *quotaCluster) {
			first := q.Epoch()
			q.refusesEmpty.Store(refusesEmpty)
			q.fillUp()
			if taken, left := q.offer(8), q.used(table.PackPrefixOf(first)); left > 0 || taken == 0 {
				q.t.Errorf("%d bytes of the first packs are left, and %d writes were taken", left, taken)
			}
			q.offer(40) // It fills up again and again.
			if tables, quota := q.used(table.TablesPrefix), q.quota.Load(); tables < quota*3/4 {
				q.t.Errorf("the writes have stopped with %d bytes of tables in a quota of %d", tables, quota)
			}
		})
	}
}

func TestWritesGoOnSoonAfterTheQuotaIsRaised(t *testing.T) {
	for stuck, epochs := range map[bool]int{false: 2, true: int(DefaultLimits.TailEpochs) + 1} {
		withQuotaCluster(t, func(q *quotaCluster) {
			q.hasStuckTable.Store(stuck)
			q.fillUp()
			q.quota.Store(math.MaxInt64)
			if q.offer(epochs); q.offer(1) != 10 {
				q.t.Errorf("with a table that gets no checkpoint (%v), writes are still refused after %d epochs", stuck, epochs)
			}
		})
	}
}

func TestANoteThatCannotBeDeletedStopsNoWritesForGood(t *testing.T) {
	withQuotaCluster(t, func(q *quotaCluster) {
		q.keepsAll.Store(true)
		q.fillUp()
		q.quota.Store(math.MaxInt64)
		if q.offer(25); q.offer(1) != 10 {
			q.t.Error("writes are still refused")
		}
	})
}

func TestARefusalThatHasPassedStopsNoWrite(t *testing.T) {
	withQuotaCluster(t, func(q *quotaCluster) {
		q.offer(3)
		q.fullAnswers.Add(1)
		if taken := q.offer(2); taken != 20 {
			q.t.Errorf("%d of 20 writes were taken", taken)
		}
	})
}

func TestAQuietClusterKeepsNoBallast(t *testing.T) {
	withQuotaCluster(t, func(q *quotaCluster) {
		_ = q.Put(q.t.Context(), table.PackPrefixOf(q.Epoch())+"a", make([]byte, quotaPackBytes))
		time.Sleep(3 * table.EpochLength)
		if bytes := q.used(table.BallastPrefix); bytes > 0 {
			q.t.Errorf("it has %d bytes", bytes)
		}
	})
}

func TestOthersObjectsAreNoBallast(t *testing.T) {
	withQuotaCluster(t, func(q *quotaCluster) {
		const key = table.BallastPrefix + "tonnage.csv"
		_ = q.Put(q.t.Context(), key, []byte(strings.Repeat("1\n", 10)))
		q.fillUp()
		if q.offer(15); q.used(key) == 0 {
			q.t.Error("it has been deleted")
		}
	})
}
