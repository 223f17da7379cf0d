package catalog

import (
	"context"
	"slices"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/turntable-db/turntable/internal/table"
)

// maxFormer bounds the notes of names that tables have given up. The oldest makes room.
const maxFormer = 4096

// everyName stands for all names. A restore notes the table 0 under it, for the versions that it has
// lost: like a former table, they may have had a part of any stream.
const everyName = ""

func putFormer(name string, id table.ID, epoch table.Epoch) *pb.RequestOp {
	return put(formerPrefix+name+"/"+string(number(uint64(id)))+string(number(uint64(epoch))), nil)
}

// NoteFormerTable notes that a table is about to give up a canonical name, by a change of this epoch.
// It comes before the change, so that it is never missing. It does no harm if the change then fails.
func (c *Client) NoteFormerTable(ctx context.Context, name string, id table.ID, epoch table.Epoch) error {
	oldest := getAll(formerPrefix)
	q := oldest.GetRequestRange()
	// Taking two lets the count fall again after notes that raced each other.
	q.KeysOnly, q.Limit, q.SortTarget, q.SortOrder = true, 2, pb.RangeRequest_MOD, pb.RangeRequest_ASCEND
	resp, err := c.do(ctx, putFormer(name, id, epoch), oldest)
	if err != nil || resp.Responses[1].GetResponseRange().Count <= maxFormer {
		return err
	}
	_, err = c.do(ctx, remove(string(found(resp, 1)[0].Key), ""), remove(string(found(resp, 1)[1].Key), ""))
	return err
}

// FormerTables returns the tables that were noted for a name, each with its newest epoch.
func (c *Client) FormerTables(ctx context.Context, name string) (map[table.ID]table.Epoch, error) {
	resp, err := c.do(ctx, getAll(formerPrefix+name+"/"), getAll(formerPrefix+everyName+"/"))
	if err != nil {
		return nil, err
	}
	tables := map[table.ID]table.Epoch{}
	for _, kv := range slices.Concat(found(resp, 0), found(resp, 1)) { // in order of id, and then of epoch
		tables[table.ID(numberAtEnd(kv.Key[:len(kv.Key)-8]))] = table.Epoch(numberAtEnd(kv.Key))
	}
	return tables, nil
}
