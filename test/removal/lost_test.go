package removal

import (
	"fmt"
	"net/http"
	"slices"
	"testing"

	"github.com/turntable-db/turntable/client"
	"github.com/turntable-db/turntable/internal/local/up"
	"github.com/turntable-db/turntable/internal/table"
)

func TestAWriteWhosePackIsLostIsGivenUpByDeletingItsVersion(t *testing.T) {
	s := start(t, up.Config{Nodes: 1, NodeEnv: []string{"TURNTABLE_CHANGE_SETTINGS=true"}}, table.EpochLength, 0)
	s.append(scan{N: 1})
	lost := s.append(scan{N: 2}, scan{N: 3}).Version
	s.append(scan{N: 4})
	s.Terminate("node-1")
	must(0, s.store.Delete(t.Context(), []string{s.snapshot().Tail[lost-1].Writes[0].File.Object}))
	must(0, s.Cluster.Cluster.Restart("node-1", "--epoch-length", "200ms"))
	s.AwaitReady(patience, "node-1")
	s.expect(http.StatusServiceUnavailable, http.MethodGet, rowsPath, "", "")

	deleted := s.delete(fmt.Sprint("_turntable_version.eq.", lost))
	for range 2 {
		if rows := s.read(client.Query{}); !slices.Equal(rows, []scan{{N: 1}, {N: 4}}) {
			t.Errorf("the table has %v", rows)
		}
		s.awaitArchived(deleted.Version)
	}
	s.verify()
}
