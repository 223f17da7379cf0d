package removal

import (
	"bufio"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os/exec"
	"strings"
	"sync"
	"testing"

	"github.com/turntable-db/turntable/client"
	"github.com/turntable-db/turntable/internal/local/up"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/test/cluster"
)

// replace renames scans away, and gives its name to a table of one row.
func (s *site) replace() {
	ctx := s.t.Context()
	old := must(s.client.RenameTable(ctx, client.Table{Name: scans}, "old"))
	must(s.client.CreateTable(ctx, "staging", old.Columns))
	must(s.client.Write(ctx, "staging", client.Write{Body: encode([]scan{{N: 7}})}))
	must(s.client.RenameTable(ctx, client.Table{Name: "staging"}, scans))
}

func (s *site) checkUntouched() {
	s.t.Helper()
	if snap := s.snapshot(); snap.Head.Rows != 1 || !snap.Root.Retention.IsZero() {
		s.t.Errorf("the table that took the name has %d rows, and the rule %+v", snap.Head.Rows, snap.Root.Retention)
	}
}

// replacingClient loses the answer to its first request that is no GET, and by then scans has been replaced.
func (s *site) replacingClient() *client.Client {
	var once sync.Once
	proxy := httputil.NewSingleHostReverseProxy(must(url.Parse(s.Part("node-1").URL)))
	proxy.ModifyResponse = func(r *http.Response) error {
		if r.Request.Method != http.MethodGet {
			once.Do(func() {
				s.replace()
				r.StatusCode = http.StatusBadGateway
			})
		}
		return nil
	}
	server := httptest.NewServer(proxy)
	s.t.Cleanup(server.Close)
	return must(client.New(client.Config{URLs: []string{server.URL}, Token: s.Info().Token}))
}

func TestARepeatedDeleteSparesTheTableThatTookTheName(t *testing.T) {
	s := start(t, up.Config{Nodes: 1}, table.EpochLength, 0)
	s.append(scan{N: 1})
	got, err := s.replacingClient().Delete(t.Context(), scans, client.Delete{Where: []string{"n.ge.0"}})
	if err != nil || got.Table != "old" || got.Rows != 1 || !got.Duplicate || !got.Former {
		t.Errorf("the delete ended with %+v and %v", got, err)
	}
	s.checkUntouched()
}

func TestARepeatedRetentionRuleSparesTheTableThatTookTheName(t *testing.T) {
	s := start(t, up.Config{Nodes: 1}, table.EpochLength, 0)
	if _, err := s.replacingClient().SetRetention(t.Context(), scans, &client.Retention{Column: "at", Keep: "1h"}); client.Code(err) != "table_altered" {
		t.Errorf("it ended with %v", err)
	}
	s.checkUntouched()
}

func TestTheCommandDeletesOnlyFromTheTableThatItCounted(t *testing.T) {
	expectNoChangeIfReplacedAtThePrompt(t, "delete", scans, "--where", "n>0")
}

func TestTheCommandSetsRetentionOnlyOnTheTableThatItAskedAbout(t *testing.T) {
	expectNoChangeIfReplacedAtThePrompt(t, "retain", scans, "--column", "at", "--keep", "1h")
}

func expectNoChangeIfReplacedAtThePrompt(t *testing.T, args ...string) {
	s := start(t, up.Config{Nodes: 1}, table.EpochLength, 0)
	s.append(scan{N: 1})
	cmd := exec.CommandContext(t.Context(), cluster.Binary(t), append(args, "--dir", s.dir)...)
	in, out := must(cmd.StdinPipe()), bufio.NewReader(must(cmd.StderrPipe()))
	must(0, cmd.Start())
	must(out.ReadString('?'))
	s.replace()
	must(io.WriteString(in, "y\n"))
	said := string(must(io.ReadAll(out)))
	if err := cmd.Wait(); err == nil || !strings.Contains(said, "has been replaced") {
		t.Errorf("it ended with %v: %s", err, said)
	}
	s.checkUntouched()
}
