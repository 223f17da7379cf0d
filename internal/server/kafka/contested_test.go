package kafka

import (
	"testing"
	"time"
)

func TestTheWaitForARetryEnds(t *testing.T) {
	var c contest
	began := time.Now()
	if !c.goesOn(0, began) || !c.goesOn(0, began.Add(contestWait-1)) || c.goesOn(0, began.Add(contestWait)) {
		t.Error("the wait at the first place is not contestWait")
	}
	if !c.goesOn(1, began.Add(contestWait)) {
		t.Error("the next place has no wait of its own")
	}
}
