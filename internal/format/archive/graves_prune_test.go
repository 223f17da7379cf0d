package archive

import (
	"encoding/binary"
	"testing"

	"github.com/turntable-db/turntable/internal/table"
)

func TestPruningLeavesOnlyTheGravesThatAVersionStillNeeds(t *testing.T) {
	const keys, removedOnce, rounds, erased = FullListBytes / 32, 1000, 3, 2
	f, secret := newFixture(t), table.GraveSecret{1}
	grave := func(key int, round uint64) table.Grave {
		return secret.Grave(binary.AppendUvarint(nil, uint64(key)), table.Rank(round), round)
	}
	for round := uint64(1); round <= rounds; round++ {
		var dug []table.Grave
		for key := range removedOnce + keys {
			if round == 1 || key >= removedOnce {
				dug = append(dug, grave(key, round))
			}
		}
		must(0, f.addGraves(t.Context(), &f.m.Removed, secret.Run(dug), newKey))
	}
	if must(f.PruneGraves(t.Context(), f.m, newKey)) {
		t.Error("it took graves that earlier versions need")
	}
	if f.m.Removed.Erased = erased; !must(f.PruneGraves(t.Context(), f.m, newKey)) || must(f.PruneGraves(t.Context(), f.m, newKey)) {
		t.Error("it did not take just one step")
	}
	var runs []table.Graves
	left := 0
	must(0, New(f.spy).EachRunOfGraves(t.Context(), f.m, func(_ int, run table.Graves) { runs, left = append(runs, run), left+run.Len() }))
	if want := removedOnce + 2*keys; left != want {
		t.Errorf("%d graves are left, want %d", left, want)
	}
	for key := range 2 * removedOnce {
		for version := uint64(erased); version <= rounds; version++ {
			sought, got, want := grave(key, 0), table.Rank(0), table.Rank(version)
			if key < removedOnce {
				want = 1
			}
			for _, run := range runs {
				got = max(got, run.Floor(&sought, version))
			}
			if got != want {
				t.Fatalf("key %d has the floor %d in version %d, want %d", key, got, version, want)
			}
		}
	}
}
