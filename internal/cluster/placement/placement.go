// Package placement spreads jobs over the members of a view, so that every node works out the
// same owner without a message. It only spreads work: nothing may break if two nodes think
// that they own a job, or for a while none does.
package placement

import (
	"slices"

	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/table"
)

// Pick gives a job to the member that scores highest for it, leaving some out. This is
// rendezvous hashing, by which a change of view moves few jobs. The result is the zero Member
// if there is no one to pick.
func Pick(v *member.View, job uint64, except ...table.Incarnation) (best member.Member) {
	var highest uint64
	job = mix(job)
	for i := spared(len(v.Members)); i < len(v.Members); i++ {
		m := &v.Members[i]
		if score := mix(job + uint64(m.Incarnation)*0x9e3779b97f4a7c15); score >= highest && !slices.Contains(except, m.Incarnation) {
			best, highest = *m, score
		}
	}
	return best
}

// spared returns how many of the oldest members get no jobs. The write path gives them the turns
// and the uploads, which every write waits for. A small cluster needs all of its members' CPU.
func spared(members int) int {
	if members/3 <= table.DefaultGroups {
		return 0
	}
	return min(table.DefaultGroups+members/4, members/3)
}

// Owner returns the member that does a table's maintenance, and caches its newest rows, unless the table is hot. See Hot.Owner.
func Owner(v *member.View, id table.ID) member.Member { return Pick(v, uint64(id)) }

func mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}
