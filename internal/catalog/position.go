package catalog

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/turntable-db/turntable/internal/catalog/tail"
	"github.com/turntable-db/turntable/internal/table"
)

// Whatever reads a table's own keys also reads, in the same transaction, which swaps are unfolded. It may fetch those later and
// from anywhere, since they never change. See package tail.

const (
	// A key under swapPrefix is a group, a sequence number and the directory of its value, which is a swap's list.
	// These keys sort last, like the tables' own, so that a watch can leave both out.
	swapPrefix = Prefix + "versions/"
	// A group's fold mark has the sequence number and the revision of its last swap that is folded. The first swap that needs a fold
	// makes it, without a revision. The marks, the heads and groupsKey are neighbours, so that one operation reads them all.
	foldMarkPrefix = Prefix + "group-folded/"
)

func swapKey(g table.Group, sequence uint64) string {
	return swapPrefix + string(number(uint64(g))) + string(number(sequence))
}

func foldMarkKey(g table.Group) string { return foldMarkPrefix + string(number(uint64(g))) }

func putFoldMark(g table.Group, sequence uint64, revision int64) *pb.RequestOp {
	return put(foldMarkKey(g), slices.Concat(number(sequence), number(uint64(revision))))
}

// getSwaps reads a group's swaps above one and up to another.
func getSwaps(g table.Group, after, through uint64) *pb.RequestOp {
	return getRange(swapKey(g, after+1), swapKey(g, through+1))
}

// swapIn returns nil if a key and its value are both damaged. Without a value, all records count as damaged.
func swapIn(kv *mvccpb.KeyValue) *tail.Swap {
	name := kv.Key[len(swapPrefix):]
	if len(name) < 16 || binary.BigEndian.Uint64(name) >= table.MaxGroups {
		return nil
	}
	return tail.DecodeSwap(table.Group(binary.BigEndian.Uint64(name)), binary.BigEndian.Uint64(name[8:]), kv.ModRevision, kv.Value, name[16:])
}

// span is some consecutive swaps of a group.
type span struct {
	group          table.Group
	after, through uint64
	// last is the revision of the last of them, and holder has made that one.
	last   int64
	holder table.Incarnation
	// At the revision readAt, in a history, the catalog had their keys.
	readAt  int64
	history string
}

// position is which swaps were unfolded when a transaction was served.
type position struct {
	of [table.MaxGroups]groupPosition
	// groups is into how many the tables were divided, or 0 if the catalog does not say. raised is the revision at which that last changed.
	groups int
	raised int64
	// historyBegan is the revision at which the catalog's history did, or 0.
	historyBegan int64
}

type groupPosition struct {
	span // of its unfolded swaps
	// All its versions that landed after the revision folded are in those. marked is the revision of its fold mark, or 0 if it has none.
	folded, marked int64
	damaged        bool // its head or its mark is, so that span says nothing
}

// positionOperations is how many getPosition adds.
const positionOperations = 4

// andPosition returns some operations followed by those that positionIn needs.
func andPosition(operations ...*pb.RequestOp) []*pb.RequestOp {
	return append(operations, getRange(foldMarkPrefix, groupsKey+"\x00"), get(raisedGroupsKey), get(restoreKey), get(historyKey))
}

// positionIn takes the answer to such operations.
func (c *Client) positionIn(resp *pb.TxnResponse) *position {
	at := len(resp.Responses) - positionOperations
	p := &position{groups: int(numberAtEnd(valueOf(resp, at+1))), raised: lastChange(resp, at+1), historyBegan: lastChange(resp, at+3)}
	history := c.unfolded.enter(string(valueOf(resp, at+2)) + string(valueOf(resp, at+3)))
	var heads, marks [table.MaxGroups]*mvccpb.KeyValue
	for _, kv := range found(resp, at) {
		switch key, g := string(kv.Key), numberAtEnd(kv.Key); {
		case key == groupsKey:
			p.groups = cmp.Or(p.groups, int(numberAtEnd(kv.Value)))
		case g >= table.MaxGroups:
		case strings.HasPrefix(key, groupPrefix):
			heads[g] = kv
		case strings.HasPrefix(key, foldMarkPrefix):
			marks[g] = kv
			c.listsSwaps.Store(true)
		}
	}
	for g := range table.Group(table.MaxGroups) {
		p.of[g] = decodeGroupPosition(g, heads[g], marks[g])
		p.of[g].readAt, p.of[g].history = resp.Header.Revision, history
	}
	c.unfolded.notice(p)
	return p
}

func decodeGroupPosition(g table.Group, head, mark *mvccpb.KeyValue) (p groupPosition) {
	h, err := decodeGroupHead(g, head.GetValue())
	p.span = span{group: g, after: h.Sequence, through: h.Sequence, last: head.GetModRevision(), holder: h.Ticket.Incarnation}
	if p.folded = p.last; mark == nil {
		return p
	}
	if p.marked = mark.ModRevision; len(mark.Value) != 16 {
		p.damaged = true
		return p
	}
	p.after, p.folded = binary.BigEndian.Uint64(mark.Value), cmp.Or(int64(numberAtEnd(mark.Value)), mark.CreateRevision-1)
	endsElsewhere := p.after == p.through && p.folded != p.last
	p.damaged = err != nil || p.after > p.through || endsElsewhere
	return p
}

// readPosition reads it by itself.
func (c *Client) readPosition(ctx context.Context) (*position, error) {
	resp, err := c.do(ctx, andPosition()...)
	if err != nil {
		return nil, err
	}
	return c.positionIn(resp), nil
}

// mayHave reports whether a group's unfolded swaps may have records of a table. It may have been in any group before their number was raised.
func (p *position) mayHave(g table.Group, id table.ID) bool {
	fromBeforeRaise := p.raised != 0 && (p.of[g].folded < p.raised || p.of[g].damaged)
	return p.groups == 0 || id.Group(p.groups) == g || fromBeforeRaise
}

func (p *groupPosition) hasUnfolded() bool { return p.after < p.through || p.damaged }

var errLostSwap = errors.New("one of its last swaps is missing, and may have had versions of any of its tables")

func lostSwap(g table.Group) error { return damaged(fmt.Sprint("group ", g), errLostSwap) }

// findUnfolded finds a group's unfolded swaps by their keys, so that damage to its head or its mark fails no read.
// The head's revision still shows whether the last is there.
func (c *Client) findUnfolded(ctx context.Context, p *groupPosition) (span, error) {
	keys := keysOnly(getRange(swapKey(p.group, 0), swapKey(p.group+1, 0)))
	keys.GetRequestRange().Revision = p.readAt
	resp, err := c.readMore(ctx, keys)
	if err != nil {
		return p.span, err
	}
	s, kvs := p.span, found(resp, 0)
	if len(kvs) == 0 && p.folded == p.last && p.marked > p.last {
		s.after = s.through
		return s, nil
	}
	if len(kvs) > 0 {
		first, last := swapIn(kvs[0]), swapIn(kvs[len(kvs)-1])
		markIsSound := p.folded != p.last
		if first != nil && last != nil && last.Revision == p.last && (!markIsSound || first.Sequence == p.after+1) {
			s.after, s.through = first.Sequence-1, last.Sequence
			return s, nil
		}
	}
	return s, lostSwap(p.group)
}
