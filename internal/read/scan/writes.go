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
	data := make([][]byte, len(writes))
	if s.peers != nil {
		s.peers.Fetch(ctx, id, writes, data)
	}
	byPack := map[string][]int{}
	for i, w := range writes {
		if data[i] == nil {
			byPack[w.File.Object] = append(byPack[w.File.Object], i)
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
	return data, group.Wait()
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
