package order

import (
	"errors"
	"testing"

	"github.com/turntable-db/turntable/internal/table"
)

// A batch that is turned away is not there to land when the gap before it closes, and then costs a write of its own.
func TestABatchIsNotTurnedAwayBecauseAnEarlierOneRanOutOfTime(t *testing.T) {
	for outcome, want := range map[error]error{nil: nil, table.ErrUnavailable: ErrSendAgain} {
		var s Stream
		var earlier, later Batch
		_ = s.Join(&earlier, 10, 1)
		earlier.Begin()
		if outcome != nil {
			earlier.End(table.Receipt{}, outcome)
		}
		if _, err := earlier.Tell(); err == nil {
			t.Fatal("the earlier batch is acknowledged")
		}
		if err := s.Join(&later, 20, 1); !errors.Is(err, want) {
			t.Errorf("after a write that ended with %v, the next got %v", outcome, err)
		}
	}
}
