package mirror

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/recovery/backup"
	"github.com/turntable-db/turntable/internal/store"
)

// maxPasses is how often a rehearsal goes on to a newer cut, because the mirror has swept the one that it was copying.
const maxPasses = 5

// Rehearse copies a mirror's newest cut into an empty store, and promotes that in its place.
// It only reads the mirror, and signs nothing that could stop the first region. If it is cut short, it can be run again.
func Rehearse(ctx context.Context, c *catalog.Client, from, to *store.S3, o backup.Options) (*backup.Report, error) {
	if err := copyForRehearsal(ctx, from, to, o); err != nil {
		return nil, err
	}
	return promote(ctx, c, to, o, nil)
}

func copyForRehearsal(ctx context.Context, from, to *store.S3, o backup.Options) error {
	original, err := readPromotable(ctx, from, o)
	if err != nil {
		return err
	} else if original.Promoted {
		return errors.New("nothing has been changed: that mirror has been promoted, and is no longer a copy of anything")
	}
	own, err := claim(ctx, to, head{Format: original.Format, Cluster: original.Cluster, Rehearses: original.ID})
	if err != nil {
		return err
	}
	if own.Rehearses != original.ID {
		return errors.New("nothing has been changed: --store is a mirror itself, and a rehearsal needs an empty bucket or prefix")
	} else if own.Promoted {
		return nil
	}
	objects, err := newCopier(ctx, to)
	if err != nil {
		return err
	}
	for pass := 1; ; pass++ {
		isWhole, err := copyCut(ctx, from, original, objects)
		if err != nil {
			return fmt.Errorf("copying the mirror: %w", err)
		}
		newer, err := readPromotable(ctx, from, o)
		if err != nil {
			return err
		}
		// What the mirror itself has lost is for the promotion to name.
		if isWhole || newer.Index.Object == original.Index.Object || pass == maxPasses {
			break
		}
		original = newer
	}
	next := *original
	next.ID, next.Rehearses, next.Promoted = own.ID, own.Rehearses, false
	_, err = replaceHead(ctx, to, own, next)
	return err
}

// copyCut reports whether the store of objects then has all of a head's cut.
func copyCut(ctx context.Context, from *store.S3, h *head, objects *copier) (isWhole bool, _ error) {
	c, err := readCut(ctx, from, h)
	if isLost(err) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	listed, _, err := listTables(ctx, from)
	if err != nil {
		return false, err
	}
	listed[0] = slices.AppendSeq([]string{h.Index.Object}, maps.Keys(c.ownObjects()))
	copies, copying := errgroup.WithContext(ctx)
	copies.SetLimit(smallAtOnce)
	for _, id := range slices.Sorted(maps.Keys(listed)) { // The bundles come first, since they are the first to go.
		copies.Go(func() error { return objects.copyAll(copying, from, listed[id], true) })
	}
	if err := copies.Wait(); err != nil {
		return false, err
	}
	v, err := takeInventory(ctx, objects.to, h, &c, new(manifestsRead))
	return len(v.missing)+len(v.missingOwn) == 0, err
}
