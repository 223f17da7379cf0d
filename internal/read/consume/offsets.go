package consume

import (
	"context"
	"strconv"
	"time"

	"github.com/turntable-db/turntable/internal/read/scan"
	"github.com/turntable-db/turntable/internal/sys/limit"
	"github.com/turntable-db/turntable/internal/table"
)

// This file answers questions about offsets. Each answer has every write that was acknowledged before the call.

// Found is an offset in one partition, and the timestamp of its record if it was found by that. Without a record, they are Unknown and -1.
type Found struct{ Offset, Timestamp int64 }

// Offsets has one answer for each partition.
type Offsets struct {
	Generation scan.Generation
	Found      [table.MaxPartitions]Found
}

func offsetsOf(snap *table.Snapshot, offset func(partition int32) int64) Offsets {
	o := Offsets{Generation: scan.GenerationOf(snap)}
	for partition := range table.AllPartitions.All {
		o.Found[partition] = Found{offset(partition), -1}
	}
	return o
}

func (all *Logs) log(name string) *log {
	all.mu.Lock()
	defer all.mu.Unlock()
	return all.logLocked(name)
}

func (l *log) newestView(ctx context.Context) (*view, error) {
	ctx, cancel := context.WithTimeout(ctx, catalogWait)
	defer cancel()
	err := l.refresh(ctx)
	l.mu.Lock()
	defer l.mu.Unlock()
	if err != nil && l.view == nil {
		l.fail(err)
	}
	return l.view, err
}

// Ends returns the offsets after the last records of a table's partitions.
func (all *Logs) Ends(ctx context.Context, name string) (Offsets, error) {
	v, err := all.log(name).newestView(ctx)
	if err != nil {
		return Offsets{}, err
	}
	return offsetsOf(&v.Snapshot, v.end), nil
}

// EndsOf is Ends for a table that need have no name. The snapshot must have all of its tail.
func (all *Logs) EndsOf(ctx context.Context, snap *table.Snapshot) ([table.MaxPartitions]Found, error) {
	m, err := all.config.Archive.Manifest(ctx, snap.Root)
	if err != nil {
		return [table.MaxPartitions]Found{}, err
	}
	return offsetsOf(snap, viewOf(snap, m).end).Found, nil
}

// Starts returns the offsets below which a consumer has missed expired records. arrived is as in a Table.
func (all *Logs) Starts(ctx context.Context, client limit.Client, arrived int64) (Offsets, error) {
	l, s := all.log(client.Table), new(start)
	v, err := l.newestView(ctx)
	if err == nil && v.expiredBelow > 0 {
		s, v, err = l.awaitStart(ctx, client, v)
	}
	if err != nil {
		return Offsets{}, err
	}
	return offsetsOf(&v.Snapshot, func(partition int32) int64 { return s.offset(v.Root.Jumps, partition, arrived) }), nil
}

// timeSearch finds, in some partitions, the first record whose timestamp is at least a given one.
type timeSearch struct {
	*source
	milliseconds int64
	partitions   table.PartitionSet
	// best starts at each partition's end, with no timestamp.
	best [table.MaxPartitions]place
	// lost is set for a keyed table, whose superseded rows are read until they are erased, even below a start.
	lost table.Expired
	// deleted has the other rows that such a table's consumers don't get.
	deleted table.RowSets
}

// AtTime returns, for some partitions, the first record whose timestamp is at least so many milliseconds since 1970.
func (all *Logs) AtTime(ctx context.Context, name string, partitions table.PartitionSet, milliseconds int64) (found Offsets, _ error) {
	l := all.log(name)
	if _, err := l.newestView(ctx); err != nil {
		return found, err
	}
	err := l.read(ctx, func(s *source) (err error) {
		t := timeSearch{source: s, milliseconds: milliseconds, partitions: partitions}
		if s.Root.Keyed {
			if t.lost, err = s.expired(ctx, table.RowSet{}); err != nil {
				return err
			}
			if t.deleted, err = s.Scanner.Deleted(ctx, &s.Snapshot, s.manifest, s.manifest.Trimmed, s.Head.NextRow.Earlier()); err != nil {
				return err
			}
		}
		for partition, end := range viewOf(&s.Snapshot, s.manifest).ends.Positions {
			t.best[partition] = place{position: end, timestamp: -1}
		}
		if milliseconds < time.Date(10_000, 1, 1, 0, 0, 0, 0, time.UTC).UnixMilli() { // Later ones are only raw.
			if err = t.amongRecords(ctx, table.KafkaTimestamp, time.UnixMilli(milliseconds).UTC().Format(time.RFC3339Nano), 1000); err == nil {
				err = t.amongOtherRows(ctx)
			}
		}
		if err == nil {
			err = t.amongRecords(ctx, table.KafkaRawTimestamp, strconv.FormatInt(milliseconds, 10), 1)
		}
		found.Generation = scan.GenerationOf(&s.Snapshot)
		for partition, at := range t.best {
			if found.Found[partition] = (Found{Unknown, at.timestamp}); at.timestamp >= 0 {
				found.Found[partition].Offset = s.Root.Jumps.Offset(at.position)
			}
		}
		return err
	})
	return found, err
}

