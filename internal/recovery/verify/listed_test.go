package verify

import (
	"context"
	"errors"
	"strings"
	"testing"

	"github.com/turntable-db/turntable/internal/table"
)

func (s *sample) ReadID(context.Context, table.ID, uint64) (table.Snapshot, error) {
	return s.snap, nil
}

func (s *sample) alter(change table.Change) {
	change.OldName, change.Generation = s.snap.Root.Name, s.snap.Root.Generation
	s.snap.Root = must(s.snap.Root.Apply(change))
	s.commit(table.Record{Kind: change.Kind, Change: change, Writes: make([]table.Write, 1)})
}

// moving is a catalog in which the sample's name may lead to no table, or to another.
type moving struct {
	*sample
	named     map[string]table.Snapshot
	forgotten bool
	afterRead func()
}

func (m *moving) Read(_ context.Context, name string, _ uint64) (table.Snapshot, error) {
	snap, ok := m.named[name]
	if !ok {
		return snap, table.ErrNotFound
	}
	if m.afterRead != nil {
		m.afterRead()
	}
	return snap, nil
}

func (m *moving) ReadID(_ context.Context, id table.ID, _ uint64) (table.Snapshot, error) {
	if m.forgotten || id != m.snap.ID {
		return table.Snapshot{}, table.ErrNotFound
	}
	return m.snap, nil
}

func TestAListedTableIsCheckedWhateverBecomesOfItsName(t *testing.T) {
	ctx := t.Context()
	rename := func(m *moving) {
		m.alter(table.Change{Kind: table.RenameTable, Alteration: table.Alteration{Name: "u"}})
		m.named = map[string]table.Snapshot{"u": m.snap}
	}
	drop := func(m *moving) {
		m.alter(table.Change{Kind: table.DropTable, Alteration: table.Alteration{Epoch: 1}})
		clear(m.named)
	}
	replace := func(m *moving) {
		m.named["t"] = table.Snapshot{ID: 8, Root: table.NewRoot("t", m.snap.Root.Schema)}
	}
	lose := func(m *moving) { must(0, m.Delete(ctx, []string{"packs/5"})) }
	forget := func(m *moving) { m.forgotten = true }
	// duringCheck puts off the steps that follow until the table has been read.
	duringCheck := func(steps ...func(*moving)) func(*moving) {
		return func(m *moving) {
			m.afterRead = func() {
				m.afterRead = nil
				for _, step := range steps {
					step(m)
				}
			}
		}
	}
	type steps = []func(*moving)
	for name, c := range map[string]struct {
		steps          steps
		table, problem string
		err            error
	}{
		"left alone":                  {table: "t"},
		"renamed":                     {steps: steps{rename}, table: "u"},
		"renamed, damaged, replaced":  {steps: steps{rename, lose, replace}, table: "u", problem: "packs/5"},
		"damaged, and renamed midway": {steps: steps{lose, duringCheck(rename)}, table: "t", problem: "packs/5"},
		"without its name":            {steps: steps{func(m *moving) { clear(m.named) }}, table: "t", problem: "does not lead"},
		"dropped":                     {steps: steps{drop}, err: ErrDropped},
		"dropped and replaced":        {steps: steps{drop, replace}, err: ErrDropped},
		"erased":                      {steps: steps{drop, forget}, err: ErrDropped},
		"erased midway":               {steps: steps{duringCheck(drop, lose, forget)}, err: ErrDropped},
	} {
		m := &moving{sample: newSample(ctx, nil)}
		listed := []table.Snapshot{m.snap}
		m.named = map[string]table.Snapshot{"t": m.snap}
		for _, step := range c.steps {
			step(m)
		}
		for report, err := range Listed(ctx, m, m, listed) {
			got := strings.Join(report.Problems, "\n")
			if !errors.Is(err, c.err) || report.Table != c.table || !strings.Contains(got, c.problem) || (got == "") != (c.problem == "") {
				t.Errorf("%s: got %+v, %v", name, report, err)
			}
		}
	}
}

func TestADroppedTableIsCheckedUntilItIsErased(t *testing.T) {
	m := &moving{sample: newSample(t.Context(), nil)}
	m.alter(table.Change{Kind: table.DropTable, Alteration: table.Alteration{Epoch: 1}})
	expect := func(problems int, want error) {
		t.Helper()
		for report, err := range Listed(t.Context(), m, m, []table.Snapshot{m.snap}) {
			if !errors.Is(err, want) || len(report.Problems) != problems || err == nil && report.DroppedID != m.snap.ID {
				t.Errorf("got %+v and %v, want %d problems and %v", report, err, problems, want)
			}
		}
	}
	expect(0, nil)
	must(0, m.Delete(t.Context(), []string{"packs/5"}))
	expect(1, nil)
	m.snap.Root.Erased = true
	expect(0, ErrDropped)
}
