package upgrade

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	etcd "go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/protobuf/proto"

	"github.com/turntable-db/turntable/internal/bench/history"
	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/catalog/tail"
	"github.com/turntable-db/turntable/internal/format/pb"
	"github.com/turntable-db/turntable/internal/local/up"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/test/cluster"
)

var nodes = []string{"node-1", "node-2", "node-3", "node-4"}

// nextFormat is the rehearsal's, so an upgrade to it passes every format of this checkout.
var nextFormat = table.NewestFormat() + 1

// site is a cluster that starts on an old release. Its methods return errors, because the
// benchmark calls them from a goroutine of its own.
type site struct {
	*cluster.Cluster
	t         *testing.T
	old, next string // the two releases' commands
	oldFormat table.Format
	kv        etcd.KVClient
	exits     chan error // of node-4
	refusals  atomic.Int32

	steps  func() error
	faults []history.Fault
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// rehearsals build each kind of next release once, for all the tests.
var rehearsals = map[string]func() (string, error){"next": rehearse("next"), "hasty": rehearse("hasty")}

func rehearse(kind string) func() (string, error) {
	return sync.OnceValues(func() (string, error) {
		return cluster.BinaryWith("rehearsal", "github.com/turntable-db/turntable/internal/table.rehearsal", kind)
	})
}

// release returns the command of an earlier release.
func release(t *testing.T, commit string) string {
	build := exec.Command("./build-release", commit)
	build.Stderr = os.Stderr
	path, err := build.Output()
	must(t, err)
	return strings.TrimSpace(string(path))
}

func start(t *testing.T, old string, oldFormat table.Format, rehearsal string) *site {
	next, err := rehearsals[rehearsal]()
	must(t, err)
	s := &site{t: t, old: old, oldFormat: oldFormat, next: next, exits: make(chan error, 2)}
	s.Cluster = cluster.Start(t, up.Config{
		Binary: old, Nodes: len(nodes), StoreLatency: 5 * time.Millisecond, CatalogLatency: 5 * time.Millisecond,
		Env: []string{"TURNTABLE_EPOCH_LENGTH=1s"}, // so that both releases make checkpoints of each other's records
		OnExit: func(p up.Process, err error) {
			if p.Name != "node-4" {
				t.Errorf("%s ended by itself: %v", p.Name, err)
				return
			}
			s.exits <- err
		},
	})
	conn, err := grpc.NewClient("passthrough:///"+strings.TrimPrefix(s.Info().Catalog.Endpoints[0], "https://"),
		grpc.WithTransportCredentials(credentials.NewTLS(s.Trust().ClientTLS())))
	must(t, err)
	t.Cleanup(func() { _ = conn.Close() })
	s.kv = etcd.NewKVClient(conn)
	return s
}

func eventually(check func() error) error {
	for deadline := time.Now().Add(history.StallLimit); ; time.Sleep(100 * time.Millisecond) {
		if err := check(); err == nil || time.Now().After(deadline) {
			return err
		}
	}
}

func (s *site) startAs(node, binary string) error {
	s.SetBinary(node, binary)
	if err := s.Cluster.Cluster.Restart(node); err != nil {
		return err
	}
	return s.awaitReady(node)
}

func (s *site) awaitReady(names ...string) error {
	ctx, cancel := context.WithTimeout(s.t.Context(), history.StallLimit)
	defer cancel()
	return s.Cluster.Cluster.AwaitReady(ctx, names...)
}

func (s *site) allReady() error { return s.awaitReady(nodes...) }

func (s *site) tooOld() string {
	return fmt.Sprintf("has been upgraded beyond format %d, so this release of Turntable can't use it", s.oldFormat)
}

// awaitRefusal expects a node to stop by itself, and to say once more that it is too old.
func (s *site) awaitRefusal(node string) error {
	select {
	case exit := <-s.exits:
		log, err := os.ReadFile(filepath.Join(s.Config().Dir, "logs", node+".log"))
		if err != nil || exit == nil || strings.Count(string(log), "turntable: the cluster "+s.tooOld()) != int(s.refusals.Add(1)) {
			return fmt.Errorf("%s ended with %v, and its log (%v) does not say why", node, exit, err) //nolint:errorlint // either may be nil
		}
		return nil
	case <-time.After(history.StallLimit):
		return fmt.Errorf("%s keeps running", node)
	}
}

func (s *site) run(binary string, wantFailure bool, words string, args []string) error {
	ctx, cancel := context.WithTimeout(s.t.Context(), 90*time.Second)
	defer cancel()
	cmd := exec.CommandContext(ctx, binary, args...)
	cmd.Env = []string{cluster.RaceOptions, "TURNTABLE_SECRET=" + s.Info().Secret}
	if out, err := cmd.CombinedOutput(); (err != nil) != wantFailure || !strings.Contains(string(out), words) {
		return fmt.Errorf("%s %v: got %v and %q, want %q", filepath.Base(binary), args, cmd.ProcessState, out, words)
	}
	return nil
}

func (s *site) prints(binary, words string, args ...string) error {
	return s.run(binary, false, words, args)
}

func (s *site) refuses(binary, words string, args ...string) error {
	return s.run(binary, true, words, args)
}

// newFormatWriters names the nodes that made the catalog's records with a field from the future.
func (s *site) newFormatWriters() map[string]bool {
	resp, err := s.kv.Range(s.t.Context(), &etcd.RangeRequest{Key: []byte(catalog.Prefix + "version/"), RangeEnd: []byte(catalog.Prefix + "versions0")})
	if err != nil || len(resp.Kvs) == 0 {
		s.t.Errorf("found no records: %v", err)
	}
	writers := map[string]bool{}
	for _, kv := range resp.GetKvs() {
		for _, l := range recordsUnder(kv.Key, kv.Value) {
			var r pb.Record
			if err := proto.Unmarshal(l.Record, &r); err != nil {
				s.t.Error(err)
			}
			if len(r.ProtoReflect().GetUnknown()) > 0 {
				writers[r.Node] = true
			}
		}
	}
	return writers
}

// recordsUnder takes a swap's key, or one of a table's own.
func recordsUnder(key, value []byte) []tail.Landing {
	if name, isSwap := bytes.CutPrefix(key, []byte(catalog.Prefix+"versions/")); isSwap {
		return tail.DecodeSwap(table.Group(binary.BigEndian.Uint64(name)), binary.BigEndian.Uint64(name[8:]), 0, value, nil).Landings
	}
	if list, ok := tail.Decode(value); ok {
		return list
	}
	value, _, _ = table.Unseal(key, value)
	return []tail.Landing{{Record: value}}
}

func (s *site) loseCatalog() {
	_, err := s.kv.DeleteRange(s.t.Context(), &etcd.DeleteRangeRequest{Key: []byte("/"), RangeEnd: []byte("0")})
	must(s.t, err)
}

// contents changes with any write to the catalog, and any object that comes or goes.
func (s *site) contents() string {
	ctx, at := s.t.Context(), s.Info().Store
	resp, err := s.kv.Range(ctx, &etcd.RangeRequest{Key: []byte("any")})
	must(s.t, err)
	bucket, err := store.Open(ctx, store.Config{URL: at.Endpoint, AccessKey: at.AccessKey, SecretKey: at.SecretKey})
	must(s.t, err)
	defer bucket.Close()
	var keys []string
	for o, err := range bucket.List(ctx, "", "") {
		must(s.t, err)
		keys = append(keys, o.Key)
	}
	return fmt.Sprint("revision ", resp.Header.Revision, keys)
}
