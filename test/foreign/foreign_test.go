//go:build foreign

// Package foreign runs nodes, as an operator would, on a store and a catalog that we didn't
// write: SeaweedFS and etcd's own server with its default settings. See mk/foreign.mk.
package foreign

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/bench"
	"github.com/turntable-db/turntable/internal/bench/history"
	"github.com/turntable-db/turntable/internal/bench/load"
	"github.com/turntable-db/turntable/internal/cluster/trust"
	"github.com/turntable-db/turntable/internal/local/ports"
	"github.com/turntable-db/turntable/internal/recovery/verify"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/test/cluster"
)

func TestMain(m *testing.M) { cluster.Main(m) }

const (
	token    = "foreign-test-admin-token"
	maxPorts = 20
)

// site is a set of processes, which end with the test.
type site struct {
	t        *testing.T
	dir      string
	nextPort int
}

func newSite(t *testing.T) *site {
	offsets := make([]int, maxPorts)
	for i := range offsets {
		offsets[i] = i
	}
	base, release, err := ports.Reserve(offsets)
	s := &site{t: t, dir: t.TempDir(), nextPort: base}
	if err := errors.Join(err, os.Mkdir(filepath.Join(s.dir, "logs"), 0o700)); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(release)
	t.Cleanup(func() { cluster.CheckLogs(t, s.dir) })
	return s
}

func (s *site) port() string {
	s.nextPort++
	return strconv.Itoa(s.nextPort - 1)
}

func (s *site) address() string { return "127.0.0.1:" + s.port() }

