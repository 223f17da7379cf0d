package scan_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/format/pb"
	"github.com/turntable-db/turntable/internal/read/peercache"
	"github.com/turntable-db/turntable/internal/read/scan"
	"github.com/turntable-db/turntable/internal/table"
)

type answer = pb.CacheMessage_Answer

// A read waits for the owner for patience, and for patienceForFew if it wants under eight writes.
const patience, patienceForFew = time.Second, 50 * time.Millisecond

type peers struct{ reader, owner *peercache.Cache }

// newPeers joins two caches by a link on which harm, if set, may change or lose each answer.
func newPeers(harm func(*answer) (deliver bool)) *peers {
	p, view := new(peers), &member.View{Members: []member.Member{{Incarnation: 1}}}
	cache := func(self table.Incarnation, to **peercache.Cache) *peercache.Cache {
		return peercache.New(peercache.Config{
			Standing: func() (*member.View, table.Incarnation, bool) { return view, self, true },
			Send: func(_ string, sent *pb.CacheMessage) {
				if m := proto.CloneOf(sent); harm == nil || m.GetAnswer() == nil || harm(m.GetAnswer()) {
					_ = (*to).Receive("peer", m)
				}
			},
		})
	}
	p.owner, p.reader = cache(1, &p.reader), cache(2, &p.owner)
	return p
}

func (w *world) copyOf(t *testing.T, write table.Write) table.Copy {
	data, err := w.Store.Get(t.Context(), write.File.Object, write.File.Offset, write.File.Length)
	must(t, err)
	return table.Copy{Table: scansID, Attempt: write.Attempt, Rows: data}
}

func (w *world) share(t *testing.T, from *peercache.Cache, records []table.Record) {
	for _, r := range records {
		from.Share([]table.Copy{w.copyOf(t, r.Writes[0])})
	}
}

// withOwner's world has a tail of so many writes, and another node has copies of all but the first.
func withOwner(t *testing.T, writes int, harm func(*answer) bool, test func(*testing.T, *world)) {
	synctest.Test(t, func(t *testing.T) {
		p := newPeers(harm)
		w := newWorld(scans, scan.Config{Peers: p.reader})
		w.fill(t, writes, 2)
		w.share(t, p.reader, w.snap.Tail[1:])
		test(t, w)
	})
}

func TestAReadUsesTheOwnersCopiesButBelievesOnlyTheCatalog(t *testing.T) {
	const writes = 50
	for name, c := range map[string]struct {
		harm func(*answer) bool
		gets int64
	}{
		"all is well": {nil, 1},
		"no answer":   {func(*answer) bool { return false }, writes},
		"damaged":     {func(m *answer) bool { m.Rows[7][40] ^= 1; return true }, 2},
		"swapped":     {func(m *answer) bool { m.Rows[7], m.Rows[8] = m.Rows[8], m.Rows[7]; return true }, 3},
		"too few":     {func(m *answer) bool { m.Rows = m.Rows[:writes-5]; return true }, 6},
		"too many":    {func(m *answer) bool { m.Rows = append(m.Rows, m.Rows[:5]...); return true }, 1},
	} {
		t.Run(name, func(t *testing.T) {
			withOwner(t, writes, c.harm, func(t *testing.T, w *world) {
				began := time.Now()
				w.expect(t, allRows, lines(0, 2*writes))
				limit := patienceForFew
				if isSilent := c.gets == writes; isSilent {
					limit = patience
				}
				if took := time.Since(began); w.gets.Load() != c.gets || took > limit {
					t.Errorf("%d requests to the store in %v, not %d", w.gets.Load(), took, c.gets)
				}
			})
		})
	}
}

func TestAnOwnerServesOnlySoMuch(t *testing.T) {
	withOwner(t, 2, nil, func(t *testing.T, w *world) {
		const reads = 2000
		for range reads {
			w.expect(t, allRows, lines(0, 4))
		}
		if served := 2*reads - w.gets.Load(); served < 800 || served > 1200 {
			t.Errorf("%d of %d reads at one instant were served a copy", served, reads)
		}
	})
}

func TestAReadOfFewWritesSoonLeavesASilentOwner(t *testing.T) {
	const writes = 7
	withOwner(t, writes, func(*answer) bool { return false }, func(t *testing.T, w *world) {
		began := time.Now()
		if w.expect(t, allRows, lines(0, 2*writes)); time.Since(began) != patienceForFew {
			t.Errorf("it took %v", time.Since(began))
		}
	})
}

