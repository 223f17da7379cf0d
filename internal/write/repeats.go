package write

import (
	"context"
	"errors"
	"fmt"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/table"
)

// A table's name may pass to another table between two attempts at one request, and the new table's
// dedup index knows nothing of the first. There are two ways to recognize the repeat:
//
//   - A request that says which generation it is for lands in no other. Once that generation is over,
//     its table is asked whether the request has landed, and that answer is final (Settle).
//   - Any other request is looked for in the tables that had the name before (bare.go).

var (
	// ErrOtherGeneration means that the name does not lead to the generation in the request's table.Start.
	ErrOtherGeneration = errors.New("the table has been replaced, renamed or altered")
	// ErrErased means that the table which a request was for can no longer be asked about it.
	ErrErased = errors.New("the table that this request was for has been erased, or gave up its name too long ago")
)

// Earlier says where an earlier attempt at a request has landed. Its Version is 0 if none has.
type Earlier struct {
	Table     table.ID
	TableName string // the one that the table has now, or had when it was dropped
	Version   uint64
}

// Settle looks for w in the table that it was meant for, after Prepare has failed with ErrOtherGeneration.
// If it is not there, no attempt that was made for that generation has landed, or ever will.
func (s *Service) Settle(ctx context.Context, w Write, meant table.ID) (Earlier, error) {
	if meant != w.Table {
		// A token is for a name, so it may ask only tables that have had that name.
		readCtx, cancel := context.WithTimeout(ctx, catalogWait)
		defer cancel()
		former, err := s.config.Catalog.FormerTables(readCtx, w.TableName)
		if err != nil {
			return Earlier{}, err
		}
		if _, had := former[meant]; !had {
			return Earlier{}, ErrErased
		}
	}
	snap, err := s.readID(ctx, meant, catalog.NoTail)
	if err != nil {
		return Earlier{}, err
	}
	return s.ask(w, &snap)
}

// Taken reports whether a write of that name has landed in a table, with whatever body. One that is under way may land afterwards.
func (s *Service) Taken(in *table.Snapshot, name table.Name) (bool, error) {
	version, err := s.inquire(Write{Table: in.ID, Generation: in.Root.Generation, Name: name})
	if err != nil && !errors.Is(err, table.ErrNameReused) {
		return false, fmt.Errorf("%w: %v", table.ErrUnavailable, err) //nolint:errorlint // a question changes nothing, so its outcome is not unknown
	}
	return version != 0 || err != nil, nil
}

func (s *Service) readID(ctx context.Context, id table.ID, after uint64) (table.Snapshot, error) {
	ctx, cancel := context.WithTimeout(ctx, catalogWait)
	defer cancel()
	snap, err := s.config.Catalog.ReadID(ctx, id, after)
	if errors.Is(err, table.ErrNotFound) || snap.Root.Erased {
		err = ErrErased
	}
	return snap, err
}

// ask inquires under the table's newest generation, which makes the holder's copy new enough to have all that landed before.
func (s *Service) ask(w Write, of *table.Snapshot) (Earlier, error) {
	w.Table, w.Generation = of.ID, of.Root.Generation
	version, err := s.Recall(w)
	if err != nil && !errors.Is(err, table.ErrForgotten) {
		err = fmt.Errorf("%w: %v", table.ErrUnavailable, err) //nolint:errorlint // a question changes nothing, so its outcome is not unknown
	}
	return Earlier{Table: of.ID, TableName: of.Root.Name, Version: version}, err
}

// nameAt returns the name that a table had in a version. It is table.ErrNameReused if a rename since then may have been trimmed from the history.
func (s *Service) nameAt(ctx context.Context, id table.ID, version uint64) (string, error) {
	snap, err := s.readID(ctx, id, version)
	if err != nil {
		return "", err
	}
	trimmed, err := s.config.Archive.Trimmed(ctx, snap.Root)
	if err != nil {
		return "", err
	}
	if trimmed > version {
		return "", fmt.Errorf("%w: its rows have expired from %s, which may have had this name then", table.ErrNameReused, snap.Root.Name)
	}
	for record, err := range s.config.Archive.History(ctx, snap, version) {
		if err != nil || record.Change.OldName != "" {
			return record.Change.OldName, err
		}
	}
	return snap.Root.Name, nil
}
