// Package replay reads from the store what commit.Replay needs to make again the versions that a catalog has forgotten.
// A node does that before it begins a table.History, and a restore after it has read the version log.
package replay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write/commit"
)

const (
	packsAtOnce = 256
	// firstBytes of a pack hold the index of some 400 writes. A longer one takes a second request.
	firstBytes = 32 << 10
)

// Found is what the last packs hold.
type Found struct {
	Convoys map[table.ID][]table.Convoy
	// Damaged is the packs that have convoys, and whose indexes can't be read. Only their tags tell what they had.
	Damaged []string
}

// Find reads the packs of from's epoch and all later ones, but for those that are named after an earlier revision than from's.
func Find(ctx context.Context, s store.Store, from table.Position) (Found, error) {
	var mu sync.Mutex
	all := Found{Convoys: map[table.ID][]table.Convoy{}}
	reads, reading := errgroup.WithContext(ctx)
	reads.SetLimit(packsAtOnce)
	err := list(reading, s, from, func(pack store.Object) {
		reads.Go(func() error {
			convoys, err := Read(reading, s, pack)
			mu.Lock()
			defer mu.Unlock()
			if archive.IsDamage(err) {
				if table.HasTag(pack.Key) {
					all.Damaged = append(all.Damaged, pack.Key)
				}
				return nil
			}
			for _, c := range convoys {
				all.Convoys[c.Table] = append(all.Convoys[c.Table], c)
			}
			return err
		})
	})
	err = errors.Join(reads.Wait(), err)
	return all, err
}

// list skips each epoch's earlier packs, of which there may be thousands.
func list(ctx context.Context, s store.Store, from table.Position, found func(store.Object)) error {
	for o, err := range s.List(ctx, table.PackPrefix, table.PackPrefix+from.String()) {
		if err != nil {
			return err
		}
		switch at, ok := table.ParsePosition(o.Key[len(table.PackPrefix):]); {
		case !ok:
		case at.Revision < from.Revision && at.Epoch > from.Epoch:
			return list(ctx, s, table.Position{Epoch: at.Epoch, Revision: from.Revision}, found)
		case o.Size > int64(table.IndexHeaderBytes) || table.HasTag(o.Key):
			found(o)
		}
	}
	return nil
}

// Read returns the convoys of a pack that has been listed. It has none if it is no longer listed, as when it has been deleted,
// or when its upload was cut short and the one pack store that has it has gone away.
func Read(ctx context.Context, s store.Store, pack store.Object) ([]table.Convoy, error) {
	convoys, err := readStart(ctx, s, pack)
	if !archive.IsDamage(err) {
		return convoys, err
	}
	// With pack stores the listed size may be that of a damaged copy, so the verdict is on the whole pack.
	convoys, err = store.Read(ctx, s, pack.Key, 0, -1, func(b []byte) ([]table.Convoy, error) { return table.ParseIndex(pack.Key, b) })
	if errors.Is(err, store.ErrNotFound) {
		if listed, err := isListed(ctx, s, pack.Key); !listed {
			return nil, err
		}
	}
	return convoys, err
}

func readStart(ctx context.Context, s store.Store, pack store.Object) ([]table.Convoy, error) {
	b, err := s.Get(ctx, pack.Key, 0, min(pack.Size, firstBytes))
	if length := table.IndexLength(b); err == nil && length > int64(len(b)) {
		b, err = s.Get(ctx, pack.Key, 0, min(pack.Size, length))
	}
	if err != nil {
		return nil, err
	}
	return table.ParseIndex(pack.Key, b)
}

func isListed(ctx context.Context, s store.Store, key string) (bool, error) {
	for o, err := range s.List(ctx, table.PackPrefix, key[:len(key)-1]) {
		if err != nil || o.Key >= key {
			return err == nil && o.Key == key, err
		}
	}
	return false, nil
}

// Versions is commit.Replay.Versions, with the names from an archive. A pointer to an object that s has lost is damage too.
func Versions(ctx context.Context, s store.Store, a *archive.Archive, r commit.Replay) ([]table.Version, error) {
	if r.Table.Root.Erased {
		return nil, nil
	}
	var lost error
	for i := range r.Convoys {
		if key := commit.PointedAt(&r.Convoys[i]); key != "" {
			if _, err := s.Get(ctx, key, 0, 0); archive.IsDamage(err) {
				r.Convoys, lost = r.Convoys[:i], fmt.Errorf("%s: %w", key, err)
				break
			} else if err != nil {
				return nil, err
			}
		}
	}
	r.Names = func(root table.Root) (table.OlderNames, commit.LookupFunc, error) {
		names, err := a.Names(ctx, root)
		if err != nil {
			return nil, nil, err
		}
		return names, lookUpAll(ctx, names, r.Convoys), nil
	}
	versions, err := r.Versions()
	return versions, cmp.Or(err, lost)
}

// lookUpAll looks up the names of some convoys side by side. The judge asks for one at a time, and each may take several requests.
func lookUpAll(ctx context.Context, names *archive.Names, convoys []table.Convoy) commit.LookupFunc {
	var ahead errgroup.Group
	ahead.SetLimit(packsAtOnce)
	lookups := map[table.Name]func() (table.Landing, error){}
	for _, name := range commit.NamesIn(convoys) {
		lookup := sync.OnceValues(func() (table.Landing, error) {
			landing, _, err := names.Lookup(ctx, name)
			return landing, err
		})
		if lookups[name] == nil {
			lookups[name] = lookup
			ahead.Go(func() error { _, err := lookup(); return err })
		}
	}
	_ = ahead.Wait() // An error counts only if the judge needs that name.
	return func(name table.Name) (table.Landing, error) { return lookups[name]() }
}

// Replicated is a store that keeps several copies of each pack.
type Replicated interface {
	// Secure gives a pack all its copies, and mends those in which its index or one of the needed writes is damaged.
	Secure(ctx context.Context, key string, needed []table.File) error
}

// Secure gives the packs of some replayed records their second copies, if s is Replicated. One whose upload was cut short may have only one.
// A write that is sound nowhere stays as it is. Only the reads of its rows fail then, as they would without a replay.
func Secure(ctx context.Context, s store.Store, records []table.Record) error {
	replicated, ok := s.(Replicated)
	if !ok {
		return nil
	}
	needed := table.Files{}
	needed.Add(records)
	copies, ctx := errgroup.WithContext(ctx)
	copies.SetLimit(packsAtOnce / 8)
	for key, files := range needed {
		if !table.IsPack(key) {
			continue
		}
		copies.Go(func() error {
			if err := replicated.Secure(ctx, key, files); !archive.IsDamage(err) {
				return err
			}
			return nil
		})
	}
	return copies.Wait()
}
