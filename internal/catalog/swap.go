package catalog

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/turntable-db/turntable/internal/catalog/tail"
	"github.com/turntable-db/turntable/internal/table"
)

// A group's head is three fixed numbers and no tagged message, because etcd compares it as
// bytes. The ticket comes first, so that heads sort as their tickets do.
func encodeGroupHead(h table.GroupHead) []byte {
	if h.Sequence == 0 {
		return nil
	}
	return slices.Concat(encodeTicket(h.Ticket), number(h.Sequence))
}

func encodeTicket(t table.Ticket) []byte {
	return slices.Concat(number(t.Counter), number(uint64(t.Incarnation)))
}

func decodeGroupHead(g table.Group, b []byte) (h table.GroupHead, err error) {
	if b == nil {
		return h, nil
	}
	if len(b) != 24 {
		return h, damaged(fmt.Sprint("the head of group ", g), table.ErrMalformed)
	}
	h.Ticket = table.Ticket{Counter: binary.BigEndian.Uint64(b), Incarnation: table.Incarnation(binary.BigEndian.Uint64(b[8:]))}
	h.Sequence = numberAtEnd(b)
	return h, nil
}

// lastSerialKey has the group's last table.Swap.Serial, after the incarnation that gave it.
func lastSerialKey(g table.Group) string {
	return Prefix + "landed-serial/" + string(number(uint64(g)))
}

func encodeSerial(s *table.Swap, serial uint64) []byte {
	return slices.Concat(number(uint64(s.Ticket.Incarnation)), number(serial))
}

// decodeSerial returns 0 for one of another holder than the swap's.
func decodeSerial(s *table.Swap, b []byte) uint64 {
	if serial := numberAtEnd(b); slices.Equal(b, encodeSerial(s, serial)) {
		return serial
	}
	return 0
}

// Swap sends a swap once, and returns the group's head afterwards. After an error its outcome
// is unknown.
func (c *Client) Swap(ctx context.Context, s *table.Swap) (table.Refusal, table.GroupHead, error) {
	for {
		if refusal, head, err := c.trySwap(ctx, s, c.listsSwaps.Load()); !errors.Is(err, errOtherFormat) {
			return refusal, head, err
		}
	}
}

type readyKey struct{}

// SwapWhen is Swap for a caller that keeps several in order. It calls ready once, as the last thing before the swap leaves.
// Were it to sleep after that, a process that is short of CPU would wake several swaps together, and send them in any order.
func (c *Client) SwapWhen(ctx context.Context, s *table.Swap, ready func()) (table.Refusal, table.GroupHead, error) {
	ready = sync.OnceFunc(ready)
	defer ready()
	return c.Swap(context.WithValue(ctx, readyKey{}, ready), s)
}

func awaitReady(ctx context.Context) {
	if ready, ok := ctx.Value(readyKey{}).(func()); ok {
		ready()
	}
}

var (
	errOtherFormat = errors.New("the cluster is at another format")
	listsSwapsKey  = formatReachedKey(tail.Format)
)

// putRecords returns the operations that store a swap's records, as one list or else each by itself.
func putRecords(s *table.Swap, asList bool) (operations []*pb.RequestOp, list []byte) {
	if !asList {
		for _, v := range s.Versions {
			operations = append(operations, putRecord(v.Table, v.Record))
		}
		return operations, nil
	}
	list, directory := tail.EncodeSwap(s)
	firstMark := when(is(foldMarkKey(s.Group), nil), putFoldMark(s.Group, s.Parent.Sequence, 0))
	return []*pb.RequestOp{put(swapKey(s.Group, s.Head().Sequence)+string(directory), list), firstMark}, list
}

