package follow

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/turntable-db/turntable/internal/read/scan"
	"github.com/turntable-db/turntable/internal/table"
)

func TestPiecesAreMadeSideBySideAndSentInOrder(t *testing.T) {
	inWorld(t, func(w *world) {
		const spare = 3
		w.spareCores = semaphore.NewWeighted(spare)
		var inFlight, most atomic.Int64
		w.onGet = func(_ context.Context, key string) error {
			now := inFlight.Add(1)
			defer inFlight.Add(-1)
			w.with(func() { most.Store(max(most.Load(), now)) })
			time.Sleep(time.Duration(1+rand.IntN(9)) * time.Millisecond)
			return nil
		}
		whole := w.follow(0, all, 0)
		narrow := w.follow(0, scan.Query{Limit: -1, Columns: []string{"n"}, Where: []string{"n.ge.40950"}}, 0)
		w.together(func() {
			for range 20 {
				w.writeLocked(0, pieceRows, 1)
			}
		})
		settle()
		w.expectAll(whole)
		if got := strings.Count(narrow.got(), `{"n":`); got != 20*pieceRows-40950 {
			t.Errorf("the second query got %d rows", got)
		}
		if most.Load() < 2 || most.Load() > 1+spare {
			t.Errorf("%d pieces were made at once", most.Load())
		}
	})
}

func TestNoPieceIsSentAfterOneThatFailed(t *testing.T) {
	inWorld(t, func(w *world) {
		w.spareCores = semaphore.NewWeighted(3)
		w.onGet = func(_ context.Context, key string) error {
			if key != "a3" {
				return nil
			}
			time.Sleep(10 * time.Millisecond)
			return errors.New("the store has failed")
		}
		c := w.follow(0, all, 0)
		w.together(func() {
			for range 6 {
				w.writeLocked(0, pieceRows, 1)
			}
		})
		if settle(); !errors.Is(c.err, table.ErrUnavailable) || !strings.HasSuffix(c.got(), fmt.Sprintf(markLine, 2)) {
			t.Errorf("the follower ended with %v, after %q", c.err, c.got()[max(len(c.got())-50, 0):])
		}
	})
}
