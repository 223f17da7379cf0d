package table_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/turntable-db/turntable/internal/table"
)

func TestMergedGravesKeepTheFloorOfEveryVersionThatCanBeRead(t *testing.T) {
	const keys, versions, oldest = 20, 50, 30
	random, secret := rand.New(rand.NewPCG(1, 2)), table.NewGraveSecret()
	var runs []table.Graves
	for version := range uint64(versions) {
		var dug []table.Grave
		for range 5 {
			dug = append(dug, secret.Grave(fmt.Append(nil, random.IntN(keys)), table.Rank(version+random.Uint64N(20)), version))
		}
		runs = append(runs, secret.Run(dug))
	}
	merged := runs[0]
	for _, run := range runs[1:] {
		merged = run.Merge(merged, oldest)
	}
	for key := range keys + 1 {
		for version := uint64(oldest); version < versions; version++ {
			if got, want := floorIn([]table.Graves{merged}, fmt.Append(nil, key), version), floorIn(runs, fmt.Append(nil, key), version); got != want || (want == 0) != (key == keys) {
				t.Fatalf("key %d has the floor %d at version %d, want %d", key, got, version, want)
			}
		}
	}
	if merged.Len() > keys+5*(versions-oldest) {
		t.Errorf("%d graves are left", merged.Len())
	}
}

func floorIn(runs []table.Graves, key []byte, version uint64) (floor table.Rank) {
	for _, run := range runs {
		floor = max(floor, run.Floor(new(run.Secret().Grave(key, 0, 0)), version))
	}
	return floor
}
