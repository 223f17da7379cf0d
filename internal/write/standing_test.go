package write

import (
	"slices"
	"testing"

	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write/machine"
)

func TestMembersThatRefuseWritesGetNoJobs(t *testing.T) {
	type list = []table.Incarnation
	for _, c := range []struct {
		own            error
		refusing, want list
	}{
		{nil, nil, list{1, 2, 3}},
		{nil, list{2}, list{1, 3}},
		{table.ErrUnavailable, nil, list{2, 3}},
		{table.ErrUnavailable, list{2, 3}, list{1, 2, 3}},
	} {
		s := new(Service)
		s.status.Store(&member.Status{Self: 1, View: member.View{Members: []member.Member{{Incarnation: 1}, {Incarnation: 2}, {Incarnation: 3}}}})
		s.refusal.Store(&c.own)
		s.report.Store(&machine.Report{Refusing: c.refusing})
		if view, _, _ := s.Standing(); !slices.Equal(view.Incarnations(), c.want) {
			t.Errorf("%+v: jobs go to %v", c, view.Incarnations())
		}
	}
}
