package topics

import (
	"context"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/table"
)

// Shifts returns what a topic adds to the offsets of one version of a table, unless that is no longer known.
type Shifts func(version uint64) (shift int64, known bool)

// ShiftsIn returns those of a topic that leads to t, or has. A table's history does not tell through which topic
// a batch came. So the name may be empty only if all such topics add nothing.
func (s *Service) ShiftsIn(ctx context.Context, name string, t *table.Snapshot) (Shifts, error) {
	all, err := s.read(ctx)
	if err != nil {
		return nil, err
	}
	if name == "" {
		for name, topic := range all.ByName {
			if topic.Shift != 0 && (leadsTo(name, &topic) == t.Root.Name || topic.Former.Has(t.ID)) {
				return nil, table.Invalidf("a topic of this table has moved, and has offsets of its own since: say whose offsets you mean with topic=NAME")
			}
		}
		return constant(0), nil
	}
	switch topic := all.ByName[name]; {
	case leadsTo(name, &topic) == t.Root.Name:
		return constant(topic.Shift), nil // Its consumers get all the table's records so, whenever those landed.
	case topic.Former.Has(t.ID):
		return formerShifts(&topic, t.ID), nil
	}
	return nil, table.Invalidf("topic %.260q does not lead to this table, and is not known to have", name)
}

func constant(shift int64) Shifts { return func(uint64) (int64, bool) { return shift, true } }

// formerShifts knows none for the versions that came after the topic had left.
func formerShifts(topic *catalog.Topic, id table.ID) Shifts {
	return func(version uint64) (int64, bool) {
		for _, f := range topic.FormerShifts {
			if f.Table == id && version <= f.Through {
				return f.Shift, f.Shift != unknownShift
			}
		}
		return 0, false
	}
}
