package alter_test

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write/alter"
)

// intending takes no change that a later request could overlook.
type intending struct {
	intended
	turns   int // how many more intents the request may leave before it is overtaken
	intents map[uint64]bool
}

func (i *intending) Intend(_ context.Context, t *table.Snapshot, _ catalog.Precedence) (catalog.Precedence, error) {
	i.turns--
	i.intents = map[uint64]bool{t.Root.Generation: i.turns >= 0}
	return catalog.Precedence{Latest: i.turns >= 0}, nil
}

func (*intending) WithdrawIntent(context.Context, *table.Snapshot) error { return nil }
func (*intending) CheckRoom(context.Context) error                       { return nil }
func (*intending) PadLog(context.Context, *table.Root) error             { return nil }

func (i *intending) Change(ctx context.Context, id table.ID, c table.Change, oldest table.Epoch) (uint64, error) {
	if !i.intents[c.Generation] {
		return 0, errors.New("a change was submitted without an intent for its generation")
	}
	return i.intended.Change(ctx, id, c, oldest)
}

func TestAnAddedColumnLeavesAnIntentInTheGenerationThatItLandsIn(t *testing.T) {
	for name, c := range map[string]struct {
		earlierTakes time.Duration
		turns        int
		want         error
	}{
		"alone":                 {0, 1, nil},
		"behind another change": {time.Second, 1, nil},
		"behind a stuck change": {time.Hour, 2, nil},
		"overtaken meanwhile":   {time.Hour, 1, table.ErrOvertaken},
	} {
		synctest.Test(t, func(t *testing.T) {
			long := table.Type{Primitive: table.Long}
			i := &intending{turns: c.turns}
			i.root, i.until = table.NewRoot("t", table.Schema{{Name: "id", Type: long}}), time.Now().Add(c.earlierTakes)
			_, err := alter.Alterer{Writes: i, Catalog: i, Notes: i}.Alter(table.WithStart(t.Context(), table.Start{Revision: 1}), "",
				func() (table.Snapshot, error) { return table.Snapshot{ID: 1, Root: i.root}, nil },
				func(*table.Snapshot) (table.Change, error) {
					return table.Change{Kind: table.AddColumn, Column: table.Column{Name: "n", Type: long}}, nil
				})
			if added := len(i.root.Schema) == 2; !errors.Is(err, c.want) || added != (err == nil) {
				t.Errorf("%s: got %v, and the columns %v", name, err, i.root.Schema)
			}
		})
	}
}

func TestAnOvertakenChangeLeavesTheGenerationForItsRetry(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		long, i := table.Type{Primitive: table.Long}, new(intending)
		i.root, i.until = table.NewRoot("t", table.Schema{{Name: "id", Type: long}}), time.Now().Add(time.Hour)
		_, err := alter.Alterer{Writes: i, Catalog: i, Notes: i}.Alter(table.WithStart(t.Context(), table.Start{Revision: 1}), "",
			func() (table.Snapshot, error) { return table.Snapshot{ID: 1, Root: i.root}, nil },
			func(*table.Snapshot) (table.Change, error) {
				return table.Change{Kind: table.AddColumn, Column: table.Column{Name: "n", Type: long}}, nil
			})
		if !errors.Is(err, table.ErrOvertaken) || i.root.Generation != 0 {
			t.Errorf("got %v, and the generation is %d", err, i.root.Generation)
		}
	})
}
