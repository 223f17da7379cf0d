package rows

import (
	"math/bits"
	"testing"

	"github.com/turntable-db/turntable/internal/table"
)

// withKey returns the long that has a key in the column with the id 0. It undoes XXH64.
func withKey(h uint64) int64 {
	const p1, p2, p3, p4, p5 = 0x9E3779B185EBCA87, 0xC2B2AE3D27D4EB4F, 0x165667B19E3779F9, 0x85EBCA77C2B2AE63, 0x27D4EB2F165667C5
	inverse := func(odd uint64) uint64 {
		x := odd
		for range 6 {
			x *= 2 - odd*x
		}
		return x
	}
	h = (h ^ h>>32) * inverse(p3)
	h = (h ^ h>>29 ^ h>>58) * inverse(p2)
	h = bits.RotateLeft64(((h^h>>33)-p4)*inverse(p1), -27) ^ (p5 + 8)
	return int64(bits.RotateLeft64(h*inverse(p1), -31) * inverse(p2))
}

func TestChosenValuesDoNotCrowdIntoOneRunOfSlots(t *testing.T) {
	const count = 4096
	v := newVector(table.Type{Primitive: table.Long})
	for i := range uint64(count) {
		v.addInt(withKey((i + 1) << 24))
	}
	var set keySet
	if keys := set.appendDistinct(nil, 0, v); len(keys) != count || keys[1] != 2<<24 {
		t.Fatalf("%d keys, of which the second is %x", len(keys), keys[1])
	}
	run := 0
	for _, key := range set.slots {
		if run++; key == 0 {
			run = 0
		} else if run > count/4 {
			t.Fatal("finding a slot takes time in proportion to the rows")
		}
	}
}
