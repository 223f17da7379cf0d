package commit

import (
	"os"

	"github.com/turntable-db/turntable/internal/table"
)

// Two other ways to order commits, for comparison only, and only without faults. Both
// swap all of a node's waiting files at once, as classic turns do.

type (
	// Locked says that etcd's lock for a table is ours.
	Locked struct{ Table string }
	// Acquire asks for it.
	Acquire struct{ Table string }
	// Unlock gives it back.
	Unlock struct{ Table string }
)

func (Locked) event()   {}
func (Acquire) effect() {}
func (Unlock) effect()  {}

// swapLimit keeps a swap within etcd's 128 operations when each name is a key.
var swapLimit = func() int {
	if os.Getenv("TURNTABLE_EXPERIMENT_NAME_KEYS") != "" {
		return 120
	}
	return maxSwapWrites
}()

func (d *desk) onLocked() {
	d.locking, d.locked, d.served, d.reload = false, true, false, true
	d.advance()
}

func (d *desk) advanceWithoutTickets() {
	if d.swap != nil {
		d.sendSwap()
		return
	}
	if d.m.Mode == Lock {
		if d.locked && (d.served || len(d.queue) == 0) {
			d.locked = false
			d.m.emit(Unlock{Table: d.table})
		}
		if !d.locked {
			if !d.locking && len(d.queue) > 0 {
				d.locking = true
				d.m.emit(Acquire{Table: d.table})
			}
			return
		}
	}
	if !d.prepare() {
		return
	}
	if d.batch = d.vet(); len(d.batch) > 0 {
		ticket := table.Ticket{Counter: d.ledger.head.Ticket.Counter + 1, Incarnation: d.m.Self}
		d.swap, d.asked = d.newSwap(ticket), d.m.now.Monotonic
		d.sendSwap()
	}
}