func TestASilentOwnerIsLeftAloneForAWhile(t *testing.T) {
	const writes = 2000
	withOwner(t, writes, func(*answer) bool { return false }, func(t *testing.T, w *world) {
		for _, want := range []time.Duration{patience, 0, patience} {
			began := time.Now()
			if w.expect(t, allRows, lines(0, 2*writes)); time.Since(began) != want {
				t.Errorf("a read took %v, not %v", time.Since(began), want)
			}
			time.Sleep(600 * time.Millisecond)
		}
	})
}

func TestACompactionUsesACopyUntilItIsReleasedAndOnlyIfItIsRight(t *testing.T) {
	owner := newPeers(nil).owner
	w := newWorld(scans, scan.Config{Peers: owner})
	w.fill(t, 3, 2)
	damaged := w.copyOf(t, w.snap.Tail[0].Writes[0])
	damaged.Rows[40] ^= 1
	owner.Share([]table.Copy{damaged})
	w.share(t, owner, w.snap.Tail[1:])
	for _, want := range []int64{1, 3} {
		w.gets.Store(0)
		if f, err := w.Compact(t.Context(), scansID, w.snap.Root, w.newKey, nil, w.snap.Tail); err != nil || f.Rows != 6 || w.gets.Load() != want {
			t.Errorf("compacted %d rows with %d requests, not 6 with %d: %v", f.Rows, w.gets.Load(), want, err)
		}
		owner.Release(scansID, w.snap.Tail)
	}
}

func TestAReadThatACheckpointHasOvertakenGoesOnInItsFile(t *testing.T) {
	const writes = 2000
	for name, c := range map[string]struct {
		meanwhile func(*testing.T, *world)
		mostGets  int64
	}{
		"a checkpoint": {func(t *testing.T, w *world) { w.checkpoint(t, 0, writes) }, 20},
		"a short one":  {func(t *testing.T, w *world) { w.checkpoint(t, 0, writes-100) }, 120},
		"none":         {func(*testing.T, *world) {}, writes},
		"one that the read can't use": {func(t *testing.T, w *world) {
			w.checkpoint(t, 0, writes)
			w.snap.Root.Generation++
		}, writes},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				p := newPeers(nil)
				w := newWorld(scans, scan.Config{Peers: p.reader})
				w.fill(t, writes, 2)
				packs := map[string][]byte{}
				for _, r := range w.snap.Tail {
					packs[r.Writes[0].File.Object], _ = w.Store.Get(t.Context(), r.Writes[0].File.Object, 0, r.Writes[0].File.Offset+r.Writes[0].File.Length)
				}
				w.share(t, p.reader, w.snap.Tail[:700]) // The owner has dropped the others.
				r, err := w.Open(t.Context(), "scans", allRows)
				must(t, err)
				c.meanwhile(t, w)
				for key, body := range packs { // They outlive their checkpoint.
					must(t, w.Store.Put(t.Context(), key, body))
				}
				w.gets.Store(0)
				if got, err := drain(t.Context(), r, func() {}); err != nil || got != lines(0, 2*writes) || w.gets.Load() > c.mostGets {
					t.Errorf("it read %d bytes with %d requests: %v", len(got), w.gets.Load(), err)
				}
			})
		})
	}
}

// slowPeers takes longer to find nothing than a read goes on with packs.
type slowPeers struct{ scan.PeerCache }

func (p slowPeers) Fetch(ctx context.Context, id table.ID, writes []*table.Write, data [][]byte) {
	time.Sleep(2 * time.Second)
	p.PeerCache.Fetch(ctx, id, writes, data)
}

func TestAReadComesToThePacksHoweverSlowlyTheOwnerLacksItsWrites(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(scans, scan.Config{Peers: slowPeers{newPeers(nil).reader}})
		total := w.fill(t, 2000, 2)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		r, err := w.Open(ctx, "scans", allRows)
		must(t, err)
		if got, err := drain(ctx, r, func() {}); err != nil || got != lines(0, total) {
			t.Errorf("it read %d bytes: %v", len(got), err)
		}
		time.Sleep(time.Minute) // Fetches that it has given up end meanwhile.
	})
}
