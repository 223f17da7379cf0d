package maintain

import (
	"context"
	"math"

	"github.com/turntable-db/turntable/internal/table"
)

// What maintenance pays for a quiet table goes by time and not by writes, so thousands of them would be most of the bill.
// A cluster with many tables therefore lets short tails age more slowly, and looks for replaced files less often.
// The price is more records in the catalog, and packs that stay longer. journal/r5-many-tables.md has the figures.
//
// Nothing here is needed for safety: a tail may always be of any age.

const (
	// Short tails age one time more slowly for every slowdownTables beyond the first fewTables, up to maxSlowdown times.
	fewTables, slowdownTables, maxSlowdown = 1000, 900, 10
	// quietWrites is where a tail stops being short.
	quietWrites = 256
	// The tables' objects are listed in one shift out of so many as there are sweepTables, up to maxSweepShifts.
	sweepTables, maxSweepShifts = 5000, 12
	// Either delay takes at most one of so many parts of a period of erasure, in the third of which all the work is done.
	partsOfPeriod = 16
	// Tails age faster again while the room for them fills from the first share to the second.
	roomy, tight = 0.6, 0.85
	// fairSlowdown saves three quarters of the PUTs that maxSlowdown does, and packs stay a third as long. It is what is left once
	// the catalog has grown from small to large, as a busy cluster's does, but is far from its quota (journal/r7-an-hour-of-quiet-tables.md).
	fairSlowdown               = 3
	smallCatalog, largeCatalog = 0.4, 0.6
)

// slowdown returns the most by which any node lets short tails age more slowly.
func (m *Maintainer) slowdown() table.Epoch {
	allowed := m.periods(0).Length / partsOfPeriod / m.Limits.TailEpochs
	return max(min(max(m.slowdownForTables(), table.Epoch(m.Limits.thrift)), allowed), 1)
}

func (m *Maintainer) slowdownForTables() table.Epoch {
	return min(table.Epoch((max(m.lastID.Load(), fewTables)-fewTables)/slowdownTables), maxSlowdown)
}

// Slowdown returns how many times more slowly this node lets short tails age just now.
func (m *Maintainer) Slowdown() float64 {
	most := float64(m.slowdown())
	downTo := func(least float64, used func() float64, from, to float64) float64 {
		if most <= least || used == nil {
			return most
		}
		return least + (most-least)*min(max((to-used())/(to-from), 0), 1)
	}
	return min(downTo(1, m.RoomUsed, roomy, tight), downTo(fairSlowdown, m.CatalogSize, smallCatalog, largeCatalog))
}

// slowedBy returns l for short tails that age so many times more slowly.
func (l Limits) slowedBy(times float64) *Limits {
	l.slowdown = times
	return &l
}

// tailEpochs returns how long a mark of packs waits for checkpoints, before it reads the tails that are left.
// With many tables it outwaits the most patient owner, since each such tail may cost a PUT.
func (m *Maintainer) tailEpochs() table.Epoch {
	if times := m.slowdown(); times > 1 {
		return table.Epoch(math.Ceil(float64(times*m.Limits.TailEpochs)*(1+jitter))) + standbyEpochs
	}
	return m.Limits.TailEpochs
}

// sweepsIn reports whether the tables' objects are marked in an epoch. A sweep reads every table's manifest.
func (m *Maintainer) sweepsIn(e table.Epoch) bool {
	allowed := m.periods(0).Length / partsOfPeriod / shiftEpochs
	return e/shiftEpochs%max(min(table.Epoch(m.lastID.Load()/sweepTables), maxSweepShifts, allowed), 1) == 0
}

// countTables is Catalog.LastID, and notes the answer. Erased tables still count, so that all nodes agree without a listing.
func (m *Maintainer) countTables(ctx context.Context) (table.ID, table.Epoch, error) {
	last, epoch, err := m.Catalog.LastID(ctx)
	if err == nil {
		m.lastID.Store(uint64(last))
	}
	return last, epoch, err
}
