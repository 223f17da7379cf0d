package repeats

import (
	"os"
	"strings"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/local/up"
	"github.com/turntable-db/turntable/test/cluster"
)

func TestSettingsChangeOnlyOnRequestAndWhileNoOtherNodeRuns(t *testing.T) {
	t.Parallel()
	ended := make(chan up.Process, 8)
	c := cluster.Start(t, up.Config{Nodes: 2, OnExit: func(p up.Process, _ error) { ended <- p }})
	const shorter, change = "--epoch-length=1s", "--change-settings"
	refused := func(name string) {
		t.Helper()
		select {
		case p := <-ended:
			if log := string(must(os.ReadFile(p.Log))); p.Name != name || !strings.Contains(log, "settings are not the cluster's") {
				t.Fatalf("%s ended for another reason", p.Name)
			}
		case <-time.After(time.Minute):
			t.Fatalf("%s was not refused", name)
		}
	}
	c.Kill("node-2")
	for _, flags := range [][]string{{"--erase-within=2h"}, {shorter, change}} {
		must(0, c.Cluster.Restart("node-2", flags...))
		refused("node-2")
	}
	c.Pause("node-1")
	must(0, c.Cluster.Restart("node-2", shorter))
	refused("node-2")
	must(0, c.Cluster.Restart("node-2", shorter, change))
	c.AwaitReady(time.Minute, "node-2")
	c.Resume("node-1")
	refused("node-1")
}
