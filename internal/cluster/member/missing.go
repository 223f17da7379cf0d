package member

import (
	"cmp"
	"slices"
)

// Missing returns the latest departures that were evictions, and for which no node has come: neither
// one of that name, nor one that has joined since and is not another's return. It is only for operators.
func (v View) Missing() []Departure {
	arrivals := slices.Clone(v.Members)
	for _, d := range v.Departures {
		arrivals = append(arrivals, Member{Name: d.Name, Incarnation: d.Incarnation})
	}
	slices.SortFunc(arrivals, func(a, b Member) int { return cmp.Compare(a.Incarnation, b.Incarnation) })
	take := func(fits func(Member) bool) bool {
		i := slices.IndexFunc(arrivals, fits)
		if i >= 0 {
			arrivals = slices.Delete(arrivals, i, i+1)
		}
		return i >= 0
	}
	gone := slices.DeleteFunc(slices.Clone(v.Departures), func(d Departure) bool {
		return take(func(m Member) bool { return m.Name == d.Name && m.Incarnation > d.Incarnation }) || d.Reason == Drained
	})
	return slices.DeleteFunc(gone, func(d Departure) bool {
		return take(func(m Member) bool { return m.Incarnation > d.Issued })
	})
}
