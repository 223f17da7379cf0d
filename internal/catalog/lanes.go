package catalog

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/turntable-db/turntable/internal/table"
)

// A group's table.Lane is the revision at which its key was last written. A new history ends every lane.
const lanePrefix = Prefix + "lane/"

func laneKey(g table.Group) string { return lanePrefix + string(number(uint64(g))) }

// OpenLanes ends the lanes of some groups, and returns the revision of their new ones. That is 0 with an error, or unless
// member.View.Groups is still raisedTo: the lanes would take the convoys of tables that have left them.
func (c *Client) OpenLanes(ctx context.Context, groups []table.Group, raisedTo int) (int64, error) {
	operations := []*pb.RequestOp{putChange()}
	for _, g := range groups {
		operations = append(operations, put(laneKey(g), nil))
	}
	resp, err := c.txn(ctx, callTimeout, &pb.TxnRequest{Compare: []*pb.Compare{groupsRaisedTo(raisedTo)}, Success: operations})
	if err != nil || !resp.Succeeded {
		return 0, err
	}
	return resp.Header.Revision, nil
}

// LaneSeen returns the newest table.Swap.Lane that a group's refused swaps have found.
func (c *Client) LaneSeen(g table.Group) int64 { return c.lanesSeen[g].Load() }

// inLane is table.Swap.CheckLane.
func inLane(s *table.Swap) []*pb.Compare {
	if !s.HasCursors() {
		return nil
	}
	conditions := []*pb.Compare{unchangedSince(s.Lane, laneKey(s.Group), ""), unchangedSince(s.Lane, historyKey, "")}
	if s.Reach != 0 {
		conditions = append(conditions, unchangedSince(s.Reach-1, groupPrefix, endOf(groupPrefix)))
	}
	return conditions
}
