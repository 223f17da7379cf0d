package table

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/turntable-db/turntable/internal/format/pb"
)

func TestAJoinedIndexIsWhatProtobufMakes(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 2))
	number := func() uint64 { return dice.Uint64() >> 1 >> dice.IntN(80) } // often 0
	for range 1000 {
		convoys, whole := make([]Convoy, 1+dice.IntN(4)), new(pb.PackIndex)
		for i := range convoys {
			c := &convoys[i]
			*c = Convoy{Table: ID(number()), Cursor: Cursor{Convoy: number()}, Start: int64(number()), Pointer: dice.IntN(2) == 0, Voids: number()}
			for range dice.IntN(4) {
				c.Entries, c.Offsets = append(c.Entries, make([]byte, dice.IntN(100))), append(c.Offsets, int64(number()))
			}
			whole.Convoys = append(whole.Convoys, c.Proto())
		}
		index := MarshalIndex(convoys)
		if IndexLength(index) != int64(len(index)) || !bytes.Equal(index[IndexHeaderBytes:len(index)-4], Marshal(whole)) {
			t.Fatalf("%+v gave %x", convoys, index)
		}
	}
}
