package iceberg

import (
	"context"
	"errors"
	"maps"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/turntable-db/turntable/internal/sys/contain"
	"github.com/turntable-db/turntable/internal/table"
)

// maxScheduled bounds the tables that a node publishes at once by their rules. It leaves the rest of maxPublishing to loads.
const maxScheduled = maxPublishing / 2

// Schedule publishes the tables that one node owns, each when its rule says. Nothing breaks if two nodes think that they own one.
type Schedule struct {
	Server *Server
	Owns   func(table.ID) bool
	// Done is told how each round has ended.
	Done func(table.ID, error)

	tables map[table.ID]*scheduled
	places chan struct{}
	rounds sync.WaitGroup
}

// scheduled is one table's last round. That round owns it while running is set.
type scheduled struct {
	running  atomic.Bool
	cause    cause
	next     time.Time
	failures int // in a row
}

// cause is the part of a root whose change can't wait for the rule's next time.
type cause struct {
	rule     table.Publishing
	name     string
	unerased table.Epoch
}

// Run returns once ctx has ended.
func (s *Schedule) Run(ctx context.Context) {
	s.tables, s.places = map[table.ID]*scheduled{}, make(chan struct{}, maxScheduled)
	defer s.rounds.Wait()
	for ticks := time.Tick(s.tick()); ; {
		select {
		case <-ticks:
			s.look(ctx)
		case <-ctx.Done():
			return
		}
	}
}

func (s *Schedule) tick() time.Duration { return s.Server.cfg.EpochLength / 4 }

// look leaves whatever it can't read to the next tick.
func (s *Schedule) look(ctx context.Context) {
	pointers, err := s.Server.cfg.Catalog.Settings(ctx, table.PublishedSettings)
	if err != nil {
		return
	}
	maps.DeleteFunc(s.tables, func(id table.ID, t *scheduled) bool {
		gone := pointers[table.PublishedSetting(id)] == nil || !s.Owns(id)
		return gone && !t.running.Load()
	})
	for key := range pointers {
		number, _ := strconv.ParseUint(strings.TrimPrefix(key, table.PublishedSettings), 10, 64)
		if id := table.ID(number); s.Owns(id) {
			s.consider(ctx, id)
		}
	}
}

func (s *Schedule) consider(ctx context.Context, id table.ID) {
	if s.tables[id] == nil {
		s.tables[id] = new(scheduled)
	}
	t := s.tables[id]
	if t.running.Load() {
		return
	}
	snap, err := s.Server.cfg.Catalog.ReadID(ctx, id, noTail)
	now := cause{ruleOf(&snap.Root), snap.Root.Name, snap.Root.Unerased}
	if err != nil || now == t.cause && time.Now().Before(t.next) {
		return
	}
	// A round begins at a tick, and must not be late. Without a rule it only looks for what a paused node may have left.
	wait := now.rule.Every - s.tick()*3/2
	if now.rule.Every == 0 {
		wait = time.Duration(grace) * s.Server.cfg.EpochLength
	}
	t.cause, t.next = now, time.Now().Add(wait)
	t.running.Store(true)
	s.rounds.Go(func() {
		defer t.running.Store(false)
		s.places <- struct{}{}
		err := contain.Run(func() error { return s.Server.Publish(ctx, id) })
		if <-s.places; err != nil {
			t.next = time.Now().Add(min(wait, 2*s.Server.cfg.EpochLength))
		}
		if ctx.Err() != nil || errors.Is(err, errOvertaken) {
			return
		}
		if s.Done(id, err); err == nil {
			t.failures = 0
		} else if t.failures++; t.failures >= lastingFailures {
			s.Server.noteFailure(ctx, id, err)
		}
	})
}
