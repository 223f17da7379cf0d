package catalog

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"slices"
	"strings"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"golang.org/x/sync/errgroup"

	"github.com/turntable-db/turntable/internal/table"
)

// This file is what the version log needs of the catalog. Package versionlog has the rules.

// loggedKey holds a revision up to which the log is known to be whole. It is no setting, so a restore removes it.
const loggedKey = Prefix + "logged"

// tailsAtOnce is how many tables' records are read in one transaction.
const tailsAtOnce = 32

var errWatchEnded = errors.New("the catalog has ended the watch")

// Landing is a version's record in its stored form, with the revision at which it was written.
type Landing struct {
	Revision int64
	Table    table.ID
	Version  uint64
	Record   []byte
}

func landingOf(kv *mvccpb.KeyValue) Landing {
	return Landing{kv.ModRevision, table.ID(binary.BigEndian.Uint64(kv.Key[len(versionPrefix):])), versionOf(kv), kv.Value}
}

// Changes is what the catalog has done since the last Changes, up to the revision Through.
type Changes struct {
	Through int64
	// Landings are in order. They may lack those up to Logged, and those that a checkpoint has archived.
	Landings []Landing
	// Logged is what NoteLogged was last given, and Epoch is at least the one at Through. Either may be 0 if it has not changed.
	Logged     int64
	Epoch      table.Epoch
	RestoredIn table.Epoch // that of the last restore, or 0
}

// Follow calls seen with all changes after a revision, until ctx ends or something fails. The first call catches up with the present.
func (c *Client) Follow(ctx context.Context, after int64, seen func(Changes)) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(c.router.reign.Load().over, cancel)()
	silent := time.AfterFunc(callTimeout, cancel)
	defer silent.Stop()
	stream, err := pb.NewWatchClient(c.router.current().conn).Watch(ctx)
	if err != nil {
		return err
	}
	// One watch of all keys, since only an event tells how far a watch has come.
	if err := stream.Send(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: &pb.WatchCreateRequest{
		Key: []byte(Prefix), RangeEnd: []byte(endOf(Prefix)),
	}}}); err != nil {
		return err
	}
	resp, err := stream.Recv()
	if silent.Stop(); err != nil || resp.Canceled {
		return cmp.Or(err, errWatchEnded)
	}
	// etcd soon forgets old revisions, so the watch starts at the present, and what came before it is read.
	// Those reads also show that this is the catalog which the client knows.
	changes, err := c.changesBetween(ctx, after, resp.Header.Revision)
	if err != nil {
		return err
	}
	for {
		seen(changes)
		if resp, err = stream.Recv(); err != nil || resp.Canceled {
			return cmp.Or(err, errWatchEnded)
		}
		changes = Changes{Through: changes.Through, RestoredIn: changes.RestoredIn}
		for _, e := range resp.Events {
			switch key := string(e.Kv.Key); {
			case key == restoreKey:
				return ErrRestored
			case e.Type == mvccpb.DELETE:
			case key == epochKey:
				changes.Epoch = table.Epoch(numberAtEnd(e.Kv.Value))
			case key == loggedKey:
				changes.Logged = int64(numberAtEnd(e.Kv.Value))
			case strings.HasPrefix(key, versionPrefix):
				changes.Landings = append(changes.Landings, landingOf(e.Kv))
			}
			changes.Through = e.Kv.ModRevision
		}
	}
}

// changesBetween reads the tables one after another. That misses nothing but what is archived meanwhile, since a record never changes.
func (c *Client) changesBetween(ctx context.Context, after, through int64) (Changes, error) {
	roots := getAll(rootPrefix)
	roots.GetRequestRange().KeysOnly = true
	resp, err := c.do(ctx, get(loggedKey), get(epochKey), get(restoreKey), roots)
	if err != nil {
		return Changes{}, err
	}
	changes := Changes{Through: through, Logged: int64(numberAtEnd(valueOf(resp, 0))), Epoch: table.Epoch(numberAtEnd(valueOf(resp, 1)))}
	changes.RestoredIn, after = epochOfRestore(valueOf(resp, 2)), max(after, changes.Logged)
	var ids []table.ID
	for _, kv := range found(resp, 3) {
		ids = append(ids, tableOfRoot(kv))
	}
	var mu sync.Mutex
	calls, ctx := errgroup.WithContext(ctx)
	calls.SetLimit(newsCalls)
	for some := range slices.Chunk(slices.Compact(ids), maxOperations) {
		calls.Go(func() error {
			landings, err := c.landingsBetween(ctx, some, after, through)
			mu.Lock()
			defer mu.Unlock()
			changes.Landings = append(changes.Landings, landings...)
			return err
		})
	}
	err = calls.Wait()
	slices.SortFunc(changes.Landings, func(a, b Landing) int {
		return cmp.Or(cmp.Compare(a.Revision, b.Revision), cmp.Compare(a.Table, b.Table), cmp.Compare(a.Version, b.Version))
	})
	return changes, err
}

