// Package signin tests, on real processes, the tokens that are confined to some rows, and those that come from an issuer.
package signin

import (
	"encoding/json"
	"fmt"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/local/up"
	"github.com/turntable-db/turntable/test/cluster"
)

func TestMain(m *testing.M) { cluster.Main(m) }

const (
	patience = 30 * time.Second
	columns  = `"columns": [{"name": "depot", "type": "string", "required": true}, {"name": "parcel", "type": "string", "required": true}, {"name": "n", "type": "long"}]`
	scans    = "/v1/tables/scans/rows"
)

// site is a cluster of two nodes with the table scans, in which Leeds has the row 0.
type site struct {
	*testing.T
	*cluster.Cluster
	admin holder
}

func start(t *testing.T, env ...string) site {
	t.Parallel()
	s := site{T: t, Cluster: cluster.Start(t, up.Config{Nodes: 2, Env: env})}
	s.admin = s.as(s.Info().Token)
	s.admin.expect(201, "PUT /v1/tables/scans", "{"+columns+"}")
	s.admin.expect(200, "POST "+scans, row("leeds", 0))
	return s
}

func (s site) must(err error) {
	s.Helper()
	if err != nil {
		s.Fatal(err)
	}
}

func row(depot string, n int) string {
	return fmt.Sprintf(`{"depot":%q,"parcel":"P1","n":%d}`+"\n", depot, n)
}

// holder sends requests with one token, to the nodes in turn.
type holder struct {
	t *testing.T
	*cluster.Caller
}

func (s site) as(token string) holder {
	return holder{s.T, cluster.NewCaller(s.Info().NodeURLs(), token, patience)}
}

func (h holder) expect(status int, request, body string, headers ...string) cluster.Answer {
	h.t.Helper()
	method, path, _ := strings.Cut(request, " ")
	return h.Expect(h.t, status, method, path, body, headers...)
}

// sees checks the values of n that a read gives.
func (h holder) sees(want, path string, headers ...string) {
	h.t.Helper()
	var got []string
	for line := range strings.Lines(h.expect(200, "GET "+path, "", headers...).Body) {
		var r struct{ N json.Number }
		if err := json.Unmarshal([]byte(line), &r); err != nil {
			h.t.Fatal(err)
		}
		got = append(got, r.N.String())
	}
	if strings.Join(got, " ") != want {
		h.t.Errorf("%s gives the rows %v, not [%s]", path, got, want)
	}
}

// command runs the command line against the first node, and checks whether it succeeds.
func (s site) command(succeeds bool, token, stdin string, args ...string) string {
	s.Helper()
	cmd := exec.CommandContext(s.Context(), cluster.Binary(s), args...)
	cmd.Dir, cmd.Stdin = s.TempDir(), strings.NewReader(stdin)
	cmd.Env = []string{cluster.RaceOptions, "TURNTABLE_URL=" + s.Info().NodeURLs()[0], "TURNTABLE_TOKEN=" + token}
	var complaints strings.Builder
	cmd.Stderr = &complaints
	out, err := cmd.Output()
	if (err == nil) != succeeds {
		s.Fatalf("turntable %q: %v\n%s%s", args, err, out, &complaints)
	}
	return strings.TrimSpace(string(out))
}
