package remove

import (
	"context"
	"fmt"

	"github.com/turntable-db/turntable/internal/read/scan"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write/commit"
)

// Purge is Kafka's DeleteRecords: in one version, each of some partitions of a managed topic's table loses its records below
// an offset, and starts there. The offsets must be of that generation, and not above the partitions' ends.
//
// It lands as an expiry, since that is what moves a start. So it puts a consumer that is behind out of range.
func (r *Remover) Purge(ctx context.Context, name, generation string, starts map[int32]int64, authorize func() (by string, _ error)) error {
	var found scan.Found
	var rows table.RowSetBuilder
	positions := map[int32]int64{}
	for partition, offset := range starts {
		own, err := r.Scanner.FindAll(ctx, name, generation, table.OfRows, func(root *table.Root) ([]string, error) {
			positions[partition] = root.Jumps.Position(offset)
			return []string{fmt.Sprint(table.KafkaSchema[table.KafkaPartition].Name, ".eq.", partition)}, nil
		})
		if err != nil {
			return err
		} else if found.Table == 0 {
			found = own // What a later search finds below an end was there then too.
		}
		rows.AddSet(own.Rows.Within(0, table.RowID(positions[partition])))
	}
	found.Rows = rows.Finish()
	expired, err := r.Expiring(ctx, name, &found)
	if err != nil {
		return err
	} else if expired == nil {
		return fmt.Errorf("%w: %s is damaged, so where its partitions start can't be told", table.ErrMalformed, name)
	}
	for partition, position := range positions {
		expired.Starts[partition], expired.Ends[partition] = max(expired.Starts[partition], position), max(expired.Ends[partition], position)
	}
	change := table.Change{Kind: table.Expire, Removal: &table.Removal{Recoverable: true, Expired: expired}}
	if change.By, err = authorize(); err != nil {
		return err
	}
	_, err = r.commit(ctx, name, found, nil, r.tombstonesFor(found, table.Expire), commit.Entry{
		Write: table.Write{Digest: removalDigest}, Change: change, SearchedBelow: found.NextRow,
	})
	return err
}
