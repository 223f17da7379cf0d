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
		if got, err := y.inFormerTable(y.request.Context(), &e.snap); (err == nil && got.Table != 0) != c.want || !errors.Is(err, c.wantErr) {
			t.Errorf("%s: got %v, %v", what, got, err)
		}
	}
}

func TestAMicroBatchIsNoRepeatUntilItsRowsHaveBeenCompared(t *testing.T) {
	for _, c := range []struct {
		landed  int64 // rows, where the repeat has 2
		allowed string
		want    error
	}{{3, "", table.ErrNameReused}, {3, "true", table.ErrNameReused}, {2, "true", nil}, {0, "", errCannotCompare}, {0, "true", nil}} {
		e := newEngine(t)
		y, name := e.microBatch()
		e.landed = e.land(table.Append, table.Write{Name: name.Part(0), Rows: c.landed})
		if got, err := y.hasLanded(y.request.Context()); got || !errors.Is(err, errNotCompared) {
			t.Errorf("%+v: after another failure, the batch has landed: %v, %v", c, got, err)
		}
		receipt, err := y.recallUncounted(y.write(y.request.Context(), &e.snap), table.ErrNameReused)
		if err != nil {
			t.Fatal(err)
		}
		e.snap.Root.Annotations.Properties = map[string]string{allowInexactRepeats: c.allowed}
		if err := y.checkRepeat(y.request.Context(), &e.snap, write.Earlier{Table: e.snap.ID, Version: receipt.Version}, nil); !errors.Is(err, c.want) {
			t.Errorf("%+v: got %v", c, err)
		}
	}
}
