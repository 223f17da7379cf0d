package write

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/table"
)

// A bare request is one that does not say which generation it is for. If it could be meant for a table that
// had the name before, it is refused, which changes nothing and so is right whichever table it was meant for.

// ErrWhichTable is that refusal.
var ErrWhichTable = errors.New("another table has had this name, and the request may be meant for that one")

// maxAsked bounds the former tables that one request asks at once. It is also how many are asked about
// a producer's sequence although they gave the name up longer ago than a key is remembered.
const maxAsked = 8

// InFormerTables looks for a named write in the tables that had its table's name before. It returns the landings with
// the same digest, from when those tables had the name. Unless the write is bare, it returns only the Certain ones.
// After an error there may be more of them.
func (s *Service) InFormerTables(ctx context.Context, w Write, bare bool) ([]Earlier, error) {
	mayRepeat := w.Name.Kind == table.ByKey || bare && w.Name.Kind == table.ByProducer
	if !mayRepeat {
		return nil, nil
	}
	all, err := s.tenures(ctx, &w)
	if err != nil || len(all.Tables) == 0 {
		return nil, err
	}
	keysSince := max(w.Began, table.KeyEpochs) - table.KeyEpochs
	former := newestFirst(all, w.Table)
	found := make([]Earlier, len(former))
	var group errgroup.Group
	group.SetLimit(maxAsked)
	for i, id := range former {
		if forever := w.Name.Kind == table.ByProducer && i < maxAsked; !forever && all.Tables[id].ClosedAt(keysSince) {
			break
		}
		w := w // Only this copy goes to the heap, and most writes do not get here.
		group.Go(func() (err error) {
			found[i], err = s.askFormer(ctx, w, id, bare)
			return err
		})
	}
	err = group.Wait()
	return slices.DeleteFunc(found, func(e Earlier) bool { return e.Version == 0 }), err
}

// newestFirst returns the tables other than present that are known to have had a name.
func newestFirst(all catalog.Tenures, present table.ID) []table.ID {
	ids := slices.SortedFunc(maps.Keys(all.Tables), func(a, b table.ID) int {
		return cmp.Or(cmp.Compare(all.Tables[b], all.Tables[a]), cmp.Compare(b, a))
	})
	return slices.DeleteFunc(ids, func(id table.ID) bool { return id == 0 || id == present })
}

func (s *Service) askFormer(ctx context.Context, w Write, id table.ID, bare bool) (Earlier, error) {
	if w.Name.Kind == table.ByProducer && s.surelyLacks(ctx, &w, id) {
		return Earlier{}, nil
	}
	snap, err := s.readID(ctx, id, catalog.NoTail)
	if errors.Is(err, ErrErased) {
		return Earlier{}, nil
	}
	certain := w.Name.Kind == table.ByKey && snap.Root.Dropped == 0
	if err != nil || !(certain || bare) {
		return Earlier{}, err
	}
	earlier, err := s.ask(w, &snap)
	if err != nil || earlier.Version == 0 {
		return Earlier{}, err
	}
	name, err := s.nameAt(ctx, id, earlier.Version)
	if errors.Is(err, table.ErrNameReused) && !certain {
		return earlier, nil // It may have had the name, which is enough for a refusal.
	}
	if err != nil || name != w.TableName {
		return Earlier{}, err
	}
	earlier.Certain = certain
	return earlier, nil
}

// succession is a former table, and the one that has its name now.
type succession struct {
	former  table.ID
	present tenure
}

// pastTable is a former table as it was at some time after it gave the name up. So it has all that landed under that name.
type pastTable struct {
	erased bool
	root   table.Root
	tail   map[table.Name]uint64 // the digests of the numbered writes that root's dedup index lacks
}

// A pastTable takes about pastTableBytes, and formerBytes for each column and each write besides their names.
const pastCacheBytes, pastTableBytes = 32 << 20, 512

func (s *Service) past(ctx context.Context, key succession) (*pastTable, error) {
	if past, ok := s.pasts.Get(key); ok {
		return past, nil
	}
	snap, err := s.readID(ctx, key.former, 0)
	if err != nil && !errors.Is(err, ErrErased) {
		return nil, err
	}
	past := &pastTable{erased: err != nil, root: snap.Root, tail: map[table.Name]uint64{}}
	size := pastTableBytes + snap.Root.Schema.Width()*formerBytes
	for _, record := range snap.Tail {
		for _, w := range record.Writes {
			if w.Name.Kind == table.ByProducer {
				past.tail[w.Name] = w.Digest
				size += formerBytes + len(w.Name.Key)
			}
		}
	}
	s.pasts.Add(key, past, int64(size))
	return past, nil
}

// surelyLacks spares the catalog and the holder most questions about sequences, which go on for as long as the former table exists.
func (s *Service) surelyLacks(ctx context.Context, w *Write, id table.ID) bool {
	ctx, cancel := context.WithTimeout(ctx, catalogWait)
	defer cancel()
	key := succession{id, tenure{w.Table, w.Generation}}
	past, err := s.past(ctx, key)
	if err != nil || past.erased {
		return err == nil
	}
	if digest, has := past.tail[w.Name]; has {
		return digest != w.Digest
	}
	if names, err := s.config.Archive.Names(ctx, past.root); err == nil {
		if landing, has, err := names.Lookup(ctx, w.Name); err == nil {
			return !has || landing.Digest != w.Digest
		}
	}
	s.pasts.Remove(key) // Its files may have been replaced and collected.
	return false
}

// CheckOnlyTable returns ErrWhichTable if a table other than this one has had a canonical name, and is not yet erased.
// A version's number in a bare request could then be that table's.
func (s *Service) CheckOnlyTable(ctx context.Context, name string, id table.ID, generation uint64) error {
	all, err := s.tenures(ctx, &Write{Table: id, TableName: name, Generation: generation})
	if err != nil {
		return err
	}
	for _, former := range newestFirst(all, id) {
		key := succession{former, tenure{id, generation}}
		if past, ok := s.pasts.Get(key); ok && past.erased {
			continue
		}
		if _, err := s.readID(ctx, former, catalog.NoTail); !errors.Is(err, ErrErased) {
			return cmp.Or(err, ErrWhichTable)
		}
		s.pasts.Add(key, &pastTable{erased: true}, pastTableBytes)
	}
	return nil
}
