package catalog_test

import (
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/table"
)

// Members write records only for a while after they are asked, and one that leaves takes all the records with it.
func TestNodesAreSeenToRunThoughAnotherLeavesMeanwhile(t *testing.T) {
	c, ctx := open(t), t.Context()
	stays, leaves := member.Member{Incarnation: 1, Name: "a", Address: "a:1"}, member.Member{Incarnation: 2, Name: "b", Address: "b:1"}
	_, _, err := c.Propose(ctx, member.Propose{Next: member.View{ID: 1, Issued: 2, Members: []member.Member{stays, leaves}}})
	must(t, err)
	if runs, err := c.AnyNodeRuns(ctx, time.Millisecond); runs || err != nil {
		t.Fatalf("with silent members it got %v and %v", runs, err)
	}
	beat := func(record *member.HeartbeatRecord) int64 {
		done, _, err := c.Heartbeat(ctx, member.Heartbeat{Self: 1, View: 1, Record: record, Timeout: time.Minute})
		must(t, err)
		return done.Request
	}
	before, answer := beat(nil), make(chan bool)
	go func() {
		runs, err := c.AnyNodeRuns(ctx, 3*time.Second)
		answer <- runs && err == nil
	}()
	for began := time.Now(); beat(nil) == before && time.Since(began) < time.Minute; {
		time.Sleep(time.Millisecond)
	}
	beat(&member.HeartbeatRecord{})
	_, _, err = c.Propose(ctx, member.Propose{Next: member.View{ID: 2, Issued: 2, Members: []member.Member{stays}}, Removed: []table.Incarnation{2}})
	must(t, err)
	if !<-answer {
		t.Error("a member that answered was missed")
	}
}
