package topics

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/table"
)

// This file keeps a topic that moves from giving out an offset twice, and from changing those that it can keep.

// maxFormerShifts bounds catalog.Topic.FormerShifts. A topic may have left one table several times.
const maxFormerShifts = 2 * maxFormer

// unknownShift is that of a catalog.FormerShift whose versions have had several.
const unknownShift = -1

// renumber takes a topic whose batches can no longer land under the name that it is leaving, and the tables that have had that.
// isNew says that it has never been defined before.
//
// Every move is an arrival, unless the topic goes on with the same table at the same offsets, or can't have had a consumer.
func (s *Service) renumber(ctx context.Context, name string, t *catalog.Topic, left catalog.Tenures, isNew bool) error {
	to := leadsTo(name, t)
	next, err := s.holderOf(ctx, to)
	if err != nil {
		return err
	}
	used, held, err := s.usedOffsets(ctx, t.Leaving, next.ID)
	from := catalog.Deletion{Table: t.Leaving, Shift: t.Shift, Arrived: t.Arrived}
	hadTable := slices.ContainsFunc(slices.Collect(maps.Keys(left.Tables)), func(id table.ID) bool { return id != 0 }) // What a restore has lost is in used.
	unused := used == 0 && !hadTable
	if err == nil && t.Deleted != nil && (unused || t.Deleted.Table == t.Leaving) {
		from = *t.Deleted // It has given out no offset since then.
		used, held, err = s.usedOffsets(ctx, from.Table, next.ID)
	}
	if t.Shift, t.Arrived, t.Deleted = from.Shift, from.Arrived, nil; t.Table == "" {
		t.Deleted = &from
	}
	switch {
	case err != nil, isNew && unused:
		return err
	case used > next.Root.Jumps.Offset(0):
		if used, _, err = s.usedOffsets(ctx, from.Table, 0); err != nil {
			return err
		}
		t.Shift += table.OffsetPast(used)
	case from.Table == to:
		return nil
	case !held:
		if released, err := s.config.Catalog.LastReleased(ctx, from.Table); err != nil || catalog.WasLast(released, next.ID) {
			return err // It follows a rename.
		}
	}
	if t.Arrived = next.EndOffset(); next.ID == 0 && to != "" { // The name's last table may come back, and marks nothing then.
		t.Arrived, err = s.config.Catalog.FreeOffset(ctx, to, 0, s.config.Epoch())
	}
	return err
}

// holderOf returns the zero Snapshot if no table has the name, which may be empty.
func (s *Service) holderOf(ctx context.Context, name string) (table.Snapshot, error) {
	if name == "" {
		return table.Snapshot{}, nil
	}
	snap, err := s.readTable(ctx, name)
	if errors.Is(err, table.ErrNotFound) {
		return table.Snapshot{}, nil
	}
	return snap, err
}

// usedOffsets returns an offset above all that tables other than one have given out under a name, and whether such a table has it.
func (s *Service) usedOffsets(ctx context.Context, name string, except table.ID) (used int64, held bool, _ error) {
	snap, err := s.holderOf(ctx, name)
	switch {
	case err == nil && snap.ID == 0:
		used, err = s.config.Catalog.FreeOffset(ctx, name, except, s.config.Epoch())
	case snap.ID != except:
		used, held = snap.EndOffset(), true
	}
	return used, held, err
}

// FreeOffset returns where the partitions of a route end while no table has its name, but for its shift.
func (s *Service) FreeOffset(ctx context.Context, route *Route) (int64, error) {
	return s.config.Catalog.FreeOffset(ctx, route.Table, 0, s.config.Epoch())
}

// noteShifts records the shift under which batches have landed in some tables that a topic is leaving. Former must have them already.
func (s *Service) noteShifts(ctx context.Context, t *catalog.Topic, left catalog.Tenures) error {
	shifts := slices.DeleteFunc(slices.Clone(t.FormerShifts), func(f catalog.FormerShift) bool { return !t.Former.Has(f.Table) })
	for _, id := range slices.Sorted(maps.Keys(left.Tables)) {
		if id == 0 || !t.Former.Has(id) {
			continue
		}
		snap, err := s.config.Catalog.ReadID(catalog.NotShowing(ctx), id, catalog.NoTail)
		if errors.Is(err, table.ErrUnavailable) || errors.Is(err, table.ErrBusy) {
			return err
		} else if err == nil {
			shifts = append(shifts, catalog.FormerShift{Table: id, Through: snap.Head.Version, Shift: t.Shift})
		}
	}
	t.FormerShifts = fewer(shifts)
	return nil
}

// fewer joins each table's oldest notes until all fit. To drop one would give its versions the shift of the next.
func fewer(shifts []catalog.FormerShift) []catalog.FormerShift {
	for i := 0; i < len(shifts) && len(shifts) > maxFormerShifts; {
		old, later := shifts[i], shifts[i+1:]
		j := slices.IndexFunc(later, func(f catalog.FormerShift) bool { return f.Table == old.Table })
		if j < 0 {
			i++
			continue
		} else if later[j].Shift != old.Shift {
			later[j].Shift = unknownShift
		}
		shifts = slices.Delete(shifts, i, i+1)
	}
	return shifts
}

// ShiftAt returns the shift that the topic had when a batch landed in a version of a table, unless that is not known.
func (r *Route) ShiftAt(id table.ID, version uint64, present table.ID) (shift int64, known bool) {
	noted := false
	for _, f := range r.formerShifts {
		if f.Table == id && version <= f.Through {
			return f.Shift, f.Shift != unknownShift
		}
		noted = noted || f.Table == id
	}
	if noted || id == present || !r.Former.Has(id) {
		return r.Shift, true
	}
	return 0, r.Shift == 0 || len(r.Former.Tables) == 1 // An earlier release has moved it.
}

// highestShift is above all offsets of the deleted topics that have made room, since the one that takes such room keeps it as its Floor.
func highestShift(all map[string]catalog.Topic) (highest int64) {
	for _, t := range all {
		highest = max(highest, t.Shift, t.Floor)
	}
	return highest
}
