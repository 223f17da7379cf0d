package catalog

import (
	"context"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/turntable-db/turntable/internal/table"
)

// A replay needs the version before the first that it makes. The version log has that only for a few minutes, unless it is in a tail that
// awaits a checkpoint. So the head of a new table, or of one at rest, is stored by itself, and a key under keptPrefix then tells holders so.
// Its value is a record with only that version's number and, for version 0, a cursor.
const keptPrefix = Prefix + "kept/"

func keptKey(id table.ID) string { return keptPrefix + string(number(uint64(id))) }

// FirstRecord returns what stands for version 0 of a table that has been created. Its cursor
// is above the lanes of earlier histories, in which another table may have had the same id.
func (c *Client) FirstRecord(ctx context.Context) (table.Record, error) {
	resp, err := c.do(ctx, get(restoreKey), get(historyKey))
	if err != nil {
		return table.Record{}, err
	}
	return table.Record{Cursor: table.Cursor{Lane: table.Lane{RestoredIn: epochOfRestore(valueOf(resp, 0)), Revision: lastChange(resp, 1)}}}, nil
}

// NoteKept says that the store keeps a table's record for as long as that is in its tail.
func (c *Client) NoteKept(ctx context.Context, id table.ID, r *table.Record) error {
	short := table.Record{Version: r.Version, Cursor: r.Cursor}
	_, err := c.retry(ctx, &pb.TxnRequest{
		Compare: []*pb.Compare{exists(rootKey(id))},
		Success: []*pb.RequestOp{put(keptKey(id), table.Marshal(short.Proto()))},
	})
	return err
}

func exists(key string) *pb.Compare {
	return &pb.Compare{Key: []byte(key), Target: pb.Compare_VERSION, Result: pb.Compare_GREATER, TargetUnion: &pb.Compare_Version{}}
}

// Kept returns the version that NoteKept was last given for each table.
func (c *Client) Kept(ctx context.Context) (map[table.ID]uint64, error) {
	resp, err := c.do(ctx, getAll(keptPrefix))
	if err != nil {
		return nil, err
	}
	versions := map[table.ID]uint64{}
	for _, kv := range found(resp, 0) {
		if r, ok := decodeKept(kv.Value); ok {
			versions[table.ID(numberAtEnd(kv.Key))] = r.Version
		}
	}
	return versions, nil
}

func decodeKept(b []byte) (table.Record, bool) {
	r, err := table.Unmarshal(b, table.RecordFromProto)
	return r, b != nil && err == nil
}
