package tail_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/turntable-db/turntable/internal/catalog/tail"
	"github.com/turntable-db/turntable/internal/table"
)

// BenchmarkEncodeSwap has the peak day's writes: half by sequence, and half by a key that begins with the producer.
func BenchmarkEncodeSwap(b *testing.B) {
	for _, shape := range []struct{ versions, writes int }{{50, 1}, {1, 400}, {16, 400}} {
		s := new(table.Swap)
		var pack string
		for v := range shape.versions {
			r := &table.Record{Version: 9000, Kind: table.Append, Time: 1 << 50, Node: "node-7", MadeIn: 18, Writes: make([]table.Write, shape.writes)}
			if v%25 == 0 || shape.writes > 1 { // A pack has some 25 quiet tables of a group, and their ids are in its name.
				pack = fmt.Sprintf("%s%0174d", table.PackPrefix, rand.Uint64())
			}
			for i := range r.Writes {
				name := table.Name{Kind: table.ByProducer, Key: fmt.Sprintf("depot-%d-3w5e11264sgsf", rand.N(1_000_000)), Sequence: rand.N[uint64](300)}
				if rand.N(2) == 0 {
					name = table.ProducerKey(name.Key, fmt.Sprintf("%x-%x", rand.Uint64(), rand.Uint64()))
				}
				r.Writes[i] = table.Write{
					Name: name, Digest: rand.Uint64(), Rows: 1 + rand.N[int64](9), Attempt: table.Attempt{Origin: table.Incarnation(i / 32), Serial: uint64(1<<24 + 2*i)},
					File: table.File{Object: pack, Offset: int64(i) * 300, Length: 300, Checksum: rand.Uint32()},
				}
			}
			s.Versions = append(s.Versions, table.Version{Table: 1, Record: r})
		}
		b.Run(fmt.Sprintf("%dx%d", shape.versions, shape.writes), func(b *testing.B) {
			var list []byte
			for b.Loop() {
				list, _ = tail.EncodeSwap(s)
			}
			b.ReportMetric(float64(len(list))/float64(shape.versions*shape.writes), "bytes/write")
		})
	}
}
