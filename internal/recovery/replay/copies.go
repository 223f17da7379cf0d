package replay

import (
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write/commit"
)

const copiesAtOnce = 16 // of one table

// Next is commit.NextConvoys, but where that takes a copy whose rows are damaged, Next takes a sound one if there is any.
// It reads only the rows of convoys that have several copies.
func Next(ctx context.Context, a *archive.Archive, head *table.Record, now table.Epoch, convoys []table.Convoy) ([]table.Convoy, error) {
	next := commit.NextConvoys(head, now, convoys)
	if len(next) == 0 {
		return nil, nil
	}
	copies := map[table.Cursor][]table.Convoy{}
	for _, c := range convoys {
		if epoch, _ := table.EpochOf(c.Object); !c.Pointer && !epoch.ClosedAt(max(now, head.MadeIn)) {
			copies[c.Cursor] = append(copies[c.Cursor], c)
		}
	}
	checks, ctx := errgroup.WithContext(ctx)
	checks.SetLimit(copiesAtOnce)
	for i, chosen := range next {
		others := slices.DeleteFunc(copies[chosen.Cursor], func(c table.Convoy) bool { return c.Object == chosen.Object })
		if len(others) == 0 {
			continue
		}
		checks.Go(func() error {
			for _, c := range slices.Insert(others, 0, chosen) {
				if sound, err := isSound(ctx, a, &c); sound || err != nil {
					next[i] = c
					return err
				}
			}
			return nil
		})
	}
	err := checks.Wait()
	return next, err
}

// isSound reports whether a copy can be landed, and all its rows can be read.
func isSound(ctx context.Context, a *archive.Archive, c *table.Convoy) (bool, error) {
	files := commit.FilesOf(c)
	reads, ctx := errgroup.WithContext(ctx)
	reads.SetLimit(copiesAtOnce)
	for _, f := range files {
		reads.Go(func() error { _, err := a.ReadWrite(ctx, f); return err })
	}
	if err := reads.Wait(); !archive.IsDamage(err) {
		return files != nil && err == nil, err
	}
	return false, nil
}
