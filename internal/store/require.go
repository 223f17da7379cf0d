package store

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"
)

// An address may come to lead to the wrong data at any moment: an empty volume, a snapshot, another cluster's
// disk. So a client can be told of an object that only the right store has. It then reports no upload as
// durable, and deletes nothing, unless the store has that object.

const (
	// RequiresHeader names, URL-escaped, an object without which a change must be refused.
	// Only the bundled store knows it. Others ignore it.
	RequiresHeader = "Turntable-Requires"
	// CheckedHeader is how the bundled store says that it has found that object, which saves asking for it.
	CheckedHeader = "Turntable-Checked"
	// Lacking is the value of CheckedHeader with which it answers a read if it has not.
	Lacking = "false"
)

// ErrWrongStore means that the store lacks the object that Require named.
var ErrWrongStore = errors.New("the store does not hold this cluster's newest data; put the right one back")

type requirement struct {
	key    string
	header []string // the value of RequiresHeader
}

// Require makes every later upload and delete depend on an object being there. That object itself may be put again.
func (s *S3) Require(key string) {
	s.required.Store(&requirement{s.prefix + key, []string{url.QueryEscape(s.prefix + key)}})
}

// RequireInstead is Require until undo is called.
func (s *S3) RequireInstead(key string) (undo func()) {
	former := s.required.Load()
	s.Require(key)
	return func() { s.required.Store(former) }
}

// requirementOf returns what a request depends on, or nil.
func (s *S3) requirementOf(r request) *requirement {
	required := s.required.Load()
	if required == nil || !r.changes() && r.checked == nil || r.key == required.key {
		return nil
	}
	return required
}

// create sends the request that makes an object appear. Unless the store says that it has checked, it is then asked:
// see vouch.go. Asking only beforehand, or once for each connection, would miss a swap behind a load balancer.
func (s *S3) create(ctx context.Context, r request) error {
	if s.amazon || s.requirementOf(r) == nil {
		_, err := s.do(ctx, r)
		return err
	}
	var answer *exchange
	r.answer = &answer
	if _, err := s.do(ctx, r); err != nil {
		return err
	}
	switch g := answer.gateway; {
	case answer.header.Get(CheckedHeader) != "":
		return nil
	case ctx.Value(probingKey{}) != nil:
		return s.checkStore(through(ctx, g))
	default:
		if err := g.vouching.askInstead(ctx); err != nil {
			return err
		}
		return s.findUploaded(through(ctx, g), r.key)
	}
}

// findUploaded follows a check that has passed. The address may have led to an old store just for the upload, and then the right one
// has answered the check. A look beside the check won't do, since it could still reach the old store while the check's requests don't.
func (s *S3) findUploaded(ctx context.Context, key string) error {
	_, err := s.do(ctx, request{method: http.MethodHead, key: key})
	if errors.Is(err, ErrNotFound) {
		return fmt.Errorf("the store lacks %s, which it has just taken: its address may lead to more than one disk", key)
	}
	return err
}

func (s *S3) findRequired(ctx context.Context) error {
	required := s.required.Load()
	if required == nil {
		return nil
	}
	err := s.head(ctx, s.do, request{method: http.MethodHead, key: required.key})
	if errors.Is(err, ErrNotFound) {
		return required.unmet()
	}
	return err
}

// unmet is not ErrNotFound, which is about the caller's object.
func (r *requirement) unmet() error { return fmt.Errorf("%w: it lacks %s", ErrWrongStore, r.key) }

// Inside returns the prefix of another user of the bucket, if this store's prefix lies inside one of that
// user's folders. The other is recognized by having objects under sign. Keys may well be confined to
// their own prefix, so a listing that is denied shows nothing.
func (s *S3) Inside(ctx context.Context, folders []string, sign string) (outer string, inside bool, _ error) {
	for folder := range strings.SplitAfterSeq(s.prefix, "/") {
		if slices.Contains(folders, folder) {
			var page listing
			query := url.Values{"list-type": {"2"}, "prefix": {outer + sign}, "max-keys": {"1"}}
			_, err := s.do(ctx, request{method: http.MethodGet, query: query.Encode(), patience: listPatience, check: page.decode})
			if refused, ok := errors.AsType[*refusal](err); ok && refused.Status == http.StatusForbidden {
				err = nil
			}
			if err != nil || len(page.Contents) > 0 {
				return outer, err == nil, err
			}
		}
		outer += folder
	}
	return "", false, nil
}
