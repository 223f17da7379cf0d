package catalog

import (
	"context"
	"maps"
	"slices"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/turntable-db/turntable/internal/catalog/tail"
	"github.com/turntable-db/turntable/internal/table"
)

// etcd takes about as long to answer a question about one table as to pass over keysPerQuestion keys of its index. An idle table has one record at most.
// So where a block of neighbouring tables has few records, one question asks which of all those are new.
const (
	blockTables     = 128
	keysPerQuestion = 32
	// blocksPerCall keeps a call to a few milliseconds.
	blocksPerCall = 32
	// A pass is worth it only for so many of a block's tables.
	leastAsked = 8
	// etcd applies no swap while it counts a block's records. So one that had too many is left alone for so many calls of Moved.
	denseRests = 16
)

// block is what the passes over some tables' records have found.
type block struct {
	first table.ID
	// revision is that of the newest key. A node starts afresh if the catalog's revision falls below one that it has seen,
	// so any other key that is ever written here has a higher one.
	revision int64
	heads    [blockTables]uint64
	rests    int
}

// blocks take eight bytes for each table.
type blocks struct {
	mu      sync.Mutex // guards each block too
	byFirst map[table.ID]*block
}

// Moved returns those of the tables that have a version above the given one, and the epoch at its last look, or 0 if it was given none.
// etcd answers from its index, and reads no record. A table that has been erased and forgotten may count as not moved.
func (c *Client) Moved(ctx context.Context, tables []table.TailAfter) (moved []table.ID, epoch table.Epoch, _ error) {
	hasMoved := map[table.TailAfter]bool{}
	// Each call also looks into the unfolded swaps. A table's own keys may all have been trimmed since an earlier one.
	ask := func(n, perCall int, question func(i int) (*pb.RequestOp, []table.TailAfter), answer func(i int, r *pb.RangeResponse)) error {
		for first := 0; first < n; first += perCall {
			operations := []*pb.RequestOp{get(epochKey)}
			var reads []*tailRead
			for i := first; i < min(first+perCall, n); i++ {
				operation, about := question(i)
				operations = append(operations, operation)
				for _, t := range about {
					reads = append(reads, &tailRead{Want: tail.Want{Table: t.Table, After: t.Version, Limit: 1}})
				}
			}
			resp, err := c.do(ctx, andPosition(slices.Clip(operations)...)...)
			if err == nil {
				err = c.complete(ctx, c.positionIn(resp), false, reads...)
			}
			if err != nil {
				return err
			}
			for _, r := range reads {
				if len(r.records) > 0 || r.lost != nil {
					hasMoved[table.TailAfter{Table: r.Table, Version: r.After}] = true
				}
			}
			epoch = table.Epoch(numberAtEnd(valueOf(resp, 0)))
			for i, r := range resp.Responses[1:len(operations)] {
				answer(first+i, r.GetResponseRange())
			}
		}
		return nil
	}

	asked, others := c.blocks.sort(tables)
	all := slices.Collect(maps.Keys(asked))
	var sparse []*block
	count := func(i int) (*pb.RequestOp, []table.TailAfter) { return counting(all[i].getRecords()), asked[all[i]] }
	err := ask(len(all), blocksPerCall, count, func(i int, r *pb.RangeResponse) {
		if b := all[i]; r.Count > int64(keysPerQuestion*len(asked[b])) {
			others = append(others, asked[b]...)
			c.blocks.rest(b)
		} else if r.Count > 0 {
			sparse = append(sparse, b)
		}
	})
	if err != nil {
		return nil, 0, err
	}
	fresh := func(i int) (*pb.RequestOp, []table.TailAfter) { return c.blocks.getNew(sparse[i]), asked[sparse[i]] }
	err = ask(len(sparse), blocksPerCall, fresh, func(i int, r *pb.RangeResponse) {
		c.blocks.update(sparse[i], r, asked[sparse[i]], hasMoved)
	})
	if err != nil {
		return nil, 0, err
	}
	above := func(i int) (*pb.RequestOp, []table.TailAfter) {
		return counting(getRecords(others[i].Table, NoTail, others[i].Version, 0)), others[i : i+1]
	}
	err = ask(len(others), tailsInCall, above, func(i int, r *pb.RangeResponse) {
		if r.Count > 0 {
			hasMoved[others[i]] = true
		}
	})
	for _, t := range tables {
		if hasMoved[t] {
			moved = append(moved, t.Table)
		}
	}
	return moved, epoch, err
}

func counting(keys *pb.RequestOp) *pb.RequestOp {
	keys.GetRequestRange().CountOnly = true
	return keys
}

func (b *block) getRecords() *pb.RequestOp {
	return getRange(versionKey(b.first, NoTail), versionKey(b.first+blockTables, NoTail))
}

// sort returns some tables by their blocks, except for those whose blocks are not worth a pass.
func (s *blocks) sort(tables []table.TailAfter) (sorted map[*block][]table.TailAfter, others []table.TailAfter) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.byFirst == nil {
		s.byFirst = map[table.ID]*block{}
	}
	sorted = map[*block][]table.TailAfter{}
	for _, t := range tables {
		first := t.Table - t.Table%blockTables
		b := s.byFirst[first]
		if b == nil {
			b = &block{first: first}
			s.byFirst[first] = b
		}
		sorted[b] = append(sorted[b], t)
	}
	for b, some := range sorted {
		if len(some) < leastAsked || b.rests > 0 {
			others, b.rests = append(others, some...), max(b.rests-1, 0)
			delete(sorted, b)
		}
	}
	return sorted, others
}

func (s *blocks) rest(b *block) {
	s.mu.Lock()
	defer s.mu.Unlock()
	b.rests = denseRests
}

// getNew asks for the keys of the records that no pass has found yet.
func (s *blocks) getNew(b *block) *pb.RequestOp {
	s.mu.Lock()
	defer s.mu.Unlock()
	records := b.getRecords()
	records.GetRequestRange().KeysOnly, records.GetRequestRange().MinModRevision = true, b.revision+1
	return records
}

// update takes the answer to that, and notes which of some of the block's tables have moved.
func (s *blocks) update(b *block, r *pb.RangeResponse, tables []table.TailAfter, moved map[table.TailAfter]bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, kv := range r.Kvs {
		_, newest := versionsOf(kv)
		head := &b.heads[tableOfRecords(kv)%blockTables]
		*head, b.revision = max(*head, newest), max(b.revision, kv.ModRevision)
	}
	for _, t := range tables {
		if b.heads[t.Table%blockTables] > t.Version {
			moved[t] = true
		}
	}
}
