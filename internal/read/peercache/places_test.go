package peercache

import (
	"math/rand/v2"
	"testing"

	"github.com/turntable-db/turntable/internal/table"
)

func TestPlacesAgreeWithAMap(t *testing.T) {
	var got places
	want, rng := map[table.Attempt]place{}, rand.New(rand.NewPCG(1, 2))
	for step := range 400_000 {
		key, fills := attempt(rng.Uint64N(3), rng.Uint64N(1000)), step/50_000%2 == 0
		p, has := got.get(key)
		if wanted, ok := want[key]; has != ok || p != wanted || got.count != len(want) {
			t.Fatalf("step %d: %v is at %v, and not at %v", step, key, p, wanted)
		}
		switch unusual := rng.IntN(100) == 0; {
		case has && (!fills || unusual):
			got.remove(key)
			delete(want, key)
		case !has && (fills || unusual):
			want[key] = place{block: uint32(step), length: 1}
			got.add(key, want[key])
		}
		if len(got.slots) > 16*got.count+2*leastSlots {
			t.Fatalf("step %d: %d slots for %d keys", step, len(got.slots), got.count)
		}
	}
}
