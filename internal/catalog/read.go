package catalog

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"golang.org/x/sync/errgroup"

	"github.com/turntable-db/turntable/internal/catalog/tail"
	"github.com/turntable-db/turntable/internal/table"
)

// NoTail, as Read's after, asks for the head and root alone.
const NoTail = math.MaxUint64

const (
	// pageKeys bounds one request for a tail. etcd applies no swap while it copies a range,
	// so a very long tail is read in pages.
	pageKeys = 2048
	// pagesDecodedAtOnce bounds the cores that one read of a tail takes.
	pagesDecodedAtOnce = 8
	// pageRoots bounds the keys in one request for roots. The root of a wide table takes up to 280 KB.
	pageRoots = 64
	// maxOperations is within etcd's default limit on one transaction.
	maxOperations = 126
	// tailsInCall leaves room for a position, the epoch and one more.
	tailsInCall = maxOperations - positionOperations - 2
)

// Read returns a table with the records above after that are not yet archived.
// The name must be canonical.
func (c *Client) Read(ctx context.Context, name string, after uint64) (table.Snapshot, error) {
	return orOnlyHead(after, func(after uint64) (table.Snapshot, error) { return c.readName(ctx, name, after) })
}

func (c *Client) readName(ctx context.Context, name string, after uint64) (table.Snapshot, error) {
	id, _ := c.ids.Get(name)
	for {
		resp, err := c.retry(ctx, &pb.TxnRequest{
			Compare: isNumber(namePrefix+name, uint64(id)),
			Success: readTable(id, after),
			Failure: []*pb.RequestOp{get(namePrefix + name), get(releasedKey(name))},
		})
		switch {
		case err != nil:
			return table.Snapshot{}, err
		case resp.Succeeded:
			return c.finishRead(ctx, resp, id, after)
		case valueOf(resp, 0) == nil:
			return table.Snapshot{}, cmp.Or(c.show(ctx, resp, 1), fmt.Errorf("%w: %s", table.ErrNotFound, name))
		}
		id = table.ID(numberAtEnd(valueOf(resp, 0)))
		c.ids.Add(name, id, rememberedIDBytes)
	}
}

// ReadID is Read for a table whose id is known.
func (c *Client) ReadID(ctx context.Context, id table.ID, after uint64) (table.Snapshot, error) {
	return orOnlyHead(after, func(after uint64) (table.Snapshot, error) {
		resp, err := c.do(ctx, readTable(id, after)...)
		if err != nil {
			return table.Snapshot{}, err
		}
		return c.finishRead(ctx, resp, id, after)
	})
}

var errNotReached = fmt.Errorf("%w: the table changed while it was being read", table.ErrUnavailable)

// orOnlyHead calls read. If the table has not reached the version after, it reads the head alone.
func orOnlyHead(after uint64, read func(after uint64) (table.Snapshot, error)) (table.Snapshot, error) {
	s, err := read(after)
	if !errors.Is(err, errNotReached) {
		return s, err
	}
	if s, err = read(NoTail); err == nil && s.Head.Version > after {
		return read(after)
	}
	return s, err
}

// readTable asks for the record of version after too, which is the head if the table has not moved.
// Asking for the head by itself would cost more: etcd visits every key of a range, whatever the limit, and trimmed ones too.
func readTable(id table.ID, after uint64) []*pb.RequestOp {
	w := wantAfter(id, after)
	return andPosition(get(epochKey), getRoot(id), getRecords(id, NoTail, w.After, cmp.Or(w.Limit, pageKeys)))
}

func wantAfter(id table.ID, after uint64) tail.Want {
	if after == NoTail {
		return tail.Want{Table: id, Limit: 1}
	}
	return tail.Want{Table: id, After: below(after)}
}

func below(version uint64) uint64 { return max(version, 1) - 1 }

