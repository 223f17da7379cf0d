package commit

import "github.com/turntable-db/turntable/internal/table"

// Turns are spread over zones, so that a lost zone stops few groups. A successor, which keeps copies
// of its group's tables, is in another zone than the holder, so that they are not lost together.

// turnsInZoneOf counts the turns of all members in p's zone.
func (r *roles) turnsInZoneOf(h *holders, p table.Incarnation) (n int) {
	zones := r.view.Zones
	for _, holder := range h[:r.Groups] {
		if zones.Of(holder) == zones.Of(p) {
			n++
		}
	}
	return n
}

// zoneRank orders the candidates that have equally many turns: those in a zone with few turns first, and those in the shunned zone last.
func (r *roles) zoneRank(h *holders, p table.Incarnation, shunned string) int {
	switch {
	case !r.view.Zones.Several():
		return 0
	case r.view.Zones.Of(p) == shunned:
		return len(h) + 1
	}
	return r.turnsInZoneOf(h, p)
}

// lastZone returns the zone of a group's latest holder, even if that has left the view.
func (r *roles) lastZone(g table.Group) string {
	if holder := r.holder(g); holder != 0 {
		return r.view.Zones.Of(holder)
	}
	return r.formerZones[g]
}

// rememberZones must come before each change of the view.
func (r *roles) rememberZones() {
	for g := range table.Group(r.Groups) {
		r.formerZones[g] = r.lastZone(g)
	}
}

// evensZones reports whether a turn should move from its holder to this node because the holder's zone has over its share.
func (r *roles) evensZones(h *holders, holder table.Incarnation) bool {
	share := r.view.Zones.Share(r.Groups)
	return r.rank(h, r.Self) < h.count(holder) && r.turnsInZoneOf(h, holder) > share && r.turnsInZoneOf(h, r.Self) < share
}
