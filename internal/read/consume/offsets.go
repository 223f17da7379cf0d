package consume

import (
	"context"
	"math"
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
	Found      [table.Partitions]Found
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
	best [table.Partitions]place
}

// AtTime returns, for some partitions, the first record whose timestamp is at least so many milliseconds since 1970.
func (all *Logs) AtTime(ctx context.Context, name string, partitions table.PartitionSet, milliseconds int64) (found Offsets, _ error) {
	l := all.log(name)
	if _, err := l.newestView(ctx); err != nil {
		return found, err
	}
	err := l.read(ctx, func(s *source) (err error) {
		t := timeSearch{source: s, milliseconds: milliseconds, partitions: partitions}
		for partition, end := range viewOf(&s.Snapshot, s.manifest).ends.Positions {
			t.best[partition] = place{position: end, timestamp: -1}
		}
		if milliseconds < time.Date(10_000, 1, 1, 0, 0, 0, 0, time.UTC).UnixMilli() { // No column holds a later one.
			if err = t.amongRecords(ctx); err == nil {
				err = t.amongOtherRows(ctx)
			}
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
func (t *timeSearch) amongRecords(ctx context.Context) error {
	k, open := table.KafkaSchema, t.open(0)
	if open == 0 {
		return nil
	}
	gone, err := t.undelivered(ctx, false)
	if err != nil {
		return err
	}
	where := []string{k[table.KafkaTimestamp].Name + ".ge." + time.UnixMilli(t.milliseconds).UTC().Format(time.RFC3339Nano)}
	columns := []string{k[table.KafkaPartition].Name, k[table.KafkaTimestamp].Name, k[table.KafkaShift].Name}
	for b, err := range t.scan(ctx, table.Schema{k[table.KafkaShift]}, where, columns, scan.Range{After: t.manifest.Trimmed, Through: t.Head.Version, Skip: gone}) {
		if err != nil {
			return err
		}
		for i := range b.Rows {
			at, id := place{partition: int32(b.Columns[0].Int(i)), timestamp: b.Columns[1].Int(i) / 1000}, table.RowID(b.Columns[3].Int(i))
			if !open.Has(at.partition) {
				continue
			}
			if at.position, err = t.positionOf(ctx, id); err != nil {
				return err
			} else if shifts := &b.Columns[2]; !shifts.IsNull(i) {
				at.position += shifts.Int(i)
			}
			if t.best[at.partition], open = at, open&^(1<<at.partition); open == 0 {
				return nil
			}
		}
	}
	return nil
}

// positionOf returns a row's position, but for its shift.
func (s *source) positionOf(ctx context.Context, id table.RowID) (position int64, _ error) {
	r, err := first(s.fromRow(ctx, id))
	for w := range r.Placed() {
		if w.FirstRow <= id {
			position = w.Position + int64(id-w.FirstRow)
		}
	}
	return position, err
}

// amongOtherRows searches those whose timestamp is their version's time.
func (t *timeSearch) amongOtherRows(ctx context.Context) error {
	if t.Head.Version == 0 || t.Head.Time/1000 < t.milliseconds {
		return nil
	}
	r, err := first(t.fromTime(ctx, t.milliseconds*1000))
	for p, span := (plan{to: r.Position()}), int64(1024); err == nil && t.open(p.to) != 0; span = min(8*span, maxSpan) {
		open := t.open(p.to)
		p, err = t.plan(ctx, p.to, p.to+span, func(w *table.Write) table.PartitionSet {
			if w.Partition != 0 {
				return 0
			}
			return open
		})
		if err == nil {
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
			if t.partitions.Has(at.partition) && at.position < t.best[at.partition].position {
				t.best[at.partition] = at
			}
		}
	}
	return nil
}

// maxLagWrites bounds how much of the history Lag reads.
const maxLagWrites = 100_000

// Lag returns how many rows some partitions have received from their offsets on, and the offset after the table's last.
// Beyond maxLagWrites it takes each partition's share to stay the same. Rows that get their partitions from their keys count evenly.
func (all *Logs) Lag(ctx context.Context, name string, offsets map[int32]int64) (lags map[int32]int64, end int64, _ error) {
	l := all.log(name)
	v, err := l.newestView(ctx)
	if err != nil {
		return nil, 0, err
	}
	c := lagCount{from: math.MaxInt64}
	lags = map[int32]int64{}
	for partition, offset := range offsets {
		lags[partition] = 0
		if position := v.Root.Jumps.Position(max(offset, 0)); uint32(partition) < table.Partitions && position < v.ends.Positions[partition] {
			c.behind, c.positions[partition] = c.behind|1<<partition, position
			c.from, c.to = min(c.from, position), max(c.to, v.ends.Positions[partition])
		}
	}
	if c.behind != 0 {
		err = l.read(ctx, func(s *source) error { return c.count(ctx, s) })
	}
	for partition := range c.behind.All {
		unread := max(v.ends.Positions[partition]-max(c.reached, c.positions[partition]), 0)
		lags[partition] = int64(math.Ceil(c.lags[partition] + float64(unread)*c.rows[partition]/max(c.all, 1)))
	}
	return lags, v.EndOffset(), err
}

// lagCount counts rows in the history between two positions, as far as reached.
type lagCount struct {
	behind            table.PartitionSet
	positions         [table.Partitions]int64
	from, to, reached int64
	// rows has each partition's, and lags those from its position on. all has those of all partitions.
	rows, lags [table.Partitions]float64
	all        float64
}

func (c *lagCount) count(ctx context.Context, s *source) error {
	*c = lagCount{behind: c.behind, positions: c.positions, from: c.from, to: c.to}
	left := maxLagWrites
	for r, err := range s.fromPosition(ctx, c.from) {
		if err != nil {
			return err
		}
		for w := range r.Placed() {
			partitions, share := w.Partitions(s.Root.Keyed), 1.0
			if partitions == table.AllPartitions {
				share /= table.Partitions
			}
			c.all += float64(w.Rows)
			for partition := range (partitions & c.behind).All {
				c.rows[partition] += share * float64(w.Rows)
				if had := c.positions[partition] - w.Position; had <= 0 {
					c.lags[partition] += share * float64(w.Rows)
				} else {
					c.lags[partition] += share * float64(max(w.EndPosition()-c.positions[partition]-w.Rejects, 0)) // It may end in its rejects.
				}
			}
		}
		if c.reached, left = r.Head().Position(), left-len(r.Writes); left < 0 || c.reached >= c.to {
			break
		}
	}
	return nil
}
