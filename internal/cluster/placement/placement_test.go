package placement

import (
	"slices"
	"testing"

	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/table"
)

func viewOf(n int) *member.View {
	v := &member.View{}
	for i := range n {
		v.Members = append(v.Members, member.Member{Incarnation: table.Incarnation(i + 1)})
	}
	return v
}

func TestOnlyALargeClusterSparesItsOldestMembers(t *testing.T) {
	for members, owners := range map[int]int{1: 1, 3: 3, 8: 8, 14: 14, 15: 10, 48: 32, 192: 140} {
		v, owned := viewOf(members), map[table.Incarnation]int{}
		for id := range table.ID(10000) {
			owned[Owner(v, id).Incarnation]++
		}
		for i, m := range v.Members {
			if n, want := owned[m.Incarnation], 10000/owners; i < members-owners && n != 0 || i >= members-owners && (n < want/2 || n > want*3/2) {
				t.Errorf("of %d members, number %d owns %d of 10,000 tables", members, i, n)
			}
		}
	}
}

func TestALostMemberMovesFewTables(t *testing.T) {
	for lost := range 48 {
		before, after, moved := viewOf(48), viewOf(48), 0
		after.Members = slices.Delete(after.Members, lost, lost+1)
		for id := range table.ID(3200) {
			if Owner(before, id).Incarnation != Owner(after, id).Incarnation {
				moved++
			}
		}
		if moved > 250 {
			t.Errorf("without member %d, %d of 3,200 tables have another owner", lost, moved)
		}
	}
}

func TestHotTablesGetDifferentOwnersWhileThereAreEnough(t *testing.T) {
	for members, owners := range map[int]int{1: 1, 3: 3, 48: 32} {
		v, owned := viewOf(members), map[table.Incarnation]int{}
		var hot []table.ID
		for i := range table.ID(2 * owners) {
			hot = append(hot, 2*i)
		}
		for _, id := range hot {
			owned[Hot{Tables: hot}.Owner(v, id).Incarnation]++
			if (Hot{Tables: hot}).Owner(v, id+1) != Owner(v, id+1) {
				t.Errorf("table %d is not hot, and has moved", id+1)
			}
		}
		for owner, n := range owned {
			if n != 2 || owner == 0 {
				t.Errorf("of %d members, %d owns %d of %d hot tables", members, owner, n, len(hot))
			}
		}
	}
}

func TestAHotTablesOwnerKeepsAwayFromAsManyRolesAsItCan(t *testing.T) {
	for members, allowed := range map[int][]table.Incarnation{1: {1}, 2: {1}, 3: {3}, 6: {5}, 12: {7, 8, 9, 10, 11, 12}} {
		v, roles := viewOf(members), Roles{Holders: []table.Incarnation{2, 3, 4, 5}, Uploaders: []table.Incarnation{1, 6}}
		moved := 0
		for id := table.ID(4); id < 400; id += 4 {
			hot := Hot{Tables: []table.ID{id}, Roles: roles}
			if v.Format = FormatRoles - 1; hot.Owner(v, id) != Owner(v, id) {
				t.Fatalf("of %d members, the last release would choose another owner", members)
			}
			v.Format = FormatRoles
			owner := hot.Owner(v, id)
			if !slices.Contains(allowed, owner.Incarnation) {
				t.Fatalf("of %d members, %d owns table %d", members, owner.Incarnation, id)
			}
			if owner != Owner(v, id) && slices.Contains(allowed, Owner(v, id).Incarnation) {
				moved++
			}
			if hot.Tables = []table.ID{id, id + 4}; members > 1 && hot.Owner(v, id) == hot.Owner(v, id+4) {
				t.Fatalf("of %d members, one owns two hot tables", members)
			}
		}
		if moved > 0 {
			t.Errorf("of %d members, %d tables have left an owner without a role", members, moved)
		}
	}
}

func TestOnlyHotTablesLeaveAMemberThatRests(t *testing.T) {
	v := viewOf(6)
	v.Format = FormatRoles
	before := Hot{Tables: []table.ID{1, 2, 3, 4, 5, 6}}
	for _, m := range v.Members {
		after := Hot{Tables: before.Tables, Roles: Roles{Resting: []table.Incarnation{m.Incarnation}}}
		for id := table.ID(1); id < 100; id++ {
			owner, isHot := after.Owner(v, id), id <= 6
			if isHot && (owner == m || owner.Incarnation == 0) || !isHot && owner != before.Owner(v, id) {
				t.Errorf("while %d rests, %d owns table %d", m.Incarnation, owner.Incarnation, id)
			}
		}
	}
	if all := (Hot{Tables: before.Tables, Roles: Roles{Resting: v.Incarnations()}}); all.Owner(v, 1) != before.Owner(v, 1) {
		t.Error("if all rest, that must change nothing")
	}
}

func TestAHotTableStaysWithItsKeeperWhileThatCanOwnIt(t *testing.T) {
	v := viewOf(4)
	v.Format = FormatKeepers
	for keeper := table.Incarnation(1); keeper <= 4; keeper++ {
		hot := Hot{Tables: []table.ID{1, 2, 3}, Keepers: map[table.ID]table.Incarnation{2: keeper, 3: keeper}}
		owners := hot.Owners(v)
		if owners[1] != keeper || owners[0] == keeper || owners[2] == keeper || owners[0] == owners[2] {
			t.Errorf("member %d keeps two of three tables, whose owners are %v", keeper, owners)
		}
		for why, roles := range map[string]Roles{"rests": {Resting: []table.Incarnation{keeper}}, "holds its turn": {Holders: []table.Incarnation{keeper}}} {
			if hot.Roles = roles; hot.Owner(v, 2).Incarnation == keeper {
				t.Errorf("member %d keeps a table although it %s", keeper, why)
			}
		}
	}
	if gone := (Hot{Tables: []table.ID{1}, Keepers: map[table.ID]table.Incarnation{1: 9}}); gone.Owner(v, 1) != Owner(v, 1) {
		t.Error("a member that has gone keeps a table")
	}
}
