package catalog

import (
	"context"
	"fmt"
	"iter"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"

	"github.com/turntable-db/turntable/internal/table"
)

// Every node keeps a copy of all tokens, so it must be able to read only what has changed. Each
// change is therefore filed under the number of the current page, which only rises, and a node
// reads from the page that it saw last. Many changes share a page, so that those made through
// different nodes seldom conflict: a change is refused only if another has just turned the page.
//
// These keys are settings, so a backup carries them, and nothing in them depends on etcd's revisions.
const (
	tokenPrefix = settingPrefix + "token/"
	// tokenPageKey is written by every change, even with the value that it had.
	tokenPageKey = tokenPrefix + "page"
	// A record's key ends in its page, its time and its token's name.
	tokenRecordPrefix = tokenPrefix + "record/"
	// A name leads to the token's hash, followed by the end of its record's key.
	tokenNamePrefix = tokenPrefix + "name/"
	// A revocation's key ends in its page and the token's hash. Its value is the token's name, or nothing for a whole batch.
	revocationPrefix = tokenPrefix + "revoked/"

	pageDigits    = 10
	hashDigits    = 64
	tokensPerRead = 4096
	maxPageTurns  = 32 // that one change is retried for
)

// Tests make these smaller.
var (
	// changesPerPage is an average. With fewer, a turn would refuse most of the changes that are in flight.
	changesPerPage = 256
	// revocationPages is for how many pages a revocation is kept. A node that is further behind starts afresh.
	revocationPages uint64 = 256
)

// TokenCursor says how far a copy of the tokens goes. The zero value stands for an empty copy.
type TokenCursor struct {
	Page     uint64
	Revision int64
}

// TokenChanges brings a copy up to date. It may repeat what the copy has.
type TokenChanges struct {
	Cursor  TokenCursor
	Whole   bool     // Made is every token, and the old copy must be dropped
	Made    [][]byte // records
	Revoked []string // hashes, none of which is in Made
	Batches []TokenBatch
	// Tombstones, if Whole, has the start of the hash of each revoked token in Batches.
	Tombstones []string
}

// TokenOutcome is what became of a change to the tokens.
type TokenOutcome uint8

// The outcomes.
const (
	TokenChanged TokenOutcome = iota
	// TokenNameRefused means that the name is taken, or for a revocation that it is not.
	TokenNameRefused
	TokenAskerRevoked
	// TokenContended means that nothing was changed, because others kept turning the page.
	TokenContended
	// TokenOvertaken means that the name may have changed hands since the request began. See start.go.
	TokenOvertaken
	// TokenTooLate means that the request has been under way for too long.
	TokenTooLate
	// TokenCopyOld means that a name may have been taken since the caller looked for it in its copy.
	TokenCopyOld
)

// TokenID is a token's name and the SHA-256 of its secret, in hexadecimal.
type TokenID struct {
	Name, Hash string
	Batch      string // the place of its batch, if it has one
	// FreeUntil, for a new token, is a page before which no batch holds its name.
	FreeUntil uint64
}

// exists returns the conditions that the token has not been revoked. The zero TokenID has none.
func (id TokenID) exists() []*pb.Compare {
	switch key := tokenNamePrefix + id.Name; {
	case id.Batch != "":
		return []*pb.Compare{compare(tokenBatchPrefix+id.Batch, pb.Compare_GREATER, []byte{0}), is(tombstoneKey(id.Hash), nil)}
	case id.Name != "":
		// Together these say that the value starts with the hash. Both fail for an absent key.
		return []*pb.Compare{compare(key, pb.Compare_GREATER, []byte(id.Hash)), compare(key, pb.Compare_LESS, []byte(id.Hash+"~"))}
	}
	return nil
}

func pageName(page uint64) string { return fmt.Sprintf("%0*d", pageDigits, page) }

// pageValue is nil for the first page, which is turned by the first change.
func pageValue(page uint64) []byte {
	if page == 0 {
		return nil
	}
	return []byte(pageName(page))
}

func pageOf(resp *pb.TxnResponse, i int) uint64 {
	page, _ := strconv.ParseUint(string(valueOf(resp, i)), 10, 64) // 0 if absent
	return page
}

func someOf(prefix, from string, limit int64) *pb.RequestOp {
	op := getRange(prefix+from, endOf(prefix))
	op.GetRequestRange().Limit = limit
	return op
}

