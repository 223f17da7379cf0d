package coordinator

import (
	"testing"

	"github.com/turntable-db/turntable/internal/server/auth"
	"github.com/turntable-db/turntable/internal/write/topics"
)

type oneRoute struct {
	Topics
	route topics.Route
}

func (o oneRoute) Route(string) (topics.Route, error) { return o.route, nil }

func TestOnlyATopicThatNeverHadATableIsOpenToAll(t *testing.T) {
	for _, c := range []struct {
		route      topics.Route
		hasOffsets bool
		want       string
	}{
		{topics.Route{Table: "scans", BeforeDeletion: "payroll"}, true, "scans"},
		{topics.Route{BeforeDeletion: "payroll"}, true, "payroll"},
		{topics.Route{BeforeDeletion: "payroll"}, false, "payroll"},
		{topics.Route{}, true, auth.AllTables},
		{topics.Route{}, false, ""},
	} {
		if got := (&Access{Topics: oneRoute{route: c.route}}).tableOf("a-topic", c.hasOffsets); got != c.want {
			t.Errorf("%+v needs the right on %q", c, got)
		}
	}
}