func (c *Client) finishRead(ctx context.Context, resp *pb.TxnResponse, id table.ID, after uint64) (s table.Snapshot, err error) {
	t := tableIn(resp, 1, wantAfter(id, after))
	if after != NoTail {
		if err := c.addPages(ctx, t.tailRead, resp, 2, found(resp, 1)); err != nil {
			return s, err
		}
	}
	if err := c.complete(ctx, c.positionIn(resp), false, t.tailRead); err != nil {
		return s, err
	}
	if after != NoTail && len(t.records) == 0 && below(after) > 0 {
		return s, errNotReached
	}
	if err := c.showTable(ctx, t); err != nil {
		return s, err
	}
	if ctx.Value(forReadersKey{}) != nil {
		t.shared = c.decoded
	}
	return t.snapshot(valueOf(resp, 0), after)
}

// tableRead is a table's root, and some of the records that it has not archived.
type tableRead struct {
	*tailRead
	root        table.Root
	rootErr     error
	rootChanged int64
	shared      *decoded // nil unless its records may be shared
}

// tableIn takes the root from the i-th operation, and the table's own keys from the next.
func tableIn(resp *pb.TxnResponse, i int, want tail.Want) *tableRead {
	t := &tableRead{tailRead: readOf(want, found(resp, i+1)), rootChanged: lastChange(resp, i)}
	if t.root, t.rootErr = decodeRoot(want.Table, found(resp, i)); t.rootErr == nil {
		t.After = max(t.After, t.root.Through)
	}
	return t
}

// snapshot has the records above after. Its tailRead must be complete.
func (t *tableRead) snapshot(epoch []byte, after uint64) (s table.Snapshot, err error) {
	s = table.Snapshot{ID: t.Table, Root: t.root, Epoch: table.Epoch(numberAtEnd(epoch)), Changed: t.changed(t.rootChanged)}
	if err := cmp.Or(t.rootErr, t.lost); err != nil {
		return s, err
	}
	last, records := max(after, s.Root.Through), t.records
	for i := range records {
		if i > 0 && records[i].Version <= last {
			records = records[:i]
			break
		}
	}
	decoded, err := t.shared.records(s.Root.Name, records)
	if err != nil {
		return s, err
	}
	s.Tail = decoded[:0]
	for i, r := range decoded {
		if i == 0 {
			s.Head = r.Head()
		}
		if r.Version > last && r.Version == s.Head.Version-uint64(i) {
			s.Tail = append(s.Tail, r)
		}
	}
	if len(s.Tail) == 0 {
		s.Tail = nil
	}
	slices.Reverse(s.Tail)
	switch oldest := s.Head.Version + 1 - uint64(len(s.Tail)); {
	case s.Root.Manifest != "" && s.Head.Version <= s.Root.Through:
		return s, damaged("table "+s.Root.Name, errors.New("its newest version is missing"))
	case oldest-1 > last:
		return s, damaged("table "+s.Root.Name, fmt.Errorf("version %d is missing", oldest-1))
	}
	return s, nil
}

// records decodes the pages of a long tail side by side. Writes wait for a new holder
// to do this.
func (d *decoded) records(tableName string, records []Landing) ([]table.Record, error) {
	decoded := make([]table.Record, len(records))
	decode := func(from, to int) (err error) {
		for i := from; i < to; i++ {
			if decoded[i], err = d.record(records[i].Record); err != nil {
				return damaged(fmt.Sprintf("version %d of table %s", records[i].Version, tableName), err)
			}
		}
		return nil
	}
	const pageBytes = 1 << 20 // A hot table's records are few and long.
	var pages errgroup.Group
	pages.SetLimit(pagesDecodedAtOnce)
	first, size := 0, 0
	for i := range records {
		if from := first; i-from == pageKeys || size >= pageBytes {
			pages.Go(func() error { return decode(from, i) })
			first, size = i, 0
		}
		size += len(records[i].Record)
	}
	err := decode(first, len(records))
	return decoded, cmp.Or(pages.Wait(), err)
}

func (c *Client) roots(ctx context.Context, which *pb.RequestOp) ([]table.Snapshot, error) {
	resp, err := c.do(ctx, get(epochKey), which)
	if err != nil {
		return nil, err
	}
	var all []table.Snapshot
	for kvs := found(resp, 1); len(kvs) > 0; {
		s := table.Snapshot{ID: tableOfRoot(kvs[0]), Epoch: table.Epoch(numberAtEnd(valueOf(resp, 0)))}
		keys := slices.IndexFunc(kvs, func(kv *mvccpb.KeyValue) bool { return tableOfRoot(kv) != s.ID })
		if keys < 0 {
			if resp.Responses[1].GetResponseRange().GetMore() {
				break // The page may end between this root's keys, so the next one has it.
			}
			keys = len(kvs)
		}
		if s.Root, err = decodeRoot(s.ID, kvs[:keys]); err != nil {
			return nil, err
		}
		all, kvs = append(all, s), kvs[keys:]
	}
	return all, nil
}

