package operating

import (
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/turntable-db/turntable/internal/local/ports"
	"github.com/turntable-db/turntable/internal/local/up"
	"github.com/turntable-db/turntable/test/cluster"
)

// runUp runs the command itself, and returns once cluster.json is there.
func runUp(t *testing.T, dir string, args ...string) (*process, up.Info) {
	t.Helper()
	t.Cleanup(func() { cluster.CheckLogs(t, dir) })
	p := launch(t, append([]string{cluster.Binary(t), "up", "--dir", dir, "--base-port", "0"}, args...),
		[]string{cluster.RaceOptions, "TMPDIR=" + os.TempDir()})
	awaitLog(t, p.log, "Turntable is up")
	info, err := up.ReadInfo(dir)
	must(t, err)
	return p, info
}

// listening returns an error if any part's port is still open.
func listening(info up.Info) error {
	for _, p := range info.Processes {
		_, address, _ := strings.Cut(p.URL, "://")
		if c, err := net.Dial("tcp", address); err == nil {
			c.Close()
			return fmt.Errorf("%s still listens", p.Name)
		}
	}
	return nil
}

// restartByHand kills a part, and runs its command as cluster.json gives it.
func restartByHand(t *testing.T, runner *process, part up.Process) *process {
	t.Helper()
	must(t, syscall.Kill(part.PID, syscall.SIGKILL))
	awaitLog(t, runner.log, part.Name+" (pid "+strconv.Itoa(part.PID)+") died")
	return launch(t, part.Argv, part.Env)
}

func TestUpKeepsItsDataAndItsSecrets(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	runner, info := runUp(t, dir, "--nodes", "2")
	d := newDepot(t, newCaller(info.NodeURLs(), info.Token), "scans")
	d.write(4)

	file, err := os.Stat(filepath.Join(dir, "cluster.json"))
	if err != nil || file.Mode().Perm() != 0o600 {
		t.Errorf("cluster.json: %v, %v", file, err)
	}
	fails(t, "is in use", nil, "up", "--dir", dir, "--base-port", "0")
	port := info.NodeURLs()[0][strings.LastIndexByte(info.NodeURLs()[0], ':')+1:]
	fails(t, port+" is already in use", nil, "up", "--dir", t.TempDir(), "--base-port", port)
	if _, err := up.ReadInfo(dir); err != nil {
		t.Errorf("a refused run disturbed the first: %v", err)
	}

	var byHand []*process
	for _, part := range info.Processes[1:] {
		byHand = append(byHand, restartByHand(t, runner, part))
	}
	d.resumes()

	must(t, runner.Process.Signal(syscall.SIGTERM))
	runner.awaitExit(t)
	if runtime.GOOS == "linux" {
		must(t, listening(info))
	}
	for _, p := range byHand {
		p.awaitExit(t)
	}
	if _, err := up.ReadInfo(dir); !errors.Is(err, os.ErrNotExist) || !runner.ProcessState.Success() {
		t.Errorf("after SIGTERM: %v, and cluster.json gives %v", runner.ProcessState, err)
	}
	for _, p := range append(info.Processes, up.Process{Name: "up", Log: runner.log}) {
		log, err := os.ReadFile(p.Log)
		must(t, err)
		for _, secret := range []string{info.Secret, info.Token, info.Store.SecretKey} {
			if strings.Contains(string(log)+strings.Join(p.Argv, " "), secret) {
				t.Errorf("the log or the arguments of %s hold a secret", p.Name)
			}
		}
	}

	fails(t, "cannot be changed", nil, "up", "--dir", dir, "--base-port", "0", "--catalog-members", "3")
	_, again := runUp(t, dir, "--nodes", "1")
	d.URLs = again.NodeURLs() // the token is the same
	d.write(1)
	d.check()
}

func TestUpLeavesNothingBehindWhenKilled(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	runner, info := runUp(t, dir, "--nodes", "2")
	byHand := restartByHand(t, runner, info.Processes[0])
	awaitLog(t, byHand.log, "joined")
	must(t, syscall.Kill(info.Processes[1].PID, syscall.SIGSTOP))

	must(t, runner.Process.Kill())
	byHand.awaitExit(t)
	cluster.Eventually(t, patience, func() error { return listening(info) })
	runUp(t, dir, "--nodes", "1")
}

func TestOwnAddressesAreAllDifferent(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux answers on all of 127/8")
	}
	t.Parallel()
	c := cluster.Start(t, up.Config{CatalogMembers: 3, OwnAddresses: true})
	seen := map[string]bool{"127.0.0.1": true}
	for _, p := range c.Info().Processes {
		port, _ := strconv.Atoi(p.URL[strings.LastIndexByte(p.URL, ':')+1:])
		if offset := port - c.Config().BasePort; seen[p.Host] || offset < 0 || offset > 999 || ports.Check(ports.Loopback(port)) != nil {
			t.Errorf("%s is at %s", p.Name, p.URL)
		}
		seen[p.Host] = true
	}
	d := depotOf(t, c, "scans")
	d.write(3)
	for _, url := range d.URLs {
		if !strings.Contains(d.expect(t, http.StatusOK, http.MethodGet, "/v1/cluster", ""), url) {
			t.Errorf("the cluster does not list %s", url)
		}
	}
}

func TestANodeWithDefaultPortsJoinsUp(t *testing.T) {
	t.Parallel()
	c := cluster.Start(t, up.Config{Nodes: 2})
	first, err := url.Parse(c.Part("node-1").URL)
	must(t, err)
	base, _ := strconv.Atoi(first.Port())
	// The default base port is the machine's, so this takes the step from it by itself.
	listen, peers, err := up.NodeAddresses(base, "", "")
	must(t, err)
	if at, _ := net.ResolveTCPAddr("tcp", listen); at.Port < base+2 || peers != ports.Loopback(at.Port+600) {
		t.Fatalf("beside a cluster on %d, a node takes %s and %s", base, listen, peers)
	}
	free, release, err := ports.Reserve([]int{0, 600})
	must(t, err)
	defer release()
	node := launch(t, []string{
		cluster.Binary(t), "node", "--catalog", c.Info().Catalog.Endpoints[0], "--store", c.Info().Store.Endpoint,
		"--secret-file", filepath.Join(c.Config().Dir, "secret"), "--listen", ports.Loopback(free),
	}, nil)
	awaitLog(t, node.log, ports.Loopback(free+600))
	d := depotOf(t, c, "scans")
	d.caller = d.at("http://" + ports.Loopback(free))
	cluster.Eventually(t, patience, d.attempt)
}
