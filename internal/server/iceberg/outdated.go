package iceberg

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/turntable-db/turntable/internal/table"
)

// A data file is *outdated* if a column has been added or widened since it was written. PyIceberg applies a filter to each file's own
// columns, so in such a file it rounds a constant to the old type, or takes a missing value for one that differs. No metadata can
// prevent that, so a base lists copies in today's columns instead. They last no longer than the base, and the next one makes them again.

// maxOutdated bounds the weight of the files that one base copies. If a table has more, all are listed as they are.
const maxOutdated = 32 << 20

// mayBeOutdated goes by f's statistics, which show a number's width only if it has bounds, and never a decimal's.
func (d *draft) mayBeOutdated(f *table.DataFile) bool {
	if strings.HasPrefix(f.Object, table.IcebergPrefix(d.Table)) {
		return false // It has just been copied.
	}
	return !(&file{DataFile: *f}).hasAll(d.Schema) || d.Generation > 0 && slices.ContainsFunc(f.Columns, func(c table.ColumnStats) bool {
		i := d.snap.Root.Schema.Field(c.Field)
		return i >= 0 && len(c.Lower) < 8 && (d.Schema[i].Type.Primitive == table.Long || d.Schema[i].Type.Primitive == table.Double)
	})
}

// inTodaysColumns returns files with a copy in place of each outdated one that engines would read. The copies are in the store.
func (d *draft) inTodaysColumns(ctx context.Context, files []table.DataFile) ([]table.DataFile, error) {
	cfg := &d.server.cfg
	var suspects []int
	var weight int64
	for i := range files {
		if shown := cmp.Or(files[i].Live, &files[i]); d.mayBeOutdated(shown) {
			suspects, weight = append(suspects, i), weight+shown.Weight()
		}
	}
	if weight > maxOutdated || cfg.HasColumns == nil {
		return files, nil
	}
	files = slices.Clone(files)
	g, ctx := errgroup.WithContext(ctx)
	g.SetLimit(maxCompactions)
	for _, i := range suspects {
		g.Go(func() error {
			shown := cmp.Or(files[i].Live, &files[i])
			if current, err := cfg.HasColumns(ctx, shown, d.snap.Root.Schema); current || err != nil {
				return err
			}
			made, uploaded, err := cfg.Compactor.CopyAfter(ctx, d.Table, d.snap.Root, func() string { return newStem(d.snap) + dataSuffix }, *shown, 0)
			if err != nil {
				return err
			}
			if d.server.puts.Reserve(); files[i].Live != nil {
				files[i].Live = &made
			} else {
				files[i] = made
			}
			return uploaded()
		})
	}
	return files, g.Wait()
}
