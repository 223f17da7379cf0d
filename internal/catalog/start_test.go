package catalog_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/cluster/member"
	"github.com/turntable-db/turntable/internal/table"
)

// These changes make no version, so no holder judges them. Nor can the door of a node that has just woken, whose epoch is as old as the request.
func TestAChangeOutsideTablesIsRefusedIfItBeganTooLongAgo(t *testing.T) {
	c, ctx := open(t), t.Context()
	_, _, err := c.Propose(ctx, member.Propose{Next: member.View{ID: 1}})
	must(t, err)
	for e := range table.Epoch(table.RequestEpochs + 1) {
		must(t, c.AdvanceEpoch(ctx, e+1))
	}
	token := func(outcome catalog.TokenOutcome, err error) error {
		if outcome == catalog.TokenTooLate {
			return table.ErrTooLate
		}
		return err
	}
	late, inTime := table.WithStart(ctx, table.Start{Epoch: 1}), table.WithStart(ctx, table.Start{Epoch: 2})
	for i, change := range []func(context.Context) error{
		func(ctx context.Context) error {
			return token(c.PutToken(ctx, catalog.TokenID{}, tokenID("k"), []byte("record")))
		},
		func(ctx context.Context) error { return token(c.RevokeToken(ctx, catalog.TokenID{}, "k", nil)) },
		func(ctx context.Context) error {
			return c.ChangeNamespace(ctx, "n", func(map[string]string) (map[string]string, error) { return map[string]string{}, nil })
		},
		func(ctx context.Context) error {
			_, _, err := c.Propose(ctx, member.Propose{Next: member.View{ID: 2, Format: table.NewestFormat()}})
			return err
		},
	} {
		if err := change(late); !errors.Is(err, table.ErrTooLate) {
			t.Errorf("change %d got %v", i, err)
		}
		must(t, change(inTime))
	}
}

func TestAnEpochsAgeIsNeverTakenForAnothers(t *testing.T) {
	c, ctx := open(t), t.Context()
	expect := func(e table.Epoch, want time.Duration) {
		t.Helper()
		if age, err := c.EpochAge(ctx, e); err != nil || age != want {
			t.Errorf("epoch %d is %v old, want %v: %v", e, age, want, err)
		}
	}
	_, _, err := c.Propose(ctx, member.Propose{Next: member.View{ID: 1}})
	must(t, err)
	expect(1, 0)
	must(t, c.NoteEpochAge(ctx, 1, 20*time.Second))
	must(t, c.NoteEpochAge(ctx, 2, time.Minute)) // It has not begun.
	expect(1, 20*time.Second)
	must(t, c.AdvanceEpoch(ctx, 1))
	expect(2, 0)
	must(t, c.NoteEpochAge(ctx, 2, time.Second))
	must(t, c.NoteEpochAge(ctx, 1, 29*time.Second)) // It comes late.
	expect(2, time.Second)
}
