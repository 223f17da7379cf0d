package iceberg

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/turntable-db/turntable/internal/table"
)

// restore takes the table back to an earlier state. noticed says that the restore knows of a loss.
func (e *engine) restore(to table.Snapshot, noticed bool) {
	to.Epoch = e.snap.Epoch
	e.snap, e.history = to, e.history[:to.Head.Version]
	e.pass(e.t, table.OpenEpochs)
	e.restored = e.snap.Epoch
	clear(e.settings)
	if noticed {
		e.snap.Root.Generation = uint64(e.restored)*table.RestoredGenerations + 1
	}
}

func TestAViewLapsesWithARestoreOnlyIfItsIDsMayMeanSomethingElse(t *testing.T) {
	const passes, lapses = "let through", "lapsed"
	nothing, write := func(*engine) {}, func(e *engine) { e.write() }
	otherColumn := func(e *engine) { e.write(); e.addColumn() }
	for name, c := range map[string]struct {
		lost, then            func(*engine)
		noticed               bool
		anAppendIs, aDeleteIs string
	}{
		"a move":                    {nothing, write, false, passes, passes},
		"a loss of unknown rows":    {nothing, write, true, passes, passes},
		"a lost object":             {nothing, func(e *engine) { e.erased = e.snap.Head.Version }, true, passes, lapses},
		"a lost write":              {write, nothing, true, passes, lapses},
		"an unnoticed loss":         {write, nothing, false, passes, lapses},
		"a version's number reused": {write, write, false, passes, lapses},
		"a lost column":             {(*engine).addColumn, nothing, true, lapses, lapses},
		"a column's id reused":      {(*engine).addColumn, otherColumn, true, lapses, lapses},
	} {
		e := newEngine(t)
		saved := e.snap
		c.lost(e)
		before := e.load(writersPath)
		e.restore(saved, c.noticed)
		c.then(e)
		for i := saved.Head.Version; i < e.snap.Head.Version; i++ {
			e.history[i].Ticket.Incarnation = table.Incarnation(e.restored)*table.IncarnationsPerEpoch + 1
		}
		for summary, want := range map[string]string{anAppend: c.anAppendIs, aDelete: c.aDeleteIs} {
			if got := e.commit(before, summary); !strings.Contains(got, want) {
				t.Errorf("after %s, %s got %s, want %q", name, summary, got, want)
			}
		}
		if got := e.commit(e.load(writersPath), anAppend); !strings.Contains(got, passes) {
			t.Errorf("after %s, a commit onto a new view got %s", name, got)
		}
	}
}

// The first restore was from the wrong backup, and the second brings the lost version back.
func TestAViewLapsesIfASecondRestoreBringsBackAnotherVersionOfItsNumber(t *testing.T) {
	e := newEngine(t)
	early := e.snap
	e.write()
	late, history := e.snap, slices.Clone(e.history)
	e.restore(early, true)
	e.snap.Head.Time += 1e6
	e.write()
	between := e.load(writersPath)
	e.history = history
	e.restore(late, true)
	if got := e.commit(between, aDelete); !strings.Contains(got, "lapsed") {
		t.Errorf("a delete of the rows of a lost version got %s", got)
	}
}

func TestATryFromBeforeALossIsNotSentAgain(t *testing.T) {
	for _, lost := range []bool{false, true} {
		e := newEngine(t)
		begin := e.staged()
		if err := begin().send(t.Context(), e.snap.Epoch); err != nil {
			t.Fatal(err)
		}
		e.restore(e.snap, lost)
		if err := begin().send(t.Context(), e.snap.Epoch); errors.Is(err, table.ErrOutcomeUnknown) != lost || !lost && err != nil {
			t.Errorf("the repeat got %v after a restore that lost something: %v", err, lost)
		}
	}
}
