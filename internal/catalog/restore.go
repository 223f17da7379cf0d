package catalog

import (
	"cmp"
	"context"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/table"
)

// Contents is all that a catalog holds while no node runs.
type Contents struct {
	Cluster string
	Groups  int // the default if zero
	Epoch   table.Epoch
	View    member.View
	// Tables must each have the record of their head in their tail.
	Tables []table.Snapshot
	// LastTable is at least the highest id that any table has had.
	LastTable table.ID
	Settings  map[string][]byte
}

// Within etcd's default limits on a transaction.
const (
	maxLoadOperations = 100
	maxLoadBytes      = 512 << 10
)

// Overwrite replaces everything under Prefix. It takes many transactions, but the cluster's
// id goes first and comes back last, and no node starts on a catalog without it.
func (c *Client) Overwrite(ctx context.Context, all Contents) error {
	// Sent once each: a repeat that arrived late could undo what follows it.
	if _, err := c.txn(ctx, readPatience, &pb.TxnRequest{Success: []*pb.RequestOp{remove(Prefix, endOf(Prefix))}}); err != nil {
		return err
	}
	puts := putFormatsReached(all.View.Format)
	groups := cmp.Or(all.Groups, table.DefaultGroups)
	var heads [table.MaxGroups]table.GroupHead
	written := map[string]bool{}
	for _, t := range all.Tables {
		for _, p := range putTable(t.ID, &t.Root) {
			// Tables share their namespace's key, and etcd refuses a transaction that puts a key twice.
			if key := string(p.GetRequestPut().Key); !written[key] {
				puts, written[key] = append(puts, p), true
			}
		}
		for i := range t.Tail {
			puts = append(puts, putRecord(t.ID, &t.Tail[i]))
		}
		if head := &heads[t.ID.Group(groups)]; head.Ticket.Less(t.Head.Ticket) {
			*head = table.GroupHead{Ticket: t.Head.Ticket, Sequence: 1} // so that no table's tickets fall
		}
		all.LastTable = max(all.LastTable, t.ID)
	}
	for g, head := range heads {
		if head.Sequence > 0 {
			puts = append(puts, put(groupKey(table.Group(g)), encodeGroupHead(head)))
		}
	}
	puts = append(puts, put(idBaseKey, number(uint64(all.LastTable))), putFormer(everyName, 0, all.Epoch))
	for key, value := range all.Settings {
		puts = append(puts, put(settingPrefix+key, value))
	}
	puts = append(puts, put(viewKey, table.Marshal(all.View.Proto())), put(viewIDKey, number(all.View.ID)),
		put(epochKey, number(uint64(all.Epoch))))
	puts = append(puts, putIdentity(all.Cluster, groups)...)

	for len(puts) > 0 {
		n, size := 1, len(puts[0].GetRequestPut().Value)
		for ; n < min(len(puts), maxLoadOperations); n++ {
			if size += len(puts[n].GetRequestPut().Value); size > maxLoadBytes {
				break
			}
		}
		if _, err := c.txn(ctx, readPatience, &pb.TxnRequest{Success: puts[:n]}); err != nil {
			return err
		}
		puts = puts[n:]
	}
	return nil
}

// AnyNodeRuns asks the members for heartbeat records, and reports whether one comes within wait.
func (c *Client) AnyNodeRuns(ctx context.Context, wait time.Duration) (bool, error) {
	if view, err := c.View(ctx); err != nil || len(view.Members) == 0 {
		return false, err
	}
	asked, err := c.do(ctx, put(requestKey, nil))
	if err != nil {
		return false, err
	}
	time.Sleep(wait)
	resp, err := c.do(ctx, getAll(heartbeatPrefix))
	if err != nil {
		return false, err
	}
	for _, kv := range found(resp, 0) {
		if kv.ModRevision > asked.Header.Revision {
			return true, nil
		}
	}
	return false, nil
}