// RootsAfter returns a page of the tables whose ids are above after, each with its id and its
// root alone, in order of id. An empty page is the last.
func (c *Client) RootsAfter(ctx context.Context, after table.ID) ([]table.Snapshot, error) {
	// etcd counts every key of a range, whatever the limit, and applies no swap meanwhile. Ids have few
	// gaps, so the open range is needed only at the end, and reading all pages takes linear time.
	for _, end := range []string{rootKey(after + 1 + pageRoots), endOf(rootPrefix)} {
		some := getRange(rootKey(after+1), end)
		some.GetRequestRange().Limit = pageRoots
		if page, err := c.roots(ctx, some); err != nil || len(page) > 0 {
			return page, err
		}
	}
	return nil, nil
}

// Heads returns these tables without their tails or their columns, leaving out any that does
// not exist. Each is read atomically, but not all at the same moment.
//
// Like the lists below, it returns the others together with an *UnreadableTables if the catalog's copy of some is damaged.
func (c *Client) Heads(ctx context.Context, ids []table.ID) ([]table.Snapshot, error) {
	return c.heads(ctx, ids, 1, noColumns)
}

// UnreadableTables is the error of a list that lacks some tables. Whoever deletes by such a list must spare what they may need.
type UnreadableTables struct {
	IDs   []table.ID
	first error
}

func (e *UnreadableTables) Error() string { return cmp.Or(e.first, ErrUnreadable).Error() }
func (e *UnreadableTables) Unwrap() error { return e.first }

func noColumns(*table.Root) bool { return false }

// heads makes so many calls at once. It lets go of unwanted columns as it reads, because all tables' columns may not fit into memory.
func (c *Client) heads(ctx context.Context, ids []table.ID, atOnce int, withColumns func(*table.Root) bool) ([]table.Snapshot, error) {
	all, failures := make([]table.Snapshot, len(ids)), make([]error, len(ids))
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(atOnce)
	for first := 0; first < len(ids); first += tailsInCall / 2 {
		chunk := ids[first:min(first+tailsInCall/2, len(ids))]
		calls.Go(func() error {
			if err := ctx.Err(); err != nil {
				return fmt.Errorf("%w: the catalog did not answer: %w", table.ErrUnavailable, err)
			}
			operations := []*pb.RequestOp{get(epochKey)}
			for _, id := range chunk {
				operations = append(operations, getRoot(id), getRecords(id, NoTail, 0, 1))
			}
			resp, err := c.do(ctx, andPosition(operations...)...)
			if err != nil {
				return err
			}
			tables, reads := make([]*tableRead, len(chunk)), make([]*tailRead, len(chunk))
			for i, id := range chunk {
				t := tableIn(resp, 1+2*i, wantAfter(id, NoTail))
				if tables[i], reads[i] = t, t.tailRead; !withColumns(&t.root) {
					t.root.ShedColumns()
				}
			}
			if err := c.complete(ctx, c.positionIn(resp), false, reads...); err != nil {
				return err
			}
			for i, t := range tables {
				s, err := t.snapshot(valueOf(resp, 0), NoTail)
				all[first+i], failures[first+i] = s, err
			}
			return nil
		})
	}
	if err := calls.Wait(); err != nil {
		return nil, err
	}
	var unreadable UnreadableTables
	readable := all[:0]
	for i, err := range failures {
		if err == nil {
			readable = append(readable, all[i])
		} else if !errors.Is(err, table.ErrNotFound) {
			unreadable.IDs, unreadable.first = append(unreadable.IDs, ids[i]), cmp.Or(unreadable.first, err)
		}
	}
	if unreadable.IDs != nil {
		return readable, &unreadable
	}
	return readable, nil
}
