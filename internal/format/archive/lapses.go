package archive

import (
	"slices"

	"github.com/turntable-db/turntable/internal/format/pb"
	"github.com/turntable-db/turntable/internal/table"
)

// A repeat that has been called a duplicate may be judged again for some epochs, by a replay or from a late relay. If its key had
// been forgotten meanwhile, it would land. So a key is forgotten in two steps (journal/r7-keys-lapse-in-two-steps.md):
//
//  1. A checkpoint notes that it lapses, in an epoch that begins only after that checkpoint has landed. From then on it counts as free
//     for the requests that begin in that epoch or later. Every earlier request still finds it, however often it is judged.
//  2. A checkpoint that comes table.LapsedKeptEpochs after that epoch drops its run. Nothing waits for that one.

// FormatLapses adds the first step.
const FormatLapses = table.FormatContracts

// lapse says that the keys of the versions up to through are free for the requests that begin in the epoch from, or later.
type lapse struct {
	through uint64
	from    table.Epoch
}

// LapseKeys takes both steps, for a checkpoint that is made in the epoch now and lands before the epoch from.
func (m *Manifest) LapseKeys(now, from table.Epoch) {
	runs := m.Segments[Keys]
	if n := m.ExpiredKeys(from); n > 0 && m.lapseOf(runs[n-1].Last) == 0 {
		m.lapses = append(m.lapses, lapse{runs[n-1].Last, from})
	}
	for ; len(runs) > 0; runs = runs[1:] {
		if lapsed := m.lapseOf(runs[0].Last); lapsed == 0 || now <= lapsed+table.LapsedKeptEpochs {
			break
		}
	}
	m.Segments[Keys] = runs
	m.lapses = slices.DeleteFunc(m.lapses, func(l lapse) bool { return len(runs) == 0 || l.through < runs[0].First })
}

// lapseOf returns the epoch in which a version's keys lapse, or 0 if that has not been noted.
func (m *Manifest) lapseOf(version uint64) table.Epoch {
	if i := slices.IndexFunc(m.lapses, func(l lapse) bool { return version <= l.through }); i >= 0 {
		return m.lapses[i].from
	}
	return 0
}

// LapseOf is that of table.Aging.
func (n *Names) LapseOf(version uint64) table.Epoch { return n.manifest.KeysFreeFrom(version) }

// KeysFreeFrom is lapseOf, but 1 for a version whose run has been dropped.
func (m *Manifest) KeysFreeFrom(version uint64) table.Epoch {
	if runs := m.Segments[Keys]; len(runs) == 0 || version < runs[0].First {
		return 1
	}
	return m.lapseOf(version)
}

func lapsesProto(all []lapse) (p []*pb.Manifest_Lapse) {
	for _, l := range all {
		p = append(p, &pb.Manifest_Lapse{Through: l.through, From: uint64(l.from)})
	}
	return p
}

func lapsesFromProto(p []*pb.Manifest_Lapse) (all []lapse, _ error) {
	for _, l := range p {
		if err := table.CheckKnown(l); err != nil {
			return nil, err
		}
		all = append(all, lapse{l.GetThrough(), table.Epoch(l.GetFrom())})
	}
	return all, nil
}
