package scan

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/table"
)

// One of Debezium's events may leave out a large value that only a reject has (framed/rejected.go). Once that reject has been deleted
// or has expired, the key's row would pass for the newest. So a keyed table's rejects leave graves too: of their Kafka keys, ranked by their versions.

// maxRejectsGraves bounds them. Beyond it, one grave stands for all keys.
const maxRejectsGraves = 1 << 18

// oneKey comes before the Kafka key in a grave, so that it is never table.AllKeys.
const oneKey = "="

// GravesOfRejects returns those that a removal of the rejects found must bring. There must be some.
func (s *Scanner) GravesOfRejects(ctx context.Context, name string, found Found) (table.Graves, error) {
	return again(func() (table.Graves, error) {
		r, err := s.start(ctx, name, Query{
			Content: table.OfRejects, Limit: -1, Generation: Generation{found.Table, found.Generation}.String(),
			Columns: []string{table.KafkaSchema[table.KafkaKey].Name, table.KafkaSchema[table.KafkaPartition].Name, table.VersionColumn},
		})
		if errors.Is(err, ErrAltered) {
			return nil, nil // The holder will refuse the removal, or else knows that an earlier attempt has landed.
		} else if err != nil || !r.source.Root.Keyed {
			return nil, err
		}
		stored, count, err := r.graveSecret(ctx)
		if err != nil && !archive.IsDamage(err) {
			return nil, err
		}
		stored, secret, err := s.nextSecret(ctx, stored)
		if err != nil {
			return nil, err
		}
		first, _ := found.Rows.Bounds()
		r.removed = append(r.removed, first.Earlier(), table.RowRange(first, r.source.Head.NextRow).Without(found.Rows))
		newest, err := r.newestOfEachKey(ctx, maxRejectsGraves-int(count.Graves()))
		var graves []table.Grave
		for key, version := range newest {
			graves = append(graves, secret.Grave([]byte(key), table.Rank(version), 0))
		}
		return stored.Run(graves), err
	})
}

func (r *Result) newestOfEachKey(ctx context.Context, most int) (map[string]uint64, error) {
	newest := map[string]uint64{}
	for batch, err := range r.Batches(ctx) {
		if archive.IsDamage(err) { // Rejects that are lost can still be deleted.
			return map[string]uint64{table.AllKeys: r.Version}, nil
		} else if err != nil {
			return nil, err
		}
		keys, partitions, versions := &batch.Columns[0], &batch.Columns[1], &batch.Columns[2]
		for row := range batch.Rows {
			key := oneKey
			if partitions.IsNull(row) { // It has not come from Kafka.
				continue
			} else if !keys.IsNull(row) {
				key += string(keys.Bytes(row))
			}
			if newest[key] == 0 && len(newest) >= most {
				key = table.AllKeys
			}
			newest[key] = max(newest[key], uint64(versions.Int(row)))
		}
	}
	return newest, nil
}

// LostRejects returns the newest version in which each Kafka key may have had a reject that has gone, or 0. r must be a read of rejects.
func (r *Result) LostRejects(ctx context.Context, recordKeys [][]byte) ([]uint64, error) {
	versions := make([]uint64, len(recordKeys))
	var failed error
	err := r.eachRunOfGraves(ctx, func(_ int, run table.Graves) {
		secret, known, err := r.scanner.secretOf(ctx, run.Secret())
		failed = cmp.Or(failed, err)
		floor := func(key string) uint64 {
			return uint64(run.Floor(new(secret.Grave([]byte(key), 0, 0)), r.Version))
		}
		ofAll := floor(table.AllKeys)
		if !known {
			ofAll = uint64(run.Highest())
		}
		for i, key := range recordKeys {
			versions[i] = max(versions[i], ofAll, floor(oneKey+string(key)))
		}
	})
	if archive.IsDamage(err) {
		return slices.Repeat([]uint64{r.Version}, len(recordKeys)), nil
	}
	return versions, cmp.Or(err, failed)
}
