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
	// A key under intentPrefix has a table's id, a generation, and the revision of the request that is about to end it.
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

// AboutTopic is that of SwapTopic.
func AboutTopic(name string) Subject { return subjectOf("topic", name) }

// AboutNewToken is that of PutToken and PutTokenBatch.
func AboutNewToken(name string) Subject { return Subject(tokenReleasedKey(name)) }

// AboutTokensMadeBy is that of a revocation of a token's descendants.
func AboutTokensMadeBy(name string) Subject { return subjectOf("made", name) }

// Supersede reports whether the request is the latest about its subject. If it is not, the earlier ones have been superseded already.
func (c *Client) Supersede(ctx context.Context, subject Subject) (latest bool, _ error) {
	return c.ifLatest(ctx, subject, put(string(subject), nil))
}

// IsLatest reports that without superseding any.
func (c *Client) IsLatest(ctx context.Context, subject Subject) (bool, error) {
	return c.ifLatest(ctx, subject)
}

func (c *Client) ifLatest(ctx context.Context, subject Subject, operations ...*pb.RequestOp) (bool, error) {
	if revisionAtStart(ctx) == 0 {
		return true, nil
	}
	if c.beganBeforeRestore(ctx) {
		return false, nil
	}
	resp, err := c.retry(ctx, &pb.TxnRequest{Compare: notWrittenSinceStart(ctx, string(subject)), Success: operations})
	return resp.GetSucceeded(), err
}

func intentsOf(id table.ID, generation uint64) string {
	return intentPrefix + string(number(uint64(id))) + string(number(generation))
}

func intentKey(ctx context.Context, t *table.Snapshot) string {
	return intentsOf(t.ID, t.Root.Generation) + string(number(uint64(revisionAtStart(ctx))))
}

// Intend is Supersede for a request that is about to submit an alteration of t. The swap does not compare the subject's key,
// and the node may pause before it. So the latest request also leaves an intent, which later ones see until it is withdrawn.
func (c *Client) Intend(ctx context.Context, t *table.Snapshot) (latest bool, _ error) {
	subject := AboutTable(t.Root.Name)
	return c.ifLatest(ctx, subject, put(string(subject), nil), put(intentKey(ctx, t), nil), remove(intentsOf(t.ID, 0), intentsOf(t.ID, t.Root.Generation)))
}

// WithdrawIntent is for a request whose alteration has landed, or never will.
func (c *Client) WithdrawIntent(ctx context.Context, t *table.Snapshot) error {
	_, err := c.do(ctx, remove(intentKey(ctx, t), ""))
	return err
}

// HasIntent reports whether an alteration of t's generation may be on its way to a swap.
func (c *Client) HasIntent(ctx context.Context, t *table.Snapshot) (bool, error) {
	resp, err := c.do(ctx, getRange(intentsOf(t.ID, t.Root.Generation), intentsOf(t.ID, t.Root.Generation+1)))
	return err == nil && len(found(resp, 0)) > 0, err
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
