package write

import (
	"cmp"
	"context"
	"errors"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/table"
)

// A stream outlives a table's name. If the name passes to another table while one of the stream's
// writes is unanswered, the repeat goes to a table whose dedup index cannot know of it. So the
// catalog notes which tables have had a name, and those are asked as well.

// The cache of former tables has so many bytes, of which an entry takes about formerBytes for each table and itself.
const formerCacheBytes, formerBytes = 4 << 20, 64

// tenure is a table under one name. A table that is renamed gets a new generation.
type tenure struct {
	id         table.ID
	generation uint64
}

// Find returns the id of the table with a canonical name.
func (s *Service) Find(ctx context.Context, name string) (table.ID, error) {
	known, err := s.schemas.get(ctx, name)
	return known.ID, err
}

// FormerTables returns the other tables that may have had w's table's name in epoch since, or later.
func (s *Service) FormerTables(ctx context.Context, w *Write, since table.Epoch) (ids []table.ID, err error) {
	// They were all noted before w's table got the name, so a copy that was read since then is complete.
	key := tenure{w.Table, w.Generation}
	all, ok := s.formers.Get(key)
	if !ok {
		ctx, cancel := context.WithTimeout(ctx, catalogWait)
		defer cancel()
		if all, err = s.config.Catalog.FormerTables(ctx, w.TableName); err != nil {
			return nil, err
		}
		s.formers.Add(key, all, int64(1+len(all))*formerBytes)
	}
	for id, epoch := range all {
		if id != w.Table && !epoch.ClosedAt(since) {
			ids = append(ids, id)
		}
	}
	return ids, nil
}

// Landing returns the version in which a stream's write has landed, in its table or in one of the
// former ones, or else 0. It writes nothing. head is its table's version from before the search.
// If the stream has passed the write's place without it, the error is the one that Append would give.
func (s *Service) Landing(ctx context.Context, w Write, former []table.ID) (version, head uint64, passed error) {
	for i, id := range append([]table.ID{w.Table}, former...) {
		readCtx, cancel := context.WithTimeout(ctx, catalogWait)
		snap, err := s.config.Catalog.ReadID(readCtx, id, catalog.NoTail)
		cancel()
		switch {
		case errors.Is(err, table.ErrNotFound) || snap.Root.Erased:
			continue
		case err != nil:
			return 0, 0, err
		case i == 0:
			head = snap.Head.Version
		}
		// The generation makes the holder's copy of the table new enough to have all that landed under that name.
		w.Table, w.Generation = id, snap.Root.Generation
		switch version, err := s.inquire(w); {
		case errors.Is(err, table.ErrNameReused), errors.Is(err, table.ErrSuperseded):
			passed = cmp.Or(passed, err) // unless it has landed in another of them
		case version != 0 || err != nil:
			return version, head, err
		}
	}
	return 0, head, passed
}
