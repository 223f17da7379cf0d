package catalog

import (
	"context"
	"fmt"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/turntable-db/turntable/internal/table"
)

// A request that is refused, or that asks for what is there already, changes nothing that an earlier attempt's conditions
// would notice. So before it is answered it supersedes the requests that began before it: it writes its subject's key, and a
// request whose revision (table.Start) is older than that key changes nothing. Requests without a revision take no part.

const (
	supersededPrefix = Prefix + "superseded/"
	// A key under intentPrefix has a table's id, a generation, and the revision of the request that is about to change the table in it.
	intentPrefix = Prefix + "intent/"
	// subjectKeys is how many keys the subjects share.
	subjectKeys = 4096
)

// Subject is what a request is about.
type Subject string

func subjectOf(kind, name string) Subject {
	return Subject(fmt.Sprintf("%s%03x", supersededPrefix, table.Checksum([]byte(kind+"/"+name))%subjectKeys))
}

// AboutTable is the subject of the changes to the table with a canonical name.
func AboutTable(name string) Subject { return subjectOf("table", name) }

// AboutFreeName is that of the changes that would give a table a canonical name. Only a request that finds no table, or a table that gives the name up, supersedes those.
func AboutFreeName(name string) Subject { return subjectOf("free", name) }

// AboutTopic is that of SwapTopic.
func AboutTopic(name string) Subject { return subjectOf("topic", name) }

// AboutNewToken is that of PutToken and PutTokenBatch.
func AboutNewToken(name string) Subject { return Subject(tokenReleasedKey(name)) }

// AboutTokensMadeBy is that of a revocation of a token's descendants.
func AboutTokensMadeBy(name string) Subject { return subjectOf("made", name) }

// Precedence says whether a request is the latest about its subject.
type Precedence struct {
	Latest bool
	// revision is that at which it was so. The request's own writes of the subject's key are no newer.
	revision int64
}

// Supersede turns the earlier requests away. If this one is not the latest, they have been superseded already.
func (c *Client) Supersede(ctx context.Context, subject Subject) (Precedence, error) {
	return c.ifLatest(ctx, subject, Precedence{}, put(string(subject), nil))
}

// IsLatest supersedes none.
func (c *Client) IsLatest(ctx context.Context, subject Subject) (bool, error) {
	precedence, err := c.ifLatest(ctx, subject, Precedence{})
	return precedence.Latest, err
}

func (c *Client) ifLatest(ctx context.Context, subject Subject, before Precedence, operations ...*pb.RequestOp) (Precedence, error) {
	if revisionAtStart(ctx) == 0 {
		return Precedence{Latest: true}, nil
	}
	if c.beganBeforeRestore(ctx) {
		return Precedence{}, nil
	}
	unchanged := unchangedSince(max(revisionAtStart(ctx), before.revision), string(subject), "")
	resp, err := c.retry(ctx, &pb.TxnRequest{Compare: []*pb.Compare{unchanged}, Success: operations})
	if err != nil || !resp.Succeeded {
		return Precedence{}, err
	}
	return Precedence{Latest: true, revision: resp.Header.Revision}, nil
}

func intentsOf(id table.ID, generation uint64) string {
	return intentPrefix + string(number(uint64(id))) + string(number(generation))
}

func intentKey(ctx context.Context, t *table.Snapshot) string {
	return intentsOf(t.ID, t.Root.Generation) + string(number(uint64(revisionAtStart(ctx))))
}

// Intend is Supersede for a request that is about to submit a change of t. The swap does not compare the subject's key,
// and the node may pause before it. So the latest request also leaves an intent, which later ones see until it is withdrawn.
// before is the result of the request's last call of either, if any.
func (c *Client) Intend(ctx context.Context, t *table.Snapshot, before Precedence) (Precedence, error) {
	subject := AboutTable(t.Root.Name)
	return c.ifLatest(ctx, subject, before, put(string(subject), nil), put(intentKey(ctx, t), nil), remove(intentsOf(t.ID, 0), intentsOf(t.ID, t.Root.Generation)))
}

// WithdrawIntent is for a request whose change has landed, or never will.
func (c *Client) WithdrawIntent(ctx context.Context, t *table.Snapshot) error {
	_, err := c.do(ctx, remove(intentKey(ctx, t), ""))
	return err
}

// EarlierIntents counts the changes of t's generation that began no later than the request, and may be on their way to a swap.
// The latest request shares its revision with no other that has left an intent, so its own is not counted.
func (c *Client) EarlierIntents(ctx context.Context, t *table.Snapshot, precedence Precedence) (int, error) {
	end := intentKey(ctx, t)
	if !precedence.Latest {
		end += "\x00"
	}
	resp, err := c.do(ctx, getRange(intentsOf(t.ID, t.Root.Generation), end))
	if err != nil {
		return 0, err
	}
	return len(found(resp, 0)), nil
}

func (s Subject) claim() string { return string(s) + "/claim" }

// Claim asks for the next turn for a change that has been overtaken, since its client is likely to send it anew.
func (c *Client) Claim(ctx context.Context, subject Subject) error {
	_, err := c.do(ctx, put(subject.claim(), nil))
	return err
}

// IsClaimed reports whether there is such a claim.
func (c *Client) IsClaimed(ctx context.Context, subject Subject) (bool, error) {
	resp, err := c.do(ctx, get(subject.claim()))
	return err == nil && len(found(resp, 0)) > 0, err
}

// DropClaim is for a claim whose change has had its turn, or has not come back.
func (c *Client) DropClaim(ctx context.Context, subject Subject) error {
	_, err := c.do(ctx, remove(subject.claim(), ""))
	return err
}
