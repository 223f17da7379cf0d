package write

import (
	"fmt"

	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

var errStoreFull = fmt.Errorf("%w: %w, and takes no rows through any node until old packs are deleted, deleted rows are erased or it gets more room", table.ErrUnavailable, store.ErrFull)

// roomFor fails if the main store has no room for so many bytes of new rows. With pack stores nothing else would
// refuse them, and their checkpoints would use up the reserve. Deletes go on, so Ready does not depend on this.
func (s *Service) roomFor(bytes int) error {
	if store.Room(s.config.Store) < int64(bytes) {
		return errStoreFull
	}
	return nil
}

// admit is roomFor for a write that has come.
func (s *Service) admit(bytes int) error {
	if store.Room(s.config.Store) < store.NearlyFull {
		s.lastWriteBytes.Store(int64(bytes))
	}
	return s.roomFor(bytes)
}

// hasRoom reports whether the store is sure to take a write like the last one. Writes stop before it has no byte left.
func (s *Service) hasRoom() bool {
	return s.roomFor(int(store.RoomFor(s.lastWriteBytes.Load()))+1) == nil
}
