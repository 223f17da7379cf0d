package catalog

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/table"
)

// raisedGroupsSetting repeats member.View.Groups unless that is 0: for requests that cannot afford to read the view, and for restores.
const (
	raisedGroupsSetting = "raised-groups"
	raisedGroupsKey     = settingPrefix + raisedGroupsSetting
)

func groupsRaisedTo(groups int) *pb.Compare {
	if groups == 0 {
		return is(raisedGroupsKey, nil)
	}
	return is(raisedGroupsKey, number(uint64(groups)))
}

// RaiseGroups is Propose for a view from member.View.WithGroups. It also ends every lane, so that no table's convoys are in two that are open.
func (c *Client) RaiseGroups(ctx context.Context, next member.View) (taken bool, _ error) {
	operations := andLog(put(raisedGroupsKey, number(uint64(next.Groups))))
	for g := range table.Group(next.Groups) {
		operations = append(operations, put(laneKey(g), nil))
	}
	_, taken, err := c.propose(ctx, member.Propose{Next: next}, operations)
	return taken, err
}

// SetGroups gives the contents' view the number of groups that the cluster had been raised to. With another than 0, the cluster begins anew with that.
func (all *Contents) SetGroups(another int) {
	if another != 0 {
		all.Groups = another
		delete(all.Settings, raisedGroupsSetting)
	}
	all.View.Groups = int(numberAtEnd(all.Settings[raisedGroupsSetting]))
}