func (c *Client) trySwap(ctx context.Context, s *table.Swap, asList bool) (table.Refusal, table.GroupHead, error) {
	records, list := putRecords(s, asList)
	inFormat := is(listsSwapsKey, nil)
	if asList {
		inFormat = exists(listsSwapsKey)
	}
	headKey := groupKey(s.Group)
	req := &pb.TxnRequest{
		Compare: []*pb.Compare{
			is(viewIDKey, number(s.View)),
			is(headKey, encodeGroupHead(s.Parent)),
			compare(epochKey, pb.Compare_LESS, number(uint64(s.Oldest+table.OpenEpochs))),
			storeStartsAtMost(s.StoreRestarts + 1),
			inFormat,
		},
		Success: append([]*pb.RequestOp{put(headKey, encodeGroupHead(s.Head()))}, records...),
		Failure: []*pb.RequestOp{
			get(viewIDKey), get(headKey), get(epochKey), get(storeStartKey), get(laneKey(s.Group)), get(historyKey), getAll(groupPrefix), get(listsSwapsKey),
			get(lastSerialKey(s.Group)),
		},
	}
	req.Compare = append(req.Compare, inLane(s)...)
	if s.Behind != 0 {
		req.Compare = append(req.Compare, is(lastSerialKey(s.Group), encodeSerial(s, s.Behind)))
	}
	if s.Serial != 0 {
		req.Success = append(req.Success, put(lastSerialKey(s.Group), encodeSerial(s, s.Serial)))
	}
	if s.Parent.Sequence > 0 {
		above := table.Ticket{Counter: s.Ticket.Counter, Incarnation: s.Ticket.Incarnation + 1}
		req.Compare = append(req.Compare, compare(headKey, pb.Compare_LESS, encodeTicket(above)))
	}
	for _, v := range s.Versions {
		if v.Root != nil {
			req.Success = append(req.Success, putChangedRoot(v))
			addNaming(req, v)
		}
	}
	req.Success = nested(append(req.Success, listLanded(s)...))
	resp, err := c.txn(ctx, callTimeout, req)
	if err != nil {
		return table.NotRefused, s.Head(), err
	}
	if resp.Succeeded {
		if c.sawSwap(resp.Header.Revision); asList {
			// The writes must not wait for the window, which readers share. Until it has the swap, that is only a swap that it lacks.
			g, head := s.Group, s.Head()
			go func() {
				c.unfolded.keepOwn(tail.DecodeSwap(g, head.Sequence, resp.Header.Revision, list, nil), head.Ticket.Incarnation)
			}()
		}
		return table.NotRefused, s.Head(), nil
	}
	if reached := len(found(resp, 7)) > 0; reached != asList {
		c.listsSwaps.Store(reached)
		return table.NotRefused, s.Head(), errOtherFormat
	}
	lane, lastSwap := max(lastChange(resp, 4), lastChange(resp, 5)), lastChange(resp, 6)
	c.sawSwap(lastSwap)
	raise(&c.lanesSeen[s.Group], lane)
	head, err := decodeGroupHead(s.Group, valueOf(resp, 1))
	if err != nil {
		return table.NotRefused, head, err
	}
	refusal := s.Check(numberAtEnd(valueOf(resp, 0)), head, table.Epoch(numberAtEnd(valueOf(resp, 2))))
	refusal = cmp.Or(refusal, s.CheckBehind(decodeSerial(s, valueOf(resp, 8))), s.CheckLane(lane, lastSwap))
	if starts := c.sawStoreStart(found(resp, 3)); refusal == table.NotRefused && starts > s.StoreRestarts+1 {
		refusal = table.StoreRestarted
	} else if refusal == table.NotRefused && claimsName(s) {
		refusal = table.NameTaken
	} else if refusal == table.NotRefused {
		err = damaged(fmt.Sprint("group ", s.Group), errors.New("a swap was refused for no reason that it shows"))
	}
	return refusal, head, err
}

// nested fits up to 2,900 operations into one transaction. etcd allows 128 in it, but also those that are left over in each transaction within it.
// The first operation stays outside.
func nested(operations []*pb.RequestOp) []*pb.RequestOp {
	const inEach = 96
	if len(operations) <= maxOperations {
		return operations
	}
	outer := []*pb.RequestOp{operations[0]}
	for some := range slices.Chunk(operations[1:], inEach) {
		outer = append(outer, &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: &pb.TxnRequest{Success: some}}})
	}
	return outer
}

// SwapSeen returns the revision of the last swap that Swap has made, or whose effects it or Load has seen.
func (c *Client) SwapSeen() int64 { return c.swapSeen.Load() }

func (c *Client) sawSwap(revision int64) { raise(&c.swapSeen, revision) }

func raise(highest *atomic.Int64, to int64) {
	for old := highest.Load(); old < to && !highest.CompareAndSwap(old, to); {
		old = highest.Load()
	}
}

// lastChange returns the revision at which any key that the i-th operation found was last written.
func lastChange(resp *pb.TxnResponse, i int) (revision int64) {
	for _, kv := range found(resp, i) {
		revision = max(revision, kv.ModRevision)
	}
	return revision
}

// LastSwap is the revision of the last swap of any group, or of the last change that counts as one (see putChange), with the present epoch.
type LastSwap struct {
	table.Position
	RestoredIn table.Epoch // that of the last restore, or 0
	Lineage    table.Lineage
	// PredatesHistories is as in table.Format.
	PredatesHistories bool
	PackStores        bool   // the cluster has them
	Marker            string // as in State
	// Landed has the packs and table.SparedObjects of all swaps since that marker, and perhaps of some before it.
	Landed []Landed
}

