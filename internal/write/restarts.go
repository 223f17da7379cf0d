package write

import (
	"context"
	"time"

	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

// lookWait bounds how long a swap waits for the store. It is below member.StuckAfter.
const lookWait = time.Second

// lookFor is for the objects that a restart of the store may have taken away (see catalog/restarts.go).
// It has a swap claim to know of the store's last restart only if its objects have survived that. Otherwise the catalog refuses it.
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
