package scan

import (
	"context"

	"github.com/turntable-db/turntable/internal/read/peercache"
	"github.com/turntable-db/turntable/internal/sys/contain"
	"github.com/turntable-db/turntable/internal/table"
)

// fetchWrites asks the store for what is in neither the peer cache nor this node's cache, for
// many packs at once. Writes that share a pack may share a request. If keep is set, what comes from the store is cached.
// The bytes may be small parts of large buffers.
func (s *Scanner) fetchWrites(ctx context.Context, id table.ID, writes []*table.Write, keep bool, requests int) ([][]byte, error) {
	data, _ := s.fetchFromPeers(ctx, id, writes)
	return data, s.fetchFromPacks(ctx, id, writes, data, keep, requests)
}

// fetchFromPeers also returns of how many writes the peer cache should have had a copy, and had none.
func (s *Scanner) fetchFromPeers(ctx context.Context, id table.ID, writes []*table.Write) (data [][]byte, misses int) {
	if data = make([][]byte, len(writes)); s.peers == nil {
		return data, 0
	}
	s.peers.Fetch(ctx, id, writes, data)
	for i, w := range writes {
		if data[i] == nil && peercache.HasCopies(w) {
			misses++
		}
	}
	return data, misses
}

// PeerCacheMisses returns how many small writes it has read from packs.
func (s *Scanner) PeerCacheMisses() int64 { return s.fetcher.smallWrites.Load() }

// fetchFromPacks fills the nil elements of data.
func (s *Scanner) fetchFromPacks(ctx context.Context, id table.ID, writes []*table.Write, data [][]byte, keep bool, requests int) error {
	byPack := map[string][]int{}
	for i, w := range writes {
		if data[i] == nil {
			byPack[w.File.Object] = append(byPack[w.File.Object], i)
			if peercache.HasCopies(w) {
				s.fetcher.smallWrites.Add(1)
			}
		}
	}
	group, ctx := contain.WithContext(ctx)
	group.SetLimit(requests)
	for pack, positions := range byPack {
		group.Go(func() error {
			if ctx.Err() != nil {
				return ctx.Err()
			}
			inPack, extents := make([]*table.Write, len(positions)), make([]table.Extent, len(positions))
			for i, at := range positions {
				inPack[i], extents[i] = writes[at], extentOf(&writes[at].File)
			}
			fetched, err := s.fetcher.fetch(ctx, pack, extents, false)
			for i, file := range fetched {
				data[positions[i]] = file
			}
			if err == nil && keep {
				s.keepWrites(id, inPack, fetched)
			}
			return err
		})
	}
	return group.Wait()
}

// keepWrites leaves small writes to the peer cache. The cache of extents has three objects for each,
// and a busy table's would make Go's collector mark millions.
func (s *Scanner) keepWrites(id table.ID, writes []*table.Write, data [][]byte) {
	if s.peers != nil {
		s.peers.Keep(id, writes, data)
	}
	for i, w := range writes {
		if s.peers == nil || !peercache.HasCopies(w) {
			s.fetcher.cache.add(keyOf(&w.File), data[i])
		}
	}
}
