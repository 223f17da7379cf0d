package consume

import (
	"context"
	"math"
	"slices"

	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/table"
)

// These bound how much of the history Lag reads, and how many rows.
const maxLagWrites, maxLagRows = 100_000, maxPieces

// maxLagKeys takes the place of maxLagRows if only their keys tell the rows' partitions, since no estimate is good then.
const maxLagKeys = 4 << 20

// Lag returns how many rows some partitions have from their offsets on, and the offset after the table's last.
// Beyond maxLagRows, removed rows count too, and rows that get their partitions from their keys are sampled.
// Beyond maxLagWrites it takes each partition's share to stay the same. A lag is 0 only if nothing was left out, since an alert may clear on that.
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
		if position := v.Root.Jumps.Position(max(offset, 0)); uint32(partition) < table.MaxPartitions && position < v.ends.Positions[partition] {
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
		if unread > 0 || c.unsure.Has(partition) {
			lags[partition] = max(lags[partition], 1)
		}
	}
	return lags, v.EndOffset(), err
}

// lagCount counts rows in the history between two positions, as far as reached.
type lagCount struct {
	behind            table.PartitionSet
	positions         [table.MaxPartitions]int64
	from, to, reached int64
	// rows has each partition's, and lags those from its position on. all has those of all partitions.
	rows, lags [table.MaxPartitions]float64
	all        float64
	// candidates is the rows of the writes that count for any lag.
	candidates int64
	// unsure has the partitions whose lags may leave rows out.
	unsure table.PartitionSet
}

func (c *lagCount) count(ctx context.Context, s *source) error {
	*c = lagCount{behind: c.behind, positions: c.positions, from: c.from, to: c.to}
	left, most, goByKeys := maxLagWrites, int64(maxLagRows), false
	for r, err := range s.fromPosition(ctx, c.from) {
		if err != nil {
			return err
		}
		for w := range r.Placed() {
			partitions, share := w.Partitions(s.Root.Keyed), 1.0
			if partitions == table.KeyPartitions {
				share, most, goByKeys = share/table.Partitions, maxLagKeys, true
			}
			if c.all += float64(w.Rows); partitions&c.behindAt(w.EndPosition()-1) != 0 {
				c.candidates += w.Rows
			}
			for partition := range (partitions & c.behind).All {
				c.rows[partition] += share * float64(w.Rows)
				if had := c.positions[partition] - w.Position; had <= 0 {
					c.lags[partition] += share * float64(w.Rows)
				} else if rest := w.EndPosition() - c.positions[partition]; rest > w.Rejects {
					c.lags[partition] += share * float64(rest-w.Rejects) // It may end in its rejects.
				} else if rest > 0 && w.Rows > 0 {
					c.unsure |= 1 << partition
				}
			}
		}
		if c.reached, left = r.Head().Position(), left-len(r.Writes); left < 0 || c.reached >= c.to {
			break
		}
	}
	var err error
	switch historyTells := !s.Root.Keyed && s.Head.Rows == int64(s.Head.NextRow) && c.unsure == 0; {
	case historyTells:
	case c.reached >= c.to && c.candidates <= most:
		err = c.countRows(ctx, s)
	case goByKeys:
		err = c.sampleRows(ctx, s)
	}
	if archive.IsDamage(err) {
		return nil // One table's damage must not hide all groups.
	}
	return err
}

// behindAt returns the partitions whose consumers have yet to pass a position.
func (c *lagCount) behindAt(position int64) (behind table.PartitionSet) {
	for partition := range c.behind.All {
		if c.positions[partition] <= position {
			behind |= 1 << partition
		}
	}
	return behind
}

// countRows replaces the lags by exact ones.
func (c *lagCount) countRows(ctx context.Context, s *source) error {
	lags, err := c.unreadIn(ctx, s, span{c.from, c.to})
	if err == nil {
		c.lags, c.unsure = lags, 0
	}
	return err
}

// sampleRows replaces the lags by what the last rows suggest, and those at each consumer's position. Keys may be spread unevenly, and a consumer that gets
// no control batches stays at the last record of a quiet partition. If it has read everything, the other partitions' rows must not count for it.
func (c *lagCount) sampleRows(ctx context.Context, s *source) error {
	samples := gaps{{max(c.from, c.to-maxLagRows), c.to}}
	for partition := range c.behind.All {
		samples.note(span{c.positions[partition], min(c.positions[partition]+maxLagRows, c.to)})
	}
	lags, err := c.unreadIn(ctx, s, samples...)
	if err != nil {
		return err
	}
	c.unsure = 0
	for partition := range c.behind.All {
		position, sampled := c.positions[partition], int64(0)
		for _, sample := range samples {
			sampled += max(sample.to-max(sample.from, position), 0)
		}
		c.lags[partition] = lags[partition] * float64(c.to-position) / float64(sampled)
		if sampled < c.to-position {
			c.unsure |= 1 << partition
		}
	}
	c.reached = c.to
	return nil
}

// unreadIn counts the rows of some stretches that consumers have yet to get.
func (c *lagCount) unreadIn(ctx context.Context, s *source, stretches ...span) (lags [table.MaxPartitions]float64, _ error) {
	for len(stretches) > 0 {
		stretch := stretches[0]
		p, err := s.plan(ctx, stretch.from, stretch.to, func(w table.Placed) table.PartitionSet { return c.behindAt(w.EndPosition() - 1) })
		if err != nil {
			return lags, err
		}
		if stretches = stretches[1:]; len(p.pieces) == maxPieces && p.to < stretch.to {
			stretches, stretch.to = append(slices.Clip(stretches), span{p.to, stretch.to}), p.to
		}
		p.asDelivered = s.Head.Position()-stretch.from <= maxLagWrites
		for b, err := range s.rows(ctx, &p, s.Root.Schema.Key()) {
			if err != nil {
				return lags, err
			}
			for _, at := range b.places {
				if at.position >= max(c.positions[at.partition], stretch.from) && at.position < stretch.to {
					lags[at.partition]++
				}
			}
		}
	}
	return lags, nil
}
