package catalog_test

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/local/etcd/etcdtest"
	"github.com/turntable-db/turntable/internal/table"
)

func TestMovedFindsExactlyTheTablesThatMovedWithoutAskingForEach(t *testing.T) {
	var sent atomic.Int64
	etcd := etcdtest.Start(t)
	client, err := catalog.Open(catalog.Config{Endpoints: etcd.Endpoints, TLS: etcd.TLS, OnSent: func(n int) { sent.Add(int64(n)) }})
	must(t, err)
	t.Cleanup(client.Close)
	c, random := newChanger(t, client, 300, schema), rand.New(rand.NewPCG(1, 2))
	seen := make([]uint64, len(c.tables))
	for round := range 30 {
		// A table that has been written, archived and trimmed has as many records as before.
		for range 5 {
			s := &c.tables[random.IntN(30)*10]
			c.land(s, anAppend)
			if random.IntN(2) == 0 {
				c.land(s, checkpointOf(s))
				must(t, c.Trim(t.Context(), s.ID, s.Root.Through))
			}
		}
		for round == 10 && c.tables[1].Head.Version < 450 { // too many for a pass that serves few tables
			c.land(&c.tables[1], anAppend)
		}
		var asked []table.TailAfter
		var want []table.ID
		for i := 0; i < len(c.tables); i += []int{1, 10, 50}[round%3] {
			s := &c.tables[i]
			if asked = append(asked, table.TailAfter{Table: s.ID, Version: seen[i]}); s.Head.Version > seen[i] {
				want, seen[i] = append(want, s.ID), s.Head.Version
			}
		}
		sent.Store(0)
		moved, epoch, err := c.Moved(t.Context(), asked)
		if slices.Sort(moved); err != nil || epoch != 1 || !slices.Equal(moved, want) {
			t.Fatalf("round %d: %v moved in epoch %d, not %v: %v", round, moved, epoch, want, err)
		}
		if round == 9 && sent.Load() > 10*int64(len(asked)) {
			t.Errorf("asking for %d tables took %d bytes", len(asked), sent.Load())
		}
	}
}