// TokenChanges returns at least all changes that were made between known and the call.
// If there are none, it costs the catalog one comparison.
func (c *Client) TokenChanges(ctx context.Context, known TokenCursor) (TokenChanges, error) {
	ctx, from := onlySoundTokens(ctx), pageName(known.Page)
	anyBatch := someOf(tokenBatchPrefix, from, 1)
	anyBatch.GetRequestRange().KeysOnly = true
	resp, err := c.retry(ctx, &pb.TxnRequest{
		Compare: []*pb.Compare{{Key: []byte(tokenPageKey), Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: known.Revision}}},
		Failure: []*pb.RequestOp{
			get(tokenPageKey), getRange(revocationPrefix+from, endOf(revocationPrefix)), someOf(tokenRecordPrefix, from, tokensPerRead), anyBatch,
			getRange(shrunkPrefix+from, endOf(shrunkPrefix)),
		},
	})
	if err != nil || resp.Succeeded {
		return TokenChanges{Cursor: known}, err
	}
	changes := TokenChanges{Cursor: TokenCursor{Page: pageOf(resp, 0)}, Whole: known == TokenCursor{}}
	c.tokenPage.Store(changes.Cursor.Page)
	if kvs := found(resp, 0); len(kvs) > 0 {
		changes.Cursor.Revision = kvs[0].ModRevision
	}
	if page := changes.Cursor.Page; !changes.Whole && (page < known.Page || page >= known.Page+revocationPages) {
		changes, err = c.TokenChanges(ctx, TokenCursor{})
		changes.Whole = true
		return changes, err
	}
	for _, kv := range found(resp, 1) {
		changes.Revoked = append(changes.Revoked, string(kv.Key[len(revocationPrefix)+pageDigits:]))
	}
	// Later reads may see later changes, or miss them. Those are beyond the cursor either way.
	for record, err := range c.recordsFrom(ctx, resp.Responses[2].GetResponseRange()) {
		if err != nil {
			return TokenChanges{}, err
		}
		changes.Made = append(changes.Made, record)
	}
	if len(found(resp, 3)) > 0 {
		err = c.readBatches(ctx, from, &changes)
	}
	if err == nil && !changes.Whole {
		err = c.readShrunk(ctx, found(resp, 4), &changes)
	}
	return changes, err
}

// Tokens yields the record of every token, oldest first.
func (c *Client) Tokens(ctx context.Context) iter.Seq2[[]byte, error] { return c.recordsFrom(ctx, nil) }

// recordsFrom is inParts for the records of single tokens.
func (c *Client) recordsFrom(ctx context.Context, part *pb.RangeResponse) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		for kv, err := range c.inParts(ctx, tokenRecordPrefix, "", tokensPerRead, part) {
			if !yield(kv.GetValue(), err) {
				return
			}
		}
	}
}

// inParts yields the keys under a prefix from some place on. It goes on from an answer to someOf, if it is given one.
func (c *Client) inParts(ctx context.Context, prefix, from string, limit int64, part *pb.RangeResponse) iter.Seq2[*mvccpb.KeyValue, error] {
	return func(yield func(*mvccpb.KeyValue, error) bool) {
		for {
			for _, kv := range part.GetKvs() {
				if from = string(kv.Key[len(prefix):]) + "\x00"; !isLeftOut(kv) && !yield(kv, nil) {
					return
				}
			}
			if part != nil && !part.More {
				return
			}
			resp, err := c.do(ctx, someOf(prefix, from, limit))
			if err != nil {
				yield(nil, err)
				return
			}
			part = resp.Responses[0].GetResponseRange()
		}
	}
}

// PutToken stores a new token's record. Unless asker is zero, that token must exist at the very
// moment of the change. After an error other than table.ErrNoRoom the outcome is unknown.
func (c *Client) PutToken(ctx context.Context, asker, token TokenID, record []byte) (TokenOutcome, error) {
	if err := c.CheckRoom(ctx); err != nil {
		return 0, err
	}
	return c.changeTokens(ctx, asker, tokenChange{
		nameFits: []*pb.Compare{is(tokenNamePrefix+token.Name, nil)}, copyIsNew: []*pb.Compare{noBatchFrom(token.FreeUntil)}, watched: tokenReleasedKey(token.Name),
		yields: true,
		apply: func(page uint64) []*pb.RequestOp {
			place := fmt.Sprintf("%s/%016d/%s", pageName(page), time.Now().UnixMicro(), token.Name)
			return []*pb.RequestOp{put(tokenRecordPrefix+place, record), put(tokenNamePrefix+token.Name, []byte(token.Hash+place))}
		},
	})
}

// RevokeToken removes a token, on the same terms. If only is given, a token whose hash it
// does not accept counts as absent, so that a name which has passed to a new token can be spared.
func (c *Client) RevokeToken(ctx context.Context, asker TokenID, name string, only func(hash string) bool) (TokenOutcome, error) {
	resp, err := c.do(ctx, get(tokenNamePrefix+name))
	if err != nil {
		return 0, err
	}
	entry := valueOf(resp, 0)
	if len(entry) <= hashDigits || only != nil && !only(string(entry[:hashDigits])) {
		entry = make([]byte, hashDigits+1) // which is refused, after the asker has been checked
	}
	hash, place := string(entry[:hashDigits]), string(entry[hashDigits:])
	return c.changeTokens(ctx, asker, tokenChange{
		nameFits: []*pb.Compare{is(tokenNamePrefix+name, entry)}, watched: tokenNamePrefix + name,
		apply: func(page uint64) []*pb.RequestOp {
			return append(fileRevocation(page, TokenID{Name: name, Hash: hash}), remove(tokenRecordPrefix+place, ""), remove(tokenNamePrefix+name, ""), put(tokenReleasedKey(name), nil))
		},
	})
}