// LastSwap reads it, even while other calls are barred.
func (c *Client) LastSwap(ctx context.Context) (LastSwap, error) {
	resp, err := c.send(ctx, callTimeout, &pb.TxnRequest{Success: []*pb.RequestOp{
		getAll(groupPrefix), get(epochKey), get(restoreKey), get(packStoresKey), getAll(landedPrefix), get(markerKey), get(changeKey), get(lineageKey),
		get(formatReachedKey(table.FormatHistories)),
	}})
	if err != nil {
		return LastSwap{}, err
	}
	last := LastSwap{Position: table.Position{Epoch: table.Epoch(numberAtEnd(valueOf(resp, 1))), Revision: max(lastChange(resp, 0), lastChange(resp, 6))}}
	last.PackStores, last.PredatesHistories = len(valueOf(resp, 3)) > 0, len(found(resp, 8)) == 0
	last.Landed, last.Marker = decodeLanded(found(resp, 4)), string(valueOf(resp, 5))
	if restore := valueOf(resp, 2); len(restore) >= 8 {
		last.RestoredIn = table.Epoch(binary.BigEndian.Uint64(restore))
	}
	last.Lineage, err = decodeLineage(valueOf(resp, 7))
	return last, err
}

// trialBytes is more than a packet of 1,500 bytes holds. A route with a wrong MTU passes heartbeats, and no real swap of many writes.
const trialBytes = 1600

// TrialSwap sends a swap that is certain to be refused. It takes the way
// that real swaps take, through etcd's log too, and so shows that they can get an answer.
func (c *Client) TrialSwap(ctx context.Context) error {
	_, err := c.txn(ctx, callTimeout, &pb.TxnRequest{
		Compare: []*pb.Compare{is(viewIDKey, number(0))}, // views count from 1
		Success: []*pb.RequestOp{put(groupKey(0), make([]byte, trialBytes))},
	})
	return err
}

// Load reads a group's head and up to 40 of its tables, atomically. No table may be asked for
// after a version that it has not reached. Unless whole is set, it leaves long tails out.
//
// A node that waits long for such a load is evicted. So its tables share one page of records, and longBytes of decoding.
func (c *Client) Load(ctx context.Context, g table.Group, tables []table.TailAfter, whole bool) (loaded table.GroupSnapshot, err error) {
	// Each range starts one record early, which is the head if the table has not moved.
	operations := []*pb.RequestOp{get(groupKey(g)), get(epochKey), get(laneKey(g)), get(changeKey)}
	first := len(operations)
	for _, t := range tables {
		operations = append(operations, getRoot(t.Table), getRecords(t.Table, NoTail, below(t.Version), pageKeys/len(tables)), get(keptKey(t.Table)))
	}
	resp, err := c.do(ctx, andPosition(operations...)...)
	if err != nil {
		return loaded, err
	}
	p := c.positionIn(resp)
	loaded.Lane = max(lastChange(resp, 2), p.historyBegan)
	if c.sawSwap(lastChange(resp, 0)); p.raised != 0 {
		loaded.Groups = p.groups
		c.sawSwap(lastChange(resp, 3)) // A table may have had its last swap in its former group.
	}
	if loaded.Head, err = decodeGroupHead(g, valueOf(resp, 0)); err != nil {
		return loaded, err
	}
	reads, tails := make([]*tableRead, len(tables)), make([]*tailRead, len(tables))
	for i, t := range tables {
		reads[i] = tableIn(resp, first+3*i, wantAfter(t.Table, t.Version))
		if tails[i] = reads[i].tailRead; !whole {
			continue
		}
		if err := c.addPages(ctx, tails[i], resp, first+3*i+1, found(resp, first+3*i)); errors.Is(err, errOvertaken) {
			tails[i].lost = err
		} else if err != nil {
			return loaded, err // The fault is not the table's, and another node might do better.
		}
	}
	if err := c.complete(ctx, p, true, tails...); err != nil {
		return loaded, err
	}
	room := longBytes
	for i, t := range reads {
		if !whole && isLong(resp.Responses[first+3*i+1].GetResponseRange(), t.records, room) {
			loaded.TooLong = append(loaded.TooLong, t.Table)
			continue
		}
		room -= tail.Size(t.records)
		s, err := t.snapshot(valueOf(resp, 1), tables[i].Version)
		if errors.Is(err, table.ErrNotFound) {
			s = table.Forgotten(t.Table, s.Epoch)
		} else if err != nil {
			slog.Warn("could not load a table", "id", t.Table, "error", err)
			continue
		}
		if kept, ok := decodeKept(valueOf(resp, first+3*i+2)); ok && kept.Version == s.Head.Version {
			loaded.Kept = append(loaded.Kept, t.Table)
		}
		loaded.Tables = append(loaded.Tables, s)
	}
	return loaded, nil
}

// longBytes of records take so long to decode that the node could seem to be stuck on the catalog.
const longBytes = 4 << 20

// isLong reports whether a tail has more keys than were asked for, or more records than there is room for.
func isLong(own *pb.RangeResponse, records []Landing, room int) bool {
	return own.GetMore() || len(records) > pageKeys || tail.Size(records) > room
}

func bytesOf(r *pb.RangeResponse) (size int) {
	for _, kv := range r.GetKvs() {
		size += len(kv.Value)
	}
	return size
}
