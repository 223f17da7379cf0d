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
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/sync/errgroup"

	"github.com/turntable-db/turntable/internal/table"
)

// NoTail, as Read's after, asks for the head and root alone.
const NoTail = math.MaxUint64

const (
	// pageRecords bounds one request for a tail. etcd applies no swap while it copies a range,
	// so a very long tail is read in pages.
	pageRecords = 2048
	// pagesDecodedAtOnce bounds the cores that one read of a tail takes.
	pagesDecodedAtOnce = 8
	// pageRoots bounds the keys in one request for roots. The root of a wide table takes up to 280 KB.
	pageRoots = 64
	// maxOperations is within etcd's default limit on one transaction.
	maxOperations = 126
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
	records := getRecords(id, NoTail, 0, 1)
	if after != NoTail {
		records = getRecords(id, NoTail, below(after), pageRecords)
	}
	return []*pb.RequestOp{get(epochKey), getRoot(id), records}
}

func below(version uint64) uint64 { return max(version, 1) - 1 }

func (c *Client) finishRead(ctx context.Context, resp *pb.TxnResponse, id table.ID, after uint64) (s table.Snapshot, err error) {
	records := found(resp, 2)
	if after != NoTail {
		if len(records) == 0 && below(after) > 0 {
			return s, errNotReached
		}
		if records, err = c.allPages(ctx, resp, 2, found(resp, 1), id, below(after)); err != nil {
			return s, err
		}
	}
	if err := c.showTable(ctx, resp, 1); err != nil {
		return s, err
	}
	s, err = decodeSnapshot(id, valueOf(resp, 0), found(resp, 1), records, after)
	s.Changed = anchorOf(resp, 1)
	return s, err
}

// getRecords reads up to limit records, newest first, from version newest down to the one above after.
func getRecords(id table.ID, newest, after uint64, limit int64) *pb.RequestOp {
	operation := getRange(versionKey(id, newest), versionKey(id, after))
	operation.GetRequestRange().Limit = limit
	return operation
}

var errOvertaken = fmt.Errorf("%w: the table changed while its long tail was being read", table.ErrUnavailable)

// allPages returns the records that the i-th operation of a transaction read, and the rest of them. That transaction also read root.
//
// On a slow catalog, etcd compacts the first page's revision away before the last is read. The newest revision will
// do then, if the root is still the same: a record never changes, and is trimmed only once the root has passed it.
func (c *Client) allPages(ctx context.Context, resp *pb.TxnResponse, i int, root []*mvccpb.KeyValue, id table.ID, after uint64) ([]*mvccpb.KeyValue, error) {
	page, revision := resp.Responses[i].GetResponseRange(), resp.Header.Revision
	records := page.GetKvs()
	for page.GetMore() {
		next, rootNow := getRecords(id, versionOf(records[len(records)-1])-1, after, pageRecords), getRoot(id)
		next.GetRequestRange().Revision = revision
		rootNow.GetRequestRange().Revision, rootNow.GetRequestRange().KeysOnly = revision, true
		resp, err := c.txn(ctx, callTimeout, &pb.TxnRequest{Success: []*pb.RequestOp{next, rootNow}})
		switch {
		case revision != 0 && errors.Is(err, rpctypes.ErrGRPCCompacted):
			revision = 0
			continue
		case err != nil:
			return nil, err
		case !slices.EqualFunc(root, found(resp, 1), func(a, b *mvccpb.KeyValue) bool { return a.ModRevision == b.ModRevision }):
			return nil, errOvertaken
		}
		page = resp.Responses[0].GetResponseRange()
		records = append(records, page.GetKvs()...)
	}
	return records, nil
}

func versionOf(record *mvccpb.KeyValue) uint64 { return ^numberAtEnd(record.Key) }

// decodeSnapshot takes records newest first. The first must be the head's.
func decodeSnapshot(id table.ID, epoch []byte, root, records []*mvccpb.KeyValue, after uint64) (s table.Snapshot, err error) {
	s = table.Snapshot{ID: id, Epoch: table.Epoch(numberAtEnd(epoch))}
	if s.Root, err = decodeRoot(id, root); err != nil {
		return s, err
	}
	last := max(after, s.Root.Through)
	for i, kv := range records {
		if i > 0 && versionOf(kv) <= last {
			records = records[:i] // The others are archived, and not trimmed yet.
			break
		}
	}
	decoded, err := decodeRecords(s.Root.Name, records)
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

// decodeRecords decodes the pages of a long tail side by side. Writes wait for a new holder
// to do this.
func decodeRecords(tableName string, records []*mvccpb.KeyValue) ([]table.Record, error) {
	decoded := make([]table.Record, len(records))
	decode := func(from, to int) (err error) {
		for i := from; i < to; i++ {
			if decoded[i], err = table.Unmarshal(records[i].Value, table.RecordFromProto); err != nil {
				return damaged(fmt.Sprintf("version %d of table %s", versionOf(records[i]), tableName), err)
			}
		}
		return nil
	}
	const pageBytes = 1 << 20 // A hot table's records are few and long.
	var pages errgroup.Group
	pages.SetLimit(pagesDecodedAtOnce)
	first, size := 0, 0
	for i, kv := range records {
		if from := first; i-from == pageRecords || size >= pageBytes {
			pages.Go(func() error { return decode(from, i) })
			first, size = i, 0
		}
		size += len(kv.Value)
	}
	err := decode(first, len(records))
	return decoded, cmp.Or(pages.Wait(), err)
}

// Roots returns every table with its id, its root and the epoch alone, in order of id, from
// one atomic read. Nothing bounds its size, so it is for commands and not for nodes.
func (c *Client) Roots(ctx context.Context) ([]table.Snapshot, error) {
	return c.roots(ctx, getAll(rootPrefix))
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
	for first := 0; first < len(ids); first += maxOperations / 2 {
		chunk := ids[first:min(first+maxOperations/2, len(ids))]
		calls.Go(func() error {
			if err := ctx.Err(); err != nil {
				return fmt.Errorf("%w: the catalog did not answer: %w", table.ErrUnavailable, err)
			}
			operations := []*pb.RequestOp{get(epochKey)}
			for _, id := range chunk {
				operations = append(operations, getRoot(id), getRecords(id, NoTail, 0, 1))
			}
			resp, err := c.do(ctx, operations...)
			if err != nil {
				return err
			}
			for i, id := range chunk {
				s, err := decodeSnapshot(id, valueOf(resp, 0), found(resp, 1+2*i), found(resp, 2+2*i), NoTail)
				if !withColumns(&s.Root) {
					s.Root.ShedColumns()
				}
				s.Changed = anchorOf(resp, 1+2*i)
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
