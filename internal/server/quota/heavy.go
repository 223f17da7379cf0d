package quota

import (
	"fmt"
	"sync"
	"time"

	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

const (
	// While the store has less room than nearlyFull, a token may lately have written only one part in roomShares of that room.
	// Each node enforces an equal share of this. So the less room is left, the lighter the tokens that are refused.
	nearlyFull, roomShares = store.NearlyFull, 4
	// halfLife is how soon a write counts only half as much.
	halfLife = 10 * time.Minute
)

var errHeavy = fmt.Errorf("%w: the store is nearly full, and keeps its room for tokens that have written less", table.ErrBusy)

// heavy has the bytes that each token has written here while the store was nearly full.
type heavy struct {
	mu      sync.Mutex
	written map[uint64]int64
}

// TakeRoom counts a write against a nearly full store, or refuses it. The first admin token is the operator's, and is never refused.
func (m *Meter) TakeRoom(token string, bytes int) error {
	if m == nil || m.config.Room() >= nearlyFull {
		return nil
	}
	holder := m.holder(token)
	if holder.Name == "" {
		return nil
	}
	return m.heavy.take(idOf(holder.Principal(token)), int64(bytes), m.config.Room()/roomShares/int64(max(m.config.Nodes(), 1)))
}

func (h *heavy) take(id uint64, bytes, most int64) error {
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.written[id] > most {
		return errHeavy
	}
	if h.written == nil {
		h.written = map[uint64]int64{}
	}
	h.written[id] += bytes
	return nil
}

func (h *heavy) halve() {
	h.mu.Lock()
	defer h.mu.Unlock()
	for id := range h.written {
		if h.written[id] /= 2; h.written[id] == 0 {
			delete(h.written, id)
		}
	}
}