// open returns the partitions in which a record from a position on would be the best so far.
func (t *timeSearch) open(position int64) (open table.PartitionSet) {
	for partition := range t.partitions.All {
		if t.best[partition].position > position {
			open |= 1 << partition
		}
	}
	return open
}

// amongRecords searches the rows that came from Kafka. Their timestamps are in no order, but files and row groups have bounds on them.
// It takes one of the two Kafka columns for timestamps, the least value that it must have, and how many of its units make a millisecond.
func (t *timeSearch) amongRecords(ctx context.Context, column int, least string, units int64) error {
	k, open := table.KafkaSchema, t.open(0)
	if open == 0 {
		return nil
	}
	last, err := t.lastVersionOf(ctx, open)
	if err != nil || last.Version == 0 {
		return err
	}
	gone, err := t.undelivered(ctx, false)
	if err != nil {
		return err
	}
	gone = append(append(gone, t.lost.Below.Earlier()), t.deleted...)
	where := []string{k[column].Name + ".ge." + least}
	columns := []string{k[table.KafkaPartition].Name, k[column].Name, k[table.KafkaShift].Name}
	var untoldBelow table.RowID
	unshown := table.Schema{k[table.KafkaShift], k[table.KafkaRawTimestamp]}
	for b, err := range t.scan(ctx, unshown, where, columns, scan.Range{After: t.manifest.Trimmed, Through: last.Version, Skip: gone}) {
		if err != nil {
			return err
		}
		wasOpen := open
		for i := range b.Rows {
			at, id := place{partition: int32(b.Columns[0].Int(i)), timestamp: b.Columns[1].Int(i) / units}, table.RowID(b.Columns[3].Int(i))
			if id >= last.NextRow {
				return nil
			} else if highest := int64(id) + t.Head.Rejects.Received; !open.Has(at.partition) || id < untoldBelow || highest < t.lost.Starts[at.partition] {
				continue
			}
			r, err := first(t.fromRow(ctx, id))
			if err != nil {
				return err
			} else if t.isUntold(&r) {
				untoldBelow = r.Head().NextRow
				continue
			}
			at.position = positionOfRow(&r, id)
			if shifts := &b.Columns[2]; !shifts.IsNull(i) {
				at.position += shifts.Int(i)
			}
			if at.position < t.lost.Starts[at.partition] {
				continue
			} else if at.position < t.best[at.partition].position {
				t.best[at.partition] = at
			}
			if open &^= 1 << at.partition; open == 0 {
				return nil
			}
		}
		if open != wasOpen {
			if last, err = t.lastVersionOf(ctx, open); err != nil {
				return err
			}
		}
	}
	return nil
}

// lastVersionOf returns the head after the last record that could be the best of any of some partitions, or zero if the history has none.
// A search ends there, so that a quiet partition does not make it read all the later records of the others.
func (t *timeSearch) lastVersionOf(ctx context.Context, partitions table.PartitionSet) (table.Head, error) {
	var end int64
	for partition := range partitions.All {
		end = max(end, t.best[partition].position)
	}
	for r, err := range t.fromPosition(ctx, end-1) {
		return r.Head(), err
	}
	return table.Head{}, nil
}

// positionOfRow returns that of one of a version's rows, but for its shift.
func positionOfRow(r *table.Record, id table.RowID) (position int64) {
	for w := range r.Placed() {
		if w.FirstRow <= id {
			position = w.Position + int64(id-w.FirstRow)
		}
	}
	return position
}

// amongOtherRows searches those whose timestamp is their version's time.
func (t *timeSearch) amongOtherRows(ctx context.Context) error {
	if t.Head.Version == 0 || t.Head.Time/1000 < t.milliseconds {
		return nil
	}
	r, err := first(t.fromTime(ctx, t.milliseconds*1000))
	for p, span := (plan{to: max(r.Position(), int64(t.lost.Below))}), int64(1024); err == nil && t.open(p.to) != 0; span = min(8*span, maxSpan) {
		open := t.open(p.to)
		p, err = t.plan(ctx, p.to, p.to+span, func(w table.Placed) table.PartitionSet {
			if w.Partition.FromKafka() {
				return 0
			}
			return open
		})
		if err == nil {
			p.rows = p.rows.Without(t.deleted.Within(p.rows.Bounds()))
			err = t.amongPlanned(ctx, &p)
		}
	}
	return err
}

func (t *timeSearch) amongPlanned(ctx context.Context, p *plan) error {
	for b, err := range t.rows(ctx, p, t.Root.Schema.Key()) {
		if err != nil {
			return err
		}
		for _, at := range b.places {
			if t.partitions.Has(at.partition) && at.position >= t.lost.Starts[at.partition] && at.position < t.best[at.partition].position {
				t.best[at.partition] = at
			}
		}
	}
	return nil
}
