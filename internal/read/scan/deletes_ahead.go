package scan

import (
	"context"
	"fmt"
	"slices"
	"time"

	"golang.org/x/sync/singleflight"

	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/sys/contain"
	"github.com/turntable-db/turntable/internal/sys/limit"
	"github.com/turntable-db/turntable/internal/sys/lru"
	"github.com/turntable-db/turntable/internal/table"
)

// Kafka's consumers read a keyed table's changes a stretch at a time, and must not get what deleted.go leaves out of a read.
// To find that takes the history up to the head, and all keys up to the last delete. That is too much for each stretch.
// So a node surveys a table's backlog once, and judges each stretch only by the few deletes that have come since.

const (
	// So many deletes, of so many rows together, may follow a survey before it reads all keys again. Each stretch reads those rows' keys.
	maxLaterDeletes, maxLaterRows = 256, 1 << 15
	// A survey outlasts the read that has asked for it, or a large one would never end.
	surveyWait, surveyLife = time.Hour, 5 * time.Minute
	surveyBytes            = 32 << 20
)

// survey is what a node knows of the deletes after a version. Nothing changes it.
type survey struct {
	after, through uint64
	// asked is the lowest version after which anyone has read since deleted was last brought up to date.
	asked uint64
	// deleted has the rows that they keep from consumers, but for those that the later ones do.
	deleted table.RowSet
	later   []usersRemoval
}

// surveys has one for each table.
type surveys struct {
	known   *lru.Cache[string, *survey]
	running singleflight.Group
}

func newSurveys() *surveys {
	return &surveys{known: lru.New[string, *survey](lru.Config{Bytes: surveyBytes, MaxIdle: surveyLife, Sweeps: true, KeepNewest: true})}
}

// Deleted returns sets that have those of a keyed table's rows which deletes have removed, the earlier rows of their keys, and those that have faded.
// They are whole only among some rows, which must have landed after a version. See table.Record.Deletes.
// The manifest may be empty if the snapshot's tail has all versions after that one, and none of them deletes.
func (s *Scanner) Deleted(ctx context.Context, snap *table.Snapshot, m *archive.Manifest, after uint64, among table.RowSet) (table.RowSets, error) {
	var (
		src   = &source{Snapshot: *snap, manifest: m}
		known = new(survey)
		err   error
	)
	if after >= src.Root.Through {
		known.later, err = s.deletesAfter(ctx, src, after)
	} else {
		known, err = s.surveyOf(ctx, src, after)
	}
	if err != nil {
		return nil, err
	}
	deleted, err := s.deletedBy(ctx, src, known.later, after, among)
	if err != nil {
		return nil, err
	}
	faded, err := s.faded(ctx, src, after, among.Without(deleted).Without(known.deleted))
	return slices.DeleteFunc(table.RowSets{known.deleted, deleted, faded}, table.RowSet.IsEmpty), err
}

// surveyOf returns one that reaches from a version to the source's head at least.
func (s *Scanner) surveyOf(ctx context.Context, src *source, after uint64) (*survey, error) {
	key := fmt.Sprintln(GenerationOf(&src.Snapshot), src.Head.Ticket.Incarnation.RestoredIn(), src.manifest.Removed.Erased)
	update := func() (*survey, error) {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), surveyWait)
		defer cancel()
		old, _ := s.surveys.known.Get(key)
		known, err := s.survey(ctx, src, old, after)
		if err == nil {
			s.surveys.known.Add(key, known, int64(known.deleted.Size()+(1+len(known.later))*entryOverhead))
		}
		return known, err
	}
	for {
		select {
		case <-ctx.Done():
			return nil, unavailable(ctx.Err())
		case result := <-s.surveys.running.DoChan(key, func() (any, error) { return contain.Value(update) }):
			if result.Err != nil {
				return nil, result.Err
			} else if known := result.Val.(*survey); known.after <= after && known.through >= src.Head.Version {
				return known, nil
			}
		}
	}
}

