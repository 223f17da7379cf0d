package topics

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/table"
)

type storedTopics struct {
	Catalog
	byName map[string]catalog.Topic
}

func (s storedTopics) SwapTopic(_ context.Context, name string, t catalog.Topic, forget map[string]catalog.Topic) (bool, error) {
	for other := range forget {
		delete(s.byName, other)
	}
	s.byName[name] = t
	return true, nil
}

func TestAForgottenTopicComesBackAboveItsOldOffsets(t *testing.T) {
	const shift = 6_000_000
	all := map[string]catalog.Topic{"the-oldest": {Shift: shift}}
	for len(all) < MaxTopics {
		all[fmt.Sprint("deleted-", len(all))] = catalog.Topic{Changed: time.Unix(1, 0)}
	}
	s := New(t.Context(), Config{Catalog: storedTopics{byName: all}})
	for _, name := range []string{"t", "the-oldest"} {
		if _, err := s.store(t.Context(), all, Topic{Name: name, Table: "t"}); err != nil {
			t.Fatal(err)
		}
	}
	if all["t"].Shift != 0 || all["the-oldest"].Shift != shift {
		t.Errorf("the shifts are %d and %d", all["t"].Shift, all["the-oldest"].Shift)
	}
}

func TestNoVersionGetsAnotherShiftHoweverOftenItsTopicMoves(t *testing.T) {
	const moves = 5 * maxFormerShifts
	tableOf := func(move int) table.ID { return table.ID(1 + move*move%7) }
	var r Route
	for last := range moves {
		r.formerShifts = fewer(append(r.formerShifts, catalog.FormerShift{Table: tableOf(last), Through: uint64(last), Shift: int64(last)}))
		if len(r.formerShifts) > maxFormerShifts {
			t.Fatalf("it has %d notes", len(r.formerShifts))
		}
		for move := range last + 1 {
			if shift, known := r.ShiftAt(tableOf(move), uint64(move), 1); known && shift != int64(move) || !known && move > last-maxFormer {
				t.Fatalf("after move %d, the shift of move %d is %d (known: %v)", last, move, shift, known)
			}
		}
	}
}
