// Package keyed tests keyed tables on real processes. test/model draws them too.
package keyed

import (
	"bytes"
	"cmp"
	"fmt"
	"net"
	"net/http"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/turntable-db/turntable/internal/bench/producer"
	"github.com/turntable-db/turntable/internal/local/up"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/test/cluster"
)

func TestMain(m *testing.M) { cluster.Main(m) }

const (
	patience    = 3 * time.Minute
	shortEpochs = "TURNTABLE_EPOCH_LENGTH=300ms"
	parcels     = `{"key": ["id"], "newest_by": "at", "columns": [{"name": "id", "type": "string", "required": true},
		{"name": "at", "type": "long", "required": true}, {"name": "status", "type": "string", "required": true}]}`
)

// site is a cluster with one table, t.
type site struct {
	*cluster.Cluster
	t      *testing.T
	caller *cluster.Caller
	writes int
	topic  string // Debezium's, if it has changed
}

func start(t *testing.T, config up.Config, definition string) *site {
	c := cluster.Start(t, config)
	s := &site{Cluster: c, t: t, caller: cluster.NewCaller(c.Info().NodeURLs(), c.Info().Token, patience)}
	s.call(http.MethodPut, "", definition)
	return s
}

func (s *site) must(err error) {
	if s.t.Helper(); err != nil {
		s.t.Fatal(err)
	}
}

// try repeats a request about t for as long as the API says to.
func (s *site) try(method, path, body string) cluster.Answer {
	s.writes++
	for deadline := time.Now().Add(patience); ; time.Sleep(100 * time.Millisecond) {
		a := s.caller.Call(method, "/v1/tables/t"+path, body, "Idempotency-Key", fmt.Sprint("w", s.writes))
		if !slices.Contains([]int{0, 429, 503, 504}, a.Status) || time.Now().After(deadline) {
			return a
		}
	}
}

func (s *site) call(method, path, body string) string {
	s.t.Helper()
	a := s.try(method, path, body)
	if a.Status/100 != 2 {
		s.t.Fatalf("%s %s: %v", method, path, a)
	}
	return a.Body
}

func (s *site) write(lines ...string) {
	s.t.Helper()
	s.call(http.MethodPost, "/rows", strings.Join(lines, "\n"))
}

func (s *site) expect(query string, lines ...string) {
	s.t.Helper()
	if got, want := strings.TrimSpace(s.call(http.MethodGet, "/rows"+query, "")), strings.Join(lines, "\n"); got != want {
		s.t.Fatalf("rows%s are\n%.3000s\nwant\n%.3000s", query, got, want)
	}
}

// awaitSettled waits until the history has a settlement after its last append, and then perhaps a checkpoint.
func (s *site) awaitSettled(then ...string) {
	s.t.Helper()
	cluster.Eventually(s.t, patience, func() error {
		history := s.call(http.MethodGet, "/versions", "")
		rest := history[strings.LastIndex(history, `"append"`):]
		for _, kind := range append([]string{"settle"}, then...) {
			var found bool
			if _, rest, found = strings.Cut(rest, `"`+kind+`"`); !found {
				return fmt.Errorf("no %s yet", kind)
			}
		}
		return nil
	})
}

func parcel(id string, at int, status string) string {
	return fmt.Sprintf(`{"id":%q,"at":%d,"status":%q}`, id, at, status)
}

func removal(id string, at int) string {
	return fmt.Sprintf(`{"id":%q,"at":%d,"_turntable_deleted":true}`, id, at)
}

// produce sends one batch, of keys and values in turn. An empty one is a null.
func (s *site) produce(topic string, partition int32, records ...string) error {
	return s.produceIn(&producer.Batch{Topic: topic, Partition: partition, ID: -1}, records...)
}

// produceIn sends them in a batch, on a new connection. It gives the batch a new producer's id if it has none.
func (s *site) produceIn(b *producer.Batch, records ...string) error {
	raw, err := net.Dial("tcp", s.Part("node-1").Kafka)
	s.must(err)
	defer raw.Close()
	conn := producer.New(raw)
	s.must(conn.SignIn(s.Info().Token))
	text := func(i int) []byte { return append([]byte(nil), records[i]...) }
	b.Time, b.Values, b.Rest = time.Now(), nil, func(i int, r *kmsg.Record) { r.Key = text(2 * i) }
	for i := 1; i < len(records); i += 2 {
		b.Values = append(b.Values, text(i))
	}
	if b.ID < 0 {
		b.ID, err = conn.NewID()
		s.must(err)
	}
	for {
		answer, err := conn.Produce(b.Request(patience))
		if s.must(err); answer.ErrorCode == 0 {
			return nil
		} else if err := kerr.ErrorForCode(answer.ErrorCode); !slices.Contains([]error{kerr.NotLeaderForPartition, kerr.RequestTimedOut, kerr.KafkaStorageError}, err) {
			return fmt.Errorf("%w: %s", err, *answer.ErrorMessage)
		}
	}
}

