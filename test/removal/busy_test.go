package removal

import (
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/turntable-db/turntable/client"
	"github.com/turntable-db/turntable/internal/local/up"
	"github.com/turntable-db/turntable/internal/table"
)

// Every write has a row that every delete matches, and no delete is sent twice.
func TestDeletesLandOnABusyTableAndLeaveNoEarlierRow(t *testing.T) {
	for _, turns := range []string{"shared", "classic"} {
		t.Run(turns, func(t *testing.T) {
			s := start(t, up.Config{Nodes: 3, Turns: turns}, table.EpochLength, 0)
			s.append(scan{N: 1})
			var done atomic.Bool
			var writers, deleters sync.WaitGroup
			for range 8 {
				writers.Go(func() {
					for ; !done.Load(); time.Sleep(time.Millisecond) {
						s.append(scan{N: 0})
					}
				})
			}
			for _, node := range s.Info().NodeURLs() {
				deleters.Go(func() {
					for range 8 {
						status, _, answer, err := s.send(t.Context(), node, "DELETE", rowsPath+"?where=n.eq.0", "", nil)
						if status != http.StatusOK {
							t.Errorf("a delete gets %d %s, %v", status, answer, err)
						}
					}
				})
			}
			deleters.Wait()
			done.Store(true)
			writers.Wait()
			for v, err := range s.client.History(t.Context(), scans, 0) {
				if must(v, err).Kind != "delete" {
					continue
				}
				if left := s.read(client.Query{Version: &v.Version}); len(left) != 1 {
					t.Errorf("the delete in version %d leaves %v", v.Version, left)
				}
			}
		})
	}
}
