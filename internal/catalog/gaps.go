package catalog

import (
	"cmp"
	"context"
	"sync"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/turntable-db/turntable/internal/catalog/tail"
	"github.com/turntable-db/turntable/internal/table"
)

const (
	// gapPrefix is followed by a table's id. The value is a revision, after which the log may lack that table's versions.
	gapPrefix = Prefix + "log-gap/"
	// A key under fillingPrefix is written now and then by the node that fills that table's gap.
	fillingPrefix = Prefix + "log-filling/"
)

// AnyClaim makes ClaimGap succeed whoever has claimed the gap.
const AnyClaim = -1

func gapKey(id table.ID) string     { return gapPrefix + string(number(uint64(id))) }
func fillingKey(id table.ID) string { return fillingPrefix + string(number(uint64(id))) }

func changedAt(key string, how pb.Compare_CompareResult, revision int64) *pb.Compare {
	return &pb.Compare{Key: []byte(key), Target: pb.Compare_MOD, Result: how, TargetUnion: &pb.Compare_ModRevision{ModRevision: revision}}
}

// gapKeys is the gaps that there were at a revision.
type gapKeys struct {
	revision int64
	keys     map[string]bool
}

func (g *gapKeys) read(resp *pb.TxnResponse, i int) {
	if resp.Header.Revision < g.revision {
		return
	}
	g.revision, g.keys = resp.Header.Revision, map[string]bool{}
	for _, kv := range found(resp, i) {
		g.keys[string(kv.Key)] = true
	}
}

func (g *gapKeys) see(e *mvccpb.Event) {
	switch {
	case e.Kv.ModRevision <= g.revision:
	case e.Type == mvccpb.DELETE:
		delete(g.keys, string(e.Kv.Key))
	default:
		g.keys[string(e.Kv.Key)] = true
	}
}

// openGaps leaves the start of a gap that is open already, but writes its key, so that CloseGap fails for one who has not seen these versions.
func (c *Client) openGaps(ctx context.Context, ids []table.ID, after int64, gaps *gapKeys) error {
	var mu sync.Mutex
	return inChunks(ctx, ids, maxOperations/2, func(ctx context.Context, some []table.ID) error {
		resp, err := c.persist(ctx, func(int) (operations []*pb.RequestOp) {
			for _, id := range some {
				again := put(gapKey(id), nil)
				again.GetRequestPut().IgnoreValue = true
				operations = append(operations, &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: &pb.TxnRequest{
					Compare: []*pb.Compare{is(gapKey(id), nil)},
					Success: []*pb.RequestOp{put(gapKey(id), number(uint64(after)))}, Failure: []*pb.RequestOp{again},
				}}})
			}
			return append(operations, getAll(gapPrefix))
		})
		if err == nil {
			mu.Lock()
			defer mu.Unlock()
			gaps.read(resp, len(some))
		}
		return err
	})
}

// Gaps is the tables of which the log lacks versions.
type Gaps struct {
	Claims map[table.ID]int64 // for each, the revision of the last claim to fill its gap, or 0
}

// Gaps reads them.
func (c *Client) Gaps(ctx context.Context) (Gaps, error) {
	resp, err := c.do(ctx, getAll(gapPrefix), getAll(fillingPrefix))
	if err != nil {
		return Gaps{}, err
	}
	gaps := Gaps{Claims: map[table.ID]int64{}}
	for _, kv := range found(resp, 0) {
		gaps.Claims[table.ID(numberAtEnd(kv.Key))] = 0
	}
	for _, kv := range found(resp, 1) {
		gaps.Claims[table.ID(numberAtEnd(kv.Key))] = kv.ModRevision
	}
	return gaps, nil
}

// Gap is a table whose versions the log may lack after a revision, as one atomic read found it.
type Gap struct {
	After, Revision   int64
	Root              table.Root // zero if it is gone or damaged
	Head              Landing    // zero if there is none
	Epoch, RestoredIn table.Epoch
	History           table.History
}

