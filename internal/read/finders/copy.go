package finders

import (
	"context"
	"errors"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/turntable-db/turntable/internal/format/pb"
	"github.com/turntable-db/turntable/internal/read/rowindex"
	"github.com/turntable-db/turntable/internal/sys/contain"
	"github.com/turntable-db/turntable/internal/table"
)

// This file copies runs of the index from another finder, which takes a small part of the CPU and the requests that making them does.

const (
	// A node asks for partsAtOnce parts at a time. Lookups and new rows share their connection, and wait for no more than those.
	partBytes, partsAtOnce = 256 << 10, 6
	partWait               = time.Second
)

var errNoRun = errors.New("the peer has not sent that run")

// CopyRun returns another finder's run that ends at a row id, or nil.
func (s *Service) CopyRun(ctx context.Context, name string, key rowindex.Key, end table.RowID) *rowindex.Run {
	for _, address := range s.sources(name) {
		if run, err := s.copyRun(ctx, address, key, end); err == nil {
			return run
		}
	}
	return nil
}

// sources returns some of the other finders.
func (s *Service) sources(name string) (addresses []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	view, _, _ := s.standing()
	if t := s.tables[name]; t != nil && view != nil {
		for address, o := range t.offers { // in any order, which spreads the work
			if o.indexed > 0 && time.Since(o.heard) <= staleAfter && len(addresses) < mostAsked {
				addresses = append(addresses, address)
			}
		}
	}
	return addresses
}

func (s *Service) copyRun(ctx context.Context, address string, key rowindex.Key, end table.RowID) (*rowindex.Run, error) {
	ask := func(ctx context.Context, offset int64) (*pb.LookupMessage_Answer, error) {
		return s.askForPart(ctx, address, &pb.LookupMessage_RunPart{
			Table: uint64(key.Table), Restored: uint64(key.Restored), Lost: uint64(key.Lost), Field: int32(key.Field), EndRow: int64(end), Offset: offset,
		})
	}
	first, err := ask(ctx, 0)
	if err != nil {
		return nil, err
	}
	run := first.Run
	if run.GetSize() <= 0 || run.Size > rowindex.BytesFor(rowindex.BlockRows) {
		return nil, errNoRun
	}
	data := make([]byte, run.Size)
	keep := func(a *pb.LookupMessage_Answer, offset int64) error {
		if sameRun := proto.Equal(a.Run, run); !sameRun || int64(len(a.Body)) != min(partBytes, run.Size-offset) {
			return errNoRun
		}
		copy(data[offset:], a.Body)
		return nil
	}
	group, ctx := contain.WithContext(ctx)
	group.SetLimit(partsAtOnce)
	for offset := int64(partBytes); offset < run.Size; offset += partBytes {
		group.Go(func() error {
			a, err := ask(ctx, offset)
			if err != nil {
				return err
			}
			return keep(a, offset)
		})
	}
	if err := errors.Join(keep(first, 0), group.Wait()); err != nil {
		return nil, err
	}
	about := rowindex.About{Through: run.Through, Rows: run.Rows, Removed: run.Removed, Erased: run.Erased}
	about.First, about.End = table.RowID(run.FirstRow), end
	return rowindex.ParseRun(about, data)
}

func (s *Service) askForPart(ctx context.Context, address string, part *pb.LookupMessage_RunPart) (*pb.LookupMessage_Answer, error) {
	select {
	case s.copying <- struct{}{}:
		defer func() { <-s.copying }()
	case <-ctx.Done():
	}
	if ctx.Err() != nil {
		return nil, ctx.Err()
	}
	answers := make(chan *pb.LookupMessage_Answer, 1)
	defer s.questions.Delete(s.send(address, &pb.LookupMessage_Question{Kind: &pb.LookupMessage_Question_RunPart{RunPart: part}}, answers))
	select {
	case a := <-answers:
		if a.Outcome == pb.LookupMessage_DONE {
			return a, nil
		}
	case <-time.After(partWait):
	case <-ctx.Done():
	}
	return nil, errNoRun
}

func (s *Service) partOfRun(part *pb.LookupMessage_RunPart) *pb.LookupMessage_Answer {
	space := table.RowSpace{Table: table.ID(part.GetTable()), Restored: table.Epoch(part.GetRestored()), Lost: table.Epoch(part.GetLost())}
	end, offset := table.RowID(part.GetEndRow()), part.GetOffset()
	runs := s.config.Scanner.Runs(rowindex.Key{RowSpace: space, Field: table.FieldID(part.GetField())}).Overlapping(table.RowSpan{First: end - 1, End: end})
	if len(runs) == 0 || runs[0].End != end || offset < 0 || offset >= int64(len(runs[0].Data())) {
		return new(pb.LookupMessage_Answer)
	}
	r, rest := runs[0], runs[0].Data()[offset:]
	return &pb.LookupMessage_Answer{Outcome: pb.LookupMessage_DONE, Body: rest[:min(len(rest), partBytes)], Run: &pb.LookupMessage_Run{
		FirstRow: int64(r.First), Through: r.Through, Rows: r.Rows, Removed: r.Removed, Erased: r.Erased, Size: int64(len(r.Data())),
	}}
}
