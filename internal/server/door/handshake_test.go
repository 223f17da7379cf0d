package door

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/turntable-db/turntable/internal/sys/limit"
)

func TestANewHandshakeGoesBeforeThoseThatAreLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		h := newHandshakes(1)
		leave, _ := h.TakeFor(t.Context(), limit.Client{}, 1)
		var order []int
		var clients sync.WaitGroup
		for i := range 4 {
			time.Sleep(2 * promptFor)
			clients.Go(func() {
				if leave, err := h.take(&wire{ctx: t.Context()}); err == nil {
					order = append(order, i)
					time.Sleep(time.Millisecond)
					leave()
				}
			})
		}
		synctest.Wait()
		leave()
		if clients.Wait(); !slices.Equal(order, []int{0, 3, 1, 2}) {
			t.Errorf("they went in the order %v", order)
		}
		time.Sleep(time.Second) // for the limits' last looks
	})
}
