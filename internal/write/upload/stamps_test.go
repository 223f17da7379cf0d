package upload

import (
	"slices"
	"testing"

	"github.com/turntable-db/turntable/internal/table"
)

// The driver ends each pack that has an empty part in the version log, which may have more bytes than the rows.
func TestOnlyAnAwaitedStampGetsEarlyCopies(t *testing.T) {
	for name, test := range map[string]struct {
		Submit
		takes   []fate
		withLog int
	}{
		"awaited":            {Submit{}, nil, minPacks},
		"unhurried":          {Submit{Unhurried: true}, nil, 1},
		"unhurried and late": {Submit{Unhurried: true}, []fate{slow}, 2},
		"a pointer":          {Submit{Table: 1, Description: []byte("entry")}, nil, 0},
	} {
		t.Run(name, func(t *testing.T) {
			s := newSolo(t, 0, test.takes...)
			s.origin.splits, s.origin.settled = 1, Never
			s.SetLane(1, table.Lane{Revision: 1})
			test.ID, test.Rows = 100, []byte{}
			s.step(test.Submit)
			for id := range uint64(12) {
				s.run(5 * ms)
				s.step(Submit{ID: id + 1, Rows: allRows[:10]})
			}
			s.run(2 * sec)
			if s.results[100].Object == "" || s.withLog != test.withLog {
				t.Errorf("it got %+v and %d packs with the log, want %d", s.results[100], s.withLog, test.withLog)
			}
		})
	}
}

func TestAnUnhurriedStampSplitsNoConvoy(t *testing.T) {
	s := newSolo(t, 0)
	s.shared.free = s.clock + ms
	s.step(Submit{ID: 1, Rows: allRows[:10]})
	s.step(Submit{ID: 2, Rows: []byte{}, Unhurried: true})
	s.step(Submit{ID: 3, Rows: allRows[:10]})
	if !slices.ContainsFunc(s.shared.blocks, func(b *block) bool { return len(b.writes) == 2 && b.bytes == 20 }) {
		t.Error("the writes around it are in two blocks")
	}
}
