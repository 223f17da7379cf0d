package finders

import (
	"context"
	"errors"
	"strconv"
	"sync"
	"time"

	"github.com/turntable-db/turntable/internal/format/pb"
	"github.com/turntable-db/turntable/internal/sys/contain"
	"github.com/turntable-db/turntable/internal/sys/limit"
	"github.com/turntable-db/turntable/internal/table"
)

const (
	// A finder runs maxServed lookups at once for each GiB. So many more for each of those wait for the catalog, and then for up to placeWait.
	// Those are enough for the election of the catalog's leader, or the loss of a holder.
	maxServed, waitingPerPlace = 32, 16
	placeWait                  = 3 * time.Second
	// The client's own node runs a read with a longer answer, since that can stream it.
	maxAnswerBytes = 256 << 10
)

var errTooLong = errors.New("the answer is too long to send to a peer")

func (s *Service) serve(from string, q *pb.LookupMessage_Question) {
	reply := func(a *pb.LookupMessage_Answer) {
		a.Id = q.Id
		s.config.Send(from, &pb.LookupMessage{Kind: &pb.LookupMessage_Answer_{Answer: a}})
	}
	if q.GetLookup() == nil {
		reply(s.partOfRun(q.GetRunPart()))
		return
	}
	hold := &limit.Hold{Client: limit.Client{Token: strconv.FormatUint(q.GetLookup().Client, 36), Table: q.GetLookup().Table}}
	if s.waiting.Resize(hold, 1) != nil {
		reply(&pb.LookupMessage_Answer{Outcome: pb.LookupMessage_BUSY})
		return
	}
	go func() {
		defer func() { _ = s.waiting.Resize(hold, 0) }() // which cannot fail
		a, err := contain.Value(func() (*pb.LookupMessage_Answer, error) { return s.run(hold.Client, q.GetLookup()) })
		if errors.Is(err, table.ErrBusy) {
			a = &pb.LookupMessage_Answer{Outcome: pb.LookupMessage_BUSY}
		} else if err != nil {
			a = new(pb.LookupMessage_Answer)
		}
		reply(a)
	}()
}

func (s *Service) run(client limit.Client, l *pb.LookupMessage_Lookup) (*pb.LookupMessage_Answer, error) {
	if err := table.CheckKnown(l); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(s.config.Showing(s.ctx), longestWait)
	defer cancel()
	ctx = limit.WithRequest(ctx, client, nil)
	q, release := queryOf(l), func() {}
	defer func() { release() }()
	// Most of a lookup's time goes to waits that it shares with the others. If it held a place meanwhile, a slow catalog would bound their rate.
	q.LookupOnly, q.Admit = true, sync.OnceValue(func() error {
		taken, err := s.places.Take(ctx, 1)
		if err != nil {
			return err
		}
		if release = taken; s.config.ShortOfCPU() { // It has the same share as the node's own reads.
			limit.Reads.Turn(ctx)
		}
		return nil
	})
	r, err := s.config.Scanner.Open(ctx, l.Table, q)
	if err != nil {
		return nil, err
	}
	s.Count(l.Table, r)
	var body boundedBody
	if err := s.config.Write(ctx, &body, l.MediaType, r); err != nil {
		return nil, err
	}
	return &pb.LookupMessage_Answer{
		Outcome: pb.LookupMessage_DONE, Body: body, Table: uint64(r.Generation.Table), Generation: r.Generation.Number, Version: r.Version,
	}, nil
}

type boundedBody []byte

func (b *boundedBody) Write(p []byte) (int, error) {
	if len(*b)+len(p) > maxAnswerBytes {
		return 0, errTooLong
	}
	*b = append(*b, p...)
	return len(p), nil
}
