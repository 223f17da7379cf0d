package table

import (
	"slices"

	"github.com/turntable-db/turntable/internal/format/pb"
)

// From time to time the owner of a keyed table settles it: it finds the rows that are superseded, and those that remove
// their keys, and lands their ids as a Delete. Among the settled rows that are left, no two have the same key.
// So a reader need only work out what the later rows have done.

// Settlement is how far that has got at some version. It follows from the records up to there.
type Settlement struct {
	// The settled rows are those with an id below Below, which are those of the versions up to Through.
	Below   RowID
	Through uint64
	// Removals has the users' removals that have landed after an unsettled row. What they took may have superseded
	// other rows, which must not come back. So readers still go by those rows, and erasure waits.
	Removals []RemovalAt
	// Truncations has the unsettled ones, and some settled ones, which keep late rows out. See addTruncations.
	Truncations []Truncation
	// restored is the epoch of the last restore that has found a loss. Superseded rows may be back after that, so none is settled.
	restored Epoch
}

// RemovalAt is a removal's place among the rows: it came just before the one with the id NextRow.
type RemovalAt struct {
	Version uint64
	NextRow RowID
}

// Settles reports whether r is the Delete by which an owner has settled its table.
func (r *Record) Settles() bool { return r.Change.Removal != nil && r.Change.Removal.SettledBelow > 0 }

// Advance makes s that of the next version. It changes no memory that s shares with a copy.
func (s *Settlement) Advance(r *Record) {
	if restored := Epoch(r.Change.Generation / RestoredGenerations); restored > s.restored {
		s.Below, s.Through, s.restored = 0, 0, restored
	}
	switch d := r.Change.Removal; {
	case r.Settles() && d.SettledBelow > s.Below:
		s.Below, s.Through = d.SettledBelow, d.SettledThrough
		s.Removals = slices.DeleteFunc(slices.Clone(s.Removals), func(at RemovalAt) bool { return at.NextRow <= s.Below })
	case !r.Settles() && r.Removed() > 0 && r.FirstRow > s.Below:
		s.Removals = append(slices.Clip(s.Removals), RemovalAt{r.Version, r.FirstRow})
	}
	first := r.FirstRow
	for i := range r.Writes {
		if text := r.Writes[i].Truncation; text != "" {
			s.addTruncations(truncationsIn(text, first))
		}
		first += RowID(r.Writes[i].Rows)
	}
}

// Proto returns s's stored form, which is nil if s is zero.
func (s *Settlement) Proto() *pb.Settlement {
	if s.Below == 0 && s.restored == 0 && len(s.Removals)+len(s.Truncations) == 0 {
		return nil
	}
	p := &pb.Settlement{Below: int64(s.Below), Through: s.Through, Restored: uint64(s.restored)}
	for _, at := range s.Removals {
		p.Removals = append(p.Removals, &pb.Settlement_Event{Row: int64(at.NextRow), Version: at.Version})
	}
	for _, t := range s.Truncations {
		p.Truncations = append(p.Truncations, &pb.Settlement_Event{Row: int64(t.Row), Source: []byte(t.Source)})
	}
	return p
}

// SettlementFromProto is the inverse of Settlement.Proto.
func SettlementFromProto(p *pb.Settlement) (Settlement, error) {
	s := Settlement{Below: RowID(p.GetBelow()), Through: p.GetThrough(), restored: Epoch(p.GetRestored())}
	for _, e := range p.GetRemovals() {
		s.Removals = append(s.Removals, RemovalAt{e.GetVersion(), RowID(e.GetRow())})
	}
	for _, e := range p.GetTruncations() {
		s.Truncations = append(s.Truncations, Truncation{RowID(e.GetRow()), Source(e.GetSource())})
	}
	return s, CheckKnown(p)
}
