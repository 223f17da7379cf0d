//go:build cases

// package: internal/server/node

// Promise 5: clients never see a commit conflict. An engine deletes a row that another delete has taken, and that no update has touched.
// --erase-within is at its least, so that delete has been erased, and so have the ids of a large update of other rows.
package node

import (
	"errors"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/test/cluster"
)

func TestCaseADeleteIsNotRefusedForALargeUpdateOfOtherRows(t *testing.T) {
	s := startErasing(t, 400*time.Millisecond, 120)
	const count = 100_000
	s.append(0, count)
	var scattered table.RowSetBuilder
	for id := table.RowID(10); id < count; id += 3 {
		scattered.Add(id)
	}
	must(s.edit("large update", scattered.Finish(), s.batches(-2, 1)))
	deleted := must(s.edit("delete", table.RowRange(2, 3), nil)).Version
	cluster.Eventually(t, time.Minute, func() error {
		if must(s.node.archive.Manifest(t.Context(), s.snapshot().Root)).Removed.Erased < deleted {
			return errors.New("the delete has not been erased")
		}
		return nil
	})
	if _, err := s.edit("again", table.RowRange(2, 4), nil); err != nil {
		t.Errorf("a delete of rows that no update has touched gets: %v", err)
	}
}