func (s *site) start(name string, argv ...string) (kill func()) {
	log, err := os.OpenFile(filepath.Join(s.dir, "logs", name+".log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		s.t.Fatal(err)
	}
	defer log.Close()
	cmd := exec.Command(argv[0], argv[1:]...)
	cmd.Dir, cmd.Stdout, cmd.Stderr = s.dir, log, log
	if err := cmd.Start(); err != nil {
		s.t.Fatal(err)
	}
	kill = func() { cmd.Process.Kill(); cmd.Wait() }
	s.t.Cleanup(kill)
	return kill
}

// startSeaweed returns the URL of a bucket.
func (s *site) startSeaweed() string {
	s3 := s.port()
	argv := []string{
		os.Getenv("TEST_WEED"), "server", "-dir=.", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false",
		"-master.volumeSizeLimitMB=256", "-volume.max=32", "-volume.minFreeSpace=100MiB", "-filer.localSocket=filer.sock",
		"-s3", "-s3.port=" + s3, "-s3.localSocket=s3.sock", "-s3.port.iceberg=0", "-s3.port.lance=0", "-s3.port.grpc=" + s.port(),
	}
	for _, part := range []string{"master", "volume", "filer"} {
		argv = append(argv, "-"+part+".port="+s.port(), "-"+part+".port.grpc="+s.port())
	}
	s.start("seaweed", argv...)
	url := "http://127.0.0.1:" + s3 + "/freight"
	good, err := store.Open(s.t.Context(), store.Config{URL: url})
	bad, err2 := store.Open(s.t.Context(), store.Config{URL: url, AccessKey: os.Getenv("AWS_ACCESS_KEY_ID"), SecretKey: "wrong"})
	if err := errors.Join(err, err2); err != nil {
		s.t.Fatal(err)
	}
	// SeaweedFS makes a bucket on the first write to it.
	cluster.Eventually(s.t, 2*time.Minute, func() error { return good.Put(s.t.Context(), "first", []byte("x")) })
	if bad.Put(s.t.Context(), "second", nil) == nil {
		s.t.Fatal("SeaweedFS checks no signatures, so it would not show that ours are right")
	}
	return url
}

func (s *site) startEtcd() string {
	clients, peers := "http://"+s.address(), "http://"+s.address()
	s.start("etcd", os.Getenv("TEST_ETCD"), "--listen-client-urls", clients, "--advertise-client-urls", clients,
		"--listen-peer-urls", peers, "--initial-advertise-peer-urls", peers, "--initial-cluster", "default="+peers)
	return clients
}

func (s *site) awaitReady(n bench.Node) {
	cluster.Eventually(s.t, 30*time.Second, func() error {
		resp, err := http.Get(n.URL + "/readyz")
		if err != nil {
			return err
		}
		defer resp.Body.Close()
		if resp.StatusCode != http.StatusOK {
			return fmt.Errorf("%s is not ready", n.Name)
		}
		return nil
	})
}

// killHolder is a benchmark run's Faults.
type killHolder struct {
	kill, restart map[string]func()
	fault         history.Fault
}

func (*killHolder) Longest() time.Duration { return time.Minute }

func (k *killHolder) Log() ([]history.Fault, error) { return []history.Fault{k.fault}, nil }

func (k *killHolder) Inject(ctx context.Context, target bench.Target) error {
	holder, err := target.Holder(ctx, nil)
	if err != nil {
		return err
	}
	k.fault = history.Fault{Name: "kill", Start: time.Now(), Victims: []string{holder}}
	k.kill[holder]()
	time.Sleep(2 * time.Second)
	k.restart[holder]()
	k.fault.End = time.Now()
	return nil
}

func TestOnSeaweedFSAndStockEtcd(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "foreign")
	t.Setenv("AWS_SECRET_ACCESS_KEY", trust.NewSecret())
	t.Setenv("TURNTABLE_SECRET", trust.NewSecret())
	t.Setenv("TURNTABLE_TOKEN", token)
	s := newSite(t)
	catalog, bucket := s.startEtcd(), s.startSeaweed()
	t.Setenv("TURNTABLE_CATALOG", catalog)
	t.Setenv("TURNTABLE_STORE", bucket+"/some/prefix")

	suite := exec.Command("go", "test", "-count=1", "-v", "-run", "TestEveryStore/foreign", "../../internal/store")
	suite.Env = append(os.Environ(), "TEST_STORE_URL="+bucket)
	if out, err := suite.CombinedOutput(); err != nil || !strings.Contains(string(out), "PASS: TestEveryStore/foreign") {
		t.Fatalf("the store's suite: %v\n%s", err, out)
	}

	faults := &killHolder{kill: map[string]func(){}, restart: map[string]func(){}}
	c := bench.Config{
		Shape: load.Shape{Rate: 60, Tables: 4, Names: load.Mixed, Traffic: []load.Traffic{load.Repeats}, Seed: 4, Shard: 1, Shards: 1},
		Token: token, TablePrefix: "load", Warmup: 3 * time.Second, Duration: 20 * time.Second, GiveUp: time.Minute,
		Probes: []string{bench.ReadBack, bench.Parcel, bench.Iceberg}, ProbeRate: 2, Faults: faults, Progress: t.Output(),
	}
	for _, name := range []string{"node-1", "node-2", "node-3"} {
		listen, peers := s.address(), s.address()
		n := bench.Node{Name: name, URL: "http://" + listen}
		faults.restart[name] = func() {
			// Short epochs bring compaction and garbage collection within the run.
			faults.kill[name] = s.start(name, cluster.Binary(t), "node", "--name", name, "--listen", listen, "--peer-listen", peers, "--epoch-length", "1s")
			s.awaitReady(n)
		}
		faults.restart[name]()
		c.Nodes = append(c.Nodes, n)
	}
	report, _, err := bench.Run(t.Context(), c)
	if err != nil {
		t.Fatal(err)
	}
	for _, v := range report.Violations {
		t.Error(v)
	}
	if report.Counts.Failed > 0 {
		t.Errorf("%d writes never landed", report.Counts.Failed)
	}
	for _, probe := range c.Probes {
		if report.Waits[probe].Count() == 0 {
			t.Errorf("no %s read was answered", probe)
		}
	}

	var verified verify.Report
	out, err := exec.Command(cluster.Binary(t), "verify", "--json", "load_000").Output()
	if err := errors.Join(err, json.Unmarshal(out, &verified)); err != nil || verified.DataFiles == 0 {
		t.Errorf("want a sound table with data files, got %s (%v)", out, err)
	}
	objects, err := store.Open(t.Context(), store.Config{URL: os.Getenv("TURNTABLE_STORE")})
	if err != nil {
		t.Fatal(err)
	}
	cluster.Eventually(t, time.Minute, func() error {
		for o, err := range objects.List(t.Context(), "packs/", "") {
			return errors.Join(err, fmt.Errorf("garbage collection has left %s", o.Key))
		}
		return nil
	})
}

func TestSeaweedFSVendsNoKeysAndTellsTheAgeOfStagedFiles(t *testing.T) {
	t.Setenv("AWS_ACCESS_KEY_ID", "foreign")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "foreign-secret")
	bucket, err := store.Open(t.Context(), store.Config{URL: newSite(t).startSeaweed()})
	const key = "staging/a b+%41"
	if err != nil || bucket.Put(t.Context(), key, []byte("x")) != nil {
		t.Fatal("nothing was staged: ", err)
	}
	if _, err := bucket.Vendor("").Keys(t.Context(), store.Access{Read: []string{"tables/"}}); !errors.Is(err, store.ErrNoKeys) {
		t.Errorf("asking for keys gives %v", err)
	}
	cluster.Eventually(t, time.Minute, func() error {
		for o, err := range bucket.List(t.Context(), "staging/", "") {
			if err != nil || o.Key != key || o.Age <= 0 || o.Age > 5*time.Minute {
				return errors.Join(err, fmt.Errorf("it is listed as %+v", o))
			}
			return nil
		}
		return errors.New("it is not listed")
	})
}
