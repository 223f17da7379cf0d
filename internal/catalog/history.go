package catalog

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/turntable-db/turntable/internal/table"
)

// A node makes every transaction on condition that the catalog is in the table.History that it knows. If another has begun, and
// has all that the node has seen, the node follows it and sends the transaction again. Otherwise the node starts afresh.

const (
	lineageKey = Prefix + "lineage"
	// historyKey repeats the lineage's current history, so that a transaction compares only that. Both are absent in the zero History.
	historyKey = Prefix + "history"
)

var (
	errForgotten  = fmt.Errorf("%w: it has gone back by a moment, and forgotten changes that no client was told of", ErrReplaced)
	errNewHistory = errors.New("the catalog has begun a new history")
)

// Milestones are the keys that only a node which has accepted the catalog writes. One is written with every change that nodes remember.
// A history forks at the last of them, and not at the catalog's own revision, which may have been raised when etcd was restored.
var milestones = [][2]string{{groupPrefix, endOf(groupPrefix)}, {changeKey}, {viewKey}, {epochKey}, {markerKey}}

// isRemembered reports whether a key is a milestone, or is only ever written together with one.
func isRemembered(key []byte) bool {
	switch string(key) {
	case changeKey, viewKey, epochKey, markerKey, tokenPageKey:
		return true
	}
	return isRecordKey(key) || bytes.HasPrefix(key, []byte(groupPrefix)) || bytes.HasPrefix(key, []byte(rootPrefix))
}

// history is what a node's client knows of the catalog's past.
type history struct {
	known atomic.Pointer[knownHistory]
	owed  atomic.Bool // see OweHistory

	mu   sync.Mutex // is held to change known
	seen int64      // the last revision at which the node has seen a remembered key change
}

type knownHistory struct {
	lineage table.Lineage
	id      []byte // the value of historyKey
}

// Lineage returns the catalog's, as a node's client has last found it. It has all that the client's calls have returned.
func (c *Client) Lineage() table.Lineage { return c.history.known.Load().lineage }

// Confirm brings Lineage up to date. A stamp that was stored before the call, and is of that history, is found by whoever begins the next.
func (c *Client) Confirm(ctx context.Context) error {
	_, err := c.txn(ctx, callTimeout, &pb.TxnRequest{Success: []*pb.RequestOp{get(historyKey)}})
	return err
}

// ifInHistory returns req on condition that the history is the known one, if any. The lineage is read last in its Failure branch.
func ifInHistory(req *pb.TxnRequest, known *knownHistory) *pb.TxnRequest {
	if known == nil {
		return req
	}
	return &pb.TxnRequest{
		Compare: append(slices.Clip(req.Compare), is(historyKey, known.id)),
		Success: req.Success,
		Failure: append(slices.Clip(req.Failure), get(historyKey), get(lineageKey)),
	}
}

// sawHistory takes the answer to such a transaction, whose Failure branch had so many operations of its own.
// After errNewHistory the transaction has done nothing, and may be sent again. before is as in sawRevision.
func (c *Client) sawHistory(resp *pb.TxnResponse, own int, known *knownHistory, before int64) error {
	if known == nil || resp.Succeeded || bytes.Equal(valueOf(resp, own), known.id) {
		return nil
	}
	lineage, err := decodeLineage(valueOf(resp, own+1))
	if err != nil {
		return err
	}
	c.history.mu.Lock()
	defer c.history.mu.Unlock()
	was, is := c.Lineage().Current(), lineage.Current()
	switch {
	case is.Before(known.lineage.Current()):
		c.Bar(fmt.Errorf("%w: it is from before the history %s", ErrRewound, was))
		return c.Barred()
	case c.history.known.Load() != known: // Another call has found out first.
	case c.history.seen != 0 && !lineage.Has(was, c.history.seen), lastChange(resp, own) < before: // Equal, if this node has begun it.
		return c.startAfresh(errForgotten)
	default:
		c.history.known.Store(&knownHistory{lineage, valueOf(resp, own)})
	}
	return errNewHistory
}

func decodeLineage(b []byte) (table.Lineage, error) {
	lineage, err := table.Unmarshal(b, table.LineageFromProto)
	if err != nil {
		return nil, damaged("its lineage", err)
	}
	return lineage, nil
}

// sawChange must succeed before the node learns of a change to a remembered key, which the catalog has shown in a history.
func (c *Client) sawChange(in *knownHistory, revision int64) error {
	if in == nil || revision == 0 {
		return nil
	}
	c.history.mu.Lock()
	defer c.history.mu.Unlock()
	if !c.Lineage().Has(in.lineage.Current(), revision) {
		return c.startAfresh(errForgotten)
	}
	c.history.seen = max(c.history.seen, revision)
	return nil
}

