// Package removal tests deletes, erasure and retention on real processes.
package removal

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"strings"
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
	patience = 2 * time.Minute
	scans    = "scans"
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
	etcd    *clientv3.Client
	store   *store.S3
}

// start takes the length of an epoch, and in how many of them to erase, or 0 for the default.
func start(t *testing.T, config up.Config, epoch time.Duration, eraseEpochs int) *site {
	t.Parallel()
	s := &site{t: t, dir: t.TempDir()}
	config.Dir, config.Env = s.dir, []string{"TURNTABLE_EPOCH_LENGTH=" + epoch.String()}
	if eraseEpochs > 0 {
		config.Env = append(config.Env, "TURNTABLE_ERASE_WITHIN="+(time.Duration(eraseEpochs)*epoch).String())
	}
	s.Cluster = cluster.Start(t, config)
	info := s.Info()
	s.client = must(client.New(client.Config{URLs: info.NodeURLs(), Token: info.Token, RetryFor: patience}))
	s.catalog = must(catalog.Open(catalog.Config{Endpoints: info.Catalog.Endpoints, TLS: s.Trust().ClientTLS()}))
	t.Cleanup(s.catalog.Close)
	s.etcd = must(clientv3.New(clientv3.Config{Endpoints: info.Catalog.Endpoints, TLS: s.Trust().ClientTLS()}))
	t.Cleanup(func() { s.etcd.Close() })
	s.store = must(store.Open(t.Context(), store.Config{URL: info.Store.Endpoint, AccessKey: info.Store.AccessKey, SecretKey: info.Store.SecretKey}))
	must(s.client.CreateTable(t.Context(), scans, []client.Column{
		{Name: "parcel", Type: "string"}, {Name: "batch", Type: "long"}, {Name: "n", Type: "long"}, {Name: "at", Type: "timestamptz"},
	}))
	return s
}

type scan struct {
	Parcel string     `json:"parcel,omitempty"`
	Batch  int32      `json:"batch"`
	N      int32      `json:"n"`
	At     *time.Time `json:"at,omitempty"`
}

func encode(rows []scan) []byte {
	var body bytes.Buffer
	for _, row := range rows {
		json.NewEncoder(&body).Encode(row)
	}
	return body.Bytes()
}

func decode(body []byte) (rows []scan) {
	for line := range bytes.Lines(body) {
		var row scan
		must(0, json.Unmarshal(line, &row))
		rows = append(rows, row)
	}
	return rows
}

func (s *site) append(rows ...scan) client.Receipt {
	return must(s.client.Write(s.t.Context(), scans, client.Write{Body: encode(rows)}))
}

func (s *site) delete(where ...string) client.Receipt {
	return must(s.client.Delete(s.t.Context(), scans, client.Delete{Where: where, KeepCopies: true}))
}

func (s *site) read(q client.Query) []scan {
	stream := must(s.client.Read(s.t.Context(), scans, q, client.NDJSON))
	defer stream.Close()
	return decode(must(io.ReadAll(stream)))
}

func (s *site) snapshot() table.Snapshot { return must(s.catalog.Read(s.t.Context(), scans, 0)) }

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

// awaitAllArchived waits for every version so far. A checkpoint at the head is left out, since only a later change would archive it.
func (s *site) awaitAllArchived() {
	now := s.snapshot()
	version := now.Head.Version
	if n := len(now.Tail); n > 0 && now.Tail[n-1].Change.Kind == table.Checkpoint {
		version--
	}
	s.awaitArchived(version)
}

// send makes one request, with a key unless that is empty.
func (s *site) send(ctx context.Context, node, method, path, key string, body []byte) (status int, header http.Header, answer []byte, err error) {
	request := must(http.NewRequestWithContext(ctx, method, node+path, bytes.NewReader(body)))
	request.Header.Set("Authorization", "Bearer "+s.Info().Token)
	request.Header.Set("Content-Type", "application/x-ndjson")
	if key != "" {
		request.Header.Set("Idempotency-Key", key)
	}
	request.Close = true // so that net/http never sends it a second time unseen
	response, err := cluster.Do(http.DefaultClient, request)
	if err != nil {
		return 0, nil, nil, err
	}
	defer response.Body.Close()
	answer, err = io.ReadAll(response.Body)
	return response.StatusCode, response.Header, answer, err
}

func (s *site) expect(status int, method, path, key, body string) string {
	s.t.Helper()
	got, _, answer, err := s.send(s.t.Context(), s.Info().NodeURLs()[0], method, path, key, []byte(body))
	if err != nil || got != status {
		s.t.Fatalf("%s %s: %d %s, %v; want %d", method, path, got, answer, err, status)
	}
	return string(answer)
}

func (s *site) command(input string, args ...string) (string, error) {
	cmd := exec.CommandContext(s.t.Context(), cluster.Binary(s.t), append(args, "--dir", s.dir)...)
	cmd.Stdin = strings.NewReader(input)
	out, err := cmd.CombinedOutput()
	return string(out), err
}

func (s *site) verify() {
	s.t.Helper()
	if out, err := s.command("", "verify"); err != nil {
		s.t.Errorf("verify: %v: %s", err, out)
	}
}
