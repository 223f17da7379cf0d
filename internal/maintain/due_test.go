package maintain

import (
	"context"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/table"
)

func TestErasureNeedsTheEpochsAndTheRecordedTime(t *testing.T) {
	const many, enough = 400, 4 * time.Hour // for a drop too
	removed := time.Unix(18e8, 0)
	unknown := table.Calendar{{Until: 2, Length: table.EpochLength}, {Until: many}}
	for name, c := range map[string]struct {
		epochs table.Epoch
		past   table.Calendar
		clock  time.Time
		erased bool
	}{
		"both say so":                                 {many, nil, removed.Add(enough), true},
		"the clock has jumped ahead":                  {9, nil, removed.Add(enough), false},
		"the epochs were shorter than they count for": {many, nil, removed.Add(time.Minute), false},
		"unknown epochs took the time":                {many, unknown, removed.Add(enough), true},
		"unknown epochs were short":                   {many, unknown, removed.Add(time.Minute), false},
		"few unknown epochs, and a jump":              {9, table.Calendar{{Until: 2}, {Until: 9}}, removed.Add(enough), false},
		"the record is from the future":               {many, nil, removed.AddDate(-1, 0, 0), true},
		"unknown epochs, and no clock":                {many, unknown, time.Time{}, false},
	} {
		for _, kind := range []table.Kind{table.Delete, table.DropTable} {
			a := newAging(t)
			if kind == table.Delete {
				a.appendAndRemove(kind, false)
			} else {
				a.land(table.Change{Kind: kind}, table.Write{})
				a.snap.Root.Dropped = a.snap.Epoch
			}
			a.snap.Tail[len(a.snap.Tail)-1].Time = removed.UnixMicro()
			a.maintain()

			a.snap.Epoch += c.epochs
			a.m.Calendar, a.m.Clock = func() table.Calendar { return c.past }, func(context.Context) time.Time { return c.clock }
			before := a.snap.Head.Version
			a.maintain()
			erased := a.manifest().Removed.Erased != 0
			if !erased && a.snap.Head.Version != before {
				t.Errorf("%s: a table that waits makes checkpoints", name)
			}
			if kind == table.DropTable {
				var err error
				erased, err = a.m.dropIsDue(t.Context(), &a.snap)
				a.check(err)
			}
			if erased != c.erased {
				t.Errorf("%s: after a %v, erased is %v", name, kind, erased)
			}
		}
	}
}
