package catalog

import (
	"context"
	"maps"
	"slices"
	"strings"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
)

// Tokens that are made together share one record, which changes only to lose ended tokens. The hash of such a token starts with its
// batch's id and its index there. The catalog has no key for its name, so a node looks for a name in its own copy,
// and the transaction checks that the copy was new enough. journal/r5-a-million-tokens.md has the reasons.
const (
	// A batch's key ends in its place, which is its page and its id. It is that page's last change.
	tokenBatchPrefix = tokenPrefix + "batch/"
	// A tombstone's key ends in a batch's id and a revoked token's index. It stays for as long as the batch does.
	tombstonePrefix = tokenPrefix + "tombstone/"

	// A key that ends in a page and a batch's place tells nodes to read that batch again. It is kept for as long as a revocation.
	shrunkPrefix = tokenPrefix + "shrunk/"

	// BatchIDDigits is the length of a batch's id.
	BatchIDDigits = 16
	indexDigits   = 4
	// wholeBatch is the index that stands for all of a batch's tokens.
	wholeBatch = "ffff"
	// MaxBatchBytes lets a record and its copy for the settings log fit in etcd's default limit on a request.
	MaxBatchBytes  = 500 << 10
	batchesPerRead = 32
)

// TokenBatch is a batch's record, and its place.
type TokenBatch struct {
	Place  string
	Record []byte
}

// BatchID returns the id of the batch at a place.
func BatchID(place string) string { return place[min(len(place), pageDigits):] }

// HashOfBatch returns the hash that stands for all tokens of the batch at a place.
func HashOfBatch(place string) string {
	return BatchID(place) + wholeBatch + strings.Repeat("0", hashDigits-BatchIDDigits-indexDigits)
}

func tombstoneKey(hash string) string {
	return tombstonePrefix + hash[:min(len(hash), BatchIDDigits+indexDigits)]
}

func noBatchFrom(page uint64) *pb.Compare {
	none := is(tokenBatchPrefix+pageName(page), nil)
	none.RangeEnd = []byte(endOf(tokenBatchPrefix))
	return none
}

// PutTokenBatch is PutToken for a batch, none of whose names was taken as of checked.
func (c *Client) PutTokenBatch(ctx context.Context, asker TokenID, checked TokenCursor, id string, record []byte) (TokenOutcome, error) {
	return c.changeTokens(ctx, asker, tokenChange{
		copyIsNew: []*pb.Compare{noBatchFrom(checked.Page), unchangedSince(checked.Revision, tokenRecordPrefix+pageName(checked.Page), endOf(tokenRecordPrefix))},
		watched:   tokenReleasedPrefix, watchedTo: endOf(tokenReleasedPrefix),
		endsPage: true,
		apply: func(page uint64) []*pb.RequestOp {
			return []*pb.RequestOp{put(tokenBatchPrefix+pageName(page)+id, record), remove(batchWaitsKey, "")}
		},
	})
}

// RevokeInBatch is RevokeToken for a token of a batch, or with HashOfBatch for all of them. It frees these names.
func (c *Client) RevokeInBatch(ctx context.Context, asker, token TokenID, names []string) (TokenOutcome, error) {
	operations := []*pb.RequestOp{put(tombstoneKey(token.Hash), nil)}
	if token.Hash == HashOfBatch(token.Batch) {
		tombstones := tombstonePrefix + BatchID(token.Batch)
		operations = []*pb.RequestOp{remove(tokenBatchPrefix+token.Batch, ""), remove(tombstones, endOf(tombstones))}
	}
	operations = append(operations, releaseTokenNames(names)...)
	return c.changeTokens(ctx, asker, tokenChange{
		nameFits: token.exists(), watched: tokenBatchPrefix + token.Batch,
		apply: func(page uint64) []*pb.RequestOp { return append(fileRevocation(page, token), operations...) },
	})
}

func releaseTokenNames(names []string) (operations []*pb.RequestOp) {
	released := map[string]*pb.RequestOp{}
	for _, name := range names {
		key := tokenReleasedKey(name)
		released[key] = put(key, nil)
	}
	for some := range slices.Chunk(slices.Collect(maps.Values(released)), maxLoadOperations) {
		operations = append(operations, &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: &pb.TxnRequest{Success: some}}})
	}
	return operations
}

// ShrinkTokenBatch replaces a batch's record with what shrink makes of it, and frees some names.
// It does nothing if shrink returns no record, or if the batch changes meanwhile.
// The tombstones stay, since it is by them that a revoked token is refused as an asker.
func (c *Client) ShrinkTokenBatch(ctx context.Context, place string, shrink func(record []byte) (smaller []byte, freed []string)) error {
	key := tokenBatchPrefix + place
	resp, err := c.do(ctx, get(key))
	if err != nil || len(found(resp, 0)) == 0 {
		return err
	}
	smaller, freed := shrink(valueOf(resp, 0))
	if smaller == nil {
		return nil
	}
	_, err = c.changeTokens(ctx, TokenID{}, tokenChange{
		nameFits: []*pb.Compare{compare(key, pb.Compare_GREATER, []byte{0}), unchangedSince(found(resp, 0)[0].ModRevision, key, "")}, watched: key,
		endsPage: true,
		apply: func(page uint64) []*pb.RequestOp {
			return append(releaseTokenNames(freed), put(key, smaller), removeOldPages(shrunkPrefix, page), put(shrunkPrefix+pageName(page)+place, nil))
		},
	})
	return err
}

// readShrunk adds the batches that some keys under shrunkPrefix name, unless they have gone since.
func (c *Client) readShrunk(ctx context.Context, notes []*mvccpb.KeyValue, changes *TokenChanges) error {
	for some := range slices.Chunk(notes, batchesPerRead) {
		var reads []*pb.RequestOp
		for _, note := range some {
			reads = append(reads, get(tokenBatchPrefix+string(note.Key[len(shrunkPrefix)+pageDigits:])))
		}
		resp, err := c.do(ctx, reads...)
		if err != nil {
			return err
		}
		for i := range reads {
			for _, kv := range found(resp, i) {
				if !isLeftOut(kv) {
					changes.Batches = append(changes.Batches, TokenBatch{string(kv.Key[len(tokenBatchPrefix):]), kv.Value})
				}
			}
		}
	}
	return nil
}

// readBatches adds those from a page on. The tombstones come first, or a batch that is removed meanwhile would seem to have none.
func (c *Client) readBatches(ctx context.Context, page string, changes *TokenChanges) error {
	if changes.Whole {
		for kv, err := range c.inParts(ctx, tombstonePrefix, "", tokensPerRead, nil) {
			if err != nil {
				return err
			}
			changes.Tombstones = append(changes.Tombstones, string(kv.Key[len(tombstonePrefix):]))
		}
	}
	for kv, err := range c.inParts(ctx, tokenBatchPrefix, page, batchesPerRead, nil) {
		if err != nil {
			return err
		}
		changes.Batches = append(changes.Batches, TokenBatch{string(kv.Key[len(tokenBatchPrefix):]), kv.Value})
	}
	return nil
}
