package catalog

import (
	"context"
	"fmt"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/turntable-db/turntable/internal/table"
)

// A late copy of a request that creates a table or a token, or revokes a token, finds its name free or
// taken just as the first did. So such a request carries a revision (table.Start), and is refused if the
// name has changed hands since. Names share the keys that record it, so a refusal may be for another's sake.

// tokenReleasedKey is releasedKey for the names of tokens.
func tokenReleasedKey(name string) string {
	return fmt.Sprintf("%stoken-%02x", releasedPrefix, byte(table.Checksum([]byte(name))))
}

// notWrittenSinceStart returns the condition that a key is as it was when the request began, if that is known.
func notWrittenSinceStart(ctx context.Context, key string) []*pb.Compare {
	revision := table.StartOf(ctx).Revision
	if revision == 0 {
		return nil
	}
	return []*pb.Compare{{
		Key: []byte(key), Target: pb.Compare_MOD, Result: pb.Compare_LESS, TargetUnion: &pb.Compare_ModRevision{ModRevision: revision + 1},
	}}
}

// writtenSinceStart reports whether that condition has failed, given the key as a transaction's i-th answer.
func writtenSinceStart(ctx context.Context, resp *pb.TxnResponse, i int) bool {
	revision, kvs := table.StartOf(ctx).Revision, found(resp, i)
	return revision != 0 && len(kvs) > 0 && kvs[0].ModRevision > revision
}

// LastReleased returns, for each table that was noted for a name, a revision from just before it last gave the name up.
func (c *Client) LastReleased(ctx context.Context, name string) (map[table.ID]int64, error) {
	resp, err := c.do(ctx, getAll(formerPrefix+name+"/"))
	if err != nil {
		return nil, err
	}
	revisions := map[table.ID]int64{}
	for _, kv := range found(resp, 0) {
		id := table.ID(numberAtEnd(kv.Key[:len(kv.Key)-8]))
		revisions[id] = max(revisions[id], kv.ModRevision)
	}
	return revisions, nil
}

// notTooLate returns the condition that a request has not been under way for too long. It is for changes that no holder judges.
func notTooLate(ctx context.Context) []*pb.Compare {
	began := table.StartOf(ctx).Epoch
	if began == 0 {
		return nil
	}
	return []*pb.Compare{compare(epochKey, pb.Compare_LESS, number(uint64(began+table.RequestEpochs+1)))}
}

// tooLate reports whether that condition has failed, given the epoch as a transaction's i-th answer.
func tooLate(ctx context.Context, resp *pb.TxnResponse, i int) bool {
	return table.StartOf(ctx).TooLongBefore(table.Epoch(numberAtEnd(valueOf(resp, i))))
}