// landingsBetween first reads the tables' heads, unless they are few, since etcd goes through a whole tail to find its newer records.
func (c *Client) landingsBetween(ctx context.Context, ids []table.ID, after, through int64) (landings []Landing, _ error) {
	newer := func(id table.ID, newest uint64) *pb.RequestOp {
		page := getRecords(id, newest, 0, pageRecords)
		page.GetRequestRange().MinModRevision, page.GetRequestRange().MaxModRevision = after+1, through
		return page
	}
	var heads, pages []*pb.RequestOp
	for _, id := range ids {
		head := getRecords(id, NoTail, 0, 1)
		head.GetRequestRange().KeysOnly = true
		heads, pages = append(heads, head), append(pages, newer(id, NoTail))
	}
	if len(ids) > tailsAtOnce {
		resp, err := c.do(ctx, heads...)
		if err != nil {
			return nil, err
		}
		pages = nil
		for i, id := range ids {
			if lastChange(resp, i) > after {
				pages = append(pages, newer(id, NoTail))
			}
		}
	}
	for len(pages) > 0 {
		n := min(len(pages), tailsAtOnce)
		resp, err := c.do(ctx, pages[:n]...)
		if err != nil {
			return nil, err
		}
		pages = pages[n:]
		for i := range n {
			for _, kv := range found(resp, i) {
				landings = append(landings, landingOf(kv))
			}
			if resp.Responses[i].GetResponseRange().GetMore() {
				oldest := landings[len(landings)-1]
				pages = append(pages, newer(oldest.Table, oldest.Version-1))
			}
		}
	}
	return landings, nil
}

// Parents returns what comes before each of some versions: a record, or the table's first root.
// The entry is zero if a checkpoint has made that needless, or if the table is damaged.
func (c *Client) Parents(ctx context.Context, versions []Landing) (parents []table.LogEntry, _ error) {
	for some := range slices.Chunk(versions, maxOperations/2) {
		var operations []*pb.RequestOp
		for _, v := range some {
			if v.Version == 1 {
				operations = append(operations, getRoot(v.Table), getRecords(v.Table, NoTail, 0, pageRecords))
			} else {
				operations = append(operations, get(versionKey(v.Table, v.Version-1)))
			}
		}
		resp, err := c.do(ctx, operations...)
		if err != nil {
			return nil, err
		}
		i := 0
		for _, v := range some {
			parent := table.LogEntry{Table: v.Table}
			if v.Version > 1 {
				parent.Record, i = valueOf(resp, i), i+1
			} else {
				records, err := c.allPages(ctx, resp, i+1, found(resp, i), v.Table, 0)
				if err != nil {
					return nil, err
				}
				if s, err := decodeSnapshot(v.Table, nil, found(resp, i), records, 0); err == nil && s.Root.Manifest == "" {
					parent = s.FirstRootEntry()
				}
				i += 2
			}
			parents = append(parents, parent)
		}
	}
	return parents, nil
}

// NoteLogged tells other nodes that the log is whole up to a revision. A late note only makes them log some versions again.
func (c *Client) NoteLogged(ctx context.Context, revision int64) error {
	_, err := c.txn(ctx, callTimeout, &pb.TxnRequest{Success: []*pb.RequestOp{put(loggedKey, number(uint64(revision)))}})
	return err
}

func epochOfRestore(value []byte) table.Epoch {
	return table.Epoch(numberAtEnd(value[:min(len(value), 8)]))
}
