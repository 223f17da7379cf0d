package catalog

import (
	"context"
	"fmt"
	"math"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/turntable-db/turntable/internal/table"
)

// A late copy of a request that creates a table or a token, or revokes a token, finds its name free or
// taken just as the first did. So such a request carries a revision (table.Start), and is refused if the
// name has changed hands since. Names share the keys that record it, so a refusal may be for another's sake.

const tokenReleasedPrefix = releasedPrefix + "token-"

// tokenReleasedKey is releasedKey for the names of tokens.
func tokenReleasedKey(name string) string {
	return fmt.Sprintf("%s%02x", tokenReleasedPrefix, byte(table.Checksum([]byte(name))))
}

// notWrittenSinceStart returns the condition that a key is as it was when the request began, if that is known.
func notWrittenSinceStart(ctx context.Context, key string) []*pb.Compare {
	revision := revisionAtStart(ctx)
	if revision == 0 {
		return nil
	}
	return []*pb.Compare{{
		Key: []byte(key), Target: pb.Compare_MOD, Result: pb.Compare_LESS, TargetUnion: &pb.Compare_ModRevision{ModRevision: revision + 1},
	}}
}

// writtenSinceStart reports whether that condition has failed, given the key as a transaction's i-th answer.
func writtenSinceStart(ctx context.Context, resp *pb.TxnResponse, i int) bool {
	revision, kvs := revisionAtStart(ctx), found(resp, i)
	return revision != 0 && len(kvs) > 0 && kvs[0].ModRevision > revision
}

// revisionBits is the part of a table.Start's Revision that is the catalog's. The bits above tell the last restore, which starts revisions anew.
const revisionBits = 43

// StartRevision returns what a request that begins now is to carry as its table.Start's Revision.
func (c *Client) StartRevision() int64 { return c.restoreBits() | c.Revision() }

func (c *Client) restoreBits() int64 {
	if restore := c.lastRestore.Load(); restore != nil {
		return int64(epochOfRestore(*restore)) << revisionBits & math.MaxInt64
	}
	return 0
}

func revisionAtStart(ctx context.Context) int64 {
	return table.StartOf(ctx).Revision & (1<<revisionBits - 1)
}

// beganBeforeRestore reports whether a request's revision is of a catalog that has been replaced since, and so means nothing here.
func (c *Client) beganBeforeRestore(ctx context.Context) bool {
	revision := table.StartOf(ctx).Revision
	return revision != 0 && revision-revisionAtStart(ctx) != c.restoreBits()
}

// checkNotReleased stands in for notWrittenSinceStart across a restore. It passes only a name that no table has given up.
func (c *Client) checkNotReleased(ctx context.Context, name string) error {
	if !c.beganBeforeRestore(ctx) {
		return nil
	}
	all, err := c.Tenures(ctx, name)
	if delete(all.Tables, 0); len(all.Tables) > 0 || !all.Forgotten.At.IsZero() {
		return table.ErrOvertaken
	}
	return err
}

// LastReleased returns, for each table that was noted for a name, a revision from just before it last gave the name up.
// That is 0 if it came before a restore which could not tell the order, and which has said so under unorderedPrefix.
func (c *Client) LastReleased(ctx context.Context, name string) (map[table.ID]int64, error) {
	resp, err := c.do(ctx, getAll(formerPrefix+name+"/"), getAll(unorderedPrefix+name+"/"))
	if err != nil {
		return nil, err
	}
	revisions, restored := map[table.ID]int64{}, map[table.ID]table.Epoch{}
	for _, kv := range found(resp, 1) {
		id, epoch := endOfNote(kv.Key)
		restored[id] = epoch
	}
	for _, kv := range found(resp, 0) {
		id, epoch := endOfNote(kv.Key)
		if epoch < restored[id] {
			kv.ModRevision = 0
		}
		revisions[id] = max(revisions[id], kv.ModRevision)
	}
	return revisions, nil
}

// WasLast takes what LastReleased has returned, and reports whether a table has had the name, and no other has since.
func WasLast(released map[table.ID]int64, id table.ID) bool {
	own, had := released[id]
	for other, at := range released {
		if other != 0 && at > own { // 0 stands for what a restore has lost.
			return false
		}
	}
	return had && id != 0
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
