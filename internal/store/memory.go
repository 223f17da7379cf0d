package store

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"iter"
	"slices"
	"strings"
	"sync"
	"time"
)

// Memory is a Store for tests, and for objects that are not yet to be stored. Its zero value is an empty bucket.
type Memory struct {
	objects sync.Map // key → memoryObject
}

type memoryObject struct {
	body []byte
	put  time.Time
}

// Put implements Store.
func (m *Memory) Put(_ context.Context, key string, body []byte) error {
	m.objects.Store(key, memoryObject{bytes.Clone(body), time.Now()})
	return nil
}

// Upload implements Store.
func (m *Memory) Upload(ctx context.Context, key string, body io.Reader) error {
	all, err := io.ReadAll(body)
	if err != nil {
		return err
	}
	return m.Put(ctx, key, all)
}

// Get implements Store.
func (m *Memory) Get(_ context.Context, key string, offset, length int64) ([]byte, error) {
	v, ok := m.objects.Load(key)
	if !ok {
		return nil, fmt.Errorf("%s: %w", key, ErrNotFound)
	}
	b := v.(memoryObject).body
	if length < 0 {
		return bytes.Clone(b), nil
	}
	if offset < 0 || offset > int64(len(b))-length {
		return nil, fmt.Errorf("%s: %w: it has %d, so not %d from %d", key, ErrDamaged, len(b), length, offset)
	}
	return bytes.Clone(b[offset : offset+length]), nil
}

// List implements Store.
func (m *Memory) List(_ context.Context, prefix, after string) iter.Seq2[Object, error] {
	return func(yield func(Object, error) bool) {
		var found []Object
		for k, v := range m.objects.Range {
			if key := k.(string); strings.HasPrefix(key, prefix) && key > after {
				o := v.(memoryObject)
				found = append(found, Object{Key: key, Size: int64(len(o.body)), Age: time.Since(o.put)})
			}
		}
		slices.SortFunc(found, func(a, b Object) int { return strings.Compare(a.Key, b.Key) })
		for _, o := range found {
			if !yield(o, nil) {
				return
			}
		}
	}
}

// Delete implements Store.
func (m *Memory) Delete(_ context.Context, keys []string) error {
	for _, key := range keys {
		m.objects.Delete(key)
	}
	return nil
}

// Slowness implements Store.
func (*Memory) Slowness() float64 { return 1 }
