package follow

import (
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/turntable-db/turntable/internal/sys/limit"
	"github.com/turntable-db/turntable/internal/table"
)

// A constant takes two bytes of a request, and far more once it is parsed.
func TestFeedsAreChargedForTheirConstantsAndTheLargestHolderIsRefused(t *testing.T) {
	inWorld(t, func(w *world) {
		heap := func() int64 {
			var stats runtime.MemStats
			runtime.GC()
			runtime.ReadMemStats(&stats)
			return int64(stats.HeapAlloc)
		}
		refused := func(token, name string, where ...string) bool {
			q, ended := all, make(chan error, 1)
			q.Where = where
			ctx := limit.WithRequest(w.ctx, limit.Client{Token: token, Table: name}, nil)
			w.clients.Go(func() { ended <- w.Follow(ctx, Request{Table: name, Query: q}, new(client)) })
			synctest.Wait()
			if len(ended) == 0 {
				return false
			}
			if err := <-ended; !errors.Is(err, table.ErrBusy) {
				t.Fatal(err)
			}
			return true
		}
		lists := slices.Repeat([]string{table.VersionColumn + ".in.[" + strings.Repeat("1,", 999) + "1]"}, 20)
		before, feeds := heap(), 0
		for !refused("greedy", "a", append(lists[:20:20], fmt.Sprint(table.VersionColumn, ".ne.", feeds))...) {
			if feeds++; feeds%20 == 0 && heap()-before > 2*feedsBytes {
				t.Fatalf("%d feeds hold %d MiB", feeds, (heap()-before)>>20)
			}
		}
		if refused("modest", "b", lists...) {
			t.Errorf("beside the %d feeds of one token, another's first is refused", feeds)
		}
	})
}
