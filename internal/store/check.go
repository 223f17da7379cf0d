package store

import "context"

type checkKey struct{}

// WithCheck tells a store that has several copies of an object how to know a good answer to a Get made with ctx,
// since S3 has no checksum for a range. Other stores ignore it, so the caller must still check what it gets.
// check may be called from any goroutine, even after the Get has returned.
func WithCheck(ctx context.Context, check func(body []byte) error) context.Context {
	return context.WithValue(ctx, checkKey{}, check)
}

// Check runs the check that ctx has, if any.
func Check(ctx context.Context, body []byte) error {
	if check, ok := ctx.Value(checkKey{}).(func([]byte) error); ok {
		return check(body)
	}
	return nil
}
