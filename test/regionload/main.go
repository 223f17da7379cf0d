// Command regionload runs the benchmark beside a mirror whose store is far away, and then promotes that mirror.
// It prints the mirror's lag and bill, the writers' waits with and without it, and the time to the second region's first writes.
// Its other arguments are the benchmark's. It runs on Linux.
//
//	go run ./test/regionload -- --peak-day --scale 0.33 --depot-tokens=false --probes= --followers 0 --cloud --store-profile s3 --age 35m
package main

import (
	"bufio"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/turntable-db/turntable/internal/bench"
	"github.com/turntable-db/turntable/internal/local/up"
)

var (
	binary      = flag.String("binary", "bin/turntable", "the build to measure")
	roundTrip   = flag.Duration("round-trip", 80*time.Millisecond, "between the regions")
	basePort    = flag.Int("base-port", 21000, "the first of the 1000 ports that the second region may use")
	firstCopy   = flag.Duration("first-copy", 90*time.Second, "the time for the mirror's first copy")
	steady      = flag.Duration("steady", time.Minute, "then the lag and the bill are measured for so long")
	pairs       = flag.Int("pairs", 3, "then the mirror is killed and started again so often")
	off         = flag.Duration("off", 20*time.Second, "each time it stays away for so long, and then runs for twice that")
	benchCores  = flag.String("bench-cores", "", "confine the first region to these cores, as for taskset")
	mirrorCores = flag.String("mirror-cores", "", "the same for the mirror and its store")
)

const warmup = 20 * time.Second

type run struct {
	dir     string
	cluster up.Info
	started []*exec.Cmd
}

func main() {
	flag.Parse()
	dir, err := os.MkdirTemp("", "regionload")
	if err != nil {
		log.Fatal(err)
	}
	r := &run{dir: dir}
	err = r.measure()
	for _, cmd := range r.started {
		_ = cmd.Process.Signal(syscall.SIGTERM) // It may have ended.
		_ = cmd.Wait()
	}
	if err != nil {
		log.Fatalf("%v; the logs are in %s", err, dir)
	}
	_ = os.RemoveAll(dir)
}

func address(n int) string { return fmt.Sprint("127.0.0.1:", *basePort+n) }

// The second region's parts, by their ports.
const farStorePort, storePort, metricsPort, catalogPort, farCatalogPort, nodePort = 0, 1, 2, 10, 20, 30

func (r *run) command(cores string, args ...string) *exec.Cmd {
	cmd := exec.Command(*binary, args...)
	if cores != "" {
		cmd = exec.Command("taskset", append([]string{"-c", cores, *binary}, args...)...)
	}
	cmd.Env = append(os.Environ(), "AWS_EC2_METADATA_DISABLED=true")
	if r.cluster.Secret != "" {
		cmd.Env = append(cmd.Env, "TURNTABLE_SECRET="+r.cluster.Secret)
	}
	return cmd
}

// start logs to a file of the name.
func (r *run) start(name, cores string, args ...string) (*exec.Cmd, error) {
	file, err := os.OpenFile(filepath.Join(r.dir, name+".log"), os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	cmd := r.command(cores, args...)
	cmd.Stdout, cmd.Stderr = file, file
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	r.started = append(r.started, cmd)
	return cmd, nil
}

func (r *run) measure() error {
	first, reportFile := filepath.Join(r.dir, "first"), filepath.Join(r.dir, "report.json")
	duration := *firstCopy + *steady + time.Duration(3**pairs)**off
	load := r.command(*benchCores, append([]string{"bench", "--dir", first, "--json", reportFile, "--warmup", warmup.String(), "--duration", duration.String()}, flag.Args()...)...)
	progress, err := load.StderrPipe()
	if err != nil {
		return err
	}
	if err := load.Start(); err != nil {
		return err
	}
	r.started = append(r.started, load)
	if !awaitLine(progress, " writes/s  p50 ") {
		return fmt.Errorf("the benchmark has not begun")
	}
	if r.cluster, err = up.ReadInfo(first); err != nil {
		return err
	}
	if _, err := r.start("store", *mirrorCores, "store", "--listen", address(storePort), "--dir", filepath.Join(r.dir, "second"), "--store-profile", "s3"); err != nil {
		return err
	}
	if err := delay(address(farStorePort), address(storePort), *roundTrip); err != nil {
		return err
	}
	time.Sleep(warmup - 5*time.Second) // The first line comes after five.
	watched, err := r.watchMirror(first)
	if err != nil {
		return err
	}
	failed := load.Wait()
	var report bench.Report
	if file, err := os.ReadFile(reportFile); err != nil || json.Unmarshal(file, &report) != nil {
		return fmt.Errorf("the benchmark has left no report: %w", failed)
	}
	_ = os.RemoveAll(first)
	promoted, err := r.promote(report.Shape.Tables)
	fmt.Printf("the benchmark's own check: %d violations\n", len(report.Violations))
	watched.print(&report)
	fmt.Print(promoted)
	return err
}

// awaitLine passes all lines on to our own standard error.
func awaitLine(progress io.Reader, text string) bool {
	for lines := bufio.NewScanner(progress); lines.Scan(); {
		if fmt.Fprintln(os.Stderr, lines.Text()); strings.Contains(lines.Text(), text) {
			go io.Copy(os.Stderr, progress) //nolint:errcheck // it is only for the eye
			return true
		}
	}
	return false
}
