package remove

import (
	"context"
	"errors"
	"testing"

	"github.com/turntable-db/turntable/internal/read/scan"
	"github.com/turntable-db/turntable/internal/table"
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
