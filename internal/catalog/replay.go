package catalog

import (
	"bytes"
	"context"
	"encoding/binary"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/turntable-db/turntable/internal/catalog/tail"
	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/table"
)

// This file is what a replay needs of the catalog. rollback/replay.go has the rules.

const (
	// replayKey holds a ReplayClaim. While it exists, the catalog refuses every transaction of a node but those of its guard.
	replayKey = Prefix + "replay"
	// replayAckPrefix has a key for each member that has acknowledged that claim.
	replayAckPrefix = replayKey + "/"
	plannedKey      = Prefix + "planned" // see Planner
	// unreplayedSuffix ends the last of a root's keys, if the table is withheld. The value says why.
	unreplayedSuffix = "/unreplayed"
)

// ReplayClaim is one node's claim on the turns of all groups. It is zero if there is none.
type ReplayClaim struct {
	By table.Incarnation
	// From is the revision of the oldest pack that the replay must read. It is kept here, since the replay's own swaps move the catalog on.
	From int64
}

func decodeClaim(b []byte) (claim ReplayClaim) {
	if len(b) == 16 {
		claim = ReplayClaim{table.Incarnation(binary.BigEndian.Uint64(b)), int64(numberAtEnd(b))}
	}
	return claim
}

func (r ReplayClaim) encode() []byte {
	return slices.Concat(number(uint64(r.By)), number(uint64(r.From)))
}

// sendUnlessReplaying is send for a node's own work. If it meets a replay, the node is in doubt until its guard has seen that end.
func (c *Client) sendUnlessReplaying(ctx context.Context, timeout time.Duration, req *pb.TxnRequest) (*pb.TxnResponse, error) {
	if !c.config.Held || ctx.Value(evenIfHeldKey{}) != nil {
		return c.send(ctx, timeout, req)
	}
	resp, err := c.send(ctx, timeout, &pb.TxnRequest{
		Compare: append(slices.Clip(req.Compare), is(replayKey, nil)),
		Success: req.Success,
		Failure: append(slices.Clip(req.Failure), get(replayKey)),
	})
	if err != nil || resp.Succeeded || len(found(resp, len(req.Failure))) == 0 {
		return resp, err
	}
	c.contact.mu.Lock()
	defer c.contact.mu.Unlock()
	if c.contact.silence != 0 { // Otherwise no guard is there yet to end the doubt, and the next call meets the replay again.
		c.contact.doubt()
	}
	return nil, errInDoubt
}

// Recovery is what has become of the catalog since a Standing.
type Recovery struct {
	Moved bool
	Claim ReplayClaim
	// Progress rises with each step of that replay.
	Progress     int64
	Acknowledged []table.Incarnation
}

// Recovery reads it, even while other calls are barred.
func (c *Client) Recovery(ctx context.Context, since Standing) (r Recovery, _ error) {
	reads := []*pb.RequestOp{get(replayKey), getAll(groupPrefix), get(viewIDKey), getAll(replayAckPrefix)}
	resp, err := c.send(ctx, callTimeout, &pb.TxnRequest{Compare: since.still, Success: reads, Failure: reads})
	if err != nil {
		return r, err
	}
	r = Recovery{Moved: !resp.Succeeded, Claim: decodeClaim(valueOf(resp, 0)), Progress: max(lastChange(resp, 0), lastChange(resp, 1), lastChange(resp, 2))}
	for _, kv := range found(resp, 3) {
		r.Acknowledged = append(r.Acknowledged, table.Incarnation(numberAtEnd(kv.Key)))
	}
	return r, nil
}

// Planner is the node that reads the packs for a replay, so that the others need not. It only saves work: any number may plan safely.
type Planner struct {
	Exists bool // false if no node has begun since the catalog last moved
	Node   string
	// Renewed is the revision of its last sign of progress.
	Renewed int64
}

// plannedBy is the value of plannedKey while a node plans from s.
func (s Standing) plannedBy(node string) []byte {
	return slices.Concat(number(uint64(s.next.Last().Revision)), number(uint64(s.next.Current().Number)), []byte(node))
}

// Planner reads it, even while other calls are barred.
func (c *Client) Planner(ctx context.Context, s Standing) (Planner, error) {
	resp, err := c.send(ctx, callTimeout, &pb.TxnRequest{Success: []*pb.RequestOp{get(plannedKey)}})
	if err != nil {
		return Planner{}, err
	}
	p := Planner{Renewed: lastChange(resp, 0)}
	if node, ok := bytes.CutPrefix(valueOf(resp, 0), s.plannedBy("")); ok {
		p.Exists, p.Node = true, string(node)
	}
	return p, nil
}

