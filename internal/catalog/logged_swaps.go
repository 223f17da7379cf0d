package catalog

import (
	"cmp"
	"context"
	"maps"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/turntable-db/turntable/internal/table"
)

// This file gives the version log the records of swaps that are lists. The catalog says only which swaps have landed, in their order.

// swapOfHead returns the swap that has written a group's head.
func swapOfHead(kv *mvccpb.KeyValue, history string) span {
	g := table.Group(numberAtEnd(kv.Key) % table.MaxGroups)
	head, _ := decodeGroupHead(g, kv.Value) // A holder has just written it. If it is damaged all the same, no swap fits it.
	return span{
		group: g, after: below(head.Sequence), through: max(head.Sequence, 1), last: kv.ModRevision,
		holder: head.Ticket.Incarnation, readAt: kv.ModRevision, history: history,
	}
}

// landingsOf returns the records of some swaps, in their order, and has the window follow their groups.
func (c *Client) landingsOf(ctx context.Context, swaps []span) (landings []Landing, _ error) {
	c.unfolded.mu.Lock()
	for _, s := range swaps {
		c.followLocked(s.group)
		c.unfolded.of[s.group].noticeHead(s.through, s.holder)
	}
	c.unfolded.mu.Unlock()
	for _, s := range swaps {
		h := &haul{rest: s}
		if err := c.haul(ctx, h); err != nil {
			return nil, err
		}
		for _, swap := range h.swaps {
			landings = append(landings, swap.Landings...)
		}
	}
	return landings, nil
}

// newestInSwaps returns the tables' records that have landed after a revision, if it finds them all in the unfolded swaps.
// It nearly always does, since the log is under a second behind, and folds are several.
func (c *Client) newestInSwaps(ctx context.Context, p *position, after int64) (_ []*newest, ok bool) {
	var later []*pb.RequestOp
	var spans []span
	for _, at := range &p.of {
		if at.damaged || at.folded > after {
			return nil, false
		}
		if at.last > after {
			keys := keysOnly(getSwaps(at.group, at.after, at.through))
			keys.GetRequestRange().Revision, keys.GetRequestRange().MinModRevision, keys.GetRequestRange().Limit = at.readAt, after+1, 1
			later, spans = append(later, keys), append(spans, at.span)
		}
	}
	if later == nil {
		return nil, true
	}
	resp, err := c.txn(ctx, callTimeout, &pb.TxnRequest{Success: later})
	if err != nil {
		return nil, false
	}
	for i := range spans {
		if len(found(resp, i)) == 0 || swapIn(found(resp, i)[0]) == nil {
			return nil, false
		}
		spans[i].after = swapIn(found(resp, i)[0]).Sequence - 1
	}
	landings, err := c.landingsOf(ctx, spans)
	if err != nil {
		return nil, false
	}
	slices.SortFunc(landings, func(a, b Landing) int { return cmp.Compare(b.Version, a.Version) })
	tables := map[table.ID]*newest{}
	for _, l := range landings {
		t := cmp.Or(tables[l.Table], &newest{id: l.Table})
		t.records, tables[l.Table] = append(t.records, l), t
	}
	return slices.SortedFunc(maps.Values(tables), func(a, b *newest) int { return cmp.Compare(a.id, b.id) }), true
}
