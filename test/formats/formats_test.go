// Package formats opens what an earlier release wrote: a cluster's directory, and a backup of it.
//
// testdata/format-3.tar.gz was written by 08d015a, format-4.tar.gz by 52f489f5, format-5.tar.gz by 143dcc3b,
// format-6.tar.gz by 4b71e2c3, and format-7.tar.gz by 57518ada. None may ever be written again.
// To add a later release's, build it and run
//
//	TEST_TURNTABLE_BINARY=/that/turntable go test ./test/formats -record testdata/format-N.tar.gz
package formats

import (
	"encoding/json"
	"flag"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/bench/producer"
	"github.com/turntable-db/turntable/internal/local/up"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/test/cluster"
)

var record = flag.String("record", "", "write a new fixture to this file, instead of opening the old ones")

func TestMain(m *testing.M) { cluster.Main(m) }

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// memory is what the earlier release's clients know.
type memory struct {
	Depot, Revoked string // tokens
	KafkaProducer  int64
	Answers        map[string]string // by path
}

// site is a fixture's folder, with its cluster in "data".
type site struct {
	*cluster.Cluster
	memory
	t   *testing.T
	dir string
	// loadFlags has --same-file from format 4 on. `load` then notes a file's path, and the fixture is unpacked elsewhere.
	loadFlags []string
}

func (s *site) start(env ...string) {
	s.Cluster = cluster.Start(s.t, up.Config{Nodes: 1, Dir: filepath.Join(s.dir, "data"), Env: env})
}

func (s *site) as(token string) *cluster.Caller {
	return cluster.NewCaller(s.Info().NodeURLs(), token, time.Minute)
}

func (s *site) admin(method, path, body string, headers ...string) string {
	s.t.Helper()
	answer := s.as(s.Info().Token).Call(method, path, body, headers...)
	if answer.Status/100 != 2 {
		s.t.Fatalf("%s %s: %v", method, path, answer)
	}
	return answer.Body
}

func (s *site) run(args ...string) {
	s.t.Helper()
	s.command(cluster.Binary(s.t), append(args, "--dir", "data")...)
}

func (s *site) command(program string, args ...string) {
	s.t.Helper()
	cmd := exec.Command(program, args...)
	cmd.Dir = s.dir
	if out, err := cmd.CombinedOutput(); err != nil {
		s.t.Fatalf("%v: %v\n%s", args, err, out)
	}
}

// write sends one write of each kind of name to a table. After the first time they are all repeats.
func (s *site) write(table string) {
	s.t.Helper()
	const row = `{"id":1,"at":"2026-03-31T08:15:00.25Z","day":"2026-03-31","cost":"4.50","weight":0.25,"note":"é","extra":{"a":[1]}}`
	rows := "/v1/tables/" + table + "/rows"
	s.as(s.Depot).Expect(s.t, http.StatusOK, "POST", rows, row+"\n"+`{"id":2}`, "Idempotency-Key", "k")
	s.as(s.Depot).Expect(s.t, http.StatusOK, "POST", rows, `{"id":3}`, "Turntable-Producer", "depot", "Turntable-Sequence", "1")
	s.admin("DELETE", rows+"?where=id.eq.2", "", "Idempotency-Key", "d")
	s.admin("POST", rows+"?bad_rows=divert", `{"id":"bad"}`, "Idempotency-Key", "r")
	s.run(append([]string{"load", "scans.csv", "--table", table}, s.loadFlags...)...)

	link, err := net.Dial("tcp", s.Part("node-1").Kafka)
	must(s.t, err)
	kafka := producer.New(link)
	defer func() { _ = kafka.Close() }()
	must(s.t, kafka.SignIn(s.Info().Token))
	if s.KafkaProducer == 0 {
		s.KafkaProducer, err = kafka.NewID()
		must(s.t, err)
	}
	batch := producer.Batch{Topic: table, ID: s.KafkaProducer, Time: time.Unix(1_790_000_000, 0), Values: [][]byte{[]byte(`{"id":4}`)}}
	if answer, err := kafka.Produce(batch.Request(20 * time.Second)); err != nil || answer.ErrorCode != 0 {
		s.t.Fatalf("a Kafka batch got %+v: %v", answer, err)
	}
}

// check expects every answer to be what the earlier release gave, also after every write has been repeated.
func (s *site) check() {
	s.t.Helper()
	for range 2 {
		for path, want := range s.Answers {
			if got := s.admin("GET", path, ""); got != want {
				s.t.Errorf("%s is now\n%s\nand was\n%s", path, got, want)
			}
		}
		s.write("archived")
		s.write("recent")
	}
	s.as(s.Revoked).Expect(s.t, http.StatusUnauthorized, "GET", "/v1/tables", "")
	s.run("verify")
}

func forFixtures(t *testing.T, test func(*site)) {
	t.Parallel()
	files, err := filepath.Glob("testdata/*.tar.gz")
	if err != nil || len(files) == 0 {
		t.Fatalf("no fixtures: %v", err)
	}
	for _, file := range files {
		t.Run(filepath.Base(file), func(t *testing.T) {
			s := &site{t: t, dir: t.TempDir()}
			if filepath.Base(file) != "format-3.tar.gz" {
				s.loadFlags = []string{"--same-file"}
			}
			path, err := filepath.Abs(file)
			must(t, err)
			s.command("tar", "-xzf", path, "--no-same-owner")
			known, err := os.ReadFile(filepath.Join(s.dir, "memory.json"))
			must(t, err)
			must(t, json.Unmarshal(known, &s.memory))
			test(s)
		})
	}
}

func TestAnEarlierReleasesClusterIsUpgradedWhole(t *testing.T) {
	if *record != "" {
		recordFixture(t)
		return
	}
	forFixtures(t, func(s *site) {
		s.start()
		s.check()
		s.run("finish-upgrade")
		s.check()
		s.Stop()
		s.start()
		s.check()
		s.admin("POST", "/v1/tables/dropped/undrop", "")
		if got := s.admin("GET", "/v1/tables/dropped/rows", ""); strings.TrimSpace(got) != `{"id":9}` {
			s.t.Errorf("the dropped table came back with %s", got)
		}
	})
}

func TestAnEarlierReleasesBackupIsRestored(t *testing.T) {
	forFixtures(t, func(s *site) {
		must(s.t, os.RemoveAll(filepath.Join(s.dir, "data", "catalog-1")))
		s.run("restore", "backup")
		s.start()
		if got := s.Metric("node-1", "turntable_cluster_format"); got < float64(table.OldestFormat) {
			s.t.Errorf("the restored cluster is at format %v", got)
		}
		s.check()
	})
}