// survey goes on from an old one if it can. That may be nil.
func (s *Scanner) survey(ctx context.Context, src *source, old *survey, after uint64) (*survey, error) {
	if old != nil && old.after <= after {
		return s.extend(ctx, src, *old, after)
	}
	from, err := s.allErasedThrough(ctx, src)
	if err != nil {
		return nil, err
	}
	deletes, err := s.deletesAfter(ctx, src, max(after, from))
	if err != nil {
		return nil, err
	}
	deleted, err := s.deletedBy(ctx, src, deletes, after, src.Head.NextRow.Earlier())
	if err != nil {
		return nil, err
	}
	doubtful, err := s.changesAfter(src, after).doubtfulChanges(ctx)
	return &survey{after: after, asked: after, through: src.Head.Version, deleted: deleted.Or(doubtful)}, err
}

func (s *Scanner) extend(ctx context.Context, src *source, v survey, after uint64) (*survey, error) {
	more, err := s.deletesAfter(ctx, src, max(v.through, src.manifest.Trimmed))
	v.through, v.asked, v.later = max(v.through, src.Head.Version), min(v.asked, after), slices.Concat(v.later, more)
	var laterRows int64
	for _, d := range v.later {
		laterRows += d.rows
	}
	if few := len(v.later) <= maxLaterDeletes && laterRows <= maxLaterRows; err != nil || few {
		return &v, err
	}
	deleted, err := s.deletedBy(ctx, src, v.later, v.asked, src.Head.NextRow.Earlier())
	deleted = deleted.Or(v.deleted).Within(src.firstRowAfter(v.asked), src.Head.NextRow)
	return &survey{after: v.asked, asked: after, through: v.through, deleted: deleted}, err
}

// allErasedThrough returns a version up to which no removal's rows can still be read.
func (s *Scanner) allErasedThrough(ctx context.Context, src *source) (uint64, error) {
	m := src.manifest
	if len(m.Removed.Deleted) == 0 {
		return src.Root.Through, nil
	}
	gone, err := s.Removed(ctx, &src.Snapshot, m, m.Removed.Erased)
	if err != nil || gone.CountWithin(0, src.Head.NextRow) > m.Removed.Expired.Rows+m.Removed.Erasing.Rows { // as once lost rows have been given up
		return m.Trimmed, err
	}
	return max(m.Removed.Erased, m.Trimmed), nil
}

func (s *Scanner) deletesAfter(ctx context.Context, src *source, after uint64) (deletes []usersRemoval, err error) {
	if after >= src.Head.Version {
		return nil, nil
	}
	err = s.eachRecord(ctx, src, after, src.Head.Version, func(record *table.Record) (bool, error) {
		if limit.Yield(ctx); record.Deletes() {
			deletes = append(deletes, usersRemovalOf(record))
		}
		return true, nil
	})
	return deletes, err
}

func (s *Scanner) changesAfter(src *source, after uint64) *Result {
	return s.ReadRange(&src.Snapshot, src.manifest, rows.Everything(src.Root.Schema), Range{After: after, Through: src.Head.Version})
}

func (s *Scanner) deletedBy(ctx context.Context, src *source, deletes []usersRemoval, after uint64, among table.RowSet) (_ table.RowSet, err error) {
	after = max(after, src.manifest.Trimmed)
	deletes = slices.DeleteFunc(slices.Clone(deletes), func(d usersRemoval) bool { return d.Version <= after || d.Version > src.Head.Version })
	if len(deletes) == 0 {
		return table.RowSet{}, nil
	}
	r := s.changesAfter(src, after)
	if r.selection, err = rows.NewSelection(src.Root.Schema, nil, nil); err == nil {
		r.removed, err = s.Removed(ctx, &src.Snapshot, src.manifest, 0)
	}
	if err != nil {
		return table.RowSet{}, err
	}
	next, err := s.recordAfter(ctx, src, after)
	if err != nil {
		return table.RowSet{}, err
	}
	r.Version = deletes[len(deletes)-1].Version
	return r.takenWithEarlier(ctx, deletes, next.FirstRow, among)
}
