package remove

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/read/scan"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write"
	"github.com/turntable-db/turntable/internal/write/commit"
)

// uncommitted is a cluster in which nothing has landed. A commit panics.
type uncommitted struct {
	Writes
	epoch table.Epoch
}

func (*uncommitted) Ready() error                       { return nil }
func (*uncommitted) Recall(write.Write) (uint64, error) { return 0, nil }
func (u *uncommitted) Epoch() table.Epoch               { return u.epoch }

func TestAnEditThatIsRefusedNeverReachesTheHolder(t *testing.T) {
	badFile, revoked := errors.New("a bad file"), errors.New("the token has been revoked")
	batch := rows.File{Bytes: []byte("rows"), Rows: 1}
	for name, c := range map[string]struct {
		batches int
		took    table.Epoch
		ends    error
		want    error
	}{
		"a bad file":       {batches: 2, ends: badFile, want: badFile},
		"a revoked token":  {batches: MaxBatches, want: revoked},
		"too many batches": {batches: MaxBatches + 1, want: errTooLarge},
		// Had another try landed meanwhile, its name might be forgotten by now.
		"a late first batch": {batches: 1, took: table.NameEpochs - table.OpenEpochs, want: errTooSlow},
	} {
		writes := &uncommitted{epoch: 1}
		_, err := New(Config{Writes: writes, Store: new(store.Memory)}).Edit(t.Context(), Edit{
			Table: 1, Name: table.Name{Kind: table.ByKey, Key: name},
			Add: func(yield func(rows.File, error) bool) {
				writes.epoch += c.took
				for range c.batches {
					if !yield(batch, nil) {
						return
					}
				}
				yield(rows.File{}, c.ends)
			},
			Authorize: func() (string, error) { return "", revoked },
		})
		if !errors.Is(err, c.want) {
			t.Errorf("%s: got %v, want %v", name, err, c.want)
		}
	}
}

// stalled is a cluster in which table 1 takes no commit.
type stalled struct {
	uncommitted
	Scanner
	ends <-chan struct{}
}

func (s *stalled) Shown(_ context.Context, _ string, found scan.Found) (scan.Found, error) {
	return found, nil
}

func (s *stalled) Commit(e commit.Entry) (table.Receipt, error) {
	if e.Table == 1 {
		<-s.ends
	}
	return table.Receipt{}, table.ErrNameReused
}

func (*stalled) ReadID(context.Context, table.ID, uint64) (table.Snapshot, error) {
	return table.Snapshot{}, nil
}

func authorized() (string, error) { return "", nil }

func TestLargeRemovalsThatWaitHoldUpNoSmallOne(t *testing.T) {
	var scattered table.RowSetBuilder
	for id := range table.RowID(table.MaxRemovalBytes / 4) {
		scattered.Add(id * 16)
		scattered.Add(id*16 + 2)
	}
	many := scattered.Finish()
	synctest.Test(t, func(t *testing.T) {
		cluster := &stalled{ends: t.Context().Done()}
		r := New(Config{Writes: cluster, Scanner: cluster, Catalog: cluster, Store: new(store.Memory)})
		for range 3 {
			go r.Edit(t.Context(), Edit{Table: 1, Remove: many, Authorize: authorized})
		}
		synctest.Wait()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, err := r.Edit(ctx, Edit{Table: 2, Remove: table.RowRange(0, 1), Authorize: authorized}); !errors.Is(err, table.ErrNameReused) {
			t.Errorf("it has not reached the holder: %v", err)
		}
	})
}

// forgetful is a cluster in which an update lands unheard, and its node then pauses until the name is forgotten.
type forgetful struct {
	uncommitted
	Scanner
}

func (f *forgetful) Shown(_ context.Context, _ string, found scan.Found) (scan.Found, error) {
	if f.epoch > 0 {
		found.Rows = table.RowSet{}
	}
	return found, nil
}

func (f *forgetful) Commit(commit.Entry) (table.Receipt, error) {
	f.epoch += table.NameEpochs
	return table.Receipt{}, write.ErrOutdated
}

func TestAnUpdateWhoseNameMayBeForgottenIsToldOfNoConflict(t *testing.T) {
	cluster := new(forgetful)
	_, err := New(Config{Writes: cluster, Scanner: cluster, Store: new(store.Memory)}).Edit(t.Context(), Edit{
		Table: 1, Remove: table.RowRange(0, 1), Authorize: authorized,
		Add: func(yield func(rows.File, error) bool) { yield(rows.File{Bytes: []byte("rows"), Rows: 1}, nil) },
	})
	if !errors.Is(err, table.ErrOutcomeUnknown) || errors.Is(err, table.ErrConflict) {
		t.Error(err)
	}
}

func (*uncommitted) InFormerTables(context.Context, write.Write, bool) ([]write.Earlier, error) {
	return nil, nil
}

func (f *forgetful) Refresh(ctx context.Context, name string, found scan.Found) (scan.Found, error) {
	return f.Shown(ctx, name, found)
}
