package maintain

import (
	"context"
	"slices"
	"testing"

	"github.com/turntable-db/turntable/internal/table"
)

type trims struct {
	Catalog
	through []uint64
}

func (c *trims) Trim(_ context.Context, _ table.ID, through uint64) error {
	c.through = append(c.through, through)
	return nil
}

func TestATailIsTrimmedInAFewPiecesOldestFirst(t *testing.T) {
	for versions, calls := range map[uint64]int{0: 1, 128: 1, 129: 2, 1000: 8, 32_768: 16} {
		c, m := new(trims), new(Maintainer)
		m.Catalog = c
		err := m.trim(t.Context(), 1, 500, 500+versions)
		if err != nil || len(c.through) != calls || !slices.IsSorted(c.through) || c.through[calls-1] != 500+versions {
			t.Errorf("%d versions were trimmed through %v (%v), want %d calls", versions, c.through, err, calls)
		}
	}
}
