package rows

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"testing"

	"github.com/parquet-go/parquet-go"

	"github.com/turntable-db/turntable/internal/table"
)

func FuzzRegularFrames(f *testing.F) {
	for seed := range uint64(400) {
		f.Add(seed)
	}
	var e regularEncoder
	f.Fuzz(func(t *testing.T, seed uint64) {
		random := rand.New(rand.NewPCG(seed, 0))
		kind, width := parquet.ByteArray, 8+random.IntN(60)
		if seed%3 == 0 {
			kind, width = parquet.Int64, 8
		}
		count, own, letters := 1+random.IntN(1<<random.IntN(16)), random.IntN(width+1), 1<<random.IntN(9)
		page := make([]byte, random.IntN(1<<random.IntN(19))+count*width)
		values := page[len(page)-count*width:]
		for i := range values {
			at := i % width
			if values[i] = byte(at); kind == parquet.ByteArray {
				at = width - 1 - at
			}
			if at < own {
				values[i] = byte(random.IntN(letters))
			}
		}
		values[random.IntN(len(values))] ^= byte(seed % 5 / 4)
		if r, ok := regularity(values, count, kind); ok {
			if got, err := decompressed(make([]byte, 0, len(page)), e.appendFrame(nil, page, r)); err != nil || !bytes.Equal(got, page) {
				t.Fatalf("a page of %+v came back otherwise: %v", r, err)
			}
		}
	})
}

// A counter is regular too, but a search finds that each value shares more with its neighbour than with all.
func TestValuesThatASearchCompressesBetterGetOne(t *testing.T) {
	b := NewBatch(table.Schema{{ID: 1, Name: "n", Type: table.Type{Primitive: table.Long}, Required: true}})
	b.Rows = 4 * pageRows
	b.Columns[0].addSeries(1<<40, 1, b.Rows)
	var plain []byte
	for _, n := range b.Columns[0].nums[:pageRows] {
		plain = binary.LittleEndian.AppendUint64(plain, uint64(n))
	}
	chunk, err := new(chunkEncoder).encode(b.leafPaths()[0], b.Rows, func() {})
	if searched := 4 * len(appendCompressed(nil, plain)); err != nil || len(chunk.pages) > searched*21/20 {
		t.Errorf("%d bytes, where a search takes %d: %v", len(chunk.pages), searched, err)
	}
}
