package mirror

import (
	"bytes"
	"context"
	"crypto/sha256"
	"fmt"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/turntable-db/turntable/internal/store"
)

// Every object under table.MirrorPrefix is one frame of Zstandard, which has a checksum.

// maxUnpacked bounds what one of them can make us allocate.
const maxUnpacked = 4 << 30

// Neither can fail with these options.
var (
	encoder = sync.OnceValue(func() *zstd.Encoder {
		e, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderConcurrency(4), zstd.WithZeroFrames(true))
		return e
	})
	decoder = sync.OnceValue(func() *zstd.Decoder {
		d, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(0), zstd.WithDecoderMaxMemory(maxUnpacked))
		return d
	})
)

func putCompressed(ctx context.Context, s store.Store, key string, body []byte) error {
	return s.Put(ctx, key, encoder().EncodeAll(body, nil))
}

func getCompressed(ctx context.Context, s store.Store, key string) ([]byte, error) {
	return store.Read(ctx, s, key, 0, -1, func(b []byte) ([]byte, error) {
		body, err := decoder().DecodeAll(b, nil)
		if err != nil {
			return nil, fmt.Errorf("%s: %w: %w", key, store.ErrDamaged, err)
		}
		return body, nil
	})
}

// stored is such an object that the head's signature vouches for.
type stored struct {
	Object string `json:"object"`
	SHA256 []byte `json:"sha256"`
}

func sha256Of(body []byte) []byte {
	sum := sha256.Sum256(body)
	return sum[:]
}

func (o stored) holds(body []byte) bool { return bytes.Equal(o.SHA256, sha256Of(body)) }

func putStored(ctx context.Context, s store.Store, key string, body []byte) (stored, error) {
	if err := putCompressed(ctx, s, key, body); err != nil {
		return stored{}, err
	}
	return stored{key, sha256Of(body)}, nil
}

func (o stored) get(ctx context.Context, s store.Store) ([]byte, error) {
	body, err := getCompressed(ctx, s, o.Object)
	if err == nil && !o.holds(body) {
		return nil, fmt.Errorf("%s: %w: it is not the object that the cut names", o.Object, store.ErrDamaged)
	}
	return body, err
}
