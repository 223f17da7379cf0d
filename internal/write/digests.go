package write

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/turntable-db/turntable/internal/table"
)

// digestKey is the cluster's, which a node reads from the catalog as it starts.
type digestKey struct {
	atomic.Pointer[table.DigestKey]
	once   sync.Once
	loaded chan struct{}
}

// SetDigestKey must be called before the service takes writes at table.FormatKeyedDigests.
func (s *Service) SetDigestKey(key *table.DigestKey) {
	s.digests.Store(key)
	s.digests.once.Do(func() { close(s.digests.loaded) })
}

// keyDigest gives a write with rows the digest that it is stored with.
func (s *Service) keyDigest(w *table.Write) error {
	if status := s.status.Load(); status == nil || !status.View.Format.Allows(table.FormatKeyedDigests) {
		return nil
	}
	if s.digests.Load() == nil {
		ctx, cancel := context.WithTimeout(s.ctx, catalogWait)
		defer cancel()
		select {
		case <-s.digests.loaded:
		case <-ctx.Done():
			return fmt.Errorf("%w: it has not yet read the cluster's key from the catalog", table.ErrUnavailable)
		}
	}
	w.Digest = s.digests.Load().Keyed(w.Name, w.Digest)
	return nil
}

// surelyDiffers reports whether w is no repeat of the write that has landed under its name.
func (s *Service) surelyDiffers(w *Write, landed table.Landing) bool {
	key := s.digests.Load()
	return key.CanJudge(landed) && !key.Repeats(table.Write{Name: w.Name, Digest: w.Digest}, landed, 0)
}
