package write

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/cluster/mesh"
	"github.com/turntable-db/turntable/internal/format/pb"
	"github.com/turntable-db/turntable/internal/table"
)

// A holder turns down a write that was parsed under an older generation, and that alone keeps
// writes right. But if the name now leads to a new table, the origin cannot tell whether the write
// began before the drop, and has to refuse it. So that this hardly ever happens to a later write,
// an alteration is acknowledged only once the peers have dropped the name from their caches.

// noticeWait is how long an alteration waits for peers that do not answer.
const noticeWait = 2 * time.Second

// notices is the alterations that wait for peers.
type notices struct {
	serial  atomic.Uint64
	answers sync.Map // a channel of addresses for each serial number
}

// announce follows an alteration that has landed. Nothing goes wrong if it fails.
func (s *Service) announce(id table.ID, c *table.Change, version uint64) {
	ctx, cancel := context.WithTimeout(s.ctx, noticeWait)
	defer cancel()
	var both sync.WaitGroup
	if c.Kind == table.DropTable {
		both.Go(func() {
			if err := s.config.Store.Put(ctx, table.DroppedKey(id, version), nil); err != nil {
				s.config.Log.Warn("a restore will know of this drop only after the table's next checkpoint", "table", c.OldName, "error", err)
			}
		})
	}
	if c.Kind != table.EraseTable && c.Kind != table.UndropTable {
		s.tellPeers(ctx, c.OldName)
	}
	both.Wait()
}

func (s *Service) tellPeers(ctx context.Context, name string) {
	s.schemas.Forget(name)
	silent := map[string]bool{}
	for _, peer := range s.Status().View.Members {
		if peer.Address != s.config.Upload.Self {
			silent[peer.Address] = true
		}
	}
	serial, answers := s.notices.serial.Add(1), make(chan string, len(silent))
	s.notices.answers.Store(serial, answers)
	defer s.notices.answers.Delete(serial)
	again := time.NewTimer(0)
	defer again.Stop()
	for len(silent) > 0 {
		select {
		case <-again.C:
			for address := range silent {
				s.config.Mesh.Send(address, mesh.Schemas, &pb.SchemaMessage{Name: name, Serial: serial})
			}
			again.Reset(2 * member.TickInterval)
		case address := <-answers:
			delete(silent, address)
		case <-ctx.Done():
			return
		}
	}
}

func (s *Service) onNotice(from string, m *pb.SchemaMessage) error {
	if !m.Done {
		s.schemas.Forget(m.Name)
		s.config.Mesh.Send(from, mesh.Schemas, &pb.SchemaMessage{Serial: m.Serial, Done: true})
	} else if answers, ok := s.notices.answers.Load(m.Serial); ok {
		select {
		case answers.(chan string) <- from:
		default:
		}
	}
	return nil
}
