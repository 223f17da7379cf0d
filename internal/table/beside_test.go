package table_test

import (
	"fmt"
	"testing"

	"github.com/turntable-db/turntable/internal/table"
)

func TestAWriteBesideAProducerIsInItsPartition(t *testing.T) {
	for i := range 100 {
		producer := fmt.Sprint("depot-", i)
		own := table.Write{Name: table.Name{Kind: table.ByProducer, Key: producer, Sequence: 1}}
		piece := table.Write{Name: table.Name{Kind: table.ByProducer, Key: "frame", Sequence: 1}, Partition: table.PartitionBeside(producer)}
		if piece.Partitions(false) != own.Partitions(false) || piece.Partitions(true) != table.KeyPartitions || piece.Partition.FromKafka() {
			t.Fatalf("%s is in %016b, and the piece in %016b", producer, own.Partitions(false), piece.Partitions(false))
		}
	}
}
