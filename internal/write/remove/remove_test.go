package remove

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/read/scan"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write/commit"
)

// slowSearch finds a row in a late epoch.
type slowSearch struct{ Scanner }

func (slowSearch) Find(context.Context, string, string, table.Content, func(*table.Root) ([]string, error)) (scan.Found, error) {
	return scan.Found{Table: 1, Epoch: 2 + table.RequestEpochs, Rows: table.RowRange(0, 1)}, nil
}

func TestADeleteWhoseSearchMayHaveOutlastedItsKeyIsRefused(t *testing.T) {
	ctx := table.WithStart(t.Context(), table.Start{Epoch: 1})
	_, err := New(Config{Writes: &uncommitted{}, Scanner: slowSearch{}}).Delete(ctx, Request{
		Table: "t", Where: []string{"id.eq.1"}, Name: table.Name{Kind: table.ByKey, Key: "repeat"}, Authorize: authorized,
	})
	if !errors.Is(err, table.ErrTooLate) {
		t.Errorf("got %v", err)
	}
}

// oldRow finds one of ten rows, and keeps the entries that are committed.
type oldRow struct {
	Scanner
	Writes
	committed []commit.Entry
}

func (*oldRow) Find(context.Context, string, string, table.Content, func(*table.Root) ([]string, error)) (scan.Found, error) {
	return scan.Found{Table: 1, Rows: table.RowRange(0, 1), NextRow: 10}, nil
}

func (o *oldRow) Commit(e commit.Entry) (table.Receipt, error) {
	o.committed = append(o.committed, e)
	return table.Receipt{}, nil
}

// By that a holder at format 3 knows that it need not ask its own clock.
func TestAnExpirySaysHowFarItHasSearched(t *testing.T) {
	o := new(oldRow)
	if _, err := New(Config{Writes: o, Scanner: o}).Expire(t.Context(), "t", time.Now()); err != nil || o.committed[0].SearchedBelow != 10 {
		t.Errorf("it commits %+v: %v", o.committed, err)
	}
}
