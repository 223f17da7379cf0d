package kafka

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/turntable-db/turntable/internal/table"
)

func TestIDsRiseWithTimeWhicheverNodeGivesThem(t *testing.T) {
	catalog := new(fake)
	catalog.serial.Store(table.ProducerSerials/idsAtOnce - idsAtOnce) // They wrap around on the way.
	nodes := []*producerIDs{{catalog: catalog}, {catalog: catalog}, {catalog: catalog}}
	last := table.ProducerSource(99, 0)
	for i := range 3 * idsAtOnce {
		id, err := nodes[i*i%len(nodes)].issue(t.Context())
		source := sourceOf(ownerOf(nil, "token").sign(id), 100)
		if err != nil || !last.Precedes(source) {
			t.Fatalf("id %d does not follow the one before: %v", i, err)
		}
		last = source
	}
}

// slowSerials takes as long as a PUT for each.
type slowSerials struct{ *fake }

const serialWait = 100 * time.Millisecond

func (s slowSerials) NextSerial(ctx context.Context) (uint64, table.Epoch, error) {
	time.Sleep(serialWait)
	return s.fake.NextSerial(ctx)
}

func TestThousandsOfProducersThatStartAtOnceShareFewCallsAndWaitForTwoAtMost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const producers = 10_000
		catalog, began := new(fake), time.Now()
		node := producerIDs{catalog: slowSerials{catalog}}
		var all sync.WaitGroup
		var seen sync.Map
		for range producers {
			all.Go(func() {
				id, err := node.issue(t.Context())
				if _, twice := seen.LoadOrStore(id, true); twice || err != nil {
					t.Errorf("id %d is given out twice: %v", id, err)
				}
			})
		}
		all.Wait()
		if calls, took := catalog.serial.Load(), time.Since(began); calls > 2*(1+producers/idsAtOnce) || took > 2*serialWait {
			t.Errorf("they took %d calls and %v", calls, took)
		}
	})
}
