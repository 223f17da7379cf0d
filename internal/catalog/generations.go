package catalog

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/turntable-db/turntable/internal/sys/limit"
	"github.com/turntable-db/turntable/internal/sys/lru"
	"github.com/turntable-db/turntable/internal/table"
)

// A client asks for its table's generation before each write that has a name of its caller's. A Read for each would cost
// the catalog several times what the write does. So the questions for all tables share one call, which reads no record.

type generations struct {
	kept  *lru.Cache[string, keptGeneration] // by name
	calls limit.Fresh[struct{}, map[table.ID]int64]

	mu    sync.Mutex
	asked map[table.ID]int64 // the tables of the next call
}

// keptGeneration holds for as long as the table's root has no higher revision than changed. A rename and a drop change the root.
type keptGeneration struct {
	id      table.ID
	number  uint64
	changed int64
}

// Generation returns the table that has a canonical name, and that table's generation, as of some time after the call began.
func (c *Client) Generation(ctx context.Context, name string) (table.ID, uint64, error) {
	g := &c.generations
	if kept, ok := g.kept.Get(name); ok {
		g.mu.Lock()
		g.asked[kept.id] = 0
		g.mu.Unlock()
		changed, err := g.calls.Get(ctx, struct{}{}, c.rootRevisions)
		if err != nil && ctx.Err() != nil {
			return 0, 0, fmt.Errorf("%w: the catalog did not answer: %w", table.ErrUnavailable, err)
		} else if err != nil {
			return 0, 0, err
		}
		// It is missing if the table has gone, or if an earlier call took the question.
		if revision := changed[kept.id]; revision != 0 && revision <= kept.changed {
			return kept.id, kept.number, nil
		}
	}
	s, err := c.Read(ctx, name, NoTail)
	if err != nil {
		return 0, 0, err
	}
	g.kept.Add(name, keptGeneration{s.ID, s.Root.Generation, s.Changed}, rememberedIDBytes)
	return s.ID, s.Root.Generation, nil
}

// rootRevisions returns when the root of each table that has been asked for was last changed.
func (c *Client) rootRevisions() (map[table.ID]int64, error) {
	g := &c.generations
	g.mu.Lock()
	revisions := g.asked
	g.asked = map[table.ID]int64{}
	g.mu.Unlock()
	for ids := range slices.Chunk(slices.Collect(maps.Keys(revisions)), maxOperations) {
		roots := make([]*pb.RequestOp, len(ids))
		for i, id := range ids {
			roots[i] = keysOnly(getRoot(id))
		}
		resp, err := c.do(chargedTo(anyTable), roots...)
		if err != nil {
			return nil, err
		}
		for i, id := range ids {
			revisions[id] = lastChange(resp, i)
		}
	}
	return revisions, nil
}
