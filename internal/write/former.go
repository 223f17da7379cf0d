package write

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/format/archive"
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

// Known returns the table and the generation that a write to a name would be prepared for, if the node can tell without the catalog.
func (s *Service) Known(name string) (_ table.ID, generation uint64, ok bool) {
	known, ok := s.schemas.known.Get(name)
	return known.ID, known.Root.Generation, ok
}

func (s *Service) tenures(ctx context.Context, w *Write) (catalog.Tenures, error) {
	all, err := s.tenuresOfName(ctx, w)
	if hasMore := len(w.Former.Tables) > 0 || !w.Former.Forgotten.At.IsZero(); err == nil && hasMore {
		all = all.With(w.Former)
	}
	return all, err
}

func (s *Service) tenuresOfName(ctx context.Context, w *Write) (all catalog.Tenures, err error) {
	// They were all noted before w's table got the name, so a copy that was read since then is complete.
	key := tenure{w.Table, w.Generation}
	if all, ok := s.formers.Get(key); ok {
		return all, nil
	}
	ctx, cancel := context.WithTimeout(ctx, catalogWait)
	defer cancel()
	defer s.formerRush.Miss(ctx, namedTenure{key, w.TableName})()
	if all, ok := s.formers.Get(key); ok {
		return all, nil
	}
	if all, err = s.config.Catalog.Tenures(ctx, w.TableName); err == nil {
		s.keepTenures(key, all)
	}
	return all, err
}

type namedTenure struct {
	tenure
	name string
}

func (s *Service) keepTenures(key tenure, all catalog.Tenures) {
	s.formers.Add(key, all, int64(1+len(all.Tables))*formerBytes)
}

func (s *Service) fillTenures(keys []namedTenure) {
	names := make([]string, len(keys))
	for i, key := range keys {
		names[i] = key.name
	}
	all, _ := s.config.Catalog.TenuresOf(s.ctx, names) // Each write then asks for itself, and reports the failure.
	for i := range all {
		s.keepTenures(keys[i].tenure, all[i])
	}
}

// FormerTables returns the other tables that may have had w's table's name in epoch since, or later.
// The id 0 stands for those that can no longer be named.
func (s *Service) FormerTables(ctx context.Context, w *Write, since table.Epoch) (ids []table.ID, err error) {
	all, err := s.tenures(ctx, w)
	for id, epoch := range all.Tables {
		if id != w.Table && !epoch.ClosedAt(since) {
			ids = append(ids, id)
		}
	}
	if f := all.Forgotten; !f.At.IsZero() && !f.Epoch.ClosedAt(since) && !slices.Contains(ids, 0) {
		ids = append(ids, 0)
	}
	return ids, err
}

// StreamEnd looks for the end of w's stream in its table and in the former ones. It returns the one at which
// w begins if there is one, and otherwise the furthest.
func (s *Service) StreamEnd(ctx context.Context, w *Write, former []table.ID) (end table.Place, found bool, _ error) {
	ctx, cancel := context.WithTimeout(ctx, catalogWait)
	defer cancel()
	for _, id := range append([]table.ID{w.Table}, former...) {
		switch one, has, err := s.endOf(ctx, id, w.Name); {
		case errors.Is(err, archive.ErrEndUnknown), err == nil && !has:
		case err != nil:
			return 0, false, fmt.Errorf("%w: %v", table.ErrUnavailable, err) //nolint:errorlint // whatever it was, it is no fault of the write
		case one == w.Name.Place():
			return one, true, nil
		case !found || end.Before(one):
			end, found = one, true
		}
	}
	return end, found, nil
}

// endIn returns what a table's dedup index has under name.End(). snap must have its whole tail.
func (s *Service) endIn(ctx context.Context, snap *table.Snapshot, name table.Name) (table.Landing, error) {
	for _, record := range slices.Backward(snap.Tail) {
		for _, w := range slices.Backward(record.Writes) {
			if w.Name.Kind == table.ByStream && w.Name.Key == name.Key {
				return w.EndLanding(record.Version), nil
			}
		}
	}
	names, err := s.config.Archive.Names(ctx, snap.Root)
	if err != nil {
		return table.Landing{}, err
	}
	landing, _, err := names.Lookup(ctx, name.End())
	return landing, err
}

// Landing returns the version in which a stream's write has landed, in its table or in one of the
// former ones, or else 0. It writes nothing. head is its table's version from before the search.
// If the stream has passed the write's place without it, the error is the one that Append would give.
//
// head is read as for a reader, so it outlives the catalog. A write may resume its stream unless that has had a write since head,
// and if head's number could be given out again, the write could get it and its repeat would resume the stream a second time.
func (s *Service) Landing(ctx context.Context, w Write, former []table.ID) (version, head uint64, passed error) {
	for i, id := range append([]table.ID{w.Table}, former...) {
		readCtx, cancel := context.WithTimeout(ctx, catalogWait)
		if i == 0 {
			readCtx = catalog.Showing(readCtx)
		}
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
