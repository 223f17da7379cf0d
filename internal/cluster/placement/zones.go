package placement

import (
	"cmp"
	"slices"

	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/table"
)

// Zones says which members may fail together. In the zero value they all share one zone.
type Zones struct {
	of    map[table.Incarnation]string
	count int
}

// ZonesOf returns the zones of a view. They count only if every member names one. A node of an
// earlier release names none, so during an upgrade all nodes go on choosing alike.
func ZonesOf(v *member.View) Zones {
	if slices.ContainsFunc(v.Members, func(m member.Member) bool { return m.Zone == "" }) {
		return Zones{}
	}
	of, names := make(map[table.Incarnation]string, len(v.Members)), map[string]bool{}
	for _, m := range v.Members {
		of[m.Incarnation], names[m.Zone] = m.Zone, true
	}
	return Zones{of, len(names)}
}

// Of returns a member's zone, or "".
func (z Zones) Of(p table.Incarnation) string { return z.of[p] }

// Several reports whether there is anything to spread roles over.
func (z Zones) Several() bool { return z.count > 1 }

// Share returns the most of so many roles that one zone should have.
func (z Zones) Share(roles int) int { return (roles-1)/max(z.count, 1) + 1 }

// Alternate reorders members so that the zones take turns: the first of each zone, then the second of each, and so on.
func (z Zones) Alternate(members []table.Incarnation) {
	if !z.Several() {
		return
	}
	seen, place := make(map[string]int, z.count), make(map[table.Incarnation]int, len(members))
	for _, p := range members {
		seen[z.of[p]]++
		place[p] = seen[z.of[p]]
	}
	slices.SortStableFunc(members, func(a, b table.Incarnation) int { return cmp.Compare(place[a], place[b]) })
}
