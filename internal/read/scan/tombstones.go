package scan

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/maphash"
	"slices"
	"time"

	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/table"
)

// This file makes the tombstones that a removal brings to a keyed table (table/tombstones.go), and tells readers of a removal that has none.

// TombstoneRequest asks for those of some rows.
type TombstoneRequest struct {
	Found
	Cause table.Kind
	// Successors, if set, has the new rows of an update. A row that one of them would supersede needs no tombstone.
	Successors *KeyValues
	// Noted, if set, gets the id of each row by its key.
	Noted *KeyValues
}

// Tombstones gives them to each in files, with the rows that each file stands for.
// That of a Kafka record has its partition and its key, so a consumer finds it where it found the row.
func (s *Scanner) Tombstones(ctx context.Context, name string, q TombstoneRequest, each func(rows.File, table.RowSet) error) error {
	if q.Rows.IsEmpty() {
		return nil
	}
	r, err := again(func() (*Result, error) { return s.keysAfter(ctx, q.Table, name, 0) })
	if err != nil {
		return err
	}
	schema, kafka := r.source.Root.Schema, table.KafkaSchema
	columns := []string{kafka[table.KafkaPartition].Name, kafka[table.KafkaKey].Name, kafka[table.KafkaFrame].Name}
	for _, c := range keyAndRank(schema) {
		columns = append(columns, c.Name)
	}
	selection, err := rows.NewKafkaSelection(schema, columns)
	if err != nil {
		return err
	}
	m := tombstoneMaker{TombstoneRequest: q, schema: schema, each: each, record: rows.KafkaRecord{
		Timestamp: time.Now().UnixMilli(), Headers: []rows.Header{{Key: []byte(table.CauseHeader), Value: []byte(q.Cause.String())}},
	}}
	for b, err := range r.reading(selection.WithRowID()).only(q.Rows, q.Version).Batches(ctx) {
		if err == nil {
			err = m.add(b)
		}
		if err != nil {
			return err
		}
	}
	for partition := range m.open {
		if err := m.finish(table.Partition(partition)); err != nil {
			return err
		}
	}
	return nil
}

// keyAndRank returns the columns of the key, and then newest_by if there is one.
func keyAndRank(s table.Schema) table.Schema {
	if i := slices.IndexFunc(s, func(c table.Column) bool { return c.NewestBy }); i >= 0 {
		return append(s.Key(), s[i])
	}
	return s.Key()
}

// rankIn takes the vectors that follow the key's among those of keyAndRank.
func rankIn(newestBy []rows.Vector, row int) table.Rank {
	if len(newestBy) == 0 {
		return 0
	}
	return newestBy[0].Rank(row)
}

type tombstoneMaker struct {
	TombstoneRequest
	schema table.Schema
	record rows.KafkaRecord
	each   func(rows.File, table.RowSet) error
	open   [table.LastPartition + 1]struct { // by table.Partition
		file *rows.Tombstones
		ids  table.RowSetBuilder
	}
}

