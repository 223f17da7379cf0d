package operating

import (
	"fmt"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/turntable-db/turntable/internal/local/up"
	"github.com/turntable-db/turntable/test/cluster"
)

// Each table's history runs through all the restores, and check demands that its tickets never decrease.
func TestTablesSurviveKillsAndRestoresToOtherNumbersOfGroups(t *testing.T) {
	t.Parallel()
	var depots []*depot
	dir, file := t.TempDir(), filepath.Join(t.TempDir(), "backup")
	for i, groups := range []string{"32", "3", "1"} {
		if i > 0 {
			succeeds(t, nil, "restore", file, "--dir", dir, "--groups", groups)
		}
		// Short turns give each group's tickets a height of their own.
		c := cluster.Start(t, up.Config{Dir: dir, NodeEnv: []string{"TURNTABLE_GROUPS=" + groups, "TURNTABLE_TURN_LENGTH=50ms"}})
		for len(depots) < 4 {
			depots = append(depots, depotOf(t, c, fmt.Sprint("scans", len(depots))))
		}
		for _, d := range depots {
			d.URLs = c.Info().NodeURLs()
			d.resumes()
		}
		busy := depots[len(depots)-1-i]
		stop := busy.keepWriting()
		for _, node := range []string{"node-1", "node-2"} {
			c.Kill(node)
			c.Restart(node)
			busy.resumes()
		}
		stop()
		for _, d := range depots {
			d.resumes()
			d.check()
		}
		succeeds(t, nil, "backup", file, "--dir", dir)
		loseCatalog(t, c)
	}
}

// A frozen node looks stopped to a restore. Were it to join again with its old number of groups,
// its swaps and its peers' would compare different heads, and overwrite each other's versions.
func TestNodesThatSleptThroughAChangeOfGroupsAreRefused(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, up.Config{})
	d, file, info := depotOf(t, c, "scans"), filepath.Join(t.TempDir(), "backup"), c.Info()
	// They are to end by themselves, so they are started by hand. Of two, one at least does not tend the store's markers.
	var sleepers []*process
	for _, name := range []string{"node-2", "node-3"} {
		node := c.Part(name)
		c.Terminate(name)
		sleepers = append(sleepers, launch(t, node.Argv, node.Env))
	}
	d.resumes()
	succeeds(t, nil, "backup", file, "--dir", c.Config().Dir)
	for _, p := range sleepers {
		must(t, p.Process.Signal(syscall.SIGSTOP))
	}
	c.Kill("node-1")
	succeeds(t, []string{"TURNTABLE_SECRET=" + info.Secret},
		"restore", file, "--catalog", info.Catalog.Endpoints[0], "--store", info.Store.Endpoint, "--overwrite", "--groups", "1")
	must(t, c.Cluster.Restart("node-1", "--groups", "1"))
	c.AwaitReady(patience, "node-1")
	issued, _ := highest(t, c)

	for _, p := range sleepers {
		must(t, p.Process.Signal(syscall.SIGCONT))
		awaitLog(t, p.log, "into 1 groups and this node into 4")
		p.awaitExit(t)
	}
	if now, _ := highest(t, c); now != issued {
		t.Error("one has joined")
	}
	d.URLs = []string{c.Part("node-1").URL}
	d.resumes()
	d.check()
}

func TestGroupsAreRaisedUnderLoadBesideAKillAPauseAndALostCatalog(t *testing.T) {
	t.Parallel()
	config := up.Config{Dir: t.TempDir(), NodeEnv: []string{"TURNTABLE_TURN_LENGTH=50ms"}}
	c, file := cluster.Start(t, config), filepath.Join(t.TempDir(), "backup")
	var depots []*depot
	var stops []func()
	for i := range 8 {
		d := depotOf(t, c, fmt.Sprint("scans", i))
		d.write(3)
		depots, stops = append(depots, d), append(stops, d.keepWriting())
	}
	allResume := func() {
		for _, d := range depots {
			d.resumes()
		}
	}
	groups := func(node string, args ...string) (out string) {
		cluster.Eventually(t, patience, func() (err error) {
			out, err = turntable(t, []string{"TURNTABLE_URL=" + c.Part(node).URL, "TURNTABLE_TOKEN=" + c.Info().Token}, append([]string{"groups"}, args...)...)
			return err
		})
		return out
	}
	succeeds(t, nil, "backup", file, "--dir", config.Dir)

	groups("node-1", "5")
	allResume()
	fails(t, "only a restore", nil, "groups", "4", "--dir", config.Dir)

	c.Kill("node-2")
	groups("node-1", "7")
	c.Restart("node-2")
	allResume()

	c.Pause("node-3")
	groups("node-1", "8")
	groups("node-2", "12")
	c.Resume("node-3")
	allResume()

	groups("node-3", "16")
	c.Kill("node-1", "node-2", "node-3")
	for _, stop := range stops {
		stop()
	}
	succeeds(t, nil, "restore", file, "--dir", loseCatalog(t, c))
	c = cluster.Start(t, config)
	if out := groups("node-1"); !strings.Contains(out, "16 groups") {
		t.Errorf("after the restore, %s", out)
	}
	for _, d := range depots {
		d.URLs = c.Info().NodeURLs()
		d.resumes()
		d.repeatUnknown()
		d.check()
	}
}
