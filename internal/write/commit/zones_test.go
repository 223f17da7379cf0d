package commit

import (
	"testing"

	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/cluster/placement"
	"github.com/turntable-db/turntable/internal/table"
)

// inZones brings a view with a member for each letter, which is its zone. A space is a member without one, and a dash one that has left.
func (r *rig) inZones(letters string) {
	var v member.View
	for i, letter := range letters {
		switch m := (member.Member{Incarnation: table.Incarnation(i + 1)}); letter {
		case '-':
		case ' ':
			v.Members = append(v.Members, m)
		default:
			m.Zone = string(letter)
			v.Members = append(v.Members, m)
		}
	}
	r.do(ViewChanged{ID: r.view.ID + 1, Members: v.Incarnations(), Zones: placement.ZonesOf(&v)})
}

func TestASuccessorIsInAnotherZone(t *testing.T) {
	r := newRig(t, Shared)
	r.inZones("aaabbb")
	r.claimBy(3, 0, 1)
	r.check(!r.roles.succeeds(0, 3), "a node of the holder's zone gets ready to succeed it")
	r.inZones("aa-bbb")
	r.inZones("aa-bbbb")
	r.check(r.roles.successor(0) == 4, "the turn does not go to the node that got ready")
}

func TestATurnGoesToAHotTablesOwnerLast(t *testing.T) {
	r := newRig(t, Shared)
	r.inZones("aaabbb")
	r.claimBy(3, 0, 1)
	r.inZones("aa-bbb")
	r.do(FitnessChanged{Owners: []table.Incarnation{4}})
	r.check(r.roles.successor(0) == 5, "the turn goes to an owner, though its neighbour is free")
	r.do(FitnessChanged{Unfit: []table.Incarnation{1, 2, 5, 6}, Owners: []table.Incarnation{4}})
	r.check(r.roles.successor(0) == 4, "the turn goes to an unfit node, and not to an owner")
}

func TestUploadersAlternateBetweenZones(t *testing.T) {
	for zones, want := range map[string]string{"aaabbbcc": "abcabcab", "aaaab": "abaaa", "aabb ": "aabb "} {
		r, got := newRig(t, Shared), ""
		r.inZones(zones)
		for _, p := range r.ByRank() {
			got += string(zones[p-1])
		}
		r.check(got == want, "the order is "+got+", and not "+want)
		r.do(FitnessChanged{Unfit: []table.Incarnation{5}})
		r.check(r.ByRank()[len(zones)-1] == 5, "an unfit node is not the last")
	}
}
