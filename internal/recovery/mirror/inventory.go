package mirror

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

// listTables returns the keys under each table's prefix, in order, and the bytes of all. It makes nine listings side by side, since the store may be far away.
func listTables(ctx context.Context, s store.Store) (_ map[table.ID][]string, bytes int64, _ error) {
	var mu sync.Mutex
	all := map[table.ID][]string{}
	lists, ctx := errgroup.WithContext(ctx)
	for digit := 1; digit <= 9; digit++ {
		lists.Go(func() error {
			some, size := map[table.ID][]string{}, int64(0)
			for o, err := range s.List(ctx, fmt.Sprint(table.TablesPrefix, digit), "") {
				if err != nil {
					return err
				}
				var id table.ID
				if _, err := fmt.Sscanf(o.Key, table.TablesPrefix+"%d/", &id); err == nil {
					some[id], size = append(some[id], o.Key), size+o.Size
				}
			}
			mu.Lock()
			defer mu.Unlock()
			maps.Copy(all, some)
			bytes += size
			return nil
		})
	}
	err := lists.Wait()
	return all, bytes, err
}

// inventory holds what a mirror's store has against what a cut needs.
type inventory struct {
	// unneeded has, for each table, the keys that the cut does not need. A table whose manifest can't be read has none.
	unneeded map[table.ID][]string
	// missing has those that it needs, and that the store lacks.
	missing map[table.ID][]string
	// These are the same for the keys under table.MirrorPrefix.
	unneededOwn []string
	missingOwn  map[string]bool
	// objects and bytes count all that was listed.
	objects, bytes int64
}

// manifestsRead remembers the objects of each table's last manifest that had to be read from the mirror's store.
type manifestsRead struct{ sync.Map }

type manifestRead struct {
	key     string
	objects []string
}

func (known *manifestsRead) objectsOf(ctx context.Context, a *archive.Archive, id table.ID, t *copied) ([]string, error) {
	if t.objects != nil {
		known.Delete(id)
		return t.objects, nil
	}
	if read, ok := known.Load(id); ok && read.(manifestRead).key == t.root.Manifest {
		return read.(manifestRead).objects, nil
	}
	objects, _, err := objectsOf(ctx, a, t.root)
	if err == nil {
		known.Store(id, manifestRead{t.root.Manifest, objects})
	}
	return objects, err
}

func takeInventory(ctx context.Context, s store.Store, h *head, c *cut, known *manifestsRead) (inventory, error) {
	v := inventory{missing: map[table.ID][]string{}, missingOwn: c.ownObjects()}
	v.missingOwn[h.Index.Object] = true
	delete(v.missingOwn, "")
	for o, err := range s.List(ctx, table.MirrorPrefix, "") {
		if err != nil {
			return v, err
		}
		if !v.missingOwn[o.Key] {
			v.unneededOwn = append(v.unneededOwn, o.Key)
		}
		delete(v.missingOwn, o.Key)
		v.objects, v.bytes = v.objects+1, v.bytes+o.Size
	}
	listed, bytes, err := listTables(ctx, s)
	if err != nil {
		return v, err
	}
	v.unneeded, v.bytes = listed, v.bytes+bytes
	for _, keys := range listed {
		v.objects += int64(len(keys))
	}
	var mu sync.Mutex
	manifests := archive.New(s)
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(smallAtOnce)
	for id, t := range c.tables {
		reads.Go(func() error {
			objects, err := known.objectsOf(ctx, manifests, id, t)
			if err != nil && !archive.IsDamage(err) {
				return err
			}
			mu.Lock()
			defer mu.Unlock()
			if err != nil {
				v.missing[id] = append(v.unneeded[id], t.root.Manifest) // It may be a chunk of the manifest that is damaged.
				delete(v.unneeded, id)
				return nil
			}
			v.account(id, t, objects)
			return nil
		})
	}
	return v, reads.Wait()
}

// account takes a table whose manifest has some objects.
func (v *inventory) account(id table.ID, t *copied, objects []string) {
	needed := setOf(objects)
	for _, p := range t.parts {
		needed[p.object] = true
	}
	optional := archive.RemovedCopyKey(t.root.Manifest)
	v.unneeded[id] = slices.DeleteFunc(v.unneeded[id], func(key string) bool {
		isNeeded := needed[key]
		delete(needed, key)
		return isNeeded || key == optional
	})
	if len(needed) > 0 {
		v.missing[id] = slices.Collect(maps.Keys(needed))
	}
}

// isMarker reports whether a key is of a delete's marker. No table refers to one, but a repeat of that delete needs it.
func isMarker(key string) bool {
	_, ok := table.MarkedVersion(key)
	return ok
}
