package node

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/turntable-db/turntable/client"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write/remove"
)

func TestADeleteTakesTheRowsThatLandAfterItsSearch(t *testing.T) {
	s := startEditor(t, table.EpochLength)
	s.append(0, 4)
	result, err := s.node.remover.Delete(t.Context(), remove.Request{Table: scans, Where: []string{"n.lt.2"}, Authorize: func() (string, error) {
		must(s.edit("still matches", table.RowRange(0, 1), s.batches(-1, 1)))
		must(s.edit("matches no more", table.RowRange(1, 2), s.batches(8, 1)))
		must(s.edit("matches now", table.RowRange(2, 3), s.batches(-2, 1)))
		s.append(1, 2)
		return "analyst", nil
	}})
	if err != nil || result.Rows != 3 {
		t.Errorf("it gets %+v, %v", result, err)
	}
	s.expect(client.Query{}, []int64{3, 8, 2})
}

// The ids of the scattered rows are too many for a record, so there the node has to ask the lists who took them.
func TestAnEnginesDeleteConflictsOnlyWithAnUpdateOfItsRows(t *testing.T) {
	s := startEditor(t, 400*time.Millisecond)
	const count = 100_000
	s.append(0, count)
	var scattered table.RowSetBuilder
	for id := table.RowID(10); id < count; id += 3 {
		scattered.Add(id)
	}
	row := func(id table.RowID) table.RowSet { return table.RowRange(id, id+1) }
	s.meanwhile <- func() { must(s.edit("small update", row(0), s.batches(-1, 1))) }
	if _, err := s.edit("overtaken", table.RowRange(0, 2), nil); !errors.Is(err, table.ErrConflict) {
		t.Errorf("a delete that an update overtakes gets %v", err)
	}
	must(s.edit("delete", row(2), nil))
	last := must(s.edit("large update", scattered.Finish(), s.batches(-2, 1))).Version
	for round := range 2 {
		for id, want := range map[table.RowID]error{0: table.ErrConflict, 2: nil, 13: table.ErrConflict} {
			if _, err := s.edit(fmt.Sprint(round, "-", id), row(id).Or(row(2)), nil); !errors.Is(err, want) {
				t.Errorf("in round %d, a delete of row %d gets %v, want %v", round, id, err, want)
			}
		}
		s.awaitArchived(last)
	}
	s.expect(client.Query{Where: []string{"n.lt.4"}}, []int64{1, 3, -1, -2})
}
