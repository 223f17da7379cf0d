package write

import (
	"sync/atomic"

	"github.com/turntable-db/turntable/internal/format/pb"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write/commit"
)

// All of a hot table's writes reach its holder as the relays of one uploader. They are prepared (commit.Relay.Prepare)
// beside the machine's goroutine, and the large ones beside each other. Relays may overtake each other anyway.

const (
	// A convoy of largeConvoy writes is worth a goroutine, and its table a place in relays.archived.
	largeConvoy = 64
	// maxPreparing relays have a goroutine. Beyond that their peer's messages wait.
	maxPreparing = 4
)

type relays struct {
	preparing chan struct{}
	// archived shows other goroutines the machine's archived names of some hot tables. Tables that share a place only miss a shortcut.
	archived [61]atomic.Pointer[archivedNames]
}

type archivedNames struct {
	table table.ID
	names table.OlderNames
}

func (r *relays) placeOf(id table.ID) *atomic.Pointer[archivedNames] {
	return &r.archived[id%table.ID(len(r.archived))]
}

func (r *relays) archivedOf(id table.ID) table.OlderNames {
	if a := r.placeOf(id).Load(); a != nil && a.table == id {
		return a.names
	}
	return nil
}

// hotTables returns the table of each large convoy in a message.
func hotTables(msg *commit.Message) (ids []table.ID) {
	for i := range msg.Relay.Convoys {
		if c := &msg.Relay.Convoys[i]; len(c.Entries) >= largeConvoy {
			ids = append(ids, c.Table)
		}
	}
	return ids
}

func (s *Service) onCommitMessage(_ string, p *pb.CommitMessage) error {
	msg, err := commit.MessageFromProto(p)
	if err != nil {
		return err
	}
	if hotTables(&msg) == nil {
		s.prepareAndPost(msg)
		return nil
	}
	s.relays.preparing <- struct{}{}
	go func(msg commit.Message) {
		s.prepareAndPost(msg)
		<-s.relays.preparing
	}(msg)
	return nil
}

func (s *Service) prepareAndPost(msg commit.Message) {
	if msg.Kind == commit.Convoys {
		msg.Relay.Prepare(s.relays.archivedOf)
	}
	s.post(msg)
}

// showArchived is for the machine's goroutine, after a message.
func (s *Service) showArchived(msg *commit.Message) {
	for _, id := range hotTables(msg) {
		if session := s.machine.Session(msg.To); session != nil {
			s.relays.placeOf(id).Store(&archivedNames{id, session.Archived(id)})
		}
	}
}
