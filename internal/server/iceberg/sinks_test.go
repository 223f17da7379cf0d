package iceberg

import (
	"context"
	"errors"
	"strings"
	"testing"

	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write"
)

func (e *engine) microBatch() (*try, table.Name) {
	y := e.staged()()
	y.last().Summary = map[string]string{"operation": "append", "added-records": "2", sparkBatchKey: "0", sparkQueryKey: strings.Repeat("a", 36)}
	name, _ := y.microBatch()
	return y, name
}

// producedUpTo is an Archive in which every producer has reached one number.
type producedUpTo struct {
	*world
	last uint64
}

func (p producedUpTo) LastSequence(context.Context, table.Snapshot, string) (uint64, error) {
	return p.last, nil
}

func TestAMicroBatchIsLookedForInTheTablesThatHadItsTablesName(t *testing.T) {
	e := newEngine(t)
	y, name := e.microBatch()
	for what, c := range map[string]struct {
		landed           uint64 // the digest that a former table has
		last             uint64 // the number of the last batch there
		dropped          table.Epoch
		failure, wantErr error
		want             bool
	}{
		"a repeat":                    {landed: y.microBatchDigest(name), want: true},
		"one of an earlier release's": {landed: uncountedDigest(name), want: true},
		"a replay":                    {landed: y.microBatchDigest(name), last: 1, wantErr: errReplayedMicroBatch},
		"a repeat after a drop":       {landed: y.microBatchDigest(name), dropped: 1},
		"a replay after a drop":       {landed: y.microBatchDigest(name), last: 1, dropped: 1},
		"a new batch":                 {},
		"an erased table":             {failure: write.ErrWhichTable},
		"a table that does not reply": {failure: table.ErrUnavailable, wantErr: table.ErrUnavailable},
	} {
		y.cfg.Archive, e.snap.Root.Dropped = producedUpTo{e.world, c.last}, c.dropped
		y.cfg.Statements.InFormerTables = func(_ context.Context, w write.Write, _ bool) ([]write.Earlier, error) {
			if w.Name == name && w.Digest == c.landed && w.TableName == "scans" {
				return []write.Earlier{{Table: e.snap.ID, Version: 1}}, nil
			}
			return nil, c.failure
		}
		if got, err := y.isInFormerTable(y.request.Context(), &e.snap); got != c.want || !errors.Is(err, c.wantErr) {
			t.Errorf("%s: got %v, %v", what, got, err)
		}
	}
}

func TestAMicroBatchWithAnOldDigestIsARepeatOnlyWithAsManyRows(t *testing.T) {
	for rows, want := range map[int64]bool{2: true, 3: false} {
		e := newEngine(t)
		y, name := e.microBatch()
		e.landed = e.land(table.Append, table.Write{Name: name.Part(0), Rows: rows})
		if got, err := y.hasLanded(y.request.Context()); got != want || err != nil {
			t.Errorf("after a batch of %d rows, one of 2 has landed: %v, %v", rows, got, err)
		}
	}
}
