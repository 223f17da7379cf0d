package maintain

import (
	"context"
	"errors"
	"fmt"
	"path"

	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/table"
)

// A store that is too full for markers has its packs collected without them. If the catalog then goes back to just before a checkpoint,
// nothing shows that it is old, and that checkpoint's files look like those of one that failed. But they have the only copy of their rows.

// checkNoneForgotten fails if some of a table's garbage is a checkpoint of writes whose packs are lost. A restore takes them from there.
func (c *collector) checkNoneForgotten(ctx context.Context, id table.ID, root markedRoot, garbage []string) error {
	own, _ := table.EpochOf(root.Manifest)
	furthest := root
	for _, key := range garbage {
		if epoch, _ := table.EpochOf(key); epoch < own || path.Base(path.Dir(key)) != manifestFolder {
			continue
		}
		m, err := c.Archive.Manifest(ctx, table.Root{Manifest: key})
		if err != nil && !archive.IsDamage(err) {
			return err
		} else if err == nil && m.Through > furthest.Through {
			furthest = markedRoot{key, m.Through}
		}
	}
	if furthest == root {
		return nil
	}
	snap, err := c.Catalog.ReadID(ctx, id, 0)
	if errors.Is(err, table.ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	read := map[string]bool{}
	for _, r := range snap.Tail {
		for _, w := range r.Writes {
			if r.Version > furthest.Through || w.File.Length == 0 || read[w.File.Object] {
				continue
			}
			read[w.File.Object] = true
			if lost, err := c.Archive.IsLost(ctx, w.File); err != nil {
				return err
			} else if lost {
				return fmt.Errorf("%s is lost, but the checkpoint %s has its rows: stop the nodes, and run `turntable restore --overwrite`",
					w.File.Object, furthest.Manifest)
			}
		}
	}
	return nil
}
