package placement

import (
	"maps"
	"slices"

	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/table"
)

// FormatRoles is the format from which hot tables' owners keep away from Roles. Earlier releases would choose other owners.
const FormatRoles = table.FormatContracts

// FormatKeepers is the format from which a hot table stays with its owner. Earlier releases would choose other owners.
const FormatKeepers = table.FormatReceipts

// Roles is the members that writes wait for. It may be empty.
type Roles struct {
	// Holders has one for each group, or 0.
	Holders []table.Incarnation
	// Uploaders is the first choices for that, whether or not they are fit just now.
	Uploaders []table.Incarnation
	// Resting is the members that are too short of CPU to own a hot table, in order. They keep their other tables,
	// which cost little, and whose tails a new owner would have to read from the store.
	Resting []table.Incarnation
}

// Holds reports whether a member holds the turn of a table's group.
func (r Roles) Holds(id table.ID, m table.Incarnation) bool {
	return len(r.Holders) > 0 && r.Holders[id.Group(len(r.Holders))] == m
}

// Weight returns how much a table's writes depend on a member: 0 unless it has a role, and most for the table's own holder.
func (r Roles) Weight(id table.ID, m table.Incarnation) int {
	switch {
	case r.Holds(id, m):
		return 3
	case slices.Contains(r.Uploaders, m):
		return 2
	case slices.Contains(r.Holders, m):
		return 1
	}
	return 0
}

// shunnedBy returns the members that should not own a hot table, those that matter most to it first.
func (r Roles) shunnedBy(id table.ID) []table.Incarnation {
	if len(r.Holders) == 0 {
		return nil
	}
	own := r.Holders[id.Group(len(r.Holders))]
	return slices.Concat([]table.Incarnation{own}, r.Uploaders, r.Holders)
}

// awake returns a view without the members that rest, unless all do.
func (r Roles) awake(v *member.View) *member.View {
	if len(r.Resting) == 0 {
		return v
	}
	rests := func(m member.Member) bool { return slices.Contains(r.Resting, m.Incarnation) }
	if members := slices.DeleteFunc(slices.Clone(v.Members), rests); len(members) > 0 {
		return &member.View{Members: members, Format: v.Format}
	}
	return v
}

// Hot is the tables whose checkpoints take a good part of a node, and what their owners should keep away from.
type Hot struct {
	Tables []table.ID // in order
	// Keepers has the members that have said that they own some of those, and will go on. A new owner would have none of the tail's
	// rows and would compete with the old one's checkpoint. A node joins just when the others are behind, so that must not move a table.
	Keepers map[table.ID]table.Incarnation
	Roles   Roles
}

// Owner is the function of that name for any table. The hot ones get different owners for as long as there are enough: by
// chance alone, two of five would share one of 32 members in more than a quarter of all views. Next they keep away from the roles.
func (h Hot) Owner(v *member.View, id table.ID) member.Member {
	at, isHot := slices.BinarySearch(h.Tables, id)
	if !isHot || len(v.Members) == 0 {
		return Owner(v, id)
	}
	v = h.Roles.awake(v)
	owners := len(v.Members) - spared(len(v.Members))
	first := at - at%owners
	apart := h.Tables[first:min(first+owners, len(h.Tables))]
	taken, unkept := make([]table.Incarnation, 0, 32), make([]table.ID, 0, 32)
	for _, other := range apart {
		keeper, keeps := h.keeper(v, other)
		switch {
		case !keeps || slices.Contains(taken, keeper.Incarnation):
			unkept = append(unkept, other)
		case other == id:
			return keeper
		default:
			taken = append(taken, keeper.Incarnation)
		}
	}
	for _, before := range unkept[:slices.Index(unkept, id)] {
		taken = append(taken, h.pick(v, before, taken).Incarnation)
	}
	return h.pick(v, id, taken)
}

// keeper returns the member that keeps a table, unless it has gone or rests, or all of the table's writes now wait for it.
func (h Hot) keeper(awake *member.View, id table.ID) (_ member.Member, keeps bool) {
	keeper, said := h.Keepers[id]
	if !said || !awake.Format.Allows(FormatKeepers) || h.Roles.Holds(id, keeper) {
		return member.Member{}, false
	}
	return awake.Find(keeper)
}

// HasBetterOwner reports whether a hot table would go to a member that its writes depend on less, if its owner did not keep it.
func (h Hot) HasBetterOwner(v *member.View, id table.ID) bool {
	weight := h.Roles.Weight(id, h.Owner(v, id).Incarnation)
	h.Keepers = maps.Clone(h.Keepers)
	delete(h.Keepers, id)
	return h.Roles.Weight(id, h.Owner(v, id).Incarnation) < weight
}

// Owners returns the owner of each hot table, once all members would keep turns away from those.
func (h Hot) Owners(v *member.View) (owners []table.Incarnation) {
	if v.Format.Allows(FormatRoles) {
		for _, id := range h.Tables {
			owners = append(owners, h.Owner(v, id).Incarnation)
		}
	}
	return owners
}

// pick leaves out the members that are taken, and as many of the roles as it can.
func (h Hot) pick(v *member.View, id table.ID, taken []table.Incarnation) member.Member {
	except := slices.Clip(taken)
	if v.Format.Allows(FormatRoles) {
		except = append(except, h.Roles.shunnedBy(id)...)
	}
	for ; ; except = except[:len(except)-1] {
		if picked := Pick(v, uint64(id), except...); picked.Incarnation != 0 || len(except) == 0 {
			return picked
		}
	}
}
