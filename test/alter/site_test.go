// Package alter_test drops, renames and alters tables on real processes.
package alter_test

import (
	"encoding/json"
	"fmt"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/turntable-db/turntable/client"
	"github.com/turntable-db/turntable/internal/local/up"
	"github.com/turntable-db/turntable/test/cluster"
)

func TestMain(m *testing.M) { cluster.Main(m) }

const (
	patience = 2 * time.Minute
	columns  = `{"columns": [{"name": "id", "type": "string", "required": true}, {"name": "n", "type": "int"}, {"name": "note", "type": "string"}]}`
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

type site struct {
	*cluster.Cluster
	t      *testing.T
	dir    string
	any    *cluster.Caller
	nodes  []*cluster.Caller
	client *client.Client
}

func start(t *testing.T, env ...string) *site {
	t.Parallel()
	return startIn(t, t.TempDir(), env...)
}

// startIn may be given a directory that has run with other epochs.
func startIn(t *testing.T, dir string, env ...string) *site {
	env = append([]string{"TURNTABLE_CHANGE_SETTINGS=true"}, env...)
	s := &site{t: t, dir: dir, Cluster: cluster.Start(t, up.Config{Dir: dir, Env: env})}
	info := s.Info()
	s.any = cluster.NewCaller(info.NodeURLs(), info.Token, patience)
	for _, url := range info.NodeURLs() {
		s.nodes = append(s.nodes, s.any.At(url))
	}
	s.client = must(client.New(client.Config{URLs: info.NodeURLs(), Token: info.Token, RetryFor: patience}))
	return s
}

func (s *site) expect(status int, method, path, body string, headers ...string) string {
	s.t.Helper()
	return s.any.Expect(s.t, status, method, "/v1/tables/"+path, body, headers...).Body
}

// everywhere sends a write to each node in turn, once.
func (s *site) everywhere(status int, table, body string) {
	s.t.Helper()
	for _, node := range s.nodes {
		node.Expect(s.t, status, "POST", "/v1/tables/"+table+"/rows", body)
	}
}

func (s *site) rowsAre(path, want string) {
	s.t.Helper()
	if got := s.expect(200, "GET", path, ""); got != want {
		s.t.Fatalf("%s has\n%swant\n%s", path, got, want)
	}
}

func (s *site) command(stdin string, args ...string) (string, error) {
	cmd := exec.Command(cluster.Binary(s.t), append(args, "--dir", s.dir)...)
	cmd.Stdin = strings.NewReader(stdin)
	out, err := cmd.CombinedOutput()
	if err != nil {
		err = fmt.Errorf("turntable %q: %w\n%s", args, err, out)
	}
	return string(out), err
}

func receipt(body string) (r client.Receipt) {
	if err := json.Unmarshal([]byte(body), &r); err != nil {
		panic(err)
	}
	return r
}

func thrice(line string) string { return strings.Repeat(line+"\n", 3) }
