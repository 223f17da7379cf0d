package remove

import (
	"errors"
	"testing"

	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write"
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
