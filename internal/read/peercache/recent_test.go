package peercache

import (
	"bytes"
	"context"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"

	"github.com/turntable-db/turntable/internal/cluster/placement"
	"github.com/turntable-db/turntable/internal/format/pb"
	"github.com/turntable-db/turntable/internal/table"
)

// withReader returns two nodes, of which the first keeps recent copies, and a table that the second owns.
func withReader(recentBytes int64) (c *cluster, reader *Cache, id table.ID) {
	c = newCluster(2, 0)
	for id = 1; placement.Owner(&c.view, id).Address != "1"; {
		id++
	}
	c.nodes["0"].recent.limit = recentBytes
	return c, c.nodes["0"], id
}

func heapObjects() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapObjects)
}

func TestTheCollectorHasNoObjectForEachCopy(t *testing.T) {
	const rounds, each = 200, 1000
	c, reader, id := withReader(1 << 30)
	c.nodes["1"].allowance.SetLimit(rate.Inf)
	before := heapObjects()
	for range rounds {
		if found := reader.count(t, id, c.write(250, slices.Repeat([]table.ID{id}, each)...)...); found != each {
			t.Fatalf("it found %d", found)
		}
	}
	if grown := heapObjects() - before; grown > rounds*each/20 {
		t.Errorf("%d copies on each of two nodes take %d objects", rounds*each, grown)
	}
	if owned, recent := c.nodes["1"].Bytes(), reader.RecentBytes(); min(owned, recent) < rounds*each*250 {
		t.Errorf("they hold only %d and %d bytes", owned, recent)
	}
}

func TestReadersOfOneNodeFetchEachWriteOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, reader, id := withReader(1 << 20)
		writes := c.write(100, slices.Repeat([]table.ID{id}, 100)...)
		send := reader.config.Send
		var asked atomic.Int64
		var delivering sync.Mutex
		reader.config.Send = func(to string, m *pb.CacheMessage) {
			m = proto.CloneOf(m)
			asked.Add(int64(len(m.GetRequest().GetSerials())))
			time.AfterFunc(5*time.Millisecond, func() {
				delivering.Lock()
				defer delivering.Unlock()
				send(to, m)
			})
		}
		var readers sync.WaitGroup
		for i := range 10 {
			time.Sleep(time.Millisecond)
			readers.Go(func() {
				if found := reader.count(t, id, writes[5*i:][:55]...); found != 55 {
					t.Errorf("reader %d found %d writes", i, found)
				}
			})
		}
		if readers.Wait(); asked.Load() != 100 {
			t.Errorf("the owner was asked for %d writes", asked.Load())
		}
	})
}

func TestAReaderThatGivesUpFailsNoOther(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, reader, id := withReader(1 << 20)
		writes, send := c.write(100, id), reader.config.Send
		var lost atomic.Bool
		reader.config.Send = func(to string, m *pb.CacheMessage) {
			if lost.Swap(true) {
				send(to, m)
			}
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		go reader.Fetch(ctx, id, []*table.Write{&writes[0]}, make([][]byte, 1))
		if synctest.Wait(); reader.count(t, id, writes...) != 1 {
			t.Error("the second reader did not get the write")
		}
	})
}

func TestRecentCopiesAreBoundedAndGoWithinAnEpochHoweverOftenTheyAreRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const limit = 1 << 20
		c, reader, id := withReader(limit)
		go reader.Run(t.Context())
		var writes []table.Write
		for range 50 {
			writes = c.write(1000, slices.Repeat([]table.ID{id}, 100)...)
			if reader.count(t, id, writes...); reader.RecentBytes() > limit {
				t.Fatalf("it holds %d bytes", reader.RecentBytes())
			}
		}
		c.nodes["1"].Release(id, []table.Record{{Writes: writes}})
		if reader.count(t, id, writes...) != len(writes) {
			t.Error("the newest copies are missing")
		}
		for range table.EpochLength/time.Second + 1 {
			time.Sleep(time.Second)
			reader.count(t, id, writes...)
		}
		if reader.RecentBytes() != 0 || reader.count(t, id, writes...) != 0 {
			t.Errorf("%d bytes are left", reader.RecentBytes())
		}
	})
}

