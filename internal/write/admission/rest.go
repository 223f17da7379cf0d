package admission

import (
	"errors"
	"time"

	"github.com/turntable-db/turntable/internal/sys/limit"
	"github.com/turntable-db/turntable/internal/sys/tuning"
	"github.com/turntable-db/turntable/internal/table"
)

// A refusal costs a third of a write. If each of a crowd came back after a second, refusing them would take most of the CPU.
// So they are booked to come back one after another, at a rate that costs little.
const (
	returnsPerCore = 400 // a second
	longestRest    = 8 * time.Second
	// A token with more under way is no single depot. A rest would stop all of its writes, and leave the node idle.
	mostOfADepot = 4 * SmallBody
)

// Rest is a refusal that says how long its client should stay away.
type Rest struct {
	error
	For time.Duration
}

func (r Rest) Unwrap() error { return r.error }

// withRest adds a rest to a refusal, if the node is short of CPU. It passes other outcomes on.
func (a *Account) withRest(refusal error, c limit.Client) error {
	if !errors.Is(refusal, table.ErrBusy) || !a.ShortOfCPU() {
		return refusal
	}
	now := time.Now()
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.gate.room.Token(c.Token) > mostOfADepot {
		return refusal
	}
	rest := min(max(a.rested.Sub(now), 0)+time.Second/time.Duration(returnsPerCore*tuning.Cores), longestRest-1)
	if a.rested = now.Add(rest); rest > burstTime {
		tuning.Overloaded(now)
	}
	return Rest{refusal, rest}
}
