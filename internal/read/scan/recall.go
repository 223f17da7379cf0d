package scan

import (
	"context"
	"fmt"
	"slices"

	"github.com/turntable-db/turntable/internal/table"
)

// A busy key has thousands of unsettled rows, and is also looked up most often. So a lookup leaves its outcome
// for the next one of the same keys, which then reads only the rows that have come since.

// outcome is a finished share, as of a version. Nothing changes it.
type outcome struct {
	version uint64
	slots   keySet
	keys    []standing
	beaten  table.RowSet // the settled rows that are dead
}

const (
	outcomeBytes = 16 << 20
	// An outcome is kept if it has taken so many changes.
	minRecalled = 4
)

// lookUp makes c's read, whose conditions name its keys, leave out their dead rows. It returns errEnough if they have too many.
func (c *contest) lookUp(ctx context.Context, where []string) error {
	if err := c.readRemovals(ctx); err != nil {
		return err
	}
	// A settlement, a removal or a truncation changes what the earlier rows mean.
	var truncated table.RowID // There may be thousands, so the name has only their number and the last.
	for _, t := range c.Truncations {
		truncated = max(truncated, t.Row)
	}
	others := c.Settlement
	others.Truncations = nil
	name := fmt.Sprintf("%s%q%v %d %d", c.nameOf("outcome", c.Through), where, others, len(c.Truncations), truncated)
	s := &share{contest: c, of: 1, room: freeRoom()}
	earlier, known := c.scanner.outcomes.Get(name)
	if known && earlier.version <= c.Version {
		s.from, s.slots = *earlier, earlier.slots.clone()
		s.dead.AddSet(earlier.beaten)
	}
	if err := s.findDead(ctx); err != nil {
		return err
	}
	now := &outcome{version: c.Version, slots: s.slots, keys: s.standings, beaten: s.dead.Finish().Within(0, c.Below)}
	var shown table.RowSetBuilder
	for i := range now.keys {
		if k := &now.keys[i]; k.row != nil {
			if k.row = new(*k.row); k.row.goneAt == never { // The copy lets go of all the other changes.
				shown.Add(k.row.id)
			}
		}
	}
	if busy := s.streams || len(s.changes) >= minRecalled; s.from.version > 0 || !known && busy {
		c.scanner.outcomes.Add(name, now, int64((1+len(now.keys))*(len(name)+entryOverhead)+now.beaten.Size()+now.slots.bytes()))
	}
	rows := shown.Finish()
	if s.slots.len() == 0 || !c.keys.NamesOneKey() {
		c.leaveOut(table.RowRange(c.Below, c.source.Head.NextRow).Without(rows).Or(now.beaten))
		return nil
	}
	if c.only(rows, c.Version); rows.IsEmpty() {
		c.left = 0
	}
	return nil
}

// recalled returns the standings to go on from, and puts the rows that they show among the changes, since those may yet be beaten.
func (s *share) recalled() []standing {
	keys := append(slices.Clone(s.from.keys), make([]standing, s.slots.len()-len(s.from.keys))...)
	for i := range s.from.keys {
		if keys[i].row != nil {
			s.changes, keys[i].row = append(s.changes, *keys[i].row), nil
		}
	}
	return keys
}