// ClaimGap tells other nodes that this one is filling a gap. It returns nil if that is closed, or has had another claim than the given one.
func (c *Client) ClaimGap(ctx context.Context, id table.ID, claim int64) (*Gap, error) {
	req := &pb.TxnRequest{
		Compare: []*pb.Compare{changedAt(gapKey(id), pb.Compare_GREATER, 0)},
		Success: andPosition(put(fillingKey(id), nil), get(gapKey(id)), getRoot(id), getRecords(id, NoTail, 0, 1), get(epochKey), get(restoreKey)),
	}
	if claim != AnyClaim {
		req.Compare = append(req.Compare, changedAt(fillingKey(id), pb.Compare_EQUAL, claim))
	}
	resp, err := c.txn(ctx, callTimeout, req)
	if err != nil || !resp.Succeeded {
		return nil, err
	}
	history, head := c.history.known.Load(), readOf(wantAfter(id, NoTail), found(resp, 3))
	if err := c.complete(ctx, c.positionIn(resp), false, head); err != nil || head.lost != nil {
		return nil, cmp.Or(err, head.lost)
	}
	if err := c.noteHistory(ctx, history); err != nil {
		return nil, err
	}
	g := &Gap{
		After: int64(numberAtEnd(valueOf(resp, 1))), Revision: resp.Header.Revision, Head: head.head(),
		Epoch: table.Epoch(numberAtEnd(valueOf(resp, 4))), RestoredIn: epochOfRestore(valueOf(resp, 5)), History: history.lineage.Current(),
	}
	if root, err := decodeRoot(id, found(resp, 2)); err == nil {
		g.Root = root
	}
	return g, nil
}

// Landings returns a table's records above after and up to newest, newest first, except for those that are trimmed. It tries once.
func (c *Client) Landings(ctx context.Context, id table.ID, newest, after uint64) (landings []Landing, _ error) {
	reads, err := c.readBetween(ctx, []between{{id, after, newest}})
	if err != nil {
		return nil, err
	}
	return reads[0].records, reads[0].lost
}

// FirstUnlogged returns the oldest of a table's untrimmed versions that the log may lack, or 0 if it has them all.
func (c *Client) FirstUnlogged(ctx context.Context, id table.ID) (version uint64, _ error) {
	resp, err := c.do(ctx, andPosition(get(loggedKey), get(gapKey(id)), keysOnly(getRecords(id, NoTail, 0, 0)))...)
	if err != nil {
		return 0, err
	}
	logged := decodeLogged(valueOf(resp, 0)).Revision
	if gap := valueOf(resp, 1); gap != nil {
		logged = min(logged, int64(numberAtEnd(gap)))
	}
	// A list is written after its records have landed, so only their own revisions tell.
	read, lists := &tailRead{Want: tail.Want{Table: id}}, getRecords(id, NoTail, 0, 0)
	for _, kv := range found(resp, 2) {
		if isRecordKey(kv.Key) {
			read.addOwn([]*mvccpb.KeyValue{kv})
		} else if kv.ModRevision > logged {
			lists.GetRequestRange().RangeEnd, lists.GetRequestRange().Revision = append(kv.Key, 0), resp.Header.Revision
		}
	}
	p := c.positionIn(resp)
	if lists.GetRequestRange().Revision != 0 {
		if resp, err = c.do(ctx, lists); err != nil {
			return 0, err
		}
		read.addOwn(found(resp, 0))
	}
	if err := c.complete(ctx, p, false, read); err != nil || read.lost != nil {
		return 0, cmp.Or(err, read.lost)
	}
	for _, l := range read.records {
		if l.Revision > logged {
			version = l.Version
		}
	}
	return version, nil
}

// CloseGap says that the log has a table's versions up to a revision. It reports false if the gap has been opened again since then.
func (c *Client) CloseGap(ctx context.Context, id table.ID, revision int64) (bool, error) {
	resp, err := c.txn(ctx, callTimeout, &pb.TxnRequest{
		Compare: []*pb.Compare{changedAt(gapKey(id), pb.Compare_LESS, revision+1)},
		Success: []*pb.RequestOp{remove(gapKey(id), ""), remove(fillingKey(id), "")},
	})
	return err == nil && resp.Succeeded, err
}
