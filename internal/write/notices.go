package write

import (
	"context"
	"sync"
	"time"

	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/cluster/mesh"
	"github.com/turntable-db/turntable/internal/format/pb"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
)

// A holder turns down a write that was parsed under an older generation, and that alone keeps
// writes right. But if the name now leads to a new table, the origin cannot tell whether the write
// began before the drop, and has to refuse it. So that this hardly ever happens to a later write,
// an alteration is acknowledged only once the peers have dropped the name from their caches.

// noticeWait is how long an alteration waits for peers that do not answer.
const noticeWait = 2 * time.Second

// announce follows an alteration that has landed. Nothing goes wrong if it fails.
func (s *Service) announce(id table.ID, c *table.Change, version uint64) {
	ctx, cancel := store.WithTimeout(s.ctx, s.config.Store, noticeWait)
	defer cancel()
	var all sync.WaitGroup
	if c.Kind == table.DropTable {
		all.Go(func() {
			if err := s.config.Store.Put(ctx, table.DroppedKey(id, version), nil); err != nil {
				s.config.Log.Warn("a restore will know of this drop only once the store answers", "table", c.OldName, "error", err)
				go s.keepPutting(table.DroppedKey(id, version))
			}
		})
	}
	if c.Kind != table.EraseTable && c.Kind != table.UndropTable {
		s.schemas.Forget(c.OldName)
		for _, peer := range s.Status().View.Members {
			if peer.Address != s.config.Upload.Self {
				all.Go(func() { s.tell(ctx, peer.Address, c.OldName) })
			}
		}
	}
	all.Wait()
}

// keepPutting stores an empty object as soon as it can. At most one waits for each drop.
func (s *Service) keepPutting(key string) {
	for ticks := time.Tick(noticeWait); s.config.Store.Put(s.ctx, key, nil) != nil; {
		select {
		case <-s.ctx.Done():
			return
		case <-ticks:
		}
	}
}

// tell repeats a notice until the peer has answered it, or ctx ends.
func (s *Service) tell(ctx context.Context, address, name string) {
	serial := s.notices.Add(1)
	ctx, answered := context.WithCancel(ctx)
	s.awaited.Store(serial, answered)
	defer s.awaited.Delete(serial)
	for ctx.Err() == nil {
		s.config.Mesh.Send(address, mesh.Schemas, &pb.SchemaMessage{Name: name, Serial: serial})
		select {
		case <-time.After(2 * member.TickInterval):
		case <-ctx.Done():
		}
	}
}

func (s *Service) onNotice(from string, m *pb.SchemaMessage) error {
	if !m.Done {
		s.schemas.Forget(m.Name)
		s.config.Mesh.Send(from, mesh.Schemas, &pb.SchemaMessage{Serial: m.Serial, Done: true})
	} else if answered, ok := s.awaited.Load(m.Serial); ok {
		answered.(context.CancelFunc)()
	}
	return nil
}
