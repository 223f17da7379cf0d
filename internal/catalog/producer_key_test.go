package catalog_test

import (
	"testing"

	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/table"
)

func TestTheProducersKeyFollowsTheSecretOnlyWhileNoMemberUsesTheStoredOne(t *testing.T) {
	c := open(t)
	earlier, present := member.Member{Incarnation: 1, NewestFormat: table.FormatHistories}, member.Member{Incarnation: 2, NewestFormat: table.NewestFormat()}
	for i, step := range []struct {
		members       []member.Member
		format        table.Format
		derived, want string
	}{
		{nil, table.FormatHistories, "first", "first"},
		{[]member.Member{earlier, present}, table.FormatHistories, "second", "first"},
		{[]member.Member{earlier}, table.FormatHistories, "second", "second"},
		{nil, table.OldestFormat, "third", "second"},
		{[]member.Member{present}, table.OldestFormat, "third", "second"},
	} {
		_, _, err := c.Propose(t.Context(), member.Propose{Next: member.View{ID: uint64(i + 1), Members: step.members, Format: step.format}})
		must(t, err)
		if key, err := c.ProducerKey(t.Context(), []byte(step.derived)); string(key) != step.want {
			t.Errorf("step %d: the key is %q: %v", i, key, err)
		}
	}
}
