package commit

import (
	"fmt"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/turntable-db/turntable/internal/table"
)

// sampleWrites are like the benchmark's: 20 rows each, named by a producer, and 25 to a pack.
func sampleWrites(n int) (writes []table.Write) {
	for i := range n {
		writes = append(writes, table.Write{
			Name:   table.Name{Kind: table.ByProducer, Key: fmt.Sprint("depot-", 100+i), Sequence: 90_000},
			Digest: ^uint64(i), Attempt: table.Attempt{Origin: 7, Serial: uint64(500_000 + i)}, Rows: 20,
			File: table.File{Object: fmt.Sprintf("packs/00000012/%024d", i/25), Offset: int64(i % 25 * 1500), Length: 1500, Checksum: ^uint32(i)},
		})
	}
	return writes
}

// BenchmarkEncoding gives the figures of journal/r2-2-data-model.md. They include the conversion
// between plain structs and generated ones.
func BenchmarkEncoding(b *testing.B) {
	for _, n := range []int{1, 500} {
		r := table.Record{
			Version: 90_000, Kind: table.Append, Time: 1 << 50, Ticket: table.Ticket{Counter: 900, Incarnation: 7}, Node: "node-7",
			Epoch: 18, FirstRow: 1 << 24, TableRows: 1 << 24, Writes: sampleWrites(n),
		}
		benchmarkCodec(b, fmt.Sprint("record-", n), r.Proto, table.RecordFromProto)
	}
	for _, n := range []int{1, 25} {
		e := Message{From: 7, To: 8, Kind: Forward}
		for _, w := range sampleWrites(n) {
			e.Entries = append(e.Entries, Entry{Table: 17, Write: w, Change: table.Change{Kind: table.Append}, Epoch: 18})
		}
		benchmarkCodec(b, fmt.Sprint("forward-", n), e.Proto, MessageFromProto)
	}
}

func benchmarkCodec[T, M any, P interface {
	*M
	proto.Message
}](b *testing.B, name string, to func() P, from func(P) (T, error)) {
	encoded := table.Marshal(to())
	b.Run(name+"/encode", func(b *testing.B) {
		for b.Loop() {
			table.Marshal(to())
		}
		b.ReportMetric(float64(len(encoded)), "bytes")
	})
	b.Run(name+"/decode", func(b *testing.B) {
		for b.Loop() {
			if _, err := table.Unmarshal(encoded, from); err != nil {
				b.Fatal(err)
			}
		}
	})
}