func (s *site) bucket() *store.S3 {
	bucket, err := store.Open(s.t.Context(), store.Config{URL: s.Info().Store.Endpoint, AccessKey: s.Info().Store.AccessKey, SecretKey: s.Info().Store.SecretKey})
	s.must(err)
	return bucket
}

// restore loses the only node and the catalog, and does some more damage first.
func (s *site) restore(damage func(), flags ...string) {
	s.Kill("node-1")
	s.EmptyCatalog()
	damage()
	info := s.Info()
	restore := exec.CommandContext(s.t.Context(), cluster.Binary(s.t), "restore", "--failed-at", "1h", "--catalog", info.Catalog.Endpoints[0], "--store", info.Store.Endpoint,
		"--secret-file", filepath.Join(s.Config().Dir, "secret"))
	restore.Args = append(restore.Args, flags...)
	restore.Env = []string{"AWS_ACCESS_KEY_ID=" + info.Store.AccessKey, "AWS_SECRET_ACCESS_KEY=" + info.Store.SecretKey, "AWS_EC2_METADATA_DISABLED=true"}
	if out, err := restore.CombinedOutput(); err != nil {
		s.t.Fatalf("%v: %s", err, out)
	}
	s.Restart("node-1")
}

// restoreWithoutRemovals loses the lists of removed rows and the graves, and returns how many objects those were.
func (s *site) restoreWithoutRemovals() (lost int) {
	bucket := s.bucket()
	s.restore(func() {
		for o, err := range bucket.List(s.t.Context(), "tables/1/removed/", "") {
			s.must(cmp.Or(err, bucket.Delete(s.t.Context(), []string{o.Key})))
			lost++
		}
	}, "--accept-loss")
	return lost
}

func TestWrongKeysAreRefused(t *testing.T) {
	t.Parallel()
	s := start(t, up.Config{Nodes: 1}, parcels)
	const columns = `{"columns": [{"name": "a", "type": "long", "required": true}, {"name": "b", "type": "long"}, {"name": "c", "type": "json", "required": true}], `
	for _, key := range []string{`"key": ["b"]`, `"key": ["c"]`, `"key": ["d"]`, `"key": ["a", "a"]`, `"newest_by": "a"`, `"key": ["a"], "newest_by": "a"`, `"key": ["a"], "newest_by": "b"`} {
		s.caller.Expect(t, http.StatusBadRequest, http.MethodPut, "/v1/tables/other", columns+key+"}")
	}
	s.caller.Expect(t, http.StatusOK, http.MethodPut, "/v1/tables/t", parcels)
	s.caller.Expect(t, http.StatusConflict, http.MethodPut, "/v1/tables/t", strings.Replace(parcels, `"newest_by": "at",`, "", 1))
	s.caller.Expect(t, http.StatusBadRequest, http.MethodDelete, "/v1/tables/t/columns/id", "")
	s.caller.Expect(t, http.StatusBadRequest, http.MethodDelete, "/v1/tables/t/columns/at", "")
	s.caller.Expect(t, http.StatusBadRequest, http.MethodPost, "/v1/tables/t/rows", `{"id": "a", "_turntable_deleted": true}`)
	s.caller.Expect(t, http.StatusCreated, http.MethodPut, "/v1/tables/plain", columns+`"key": []}`)
	s.caller.Expect(t, http.StatusBadRequest, http.MethodPost, "/v1/tables/plain/rows", `{"a": 1, "c": 1, "_turntable_deleted": true}`)
	s.caller.Expect(t, http.StatusBadRequest, http.MethodPut, "/v1/topics/events", `{"table": "plain", "envelope": "debezium"}`)
	s.caller.Expect(t, http.StatusBadRequest, http.MethodPut, "/v1/topics/events", `{"table": "t", "envelope": "maxwell"}`)
}

