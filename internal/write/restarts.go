package write

import (
	"context"
	"sync"
	"time"

	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write/commit"
)

// lookWait bounds how long a swap waits for the store. It is below member.StuckAfter.
const lookWait = time.Second

// look is for the objects of a swap that a restart of the store may have taken away (see catalog/restarts.go).
// All copies of a swap share one, since otherwise one copy might land after another had been refused.
type look struct {
	of *table.Swap
	// result returns the swap to send, and the objects for whose sake it will be refused.
	result func() (table.Swap, []string)
}

// swap must be called in the order of the machine's effects. The function that it returns makes the request.
func (s *Service) swap(swap *table.Swap) func() commit.Event {
	last := &s.looks[swap.Group]
	if last.of != swap {
		*last = look{swap, sync.OnceValues(func() (table.Swap, []string) { return s.lookFor(*swap) })}
	}
	look := last.result
	return func() commit.Event {
		began := time.Now()
		sent, missing := look()
		refusal, head, err := s.config.Catalog.Swap(s.ctx, &sent)
		s.metrics.swapped(swap, refusal, err, began)
		return commit.Swapped{
			Swap: swap, Refusal: refusal, Head: head, Missing: missing, Unknown: err != nil,
			Lane: s.config.Catalog.LaneSeen(swap.Group), LastSwap: s.config.Catalog.SwapSeen(),
		}
	}
}

// lookFor has a swap claim to know of the store's last restart only if its objects have survived that. Otherwise the catalog refuses it.
func (s *Service) lookFor(swap table.Swap) (_ table.Swap, missing []string) {
	restart := s.config.Catalog.StoreRestart()
	if doubts := restart.Doubts(&swap); len(doubts) > 0 {
		ctx, cancel := context.WithTimeout(s.ctx, lookWait)
		defer cancel()
		if err := store.StillHas(ctx, s.config.Store, doubts); err != nil {
			s.config.Log.Warn("giving up writes that were uploaded before the store restarted", "error", err)
			return swap, doubts
		}
	}
	swap.StoreRestarts = restart.Count
	return swap, nil
}
