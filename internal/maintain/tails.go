package maintain

import (
	"context"
	"errors"
	"strings"

	"github.com/turntable-db/turntable/internal/table"
)

// PacksOfTails returns the packs that the tables' tails refer to. It holds one tail at a time.
func (m *Maintainer) PacksOfTails(ctx context.Context) (map[string]bool, error) {
	_, heads, err := m.allHeads(ctx)
	if err != nil {
		return nil, err
	}
	packs := map[string]bool{}
	for id := range newPendingMark(0, heads).waiting {
		snap, err := m.Catalog.ReadID(ctx, id, 0)
		if err != nil && !errors.Is(err, table.ErrNotFound) {
			return nil, err
		}
		for _, r := range snap.Tail {
			for _, w := range r.Writes {
				if r.Version > snap.Root.Through && strings.HasPrefix(w.File.Object, table.PackPrefix) {
					packs[w.File.Object] = true
				}
			}
		}
	}
	return packs, nil
}
