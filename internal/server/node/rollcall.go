package node

import (
	"sync"
	"time"

	"github.com/turntable-db/turntable/internal/cluster/member"
)

// rollCallMark stands in a ping for its time, and comes back in the pong.
const rollCallMark = -time.Nanosecond

// rollCall finds out which processes are at the members' addresses, before this node may act on the catalog.
type rollCall struct {
	ping func(address string)

	mu       sync.Mutex
	called   time.Time
	asked    map[string]uint64 // the member's process, by address
	replaced map[uint64]bool   // by the member's process, once there has been an answer at its address
}

func newRollCall(ping func(address string)) *rollCall {
	return &rollCall{ping: ping, asked: map[string]uint64{}, replaced: map[uint64]bool{}}
}

func (r *rollCall) hear(address string, process uint64) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if expected, ok := r.asked[address]; ok {
		r.replaced[expected] = process != expected
	}
}

// allReplaced reports whether another process has answered at each member's address, as after the whole cluster was
// restarted, and asks the rest again. A closed port does not count, since it may be a firewall's.
func (r *rollCall) allReplaced(members []member.Member) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	all, due := true, time.Since(r.called) >= member.TickInterval
	for _, m := range members {
		replaced, answered := r.replaced[m.Process]
		if !answered && due {
			r.called, r.asked[m.Address] = time.Now(), m.Process
			r.ping(m.Address)
		}
		if answered && !replaced {
			return false
		}
		all = all && replaced
	}
	return all
}
