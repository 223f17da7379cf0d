package store

import (
	"bytes"
	"context"
	"fmt"
)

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

// PutChecked stores an object and reads it back. It is for a copy whose original is going to go.
func PutChecked(ctx context.Context, s Store, key string, body []byte) error {
	if err := s.Put(ctx, key, body); err != nil {
		return err
	}
	stored, err := s.Get(ctx, key, 0, -1)
	if err == nil && !bytes.Equal(stored, body) {
		err = ErrDamaged
	}
	if err != nil { // It is not wrapped, so that no one takes the original for damaged.
		return fmt.Errorf("the store does not give back %s as it has taken it: %s", key, err.Error())
	}
	return nil
}

// EvenIfDamagedHeader asks the bundled store for an object's bytes as its disk has them.
const EvenIfDamagedHeader = "Turntable-Even-If-Damaged"

type evenIfDamagedKey struct{}

// GetRemains is Get, but also returns bytes that the store withholds because they, or others near them, have rotted on its disk.
// It is for a last copy of something that is going to be deleted.
func GetRemains(ctx context.Context, s Store, key string, offset, length int64) ([]byte, error) {
	body, err := s.Get(ctx, key, offset, length)
	if IsWithheld(err) {
		return s.Get(context.WithValue(ctx, evenIfDamagedKey{}, true), key, offset, length)
	}
	return body, err
}
