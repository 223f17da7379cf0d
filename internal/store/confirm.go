package store

import (
	"context"
	"errors"
	"iter"
	"strings"
)

// Confirmed is a view of a bucket in which an absence is a fact about the cluster's data. The bytes of an object are the same
// in any store that has it. But a listing, or the word that an object is missing or damaged, may come from an old or empty disk,
// and callers conclude from those that a commit will never land, or that something is lost. So these
// count only from a store that has the object that Require named, and are otherwise ErrWrongStore.
// They also wait for the check of CheckAfterRestarts.
//
// Whoever is to find out whether the store is the right one needs the bucket itself.
type Confirmed struct{ *S3 }

// Get implements Store.
func (c Confirmed) Get(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	return c.get(ctx, c.read, key, offset, length)
}

// GetAtMost is that of S3.
func (c Confirmed) GetAtMost(ctx context.Context, key string, most int64) ([]byte, error) {
	return c.getAtMost(ctx, c.read, key, most)
}

// List implements Store. Each page is confirmed before any of it is yielded.
func (c Confirmed) List(ctx context.Context, prefix, after string) iter.Seq2[Object, error] {
	return c.list(ctx, c.read, prefix, after)
}

// read goes by what the bundled store says in the same answer. Any other is asked afterwards, as in create.
func (c Confirmed) read(ctx context.Context, r request) ([]byte, error) {
	var answer *exchange
	r.checked, r.answer = new(string), &answer
	required := c.requirementOf(r)
	body, err := c.do(ctx, r)
	absence := err == nil && r.countedAs() == methodList || errors.Is(err, ErrNotFound) || errors.Is(err, ErrDamaged)
	switch {
	case !absence || required == nil || c.amazon:
	case *r.checked == Lacking:
		return nil, required.unmet()
	case *r.checked == "":
		if doubt := answer.gateway.vouching.askInstead(ctx); doubt != nil {
			return nil, doubt
		}
		if err != nil { // As in findUploaded, it may not have been the store which passed that said so.
			return c.do(through(ctx, answer.gateway), r)
		}
	case strings.HasPrefix(*r.checked, Restarted):
		if doubt := c.restarts.follow(ctx, *r.checked); doubt != nil {
			return nil, doubt
		}
	}
	return body, err
}
