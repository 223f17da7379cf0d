package catalog

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/turntable-db/turntable/internal/table"
)

// marksPrefix is followed by an epoch and a kind, and has the marks of garbage collection. They are
// no settings: a restore may bring back what a mark did not reach, so it must leave none of them.
const marksPrefix = Prefix + "gc-mark/"

// Marks returns what SaveMark has stored, in the order of the epochs.
func (c *Client) Marks(ctx context.Context) (marks [][]byte, _ error) {
	resp, err := c.do(ctx, getAll(marksPrefix))
	if err != nil {
		return nil, err
	}
	for _, kv := range found(resp, 0) {
		marks = append(marks, kv.Value)
	}
	return marks, nil
}

// SaveMark stores a mark of epoch e, and removes those that are more than keep epochs older.
func (c *Client) SaveMark(ctx context.Context, kind string, e, keep table.Epoch, mark []byte) error {
	_, err := c.txn(ctx, callTimeout, &pb.TxnRequest{Success: []*pb.RequestOp{
		remove(marksPrefix, marksPrefix+string(number(uint64(e-min(e, keep))))),
		put(marksPrefix+string(number(uint64(e)))+kind, mark),
	}})
	return err
}
