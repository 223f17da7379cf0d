package httpapi

import (
	"crypto/rand"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/turntable-db/turntable/internal/sys/contain"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write"
)

// A keyed write that is sent again lands only if its search for later rows is still up to date. Otherwise the holder keeps new rows
// back, and the write searches the rest and tries again. See commit/ranks.go.

const (
	searchHold = time.Second
	// maxSearches is far more than is needed, since only the other writes under the same hold can outdate a try.
	maxSearches = 20
)

// errOutrun is no refusal, since an outdated try may still be in another holder's queue.
var errOutrun = fmt.Errorf("%w: other writes to the table came between, and it could not be brought up to date", table.ErrOutcomeUnknown)

// searching is the write.Outcome of such a write. It makes its tries by itself, so that all of a bundle's writes share one hold.
type searching struct {
	done    chan struct{}
	receipt table.Receipt
	err     error
}

func (s *searching) Wait() bool {
	<-s.done
	return s.err == nil && !s.receipt.Duplicate
}

func (s *searching) Result() (table.Receipt, error) {
	<-s.done
	return s.receipt, s.err
}

// submitChecked sends a write on its way that checkResent has let through.
func (h *handler) submitChecked(in *incoming) write.Outcome {
	if in.prepared.Hold == 0 {
		return h.Writes.Submit(&in.prepared)
	}
	w := in.prepared
	if w.Name == (table.Name{}) { // Its tries must share a name.
		w.Name = table.Name{Kind: table.ByKey, Key: "auto-" + rand.Text()}
	}
	s, place := &searching{done: make(chan struct{})}, in.before.place
	firstTry := sync.OnceValue(func() write.Outcome {
		awaitInOrder(place.before...)
		return h.Writes.Submit(&w)
	})
	if len(place.before) == 0 {
		firstTry()
	}
	contain.Go(func() {
		defer place.leave()
		defer close(s.done)
		s.receipt, s.err = contain.Value(func() (table.Receipt, error) { return h.keepSearching(in, &w, firstTry()) })
	})
	return s
}

// leaveUnlessSubmitted gives up the place of a write that is sent again, and has been answered without a try.
func (in *incoming) leaveUnlessSubmitted() {
	if place := in.before.place; place != nil && in.outcome == nil {
		contain.Go(place.leave)
	}
}

// keepSearching follows a write's first try with more, for as long as they are outdated.
func (h *handler) keepSearching(in *incoming, w *write.Write, first write.Outcome) (table.Receipt, error) {
	receipt, err := first.Result()
	for try := 1; errors.Is(err, write.ErrOutdated); try++ {
		later, failed := h.hasLaterRow(in)
		if failed != nil || try == maxSearches {
			return table.Receipt{}, errOutrun
		} else if later.Found {
			return h.unlessLanded(*w)
		}
		w.SearchedBelow = later.SearchedBelow
		receipt, err = h.Writes.Submit(w).Result()
		if errors.Is(err, table.ErrBusy) || errors.Is(err, table.ErrUnavailable) || errors.Is(err, table.ErrNoRoom) {
			return table.Receipt{}, errOutrun
		}
	}
	return receipt, err
}

// unlessLanded refuses a write that has a later row. None of its tries can land from now on. Asking for its name also ends its hold.
func (h *handler) unlessLanded(w write.Write) (table.Receipt, error) {
	version, err := h.Writes.Recall(w)
	if err == nil && version == 0 {
		err = errLaterRow
	}
	return table.Receipt{Version: version, Duplicate: version != 0}, err
}
