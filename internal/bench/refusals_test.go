package bench

import (
	"slices"
	"testing"
)

func TestRefusalsAreCountedByTheirReason(t *testing.T) {
	var r run
	r.refused(Lookup, "context deadline exceeded")
	r.refused("write", `{"status":429,"detail":"it is full","outcome":"not_written"}`)
	r.refused("write", `{"detail":"it is full"}`)
	if got := r.refusals.commonest(); !slices.Equal(got, []string{"2 × write: it is full", "1 × lookup: no answer, or not all of it"}) {
		t.Errorf("got %q", got)
	}
}
