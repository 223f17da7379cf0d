package catalog

import (
	"context"
	"fmt"
	"iter"
	"math/rand/v2"
	"strconv"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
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
	// A revocation's key ends in its page and the token's hash.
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
)

// TokenID is a token's name and the SHA-256 of its secret, in hexadecimal.
type TokenID struct{ Name, Hash string }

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

func someRecords(from string) *pb.RequestOp {
	op := getRange(from, endOf(tokenRecordPrefix))
	op.GetRequestRange().Limit = tokensPerRead
	return op
}

// TokenChanges returns at least all changes that were made between known and the call.
// If there are none, it costs the catalog one comparison.
func (c *Client) TokenChanges(ctx context.Context, known TokenCursor) (TokenChanges, error) {
	from := pageName(known.Page)
	resp, err := c.retry(ctx, &pb.TxnRequest{
		Compare: []*pb.Compare{{Key: []byte(tokenPageKey), Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: known.Revision}}},
		Failure: []*pb.RequestOp{get(tokenPageKey), getRange(revocationPrefix+from, endOf(revocationPrefix)), someRecords(tokenRecordPrefix + from)},
	})
	if err != nil || resp.Succeeded {
		return TokenChanges{Cursor: known}, err
	}
	changes := TokenChanges{Cursor: TokenCursor{Page: pageOf(resp, 0)}, Whole: known == TokenCursor{}}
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
	return changes, nil
}

// Tokens yields the record of every token, oldest first.
func (c *Client) Tokens(ctx context.Context) iter.Seq2[[]byte, error] { return c.recordsFrom(ctx, nil) }

// recordsFrom goes on from an answer to someRecords, or starts at the beginning.
func (c *Client) recordsFrom(ctx context.Context, part *pb.RangeResponse) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		for next := tokenRecordPrefix; ; {
			for _, kv := range part.GetKvs() {
				if next = string(kv.Key) + "\x00"; !yield(kv.Value, nil) {
					return
				}
			}
			if part != nil && !part.More {
				return
			}
			resp, err := c.do(ctx, someRecords(next))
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
	return c.changeToken(ctx, asker, token.Name, nil, func(page uint64) []*pb.RequestOp {
		place := fmt.Sprintf("%s/%016d/%s", pageName(page), time.Now().UnixMicro(), token.Name)
		return []*pb.RequestOp{put(tokenRecordPrefix+place, record), put(tokenNamePrefix+token.Name, []byte(token.Hash+place))}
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
	return c.changeToken(ctx, asker, name, entry, func(page uint64) []*pb.RequestOp {
		return []*pb.RequestOp{
			remove(tokenRecordPrefix+place, ""), remove(tokenNamePrefix+name, ""),
			remove(revocationPrefix, revocationPrefix+pageName(page-min(page, revocationPages))),
			put(revocationPrefix+pageName(page)+hash, nil), put(tokenReleasedKey(name), nil),
		}
	})
}

// changeToken applies a change if the name's key has the value entry. A transaction that was not
// answered is not sent again: the first could land after a revocation, and bring the token back.
func (c *Client) changeToken(ctx context.Context, asker TokenID, name string, entry []byte, change func(page uint64) []*pb.RequestOp) (TokenOutcome, error) {
	nameKey, askerKey := tokenNamePrefix+name, tokenNamePrefix+asker.Name
	watched := nameKey // by a revocation, which must spare a later token of that name
	if entry == nil {
		watched = tokenReleasedKey(name)
	}
	for range maxPageTurns {
		page := c.tokenPage.Load()
		next := page
		if page == 0 || rand.N(changesPerPage) == 0 {
			next++
		}
		request := &pb.TxnRequest{
			Compare: append(notWrittenSinceStart(ctx, watched), is(tokenPageKey, pageValue(page)), is(nameKey, entry)),
			Success: andLog(append(change(next), put(tokenPageKey, pageValue(next)))...),
			Failure: []*pb.RequestOp{get(tokenPageKey), get(nameKey), get(askerKey), get(watched), get(epochKey)},
		}
		request.Compare = append(request.Compare, notTooLate(ctx)...)
		if c.beganBeforeRestore(ctx) { // which keeps no record of when a token's name has changed hands
			request.Compare = append(request.Compare, is(clusterKey, nil)) // which is false
		}
		if asker != (TokenID{}) {
			// Together these say that the value starts with the hash. Both fail for an absent key.
			request.Compare = append(request.Compare,
				compare(askerKey, pb.Compare_GREATER, []byte(asker.Hash)), compare(askerKey, pb.Compare_LESS, []byte(asker.Hash+"~")))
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
		if found := valueOf(resp, 2); asker != (TokenID{}) && string(found[:min(len(found), hashDigits)]) != asker.Hash {
			return TokenAskerRevoked, nil
		}
		if tooLate(ctx, resp, 4) {
			return TokenTooLate, nil
		}
		if string(valueOf(resp, 1)) != string(entry) {
			return TokenNameRefused, nil
		}
		if writtenSinceStart(ctx, resp, 3) || c.beganBeforeRestore(ctx) {
			return TokenOvertaken, nil
		}
	}
	return TokenContended, nil
}
