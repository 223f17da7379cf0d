package sim

import (
	"time"

	"github.com/turntable-db/turntable/internal/sys/limit"
	"github.com/turntable-db/turntable/internal/write/admission"
)

// A node with fewer writes in progress than this, and fewer bytes in them, is not overloaded by any measure.
const loadedWrites, loadedBytes = 192, 32 << 20

// account is a process's shipped Gate, beside the simulator's own count of what has gone through it.
// Simulated nodes read requests at once, and have no goroutines in which to pace a client.
type account struct {
	gate          admission.Gate
	writes, bytes int
	refusedAt     time.Duration
}

func (p *process) clock() time.Time { return time.Unix(0, int64(p.now)) }

// admit takes a write through the steps that a door does, and reports whether it was let in.
func (p *process) admit(t *attempt) bool {
	a := &p.account
	charge := &admission.Write{Hold: limit.Hold{Client: limit.Client{Table: t.write.table.name}}}
	err := a.gate.Screen(p.clock(), 0, charge.Client)
	// A refusal is charged for a moment too.
	if err != nil {
		p.after(400*time.Millisecond, func() { a.gate.Forgive(charge.Client) })
		a.refusedAt = p.now
	}
	if writes, bytes := a.gate.Held(); writes != a.writes || writes == 0 && bytes != 0 && p.now-a.refusedAt > time.Second {
		p.violate(Admits, "%s has %d writes in progress, and its account has %d with %d bytes", p.host.name, a.writes, writes, bytes)
	}
	if err == nil {
		err = a.gate.Admit(charge, int64(len(t.rows)))
	}
	if err != nil {
		if a.writes < loadedWrites && a.bytes < loadedBytes {
			p.violate(Admits, "%s has only %d writes in progress, and says: %v", p.host.name, a.writes, err)
		}
		p.counts[Busy]++
		return false
	}
	a.gate.Begin(p.clock(), charge)
	t.charge = charge
	a.writes, a.bytes = a.writes+1, a.bytes+len(t.rows)
	return true
}

func (p *process) release(t *attempt, landed bool) {
	if a := &p.account; t.charge != nil {
		if landed || p.Bug != FailuresStayCharged {
			a.gate.Release(p.clock(), t.charge, landed)
		}
		a.writes, a.bytes = a.writes-1, a.bytes-len(t.rows)
	}
}
