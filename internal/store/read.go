package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
)

// One damaged answer is not a damaged object: the damage may have happened on the way, and many stores give no checksum.
// So whoever judges an object by its bytes, and above all whoever gives something up for it, reads it through this file.

// readTries is how many answers must be damaged before the object counts as damaged.
const readTries = 3

// Getter is the part of a Store that reading takes.
type Getter interface {
	Get(ctx context.Context, key string, offset, length int64) ([]byte, error)
}

// rejected is the error of a parser, as opposed to the store's.
type rejected struct{ error }

func (r rejected) Unwrap() error { return r.error }

// Read returns what parse makes of the bytes that Get returns. If parse refuses them, or the store finds them damaged, it asks again, and
// in the end returns the last error. A store that has several copies also uses parse to choose one, as in WithCheck, so parse must have no effects.
func Read[T any](ctx context.Context, s Getter, key string, offset, length int64, parse func([]byte) (T, error)) (T, error) {
	judge := func(body []byte) (T, error) {
		value, err := parse(body)
		if err != nil {
			return *new(T), rejected{err}
		}
		return value, nil
	}
	ctx = WithCheck(ctx, func(body []byte) error { _, err := judge(body); return err })
	for try := 1; ; try++ {
		var value T
		body, err := s.Get(ctx, key, offset, length)
		if err == nil {
			value, err = judge(body)
		}
		if _, refused := errors.AsType[rejected](err); try == readTries || !refused && !errors.Is(err, ErrDamaged) {
			return value, err
		}
	}
}

// ReadChecked is Read for bytes that are wanted as they are.
func ReadChecked(ctx context.Context, s Getter, key string, offset, length int64, check func([]byte) error) ([]byte, error) {
	return Read(ctx, s, key, offset, length, func(body []byte) ([]byte, error) { return body, check(body) })
}

// ReadTwice is for bytes that nothing can check. It returns them once two answers in a row agree, and otherwise ErrDamaged.
func ReadTwice(ctx context.Context, s Getter, key string, offset, length int64) ([]byte, error) {
	var last []byte
	err := ErrDamaged
	for range readTries + 1 {
		answered := err == nil
		var body []byte
		switch body, err = s.Get(ctx, key, offset, length); {
		case err == nil && answered && bytes.Equal(body, last):
			return body, nil
		case err != nil && !errors.Is(err, ErrDamaged):
			return nil, err
		}
		last = body
	}
	if err == nil {
		err = fmt.Errorf("%s: %w: no two reads of it agree", key, ErrDamaged)
	}
	return nil, err
}
