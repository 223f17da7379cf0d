package archive

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sort"

	"github.com/turntable-db/turntable/internal/sys/contain"
	"github.com/turntable-db/turntable/internal/table"
)

// This file compacts runs. It goes through their hashes one range at a time, so it holds little besides the result.
// That is held whole, because its object is named after the checksum at its end.

const (
	// namesPerRange take 6 MiB.
	namesPerRange   = 128 << 10
	maxInputsAtOnce = 16
)

// compactRuns makes out the union of inputs. If it is given the final run before them, it
// carries on that one's chain unless the spans would be too many.
func (a *Archive) compactRuns(ctx context.Context, out *[]byte, id table.ID, p *Segment, inputs []Segment, before *Segment) error {
	var count int64
	var landed, own, spare []span
	cursors := make([]cursor, len(inputs))
	for i := range inputs {
		cursors[i].run = a.run(id, &inputs[i])
		count += min(inputs[i].Count, inputs[i].Size/entrySize)
		p.ThirdLine = p.ThirdLine || inputs[i].ThirdLine // which shows that the cluster's format allows it
		var err error
		if own, err = cursors[i].allSpans(ctx, own[:0]); err != nil {
			return err
		}
		landed, spare = unionOfSpans(spare, landed, own), landed
	}
	if most := maxChainSpans(int(count)); before != nil && before.Spans <= int64(most) {
		earlier, err := a.run(id, before).allSpans(ctx, own[:0])
		if err != nil {
			return err
		}
		if chain := unionOfSpans(spare, landed, earlier); len(chain) <= most {
			landed, p.Chained = chain, true
		}
	}
	*out = make([]byte, 0, runSize(count, int64(len(landed))))
	merged, err := mergeEntries(ctx, out, cursors, uint64(1+count/namesPerRange))
	if err != nil {
		return err
	}
	if merged != count {
		return fmt.Errorf("%w: the runs from %s on hold %d names, not %d", ErrDamaged, inputs[0].Object, merged, count)
	}
	completeRun(out, p, landed)
	return nil
}

// mergeEntries appends the entries of all cursors to out, in so many ranges of hashes. It returns how many it has read.
func mergeEntries(ctx context.Context, out *[]byte, cursors []cursor, ranges uint64) (merged int64, _ error) {
	var entries []entry
	for r := range ranges {
		through := math.MaxUint64 - (ranges-1-r)*(math.MaxUint64/ranges)
		var reading contain.Group
		reading.SetLimit(maxInputsAtOnce)
		for i := range cursors {
			reading.Go(func() error { return cursors[i].read(ctx, through) })
		}
		if err := reading.Wait(); err != nil {
			return 0, err
		}
		entries = entries[:0]
		for i := range cursors {
			entries = cursors[i].take(entries, through)
		}
		appendSorted(out, entries)
		merged += int64(len(entries))
	}
	return merged, nil
}

// cursor is a place in a run.
type cursor struct {
	*run
	next    int     // the first bucket that has not been read
	pending []entry // read, and not taken
}

// read fetches all names whose hashes begin with at most through.
func (c *cursor) read(ctx context.Context, through uint64) (err error) {
	if to := scale(through, int(bucketsFor(c.Count))) + 1; to > c.next {
		c.pending, err = c.entries(ctx, c.pending, c.next, to)
		c.next = to
	}
	return err
}

// take appends those to into.
func (c *cursor) take(into []entry, through uint64) []entry {
	n := sort.Search(len(c.pending), func(i int) bool { return c.pending[i].hash.hi > through })
	into, c.pending = append(into, c.pending[:n]...), slices.Delete(c.pending, 0, n)
	return into
}