// add takes a batch with the Kafka partition, the Kafka key, the frame, keyAndRank and the id.
func (m *tombstoneMaker) add(b *rows.Batch) error {
	partitions, kafkaKeys, frames := &b.Columns[0], &b.Columns[1], &b.Columns[2]
	own, ids := b.Columns[3:len(b.Columns)-1], &b.Columns[len(b.Columns)-1]
	key := own[:len(m.schema.Key())]
	var text []byte
	for row := range b.Rows {
		text = rows.AppendKey(text[:0], key, row)
		rank := uint64(rankIn(own[len(key):], row))
		if slices.ContainsFunc(m.Successors.of(text), func(next keyValue) bool { return next.value >= rank }) {
			continue
		} else if m.Noted != nil {
			m.Noted.add(text, uint64(ids.Int(row)))
		}
		var partition table.Partition
		if !partitions.IsNull(row) {
			partition = table.PartitionNumbered(int32(partitions.Int(row)))
		}
		if m.record.Key = nil; !kafkaKeys.IsNull(row) {
			m.record.Key = kafkaKeys.Bytes(row)
		}
		open := &m.open[partition]
		if open.file == nil {
			open.file = rows.NewTombstones(m.schema, partition)
		}
		open.ids.Add(table.RowID(ids.Int(row)))
		err := open.file.Add(key, row, &m.record, !frames.IsNull(row))
		if err == nil && open.file.IsFull() {
			err = m.finish(partition)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (m *tombstoneMaker) finish(partition table.Partition) error {
	open := &m.open[partition]
	if open.file == nil {
		return nil
	}
	file, err := open.file.File()
	ids := open.ids.Finish()
	if open.file, open.ids = nil, (table.RowSetBuilder{}); err != nil {
		return err
	}
	return m.each(file, ids)
}

// MaxKeyValues take 64 MB. A KeyValues drops any more.
const MaxKeyValues = 4_000_000

// KeyValues has numbers by the digests of keys. The seed is secret, so no writer can choose keys that collide. Its zero value is empty.
type KeyValues struct {
	list   []keyValue
	sorted bool
}

type keyValue struct{ digest, value uint64 }

var keyValuesSeed = maphash.MakeSeed()

func (v *KeyValues) add(key []byte, value uint64) {
	if len(v.list) < MaxKeyValues {
		v.list, v.sorted = append(v.list, keyValue{maphash.Bytes(keyValuesSeed, key), value}), false
	}
}

// of returns those of a key. v may be nil.
func (v *KeyValues) of(key []byte) []keyValue {
	if v == nil {
		return nil
	} else if !v.sorted {
		slices.SortFunc(v.list, func(a, b keyValue) int { return cmp.Compare(a.digest, b.digest) })
		v.sorted = true
	}
	digest := maphash.Bytes(keyValuesSeed, key)
	first, _ := slices.BinarySearchFunc(v.list, digest, func(e keyValue, digest uint64) int { return cmp.Compare(e.digest, digest) })
	end := first
	for end < len(v.list) && v.list[end].digest == digest {
		end++
	}
	return v.list[first:end]
}

// AddSuccessors adds the rank of each of some new rows.
func (v *KeyValues) AddSuccessors(schema table.Schema, file []byte) error {
	b, err := rows.Decode(keyAndRank(schema), file)
	if err != nil {
		return err
	}
	key := b.Columns[:len(schema.Key())]
	var text []byte
	for row := range b.Rows {
		text = rows.AppendKey(text[:0], key, row)
		v.add(text, uint64(rankIn(b.Columns[len(key):], row)))
	}
	return nil
}

// FindUnwritten is Refresh that also leaves out the rows whose keys have been written since, even by a row that has lost.
// It reads only the new rows. ids must be TombstoneRequest.Noted, for all the rows.
func (s *Scanner) FindUnwritten(ctx context.Context, name string, old Found, ids *KeyValues) (Found, error) {
	found, err := s.Refresh(ctx, name, old)
	if err != nil {
		return found, err
	}
	return again(func() (Found, error) {
		r, err := s.keysAfter(ctx, old.Table, name, old.Version)
		if err == nil {
			err = r.withSuperseded(ctx, false)
		}
		if err != nil {
			return found, err
		}
		var written table.RowSetBuilder
		var text []byte
		err = r.eachKey(ctx, func(k *rows.KeyRows) bool {
			for row := range k.Rows {
				text = rows.AppendKey(text[:0], k.Key, row)
				for _, e := range ids.of(text) {
					written.Add(table.RowID(e.value))
				}
			}
			return true
		})
		left := found
		left.Rows, left.NextRow = found.Rows.Without(written.Finish()), r.source.Head.NextRow
		return left, err
	})
}

// eachKeyButTombstones is eachKey without the rows that removals have brought, which are no one's writes.
// It reads the history for those only once f has wanted no more, and may show f the same rows twice.
func (r *Result) eachKeyButTombstones(ctx context.Context, f func(*rows.KeyRows) (more bool)) error {
	if err := r.eachKey(ctx, f); !errors.Is(err, errEnough) {
		return err
	}
	var tombstones table.RowSetBuilder
	err := r.scanner.eachRecord(ctx, &r.source, r.after, r.Version, func(record *table.Record) (bool, error) {
		tombstones.AddRange(record.FirstRow, record.FirstRow+table.RowID(record.Tombstones()))
		return true, nil
	})
	ids := tombstones.Finish()
	if err != nil || ids.IsEmpty() {
		return cmp.Or(err, errEnough)
	}
	r.leaveOut(ids)
	return r.eachKey(ctx, f)
}

// checkTombstones returns a table.ErrExpired for a keyed table's version that would leave keys in its readers' copies.
func checkTombstones(r *table.Record) error {
	if !r.LacksTombstones() {
		return nil
	}
	return fmt.Errorf("%w: version %d has removed keys, and its changes do not say which. Read the table again, and follow it from there", table.ErrExpired, r.Version)
}
