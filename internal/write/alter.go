package write

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/turntable-db/turntable/internal/cluster/mesh"
	"github.com/turntable-db/turntable/internal/format/pb"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write/commit"
)

// A holder turns down a write that was parsed under an older generation, and that alone keeps
// writes right. But if the name now leads to a new table, the origin cannot tell whether the write
// began before the drop, and has to refuse it. So that this hardly ever happens to a later write,
// an alteration is acknowledged only once the peers have dropped the name from their caches.

const (
	// noticeWait is how long an alteration waits for peers that do not answer.
	noticeWait  = 2 * time.Second
	noticeAgain = 200 * time.Millisecond
)

// notices is the alterations that wait for peers, by serial number.
type notices struct {
	mu      sync.Mutex
	serial  uint64
	answers map[uint64]chan string
}

func (n *notices) open(peers int) (serial uint64, answers chan string, end func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.answers == nil {
		n.answers = map[uint64]chan string{}
	}
	n.serial++
	serial, answers = n.serial, make(chan string, peers)
	n.answers[serial] = answers
	return serial, answers, func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		delete(n.answers, serial)
	}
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
		if peer.Address != s.config.Address {
			silent[peer.Address] = true
		}
	}
	serial, answers, end := s.notices.open(len(silent))
	defer end()
	again := time.NewTimer(0)
	defer again.Stop()
	for len(silent) > 0 {
		select {
		case <-again.C:
			for address := range silent {
				s.config.Mesh.Send(address, mesh.Schemas, &pb.SchemaMessage{Name: name, Serial: serial})
			}
			again.Reset(noticeAgain)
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
		return nil
	}
	s.notices.mu.Lock()
	defer s.notices.mu.Unlock()
	select {
	case s.notices.answers[m.Serial] <- from:
	default:
	}
	return nil
}

// confirm waits for a write's result. A swap has proved that a write which landed was not stale.
// Nothing has proved that for a repeat, and "duplicate" from a dropped table would lose the rows
// of a write that is meant for its successor.
func (s *Service) confirm(w *Write, a *attempt) (table.Receipt, error) {
	receipt, err := s.wait(a)
	switch {
	case w.TableName == "":
	case errors.Is(err, table.ErrStale):
		s.schemas.Forget(w.TableName)
	case receipt.Duplicate || errors.Is(err, table.ErrNameReused):
		if now, err := s.schemas.refresh(s.ctx, w.TableName); err != nil {
			return table.Receipt{}, err
		} else if now.id != w.Table {
			return table.Receipt{}, table.ErrStale
		}
	}
	return receipt, err
}

// Recall is for a named write whose rows the table no longer takes, because a column has been
// renamed or dropped. It returns the version in which that write had landed, or 0. It writes nothing.
func (s *Service) Recall(w Write) (uint64, error) {
	version, err := s.inquire(w)
	if errors.Is(err, table.ErrNameReused) {
		return 0, nil
	}
	return version, err
}

func (s *Service) inquire(w Write) (uint64, error) {
	a := &attempt{done: make(chan struct{}), entry: commit.Entry{
		Table: w.Table, Change: table.Change{Kind: table.Append}, Generation: w.Generation, Inquiry: true,
		Epoch: s.Epoch(), Write: table.Write{Name: w.Name, Digest: w.Digest},
	}}
	s.commit([]*attempt{a})
	receipt, err := s.wait(a)
	if errors.Is(err, table.ErrStale) {
		return 0, nil
	}
	return receipt.Version, err
}