func TestWritesThatNeverLandDoNotKeepTheirNeighboursMemory(t *testing.T) {
	c := newCluster(1, 0)
	node := c.nodes["0"]
	var unlanded []table.Write
	for range 100 {
		writes := c.write(1000, slices.Repeat([]table.ID{1}, 100)...)
		node.Release(1, []table.Record{{Writes: writes[1:]}})
		unlanded = append(unlanded, writes[0])
	}
	if found := node.count(t, 1, unlanded...); found != 100 || node.Bytes() > 400_000 {
		t.Errorf("%d copies of 1,000 bytes take %d", found, node.Bytes())
	}
}

func TestCopiesAgreeWithAMap(t *testing.T) {
	type kept struct {
		rows  []byte
		added uint32
	}
	const serials, ticks = 500, 3
	random, model := rand.New(rand.NewPCG(1, 2)), map[uint64]kept{}
	c := &copies{limit: 1 << 30, tables: map[table.ID]*shelf{}}
	for step := range 50_000 {
		serial := random.Uint64N(serials)
		one := []uint64{serial}
		switch n := random.IntN(1000); {
		case n < 500:
			rows := bytes.Repeat([]byte{byte(step)}, 1+random.IntN(1<<random.IntN(15)))
			if c.add(1, one, one, [][]byte{rows}); model[serial].rows == nil {
				model[serial] = kept{rows, c.now}
			}
		case n < 980:
			c.remove(1, []table.Attempt{attempt(serial, serial)})
			delete(model, serial)
		case n < 995:
			c.tidy(1, 0)
		default:
			c.age(ticks)
		}
		for serial, k := range model {
			if c.now-k.added > ticks {
				delete(model, serial)
			}
		}
		one[0] = random.Uint64N(serials)
		if got := c.get(1, one, one)[0]; !bytes.Equal(got, model[one[0]].rows) {
			t.Fatalf("step %d: write %d has %d bytes, not %d", step, one[0], len(got), len(model[one[0]].rows))
		}
	}
	for range ticks + 1 {
		c.age(ticks)
	}
	if c.bytes != 0 || len(c.tables) != 0 {
		t.Errorf("%d bytes are left", c.bytes)
	}
}

func TestAPatientFetchWaitsForACopyThatIsOnItsWay(t *testing.T) {
	for _, node := range []string{"0", "1"} {
		synctest.Test(t, func(t *testing.T) {
			c, origin, id := withReader(1 << 20)
			send := origin.config.Send
			origin.config.Send = func(to string, m *pb.CacheMessage) {
				if m = proto.CloneOf(m); m.GetCopies() == nil {
					send(to, m)
				} else {
					time.AfterFunc(15*time.Millisecond, func() { _ = c.nodes[to].Receive("0", m) })
				}
			}
			writes, data := c.write(100, id), make([][]byte, 1)
			if c.nodes[node].count(t, id, writes...) != 0 {
				t.Error("an ordinary fetch waited for it")
			}
			if c.nodes[node].Fetch(Patiently(t.Context()), id, []*table.Write{&writes[0]}, data); data[0] == nil {
				t.Errorf("node %s did not get it", node)
			}
		})
	}
}

func TestCopiesOutlastTheirCheckpointForAMoment(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(1, 0)
		node, writes := c.nodes["0"], c.write(100, 1, 1)
		node.ReleaseSoon(1, []table.Record{{Writes: writes}})
		if time.Sleep(releaseAfter / 2); node.count(t, 1, writes...) != 2 {
			t.Error("they have gone at once")
		}
		if time.Sleep(releaseAfter); node.Bytes() != 0 {
			t.Errorf("%d bytes are left", node.Bytes())
		}
	})
}

func TestAHotTablesCopiesOutlastTheirCheckpointLongerIfThereIsRoom(t *testing.T) {
	for room, want := range map[int64]int{1 << 20: 2, 2000: 0} {
		synctest.Test(t, func(t *testing.T) {
			c := newCluster(1, room)
			node, writes := c.nodes["0"], c.write(100, 1, 1)
			node.heat.hear(0, &pb.CacheMessage_Hot{Tables: []uint64{1}})
			node.ReleaseSoon(1, []table.Record{{Writes: writes}})
			if time.Sleep(hotReleaseAfter - time.Millisecond); node.count(t, 1, writes...) != want {
				t.Errorf("with %d bytes of room, %d copies are left", room, node.count(t, 1, writes...))
			}
			if time.Sleep(2 * time.Millisecond); node.Bytes() != 0 {
				t.Errorf("%d bytes are left", node.Bytes())
			}
		})
	}
}
