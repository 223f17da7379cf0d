// Package cluster is the harness for tests on real processes. A package that uses it needs
//
//	func TestMain(m *testing.M) { cluster.Main(m) }
//
// When the tests run with the race detector so do the processes, and a race or a panic in
// any of their logs fails the test.
package cluster

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime/debug"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/local/up"
)

// binaryVariable names a ready-built command, which saves each package from linking its own.
const binaryVariable = "TEST_TURNTABLE_BINARY"

// RaceOptions belongs in the environment of every process that a test starts. By default the race
// detector makes a process sleep for a second as it exits. It also maps its record of each allocation over
// 64 KiB anew, and the page faults can take over a quarter of a busy node's CPU (journal/r4-35-crowded-host.md).
const RaceOptions = "GORACE=atexit_sleep_ms=0 clear_shadow_mmap_threshold=67108864"

var buildDir string

// Main runs a package's tests, and removes the command that was built for them.
func Main(m *testing.M) {
	var err error
	if buildDir, err = os.MkdirTemp("", "turntable-build-"); err != nil {
		panic(err)
	}
	defer os.RemoveAll(buildDir)
	m.Run()
}

var build = sync.OnceValues(func() (string, error) {
	if path := os.Getenv(binaryVariable); path != "" {
		return path, nil
	}
	return link("turntable")
})

// Race reports whether the tests, and so the processes that they start, have the race detector.
func Race() bool {
	info, _ := debug.ReadBuildInfo()
	return slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

func link(name string, flags ...string) (string, error) {
	if buildDir == "" {
		return "", errors.New("this package's TestMain must call cluster.Main")
	}
	path := filepath.Join(buildDir, name)
	args := append([]string{"build", fmt.Sprintf("-race=%t", Race()), "-buildvcs=false", "-o", path}, flags...)
	out, err := exec.Command("go", append(args, "github.com/turntable-db/turntable/cmd/turntable")...).CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("building turntable: %w\n%s", err, out)
	}
	return path, nil
}

// BinaryWith builds the command anew, with a build tag and one string variable set, and returns its path.
func BinaryWith(tag, variable, value string) (string, error) {
	return link("turntable-"+value, "-tags="+tag, "-ldflags=-X "+variable+"="+value)
}

// Binary returns the path of the turntable command, built from this checkout.
func Binary(t testing.TB) string {
	t.Helper()
	path, err := build()
	if err != nil {
		t.Fatal(err)
	}
	return path
}

// Cluster is a test's cluster. Its methods fail the test instead of returning errors; those
// of the embedded up.Cluster are there for other goroutines.
type Cluster struct {
	*up.Cluster
	t testing.TB
}

// Start runs a cluster until the test ends. The zero Config gives three nodes, on free
// ports, in a new directory. A part that ends without having been told to fails the test,
// unless cfg.OnExit is set.
func Start(t testing.TB, cfg up.Config) *Cluster {
	t.Helper()
	if cfg.Binary == "" {
		cfg.Binary = Binary(t)
	}
	if cfg.Dir == "" {
		cfg.Dir = t.TempDir()
	}
	if cfg.OnExit == nil {
		cfg.OnExit = func(p up.Process, err error) { t.Errorf("%s ended by itself: %v", p.Name, err) }
	}
	cfg.Env = append([]string{RaceOptions}, cfg.Env...)
	t.Cleanup(func() { CheckLogs(t, cfg.Dir) })
	c, err := up.Start(t.Context(), cfg)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Stop)
	return &Cluster{Cluster: c, t: t}
}

var crash = regexp.MustCompile(`(?m)^(WARNING: DATA RACE|panic: |fatal error: )|http: panic serving|a job panicked`)

