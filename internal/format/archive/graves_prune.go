package archive

import (
	"context"
	"maps"
	"slices"

	"github.com/turntable-db/turntable/internal/table"
)

const (
	// The samples by which runs are chosen have about sampledGraveBytes together.
	sampledGraveBytes = 1 << 20
	// One step takes no more runs once it holds prunedGraveBytes.
	prunedGraveBytes = 32 << 20
)

// PruneGraves rewrites some of the runs in which a third or more of the graves are no longer needed, since their keys have higher ones.
// addGraves never merges a full run, so a table whose keys come and go would otherwise gather graves for ever.
// It reports whether it has found any. After an error, m is as it was.
func (a *Archive) PruneGraves(ctx context.Context, m *Manifest, newKey func() string) (found bool, _ error) {
	r := &m.Removed
	if !slices.ContainsFunc(r.Graves, func(l RowList) bool { return l.isFull() }) {
		return false, nil
	}
	chosen, err := a.wastefulRuns(ctx, m)
	if err != nil || len(chosen) == 0 {
		return false, err
	}
	if err := a.EachRunOfGraves(ctx, m, func(_ int, other table.Graves) {
		for position, run := range chosen {
			chosen[position] = run.DropOutdone(other, r.Erased)
		}
	}); err != nil {
		return false, err
	}
	next := Removed{Erased: r.Erased}
	for _, position := range slices.Sorted(maps.Keys(chosen)) {
		if err := a.addGraves(ctx, &next, slices.Clone(chosen[position]), newKey); err != nil {
			return false, err
		}
	}
	for position := range r.Graves {
		if chosen[position] == nil {
			next.Graves = append(next.Graves, r.Graves[position])
		}
	}
	r.Graves = next.Graves
	return true, nil
}

// wastefulRuns returns copies of the oldest runs that are worth rewriting, by their positions.
func (a *Archive) wastefulRuns(ctx context.Context, m *Manifest) (map[int]table.Graves, error) {
	lists, total := m.Removed.Graves, int64(0)
	for i := range lists {
		total += lists[i].Size
	}
	samples := make([]table.Graves, len(lists))
	if err := a.EachRunOfGraves(ctx, m, func(position int, run table.Graves) {
		samples[position] = run.Sample(uint64(1 + total/sampledGraveBytes))
	}); err != nil {
		return nil, err
	}
	chosen, held := map[int]table.Graves{}, int64(0)
	for i := 0; i < len(lists) && held < prunedGraveBytes; i++ {
		if samples[i].Len() == 0 {
			continue
		}
		needed := slices.Clone(samples[i])
		for _, other := range samples {
			needed = needed.DropOutdone(other, m.Removed.Erased)
		}
		if 3*needed.Len() > 2*samples[i].Len() {
			continue
		}
		run, err := a.gravesIn(ctx, &lists[i])
		if err != nil {
			return nil, err
		}
		chosen[i], held = slices.Clone(run), held+int64(len(run))
	}
	return chosen, nil
}
