package finders

import (
	"context"
	"fmt"
	"hash/fnv"
	"math/rand/v2"
	"reflect"
	"slices"
	"strings"
	"time"

	"github.com/turntable-db/turntable/internal/format/pb"
	"github.com/turntable-db/turntable/internal/read/scan"
	"github.com/turntable-db/turntable/internal/sys/limit"
	"github.com/turntable-db/turntable/internal/table"
)

const (
	// A second finder is asked once the first has answered nothing for silentAfter. Nearly all lookups that need the store take less.
	// One that still answers others is only slow, and to ask twice would slow them all. It gets lostAfter, since a message can be lost.
	silentAfter, lostAfter, mostAsked = 100 * time.Millisecond, 1500 * time.Millisecond, 2
	lookEvery                         = silentAfter / 4
	// A node waits so long for finders that it still hears.
	longestWait = 5 * time.Second
	// A larger query stays with its node. It would hardly be a lookup.
	maxQueryBytes = 32 << 10
	// A lookup that a finder runs holds only its answer here. So it takes none of the node's places for reads, but one of so many times more.
	// Each that waits for one holds a connection, which writers may need. On the peak day, a stall then keeps under 1,500 of those.
	passedPerPlace, passedWait = 2, 2 * time.Second
)

var errBusy = fmt.Errorf("%w: the nodes that have this table's index have too many lookups", table.ErrBusy)

// Answer is a whole read.
type Answer struct {
	Generation scan.Generation
	Version    uint64
	Body       []byte
	// Release must be called once the body has been sent.
	Release func()
}

// Ask has a finder run a read, which the client that ctx names must have the right to. It returns nil if the caller is to run it, and to Count it.
func (s *Service) Ask(ctx context.Context, name string, q scan.Query, mediaType string) (answer *Answer, _ error) {
	if !slices.ContainsFunc(q.Where, func(c string) bool { return strings.Contains(c, ".eq.") || strings.Contains(c, ".in.") }) {
		return nil, nil
	}
	finders, orItself := s.choose(name)
	if len(finders) == 0 {
		return nil, nil
	}
	lookup, ok := lookupOf(q)
	if !ok {
		return nil, nil
	}
	began := time.Now()
	release, err := s.passedOn.Take(ctx, 1)
	if err != nil {
		return nil, err
	}
	defer func() {
		if answer == nil {
			release()
		}
	}()
	if time.Since(began) > lookEvery { // The choice is out of date.
		if finders, orItself = s.choose(name); len(finders) == 0 {
			return nil, nil
		}
	}
	client := fnv.New64a()
	_, _ = client.Write([]byte(limit.ClientOf(ctx).Token))
	lookup.Table, lookup.MediaType, lookup.Client = name, mediaType, client.Sum64()
	a := s.race(ctx, lookup, finders[:min(len(finders), mostAsked)])
	switch {
	case ctx.Err() != nil:
		return nil, context.Cause(ctx)
	case a.GetOutcome() == pb.LookupMessage_DONE:
		s.lookups.WithLabelValues("answered").Inc()
		return &Answer{Generation: scan.Generation{Table: table.ID(a.Table), Number: a.Generation}, Version: a.Version, Body: a.Body, Release: release}, nil
	case a.GetOutcome() == pb.LookupMessage_BUSY && !orItself: // Without the index it would cost many times as much here.
		s.lookups.WithLabelValues("busy").Inc()
		return nil, errBusy
	}
	s.lookups.WithLabelValues("unanswered").Inc()
	return nil, nil
}

// race asks the finders one after another, and returns the first answer that settles the matter, or nil.
func (s *Service) race(ctx context.Context, lookup *pb.LookupMessage_Lookup, finders []string) *pb.LookupMessage_Answer {
	answers, busy := make(chan *pb.LookupMessage_Answer, len(finders)), 0
	var ids []uint64
	defer func() {
		for i, id := range ids {
			s.questions.Delete(id)
			s.owe(finders[i], -1)
		}
	}()
	timer := time.NewTimer(silentAfter)
	defer timer.Stop()
	for began := time.Now(); ; {
		waited := time.Since(began)
		overdue := waited >= lostAfter || waited >= silentAfter && !s.hasAnswered(finders[0])
		if len(ids) < len(finders) && (busy == len(ids) || overdue) {
			s.owe(finders[len(ids)], 1)
			ids = append(ids, s.send(finders[len(ids)], &pb.LookupMessage_Question{Kind: &pb.LookupMessage_Question_Lookup{Lookup: lookup}}, answers))
		} else if waited > longestWait || !s.isHeard(lookup.Table, finders) {
			return nil
		}
		select {
		case <-ctx.Done():
			return nil
		case <-timer.C:
			timer.Reset(lookEvery)
		case a := <-answers:
			if busy++; a.Outcome != pb.LookupMessage_BUSY || busy == len(finders) {
				return a
			}
		}
	}
}

// hasAnswered reports whether a node has answered anything lately.
func (s *Service) hasAnswered(address string) bool {
	last, _ := s.answered.Get(address)
	return time.Since(last) < silentAfter
}

// send returns the question's id, which the caller must delete from s.questions. answers must have room for the answer.
func (s *Service) send(address string, q *pb.LookupMessage_Question, answers chan *pb.LookupMessage_Answer) (id uint64) {
	q.Id = rand.Uint64()
	s.questions.Store(q.Id, answers)
	s.config.Send(address, &pb.LookupMessage{Kind: &pb.LookupMessage_Question_{Question: q}})
	return q.Id
}

// lookupOf is false unless the message says all that q does. So no field that a Query gains can be dropped on the way.
func lookupOf(q scan.Query) (l *pb.LookupMessage_Lookup, ok bool) {
	l = &pb.LookupMessage_Lookup{After: q.After, Limit: q.Limit, Changes: q.Changes, WithRowId: q.WithRowID, Generation: []byte(q.Generation)}
	l.Newest, l.By = []byte(q.Newest), []byte(q.By)
	l.ConfinedColumn, l.ConfinedValue = q.Confined.Column, q.Confined.Value
	size := len(q.Generation) + len(q.Newest) + len(q.By)
	for _, text := range q.Where {
		l.Where, size = append(l.Where, []byte(text)), size+len(text)
	}
	for _, text := range q.Columns {
		l.Columns, size = append(l.Columns, []byte(text)), size+len(text)
	}
	return l, size <= maxQueryBytes && reflect.DeepEqual(queryOf(l), q)
}

func queryOf(l *pb.LookupMessage_Lookup) scan.Query {
	q := scan.Query{After: l.After, Limit: l.Limit, Changes: l.Changes, WithRowID: l.WithRowId, Generation: string(l.Generation)}
	q.Newest, q.By = string(l.Newest), string(l.By)
	q.Confined = table.Where{Column: l.ConfinedColumn, Value: l.ConfinedValue}
	for _, text := range l.Where {
		q.Where = append(q.Where, string(text))
	}
	for _, text := range l.Columns {
		q.Columns = append(q.Columns, string(text))
	}
	return q
}
