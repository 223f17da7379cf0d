package rollback

import (
	"errors"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/table"
)

func TestAClusterWithoutDataFilesMustShowThatItsBuildIsNotEarly(t *testing.T) {
	members := []member.Member{
		{Address: "self", NewestFormat: table.FormatShortRoots}, {Address: "upgraded", NewestFormat: table.FormatGuarded},
		{Address: "a", NewestFormat: table.FormatShortRoots}, {Address: "b", NewestFormat: table.FormatShortRoots},
	}
	for _, c := range []struct {
		what       string
		departures []member.Departure
		clocks     map[string]time.Time
		want       string
	}{
		{"an early build's departure", []member.Departure{{}}, nil, "refused"},
		{"a release's departure", []member.Departure{{}, {Issued: 4}}, nil, "admitted"},
		{"an answer without the time", nil, map[string]time.Time{"b": {}}, "refused"},
		{"answers with the time", nil, map[string]time.Time{"a": time.Now(), "b": time.Now()}, "admitted"},
		{"a silent member", nil, map[string]time.Time{"a": time.Now()}, "kept waiting"},
	} {
		err := checkMembers(member.View{Members: members, Departures: c.departures}, "self", func([]member.Member) map[string]time.Time { return c.clocks })
		got := "admitted"
		if errors.Is(err, table.ErrOldFormat) {
			got = "refused"
		} else if err != nil {
			got = "kept waiting"
		}
		if got != c.want {
			t.Errorf("after %s, a node is %s", c.what, got)
		}
	}
}
