package framed

import (
	"fmt"
	"testing"

	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/table"
)

// BenchmarkHoldingRecordsToTheirKeys has None for what a batch costs without that.
func BenchmarkHoldingRecordsToTheirKeys(b *testing.B) {
	root := table.NewRoot("default.t", table.Schema{
		{Name: "id", Type: table.Type{Primitive: table.Long}, Required: true, KeyPart: 1},
		{Name: "state", Type: table.Type{Primitive: table.String}},
		{Name: "grams", Type: table.Type{Primitive: table.Long}},
	})
	for _, count := range []int{20, 10_000} {
		records := make([]rows.KafkaRecord, count)
		for i := range records {
			records[i] = rows.KafkaRecord{Key: fmt.Appendf(nil, `{"id":%d}`, i), Value: fmt.Appendf(nil, `{"id":%d,"state":"delivered","grams":%d}`, i, 7*i)}
		}
		for _, keys := range []Spelling{None, Object} {
			b.Run(fmt.Sprint(count, "/", keys), func(b *testing.B) {
				for b.Loop() {
					out := rows.NewRecords(root.Schema)
					out.KeepKafka(table.PartitionNumbered(0))
					_, err := Schemas(nil).ReadWithKeys(out, func(yield func([]byte) bool) {
						for i := range records {
							if out.Begin(&records[i]); !yield(records[i].Value) {
								return
							}
						}
					}, keys)
					if err != nil || out.Miskeyed() {
						b.Fatal(err, out.Miskeyed())
					}
				}
			})
		}
	}
}
