// Package maintain_test runs maintenance on real processes, with epochs so short that a table
// goes through its whole life in seconds.
package maintain_test

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/turntable-db/turntable/client"
	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/format/archive"
	"github.com/turntable-db/turntable/internal/local/up"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/test/cluster"
)

func TestMain(m *testing.M) { cluster.Main(m) }

const (
	epochLength = 250 * time.Millisecond
	patience    = 2 * time.Minute
	scans       = "scans"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// site is a cluster with one table, and a view behind its API.
type site struct {
	*cluster.Cluster
	t       *testing.T
	dir     string
	client  *client.Client
	catalog *catalog.Client
	store   *store.S3
}

func start(t *testing.T) *site {
	t.Parallel()
	s := &site{t: t, dir: t.TempDir()}
	s.Cluster = cluster.Start(t, up.Config{Dir: s.dir, Env: []string{"TURNTABLE_EPOCH_LENGTH=" + epochLength.String()}})
	info := s.Info()
	s.client = s.through(info.NodeURLs()...)
	s.catalog = must(catalog.Open(catalog.Config{Endpoints: info.Catalog.Endpoints, TLS: s.Trust().ClientTLS()}))
	t.Cleanup(s.catalog.Close)
	s.store = must(store.Open(t.Context(), store.Config{URL: info.Store.Endpoint, AccessKey: info.Store.AccessKey, SecretKey: info.Store.SecretKey}))
	must(s.client.CreateTable(t.Context(), scans, []client.Column{{Name: "id", Type: "string"}, {Name: "note", Type: "string"}}))
	return s
}

func (s *site) through(urls ...string) *client.Client {
	return must(client.New(client.Config{URLs: urls, Token: s.Info().Token, RetryFor: patience}))
}

func (s *site) snapshot() table.Snapshot { return must(s.catalog.Read(s.t.Context(), scans, 0)) }

func (s *site) read(q client.Query) string {
	stream := must(s.client.Read(s.t.Context(), scans, q, client.NDJSON))
	defer stream.Close()
	return string(must(io.ReadAll(stream)))
}

func (s *site) history() (all []client.Version) {
	for v, err := range s.client.History(s.t.Context(), scans, 0) {
		all = append(all, must(v, err))
	}
	return all
}

func (s *site) objects(prefix string) (keys []string) {
	for o, err := range s.store.List(s.t.Context(), prefix, "") {
		keys = append(keys, must(o, err).Key)
	}
	return keys
}

func (s *site) manifest() *archive.Manifest {
	return must(archive.New(s.store).Manifest(s.t.Context(), s.snapshot().Root))
}

func (s *site) awaitArchived(version uint64) {
	cluster.Eventually(s.t, patience, func() error {
		if through := s.snapshot().Root.Through; through < version {
			return fmt.Errorf("archived through version %d of %d", through, version)
		}
		return nil
	})
}

// awaitTidy waits until the catalog has one version record, and the store only a copy of that and what the manifest lists.
func (s *site) awaitTidy() {
	etcd := must(clientv3.New(clientv3.Config{Endpoints: s.Info().Catalog.Endpoints, TLS: s.Trust().ClientTLS()}))
	defer etcd.Close()
	cluster.Eventually(s.t, patience, func() error {
		if n := must(etcd.Get(s.t.Context(), "/turntable/version/", clientv3.WithPrefix(), clientv3.WithCountOnly())).Count; n != 1 {
			return fmt.Errorf("the catalog has %d version records", n)
		}
		want := slices.AppendSeq([]string{s.snapshot().Root.Manifest}, s.manifest().Objects())
		slices.Sort(want)
		head := s.snapshot().Head.Version
		got := slices.DeleteFunc(append(s.objects(table.PackPrefix), s.objects(table.TablesPrefix)...), func(key string) bool {
			version, isTail := table.TailVersion(key)
			return isTail && version == head
		})
		if !slices.Equal(got, slices.Compact(want)) {
			return fmt.Errorf("the store has %v, and needs %v", got, want)
		}
		return nil
	})
}

func (s *site) verify() (string, error) {
	out, err := exec.CommandContext(s.t.Context(), cluster.Binary(s.t), "verify", "--dir", s.dir).CombinedOutput()
	return string(out), err
}

func body(id string, rows int, note string) []byte {
	return bytes.Repeat(fmt.Appendf(nil, "{\"id\":%q,\"note\":%q}\n", id, note), rows)
}

func TestMaintenanceChangesNoAnswer(t *testing.T) {
	s, ctx := start(t), t.Context()

	// Each round gets a checkpoint of its own, until their files have been compacted again.
	var (
		writes   []client.Write
		receipts []client.Receipt
		answers  = map[uint64]string{} // the whole table, by version, as read when that was the newest
		history  []client.Version
	)
	for round := 0; round < 3 || len(s.manifest().Files) == round; round++ {
		if round == 1 {
			must(s.client.AddColumn(ctx, scans, "weight", "double"))
		}
		for _, w := range []client.Write{{Key: fmt.Sprint("key-", round)}, {Producer: "depot", Sequence: uint64(round + 1)}} {
			w.Body = body(fmt.Sprint(len(writes)), 3, "")
			r := must(s.client.Write(ctx, scans, w))
			writes, receipts, answers[r.Version] = append(writes, w), append(receipts, r), s.read(client.Query{})
		}
		last := receipts[len(receipts)-1].Version
		history = append(history, s.history()[len(history):]...)
		s.awaitArchived(last)

		// A key is remembered for only a few seconds here, so it is repeated at once.
		s.expectRemembered(writes[len(writes)-2], receipts[len(receipts)-2])
	}
	s.awaitTidy()

	// New processes know nothing but what the archive tells them.
	s.Kill("node-1", "node-2", "node-3")
	s.Restart("node-1", "node-2", "node-3")
	s.AwaitReady(patience, "node-1", "node-2", "node-3")
	head, all := s.snapshot().Head, s.read(client.Query{})
	if got := s.history(); !reflect.DeepEqual(got[:len(history)], history) {
		t.Errorf("the history was\n%+v\nand is now\n%+v", history, got)
	}
	for i, r := range receipts {
		if got := s.read(client.Query{Version: &r.Version}); got != answers[r.Version] || strings.Count(got, "\n") != 3*(i+1) {
			t.Errorf("version=%d gave\n%s\nand now gives\n%s", r.Version, answers[r.Version], got)
		}
		if got, want := s.read(client.Query{After: r.Version}), strings.SplitAfterN(all, "\n", 3*(i+1)+1)[3*(i+1)]; got != want {
			t.Errorf("after=%d gives\n%s\nwant\n%s", r.Version, got, want)
		}
		if writes[i].Producer != "" {
			s.expectRemembered(writes[i], r)
		}
	}
	time.Sleep(6 * epochLength)
	if now := s.snapshot().Head; now != head {
		t.Errorf("with no new write, the head went from %+v to %+v", head, now)
	}

	if out, err := s.verify(); err != nil || !strings.Contains(out, "scans: ok") {
		t.Errorf("verify: %v\n%s", err, out)
	}
	victim := s.manifest().Files[0].Object
	must(0, s.store.Delete(ctx, []string{victim}))
	if out, err := s.verify(); err == nil || !strings.Contains(out, victim) {
		t.Errorf("verify without %s: %v\n%s", victim, err, out)
	}
}

func (s *site) expectRemembered(w client.Write, first client.Receipt) {
	s.t.Helper()
	if r, err := s.client.Write(s.t.Context(), scans, w); err != nil || !r.Duplicate || r.Version != first.Version {
		s.t.Errorf("a repeat of version %d got %+v, %v", first.Version, r, err)
	}
	w.Body = body("other", 1, "")
	if r, err := s.client.Write(s.t.Context(), scans, w); client.Code(err) != "key_reused" {
		s.t.Errorf("another body under the name of version %d got %+v, %v", first.Version, r, err)
	}
}

// Fault group 14. Each node in turn is frozen in the middle of uploads, forwards and its
// own maintenance, until their epochs have closed and their garbage has been collected; then one is killed.
func TestMaintenanceRacesPausedAndKilledNodes(t *testing.T) {
	s := start(t)
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	var (
		writers sync.WaitGroup
		acked   sync.Map // id → version
	)
	for i, url := range slices.Repeat(s.Info().NodeURLs(), 2) {
		c, producer := s.through(url), fmt.Sprint("depot-", i)
		writers.Go(func() {
			for sequence := uint64(1); ctx.Err() == nil; sequence++ {
				id := fmt.Sprint(producer, "/", sequence)
				r, err := c.Write(t.Context(), scans, client.Write{Body: body(id, 2, ""), Producer: producer, Sequence: sequence})
				if err != nil {
					t.Errorf("%s: %v", id, err)
					return
				}
				acked.Store(id, r.Version)
				time.Sleep(5 * time.Millisecond)
			}
		})
	}
	progress := func() {
		// The packs of this moment have been archived, closed and deleted.
		now := s.snapshot().Epoch
		cluster.Eventually(t, patience, func() error {
			if packs := s.objects(table.PackPrefix); len(packs) == 0 || packs[0] < table.PackPrefixOf(now+1) {
				return fmt.Errorf("epoch %d still has garbage, or nothing is written", now)
			}
			return nil
		})
	}
	for _, name := range []string{"node-1", "node-2", "node-3"} {
		s.Pause(name)
		progress()
		s.Resume(name)
		progress()
		s.AwaitReady(patience, name)
	}
	s.Kill("node-1")
	progress()
	s.Restart("node-1")
	stop()
	writers.Wait()
	s.awaitTidy()

	rows := map[string]int{}
	for line := range strings.Lines(s.read(client.Query{})) {
		var row struct{ ID string }
		must(0, json.Unmarshal([]byte(line), &row))
		rows[row.ID]++
	}
	for _, v := range s.history() {
		for _, w := range v.Writes {
			if version, _ := acked.LoadAndDelete(w.Key); v.Kind == "append" && (version != v.Version || rows[w.Key] != 2) {
				t.Errorf("%s is in version %d with %d rows, and was acknowledged in version %v", w.Key, v.Version, rows[w.Key], version)
			}
		}
	}
	for id := range acked.Range {
		t.Errorf("%s was acknowledged, and is lost", id)
	}
	if out, err := s.verify(); err != nil || len(rows) < 50 {
		t.Errorf("%d writes; verify: %v\n%s", len(rows), err, out)
	}
}

// Fault group 14. A read that stalls in the tail until its packs are gone goes on from the data files.
func TestALongReadOutlivesItsPacks(t *testing.T) {
	s, ctx := start(t), t.Context()
	// Even compressed, the rows must be more than a read fetches ahead and the sockets hold.
	const writes = 48
	noise := make([]byte, 768<<10)
	rand.Read(noise)
	note := base64.StdEncoding.EncodeToString(noise)
	for {
		before := s.snapshot().Head.Version
		var group sync.WaitGroup
		for i := range writes {
			group.Go(func() { must(s.client.Write(ctx, scans, client.Write{Body: body(fmt.Sprint(i), 1, note)})) })
		}
		group.Wait()
		stream := must(s.client.Read(ctx, scans, client.Query{After: before}, client.NDJSON))
		defer stream.Close()
		if !slices.ContainsFunc(s.snapshot().Tail, func(r table.Record) bool { return r.Kind == table.Append }) {
			continue // A checkpoint came first, so this read may not have begun in the tail.
		}
		cluster.Eventually(t, patience, func() error {
			if len(s.objects(table.PackPrefix)) > 0 {
				return errors.New("there are still packs")
			}
			return nil
		})
		got, err := io.ReadAll(stream)
		if want := s.read(client.Query{After: before}); err != nil || string(got) != want || strings.Count(want, "\n") != writes {
			t.Errorf("the slow read got %d bytes and %v; a fresh one gets %d", len(got), err, len(want))
		}
		return
	}
}