func TestErasureTakesSupersededRowsAndRemovedKeysButALateRowStaysOut(t *testing.T) {
	t.Parallel()
	s := start(t, up.Config{Nodes: 1, Env: []string{shortEpochs, "TURNTABLE_ERASE_WITHIN=36s"}}, parcels)
	bucket := s.bucket()
	find := func(texts ...string) error {
		for o, err := range bucket.List(t.Context(), "", "") {
			s.must(err)
			object, _ := bucket.Get(t.Context(), o.Key, 0, -1) // It may just have gone.
			object = cluster.Unpack(o.Key, object)
			if i := slices.IndexFunc(texts, func(text string) bool { return bytes.Contains(object, []byte(text)) }); i >= 0 {
				return fmt.Errorf("%s has %s", o.Key, texts[i])
			}
		}
		return nil
	}
	s.write(parcel("kept", 1, "superseded-value"), parcel("removed-key", 5, "a"), parcel("deleted-key", 1, "b"), parcel("buried-key", 7, "c"))
	s.write(parcel("kept", 2, "present-value"), removal("removed-key", 6), parcel("deleted-key", 2, "d"))
	s.must(s.produce("t", 0, `{"id": "buried-key"}`, ""))
	s.call(http.MethodDelete, "/rows?where=status.eq.d", "")
	s.caller.Expect(t, http.StatusOK, http.MethodGet, "/iceberg/v1/namespaces/default/tables/t", "")
	if find("superseded-value") == nil {
		t.Fatal("the search finds nothing")
	}
	cluster.Eventually(t, patience, func() error {
		time.Sleep(time.Second)
		return find("superseded-value", "removed-key", "deleted-key", "buried-key")
	})
	for _, query := range []string{"after=0", "after=0&follow=true", "version=1"} {
		s.caller.Expect(t, http.StatusGone, http.MethodGet, "/v1/tables/t/rows?"+query, "")
	}
	s.Kill("node-1")
	s.Restart("node-1")
	s.write(parcel("removed-key", 5, "late"), parcel("buried-key", 6, "late"))
	s.expect("", parcel("kept", 2, "present-value"))
	s.write(parcel("removed-key", 6, "back"), parcel("buried-key", 7, "back"))
	s.expect("?where=status.eq.back&columns=id", `{"id":"removed-key"}`, `{"id":"buried-key"}`)
}

func TestARestoreFromTheStoreAloneKeepsTheRowsAndTheRemovals(t *testing.T) {
	t.Parallel()
	s := start(t, up.Config{Nodes: 1, Env: []string{"TURNTABLE_EPOCH_LENGTH=1s"}}, parcels)
	s.write(parcel("a", 1, "old"), parcel("a", 2, "new"), removal("b", 5))
	s.awaitSettled("checkpoint")
	s.write(removal("c", 5), parcel("d", 1, "old"))
	s.awaitSettled()
	s.write(removal("e", 5), parcel("d", 2, "new"))
	s.restore(func() {})
	s.write(parcel("b", 4, "late"), parcel("c", 4, "late"), parcel("e", 4, "late"))
	s.expect("", parcel("a", 2, "new"), parcel("d", 2, "new"))
}

func TestATableWithTooManyKeysTakesOnlyRemovals(t *testing.T) {
	t.Parallel()
	s := start(t, up.Config{Nodes: 1, Env: []string{shortEpochs}, NodeArgs: []string{"--max-keys=2"}}, strings.Replace(parcels, `"newest_by": "at",`, "", 1))
	s.write(parcel("a", 1, ""), parcel("b", 1, ""), parcel("c", 1, ""))
	await := func(status int, text string) {
		cluster.Eventually(t, patience, func() error {
			if a := s.try(http.MethodPost, "/rows", parcel("a", 1, "")); a.Status != status || !strings.Contains(a.Body, text) {
				return fmt.Errorf("a write got %v", a)
			}
			return nil
		})
	}
	await(http.StatusBadRequest, "too many keys")
	if err := s.produce("t", 0, "", parcel("d", 1, "")); !kerr.IsRetriable(err) || !strings.Contains(err.Error(), "too many keys") {
		t.Fatalf("a batch got %v", err)
	}
	s.write(`{"id": "b", "_turntable_deleted": true}`)
	await(http.StatusOK, "")
	s.expect("?columns=id", `{"id":"c"}`, `{"id":"a"}`)
}

func TestARestoreThatHasLostTheSettlementsStillShowsOneRowForEachKey(t *testing.T) {
	t.Parallel()
	const keys = 40_000 // so that neither the ids nor the graves fit into a record or a manifest
	s := start(t, up.Config{Nodes: 1, Env: []string{"TURNTABLE_EPOCH_LENGTH=1s"}}, parcels)
	var lines []string
	for i := range keys {
		lines = append(lines, parcel(fmt.Sprint(i), 1, "old"), parcel(fmt.Sprint(i), 2, "new"), removal(fmt.Sprint(-1-i), 1))
	}
	s.write(lines...)
	s.awaitSettled()
	s.write(parcel("0", 2, "new")) // A checkpoint after its settlement has archived the first.
	s.awaitSettled("checkpoint")
	lost := s.restoreWithoutRemovals()
	s.write(parcel("0", 3, "new"))
	s.expect("?where=status.ne.new")
	if rows := strings.Count(s.call(http.MethodGet, "/rows", ""), "\n"); rows != keys || lost < 2 {
		t.Errorf("%d rows are left after %d objects were lost", rows, lost)
	}
}
