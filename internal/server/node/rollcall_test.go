package node

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/turntable-db/turntable/internal/cluster/member"
)

func TestMembersHaveEndedOnlyIfOthersAnswerAtAllTheirAddresses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var pinged []string
		r := newRollCall(func(address string) { pinged = append(pinged, address) })
		members := []member.Member{{Address: "a", Process: 1}, {Address: "b", Process: 2}}
		expect := func(when string, ended bool, pings ...string) {
			time.Sleep(member.TickInterval)
			pinged = nil
			if got := r.allReplaced(members); got != ended || !slices.Equal(pinged, pings) {
				t.Errorf("%s: all have ended: %v, and it pings %v", when, got, pinged)
			}
		}
		expect("at first", false, "a", "b")
		r.hear("a", 11)
		expect("with one silent", false, "b")
		r.hear("b", 12)
		expect("with both replaced", true)
		members[1].Process = 13
		expect("with a later member at one address", false, "b")
		r.hear("b", 13)
		expect("once that has answered", false)
	})
}
