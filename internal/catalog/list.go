package catalog

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/turntable-db/turntable/internal/table"
)

// tablesAtOnce is how many tables Describe reads before it yields them. They take one round of calls.
const tablesAtOnce = catchUpCalls * (tailsInCall / 2)

// Named is a table that is not dropped.
type Named struct {
	Name string // canonical
	ID   table.ID
}

// NamesAfter returns the first tables whose names sort after a text, in order, from one atomic read. A limit of 0 means all.
func (c *Client) NamesAfter(ctx context.Context, after string, limit int) ([]Named, error) {
	names := getRange(namePrefix+after+"\x00", endOf(namePrefix))
	names.GetRequestRange().Limit = int64(limit)
	resp, err := c.do(ctx, names, getAll(releasedPrefix))
	if errors.Is(err, errBrokenSeal) {
		return c.namesOfRoots(ctx, after, limit)
	} else if err == nil {
		err = c.show(ctx, resp, 0, 1)
	}
	if err != nil {
		return nil, err
	}
	return namedIn(resp, 0), nil
}

// namesOfRoots is NamesAfter while a name is damaged. It reads every table, and not atomically.
func (c *Client) namesOfRoots(ctx context.Context, after string, limit int) (names []Named, _ error) {
	all, err := c.AllTables(ctx)
	if err != nil {
		return nil, err
	}
	for i := range all {
		hasRoom := limit == 0 || len(names) < limit
		if t := &all[i]; hasRoom && isLive(&t.Root) && t.Root.Name > after {
			names = append(names, Named{t.Root.Name, t.ID})
		}
	}
	return names, nil
}

func namedIn(resp *pb.TxnResponse, i int) []Named {
	all := make([]Named, len(found(resp, i)))
	for j, kv := range found(resp, i) {
		all[j] = Named{string(kv.Key[len(namePrefix):]), table.ID(numberAtEnd(kv.Value))}
	}
	return all
}

// Names returns the canonical name of every table, in order.
func (c *Client) Names(ctx context.Context) ([]string, error) {
	all, err := c.NamesAfter(ctx, "", 0)
	if err != nil {
		return nil, err
	}
	names := make([]string, len(all))
	for i, t := range all {
		names[i] = t.Name
	}
	return names, nil
}

// Describe yields these tables without their tails, some at a time, so that no caller need hold all their columns.
// It leaves out those that have been dropped since they were named. One that has been renamed has its new name.
func (c *Client) Describe(ctx context.Context, tables []Named) iter.Seq2[[]table.Snapshot, error] {
	return func(yield func([]table.Snapshot, error) bool) {
		for some := range slices.Chunk(tables, tablesAtOnce) {
			ids := make([]table.ID, len(some))
			for i, t := range some {
				ids[i] = t.ID
			}
			if !yield(c.listOnly(ctx, func(context.Context) ([]table.ID, error) { return ids, nil }, isLive)) {
				return
			}
		}
	}
}

func isLive(r *table.Root) bool { return r.Dropped == 0 }

// Tables returns every table that is not dropped, without tails, in order of name.
func (c *Client) Tables(ctx context.Context) ([]table.Snapshot, error) {
	return c.listOnly(ctx, c.TableIDs, isLive)
}

// DroppedTables is Tables for those that can still be brought back. Several may have had one name.
func (c *Client) DroppedTables(ctx context.Context) ([]table.Snapshot, error) {
	return c.listOnly(ctx, c.namelessIDs, func(r *table.Root) bool { return !isLive(r) })
}

// AllTables is Tables and DroppedTables together, without their columns.
func (c *Client) AllTables(ctx context.Context) ([]table.Snapshot, error) {
	return c.list(ctx, c.TableIDs, noColumns)
}

// namelessIDs returns the dropped tables, without reading any root.
func (c *Client) namelessIDs(ctx context.Context) ([]table.ID, error) {
	roots := getAll(rootPrefix)
	roots.GetRequestRange().KeysOnly = true
	resp, err := c.do(ctx, getAll(namePrefix), roots)
	if err == nil {
		err = c.show(ctx, resp, 0) // A table may be left out because it has just been brought back.
	}
	if err != nil {
		return nil, err
	}
	named := map[table.ID]bool{}
	for _, t := range namedIn(resp, 0) {
		named[t.ID] = true
	}
	var ids []table.ID
	for _, kv := range found(resp, 1) {
		if id := tableOfRoot(kv); !named[id] {
			ids = append(ids, id)
		}
	}
	return slices.Compact(ids), nil
}

// findIDs says which tables to list.
type findIDs func(context.Context) ([]table.ID, error)

func (c *Client) listOnly(ctx context.Context, find findIDs, wanted func(*table.Root) bool) ([]table.Snapshot, error) {
	all, err := c.list(ctx, find, wanted)
	return slices.DeleteFunc(all, func(s table.Snapshot) bool { return !wanted(&s.Root) }), err
}

func (c *Client) list(ctx context.Context, find findIDs, withColumns func(*table.Root) bool) ([]table.Snapshot, error) {
	ids, err := find(ctx)
	if err != nil {
		return nil, err
	}
	inTurn, release, err := c.awaitTurn(ctx, clientCalls)
	if err != nil {
		return nil, err
	}
	all, err := c.heads(inTurn, ids, catchUpCalls, withColumns)
	release()
	all = slices.DeleteFunc(all, func(s table.Snapshot) bool { return s.Root.Erased })
	slices.SortStableFunc(all, func(a, b table.Snapshot) int { return cmp.Compare(a.Root.Name, b.Root.Name) })
	var revision int64
	for i := range all {
		revision = max(revision, all[i].Changed)
	}
	if err := c.showChange(ctx, revision); err != nil {
		return nil, err
	}
	return all, err
}
