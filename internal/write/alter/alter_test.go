package alter

import (
	"context"
	"errors"
	"testing"

	"github.com/turntable-db/turntable/internal/table"
)

// withGap gets its stamps, but has a gap in the version log that is not filled in time.
type withGap struct{ Writes }

func (withGap) AwaitStamp(context.Context) error { return nil }
func (withGap) AwaitLog(table.ID) error          { return table.ErrOutcomeUnknown }

// The first try has landed and got 504, and the sender of its repeat takes "not found" for success.
func TestTheRepeatOfADropWaitsForTheVersionLog(t *testing.T) {
	gone := func() (table.Snapshot, error) { return table.Snapshot{}, table.ErrNotFound }
	if _, err := (Alterer{Writes: withGap{}}).Alter(t.Context(), "", gone, Drop); !errors.Is(err, table.ErrOutcomeUnknown) || errors.Is(err, table.ErrNotFound) {
		t.Errorf("it got %v", err)
	}
}