// lastRemembered returns the revision of the last change to a remembered key that a transaction has made or shown.
func lastRemembered(req *pb.TxnRequest, resp *pb.TxnResponse) (revision int64) {
	if resp.Succeeded && putsRemembered(req) {
		return resp.Header.Revision
	}
	for i := range resp.Responses {
		for _, kv := range found(resp, i) {
			revision = laterRemembered(revision, kv)
		}
	}
	return revision
}

func laterRemembered(revision int64, kv *mvccpb.KeyValue) int64 {
	if kv.ModRevision > revision && isRemembered(kv.Key) {
		return kv.ModRevision
	}
	return revision
}

// Standing is where the catalog stood before a node compared it with the store.
type Standing struct {
	LastSwap int64 // the revision of any group's
	Claim    ReplayClaim
	// HasLanes says that the format allows them, so that there may be packs to replay.
	HasLanes bool

	next  table.Lineage // with a history that forks there, or nil if some member would not heed it
	still []*pb.Compare // that it stands there
}

// Standing reads it, even while other calls are barred.
func (c *Client) Standing(ctx context.Context) (s Standing, _ error) {
	operations := []*pb.RequestOp{get(formatReachedKey(table.FormatHistories)), get(restoreKey), get(lineageKey), get(replayKey), get(viewKey)}
	first := len(operations)
	for _, keys := range milestones {
		operations = append(operations, getRange(keys[0], keys[1]))
	}
	resp, err := c.send(ctx, callTimeout, &pb.TxnRequest{Success: operations})
	if err != nil {
		return s, err
	}
	reached := len(found(resp, 0)) > 0
	if !reached { // The view is a milestone, so no older node can join before the history begins.
		if view, err := decodeView(valueOf(resp, 4)); err != nil || view.Format != table.FormatGuarded || !view.AllKnow(table.FormatChecked) {
			return s, err
		}
	}
	lineage, err := decodeLineage(valueOf(resp, 2))
	if err != nil {
		return s, err
	}
	fork := table.Fork{History: table.History{RestoredIn: epochOfRestore(valueOf(resp, 1)), Number: lineage.Current().Number + 1, Random: rand.Uint32()}}
	for i := range milestones {
		fork.Revision = max(fork.Revision, lastChange(resp, first+i))
	}
	s = Standing{LastSwap: lastChange(resp, first), Claim: decodeClaim(valueOf(resp, 3)), HasLanes: reached, next: lineage.Then(fork)}
	s.still = []*pb.Compare{is(lineageKey, valueOf(resp, 2)), is(replayKey, valueOf(resp, 3))}
	for _, keys := range milestones {
		s.still = append(s.still, unchangedSince(fork.Revision, keys[0], keys[1]))
	}
	return s, nil
}

func (s Standing) begin() []*pb.RequestOp {
	return []*pb.RequestOp{
		put(lineageKey, table.Marshal(s.next.Proto())), put(historyKey, []byte(s.next.Current().String())), remove(replayAckPrefix, endOf(replayAckPrefix)),
	}
}

// BeginHistory follows a comparison that has found nothing in the store against the catalog, and nothing to replay. Both, and Standing, need one ctx from InOneLife.
//
// It does nothing if the catalog has moved since s. Whoever moved it has then either begun a history, or never lost touch with this one.
func (c *Client) BeginHistory(ctx context.Context, s Standing) error {
	if s.next == nil {
		return nil
	}
	if _, err := c.send(ctx, callTimeout, &pb.TxnRequest{Compare: s.still, Success: append(s.begin(), remove(replayKey, ""))}); err != nil {
		return err
	}
	return c.Confirm(EvenIfHeld(ctx))
}

// OweHistory says whether the node has accepted a catalog that was too full to take a new history. It then changes nothing
// that nodes remember, and is in doubt again as soon as there is room.
func (c *Client) OweHistory(owed bool) { c.history.owed.Store(owed) }

func (c *Client) checkNoneOwed(req *pb.TxnRequest) error {
	if !c.history.owed.Load() {
		return nil
	}
	if c.contact.mu.Lock(); c.contact.silence != 0 && !c.contact.inDoubt && c.Full() == nil {
		c.contact.doubt()
	}
	if c.contact.mu.Unlock(); putsRemembered(req) {
		return errFull
	}
	return nil
}

func putsRemembered(req *pb.TxnRequest) bool {
	return slices.ContainsFunc(req.Success, func(op *pb.RequestOp) bool { return isRemembered(op.GetRequestPut().GetKey()) })
}
