package scan

import (
	"cmp"
	"context"
	"sync"

	"github.com/turntable-db/turntable/internal/sys/contain"
	"github.com/turntable-db/turntable/internal/table"
)

// Narrower reads so many footers at once, and remembers what so many have said.
const footersAtOnce, rememberedWidths = 8, 1 << 15

// widthKey names a data file as measured against one generation of its table's columns.
type widthKey struct {
	object     string
	generation uint64
}

// Narrower returns the objects of those files that are outdated though their statistics do not show it.
// Where a file has a live copy, that counts instead.
func (s *Scanner) Narrower(ctx context.Context, root *table.Root, files []table.DataFile) (map[string]bool, error) {
	var mu sync.Mutex
	found, hasLoose := map[string]bool{}, root.MayHaveHadLooseFields()
	g, ctx := contain.WithContext(ctx)
	g.SetLimit(footersAtOnce)
	for i := range files {
		f := cmp.Or(files[i].Live, &files[i])
		mayBeNarrower := root.Generation > 0 && f.HidesWidth(root.Schema)
		if suspect := mayBeNarrower || hasLoose; !suspect || f.IsOutdated(root.Schema) {
			continue
		}
		g.Go(func() error {
			key := widthKey{f.Object, root.Generation}
			current, known := s.widths.Get(key)
			if !known {
				o, err := s.openFile(ctx, f, []table.Extent{f.Footer}, false)
				if err != nil {
					return err
				}
				current = o.footer.HasColumns(root.Schema)
				s.widths.Add(key, current, 1)
			}
			mu.Lock()
			defer mu.Unlock()
			found[f.Object] = !current
			return nil
		})
	}
	return found, g.Wait()
}