// ReplacePlanner reports whether node has become the planner. It has not if last has been renewed or replaced meanwhile.
func (c *Client) ReplacePlanner(ctx context.Context, s Standing, last Planner, node string) (bool, error) {
	resp, err := c.send(ctx, callTimeout, &pb.TxnRequest{
		Compare: []*pb.Compare{unchangedSince(last.Renewed, plannedKey, "")}, Success: []*pb.RequestOp{put(plannedKey, s.plannedBy(node))},
	})
	return err == nil && resp.Succeeded, err
}

// RenewPlanner shows the others that node makes progress, if it is still the planner.
func (c *Client) RenewPlanner(ctx context.Context, s Standing, node string) error {
	_, err := c.send(ctx, callTimeout, swapOf(plannedKey, s.plannedBy(node), s.plannedBy(node)))
	return err
}

// ClaimReplay is BeginHistory for a node that has something to replay. The claim's incarnation is the next that the view gives out.
// It takes the place of any earlier claim, and reports whether the catalog still stood where it had.
func (c *Client) ClaimReplay(ctx context.Context, s Standing, claim ReplayClaim) (bool, error) {
	resp, err := c.send(ctx, callTimeout, &pb.TxnRequest{Compare: s.still, Success: append(s.begin(), put(replayKey, claim.encode()))})
	return err == nil && resp.Succeeded, err
}

// ProposeForReplay is Propose for the node that has a claim, which may not yet have the cluster's settings. It reports whether next is the view.
func (c *Client) ProposeForReplay(ctx context.Context, claim ReplayClaim, next member.View) (bool, error) {
	resp, err := c.send(ctx, callTimeout, &pb.TxnRequest{
		Compare: append(viewIs(next.ID-1), is(replayKey, claim.encode())),
		Success: append(putView(&next), remove(heartbeatPrefix, endOf(heartbeatPrefix))),
	})
	return err == nil && resp.Succeeded, err
}

// AcknowledgeReplay gives a claim a member's acknowledgment.
func (c *Client) AcknowledgeReplay(ctx context.Context, claim ReplayClaim, self table.Incarnation) error {
	_, err := c.send(ctx, callTimeout, &pb.TxnRequest{
		Compare: []*pb.Compare{is(replayKey, claim.encode())}, Success: []*pb.RequestOp{put(replayAckPrefix+string(number(uint64(self))), nil)},
	})
	return err
}

// Withhold makes a table that could not be replayed fail with ErrUnreadable, until a restore. It reports whether the claim was still this one.
// The replay must also move the head of the table's group, so that holders drop their copies.
func (c *Client) Withhold(ctx context.Context, claim ReplayClaim, id table.ID, reason string) (bool, error) {
	resp, err := c.send(ctx, callTimeout, &pb.TxnRequest{
		Compare: []*pb.Compare{is(replayKey, claim.encode())}, Success: []*pb.RequestOp{put(rootKey(id)+unreplayedSuffix, []byte(reason))},
	})
	return err == nil && resp.Succeeded, err
}

// EndReplay lets the nodes go on, and reports whether the claim was still this one.
func (c *Client) EndReplay(ctx context.Context, claim ReplayClaim) (bool, error) {
	resp, err := c.send(ctx, callTimeout, &pb.TxnRequest{
		Compare: []*pb.Compare{is(replayKey, claim.encode())}, Success: []*pb.RequestOp{remove(replayKey, endOf(replayAckPrefix))},
	})
	return err == nil && resp.Succeeded, err
}

// HeadRecords returns the newest record of each of some tables, or else its FirstRecord if that is kept. It leaves out those that have neither.
// For a damaged one it returns a Record with only its Version, which comes before all convoys.
func (c *Client) HeadRecords(ctx context.Context, ids []table.ID) (map[table.ID]table.Record, error) {
	heads := map[table.ID]table.Record{}
	for some := range slices.Chunk(ids, tailsInCall/2) {
		kept, wants := make([]*pb.RequestOp, len(some)), make([]tail.Want, len(some))
		for i, id := range some {
			kept[i], wants[i] = get(keptKey(id)), wantAfter(id, NoTail)
		}
		reads, resp, err := c.readTails(ctx, wants, kept...)
		if err != nil {
			return nil, err
		}
		for i, read := range reads {
			stored := read.head().Record
			if stored == nil {
				stored = valueOf(resp, i)
			}
			if r, ok := decodeKept(stored); ok && read.lost == nil {
				heads[read.Table] = r
			} else if len(read.records) > 0 || read.lost != nil {
				heads[read.Table] = table.Record{Version: read.head().Version}
			}
		}
	}
	return heads, nil
}
