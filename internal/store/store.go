// Package store is Turntable's narrow view of an object store.
package store

import (
	"context"
	"errors"
	"io"
	"iter"
	"time"
)

// ErrNotFound means that the store has no such object.
var ErrNotFound = errors.New("no such object")

// ErrDamaged means that an object's bytes did not match their checksum.
var ErrDamaged = errors.New("the store returned damaged bytes")

// ErrFull means that the store has no room for an object.
var ErrFull = errors.New("the store is full")

// Object is one entry of a listing.
type Object struct {
	Key  string
	Size int64
	// Age is by the store's own clock, to a second or so. It is zero if the store does not say.
	Age time.Duration
}

// Store is a bucket. Its methods are safe for concurrent use, and retry passing faults
// a bounded number of times.
type Store interface {
	// Put returns once the object is durable. It does not keep body after it returns.
	Put(ctx context.Context, key string, body []byte) error
	// Upload is Put for a body too large to hold. If reading it fails, no object appears.
	Upload(ctx context.Context, key string, body io.Reader) error
	// Get returns exactly length bytes from offset, or the whole object if length is negative.
	Get(ctx context.Context, key string, offset, length int64) ([]byte, error)
	// List yields, in key order, the objects under prefix whose keys sort above after.
	List(ctx context.Context, prefix, after string) iter.Seq2[Object, error]
	// Delete removes objects. Those already gone are no error.
	Delete(ctx context.Context, keys []string) error
	// Slowness is how many seconds a small request has lately taken, but at least 1. See WithTimeout.
	Slowness() float64
}