func removeOldPages(prefix string, page uint64) *pb.RequestOp {
	return remove(prefix, prefix+pageName(page-min(page, revocationPages)))
}

func fileRevocation(page uint64, token TokenID) []*pb.RequestOp {
	return []*pb.RequestOp{removeOldPages(revocationPrefix, page), put(revocationPrefix+pageName(page)+token.Hash, []byte(token.Name))}
}

// RevokedSinceStart returns the hash of the first token of a name that was revoked after the request began, or nothing.
func (c *Client) RevokedSinceStart(ctx context.Context, name string) (hash string, _ error) {
	if revisionAtStart(ctx) == 0 {
		return "", nil
	} else if c.beganBeforeRestore(ctx) {
		return "", table.ErrOvertaken
	}
	since := getRange(revocationPrefix, endOf(revocationPrefix))
	asked := since.GetRequestRange()
	asked.MinModRevision, asked.SortTarget, asked.SortOrder = revisionAtStart(ctx)+1, pb.RangeRequest_MOD, pb.RangeRequest_ASCEND
	resp, err := c.do(ctx, since)
	if err != nil {
		return "", err
	}
	for _, kv := range found(resp, 0) {
		if string(kv.Value) == name {
			return string(kv.Key[len(revocationPrefix)+pageDigits:]), nil
		}
	}
	return "", nil
}

// tokenChange is a change with its conditions.
type tokenChange struct {
	nameFits, copyIsNew []*pb.Compare
	// This key, or range of keys, is written when the name changes hands.
	watched, watchedTo string
	// endsPage is for a large change, which nodes would otherwise read again with each later one of its page.
	endsPage bool
	// yields makes the change pause for a batch that waits. See token_yield.go.
	yields bool
	apply  func(page uint64) []*pb.RequestOp
}

// whether asks if some conditions hold.
func whether(conditions []*pb.Compare) *pb.RequestOp {
	return &pb.RequestOp{Request: &pb.RequestOp_RequestTxn{RequestTxn: &pb.TxnRequest{Compare: conditions}}}
}

// changeTokens applies a change. A transaction that was not answered is not sent again: the first
// could land after a revocation, and bring the token back.
func (c *Client) changeTokens(ctx context.Context, asker TokenID, change tokenChange) (TokenOutcome, error) {
	sameHands := notWrittenSinceStart(ctx, change.watched)
	for _, condition := range sameHands {
		condition.RangeEnd = []byte(change.watchedTo)
	}
	for range maxPageTurns {
		var noBatchWaits []*pb.Compare
		if change.yields {
			noBatchWaits = append(noBatchWaits, c.yielding.await(ctx))
		}
		page := c.tokenPage.Load()
		filed, next := page, page
		if change.endsPage {
			next++
		} else if page == 0 || rand.N(changesPerPage) == 0 {
			filed, next = page+1, page+1
		}
		request := &pb.TxnRequest{
			Compare: slices.Concat([]*pb.Compare{is(tokenPageKey, pageValue(page))}, sameHands, notTooLate(ctx), asker.exists(), change.nameFits, change.copyIsNew, noBatchWaits),
			Success: andLog(append(change.apply(filed), put(tokenPageKey, pageValue(next)))...),
			Failure: []*pb.RequestOp{
				get(tokenPageKey), get(epochKey), whether(asker.exists()), whether(change.nameFits), whether(sameHands), whether(change.copyIsNew), get(batchWaitsKey),
			},
		}
		if c.beganBeforeRestore(ctx) { // which keeps no record of when a token's name has changed hands
			request.Compare = append(request.Compare, is(clusterKey, nil)) // which is false
		}
		resp, err := c.txn(ctx, callTimeout, request)
		if err != nil {
			return 0, err
		}
		if resp.Succeeded {
			c.tokenPage.CompareAndSwap(page, next)
			return TokenChanged, nil
		}
		c.tokenPage.CompareAndSwap(page, pageOf(resp, 0))
		c.yielding.learn(found(resp, 6))
		switch holds := func(i int) bool { return resp.Responses[i].GetResponseTxn().GetSucceeded() }; {
		case !holds(2):
			return TokenAskerRevoked, nil
		case tooLate(ctx, resp, 1):
			return TokenTooLate, nil
		case !holds(3):
			return TokenNameRefused, nil
		case !holds(4) || c.beganBeforeRestore(ctx):
			return TokenOvertaken, nil
		case !holds(5):
			return TokenCopyOld, nil
		}
	}
	return TokenContended, nil
}
