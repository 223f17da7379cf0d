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
