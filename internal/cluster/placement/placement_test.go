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
			owned[Owner(v, id, hot...).Incarnation]++
			if Owner(v, id+1, hot...) != Owner(v, id+1) {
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