// CheckLogs fails the test if a process of the cluster in dir raced or crashed. If the test
// has failed, it shows the end of each log.
func CheckLogs(t testing.TB, dir string) {
	t.Helper()
	const crashBytes, tailBytes = 8000, 2500
	paths, _ := filepath.Glob(filepath.Join(dir, "logs", "*.log"))
	tails := map[string]string{}
	for _, path := range paths {
		log, err := os.ReadFile(path)
		if err != nil {
			t.Error(err)
		}
		if at := crash.FindIndex(log); at != nil {
			t.Errorf("%s:\n%s", filepath.Base(path), log[at[0]:min(len(log), at[0]+crashBytes)])
		}
		tails[path] = string(log[max(0, len(log)-tailBytes):])
	}
	if t.Failed() {
		for _, path := range paths {
			t.Logf("the end of %s:\n%s", filepath.Base(path), tails[path])
		}
	}
}

func (c *Cluster) must(each func(name string) error, names []string) {
	c.t.Helper()
	for _, name := range names {
		if err := each(name); err != nil {
			c.t.Fatal(err)
		}
	}
}

// Kill ends parts with SIGKILL.
func (c *Cluster) Kill(names ...string) { c.t.Helper(); c.must(c.Cluster.Kill, names) }

// Terminate ends parts with SIGTERM, and expects a clean exit.
func (c *Cluster) Terminate(names ...string) { c.t.Helper(); c.must(c.Cluster.Terminate, names) }

// Pause freezes parts.
func (c *Cluster) Pause(names ...string) { c.t.Helper(); c.must(c.Cluster.Pause, names) }

// Resume wakes paused parts.
func (c *Cluster) Resume(names ...string) { c.t.Helper(); c.must(c.Cluster.Resume, names) }

// Restart starts parts that have ended, without waiting for them.
func (c *Cluster) Restart(names ...string) {
	c.t.Helper()
	c.must(func(name string) error { return c.Cluster.Restart(name) }, names)
}

// AwaitReady expects the parts to serve, and nodes to take writes, within the given time.
func (c *Cluster) AwaitReady(within time.Duration, names ...string) {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), within)
	defer cancel()
	if err := c.Cluster.AwaitReady(ctx, names...); err != nil {
		c.t.Fatal(err)
	}
}

// Part returns the part with the given name, such as node-1, catalog-2 or store.
func (c *Cluster) Part(name string) up.Process {
	c.t.Helper()
	parts := c.Info().Processes
	i := slices.IndexFunc(parts, func(p up.Process) bool { return p.Name == name })
	if i < 0 {
		c.t.Fatalf("the cluster has no part named %q", name)
	}
	return parts[i]
}

// Metric returns the value of one of a node's series.
func (c *Cluster) Metric(node, series string) float64 {
	c.t.Helper()
	metrics := c.Caller(node, 15*time.Second).Expect(c.t, http.StatusOK, http.MethodGet, "/metrics", "")
	_, rest, _ := strings.Cut(metrics.Body, "\n"+series+" ")
	text, _, _ := strings.Cut(rest, "\n")
	value, err := strconv.ParseFloat(text, 64)
	if err != nil {
		c.t.Fatalf("%s has no %s: %v", node, series, err)
	}
	return value
}

// PeakMiB returns the most memory that a part has had. It needs Linux.
func (c *Cluster) PeakMiB(name string) int {
	c.t.Helper()
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", c.Part(name).PID))
	match := regexp.MustCompile(`VmHWM:\s*(\d+) kB`).FindSubmatch(status)
	if match == nil {
		c.t.Fatalf("the peak memory of %s is unknown: %v", name, err)
	}
	kiB, _ := strconv.Atoi(string(match[1]))
	return kiB >> 10
}

// Eventually calls check until it returns nil, and fails the test with its last error if
// that takes longer than within.
func Eventually(t testing.TB, within time.Duration, check func() error) {
	t.Helper()
	for deadline := time.Now().Add(within); ; time.Sleep(50 * time.Millisecond) {
		err := check()
		if err == nil {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("after %v: %v", within, err)
		}
	}
}
