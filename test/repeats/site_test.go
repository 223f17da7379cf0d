// Package repeats tests, on real processes, that a request lands once, and that a late copy of it changes nothing.
package repeats

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"os/exec"
	"strings"
	"sync"
	"testing"

	"github.com/turntable-db/turntable/client"
	"github.com/turntable-db/turntable/internal/local/up"
	"github.com/turntable-db/turntable/test/cluster"
)

func TestMain(m *testing.M) { cluster.Main(m) }

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

var columns = []client.Column{{Name: "id", Type: "long"}, {Name: "at", Type: "timestamptz"}}

const row = `{"id":1}` + "\n"

// site is a cluster of one node, with a client that reaches it directly.
type site struct {
	*cluster.Cluster
	t        *testing.T
	dir, url string
	admin    *client.Client
}

func start(t *testing.T, env ...string) *site {
	t.Parallel()
	s := &site{t: t, dir: t.TempDir()}
	s.Cluster = cluster.Start(t, up.Config{Nodes: 1, Dir: s.dir, Env: env})
	s.url = s.Info().NodeURLs()[0]
	s.admin = s.connect(s.url)
	return s
}

func (s *site) connect(url string) *client.Client {
	return must(client.New(client.Config{URLs: []string{url}, Token: s.Info().Token}))
}

func (s *site) create(name string) { must(s.admin.CreateTable(s.t.Context(), name, columns)) }

func (s *site) drop(name string) { must(0, s.admin.DropTable(s.t.Context(), client.Table{Name: name})) }

func (s *site) rename(name, to string) {
	must(s.admin.RenameTable(s.t.Context(), client.Table{Name: name}, to))
}

// rotate gives a table's name to a new table.
func (s *site) rotate(name string) {
	s.rename(name, name+"_old")
	s.create(name)
}

// replace does so too, but drops the old one.
func (s *site) replace(name string) {
	s.drop(name)
	s.create(name)
}

func (s *site) rows(name string) int64 { return must(s.admin.Table(s.t.Context(), name)).Rows }

func (s *site) command(args ...string) ([]byte, error) {
	return exec.CommandContext(s.t.Context(), cluster.Binary(s.t), append(args, "--dir", s.dir)...).CombinedOutput()
}

type answer struct {
	client.Receipt
	Status int    `json:"-"`
	Code   string `json:"code"`
}

// bare sends a request as curl would, with headers given as names and values in turn.
func (s *site) bare(method, path, body string, headers ...string) answer {
	r := must(http.NewRequest(method, s.url+path, strings.NewReader(body)))
	r.Header.Set("Authorization", "Bearer "+s.Info().Token)
	r.Header.Set("Content-Type", string(client.NDJSON))
	for i := 0; i < len(headers); i += 2 {
		r.Header.Set(headers[i], headers[i+1])
	}
	response := must(http.DefaultClient.Do(r))
	defer response.Body.Close()
	a := answer{Status: response.StatusCode}
	_ = json.NewDecoder(response.Body).Decode(&a) // Some answers have no body.
	return a
}

// link is a client behind a proxy, which keeps a copy of its last request that changes anything.
type link struct {
	*client.Client
	mu sync.Mutex
	// late delivers that copy.
	late func() answer
	// instead, if it is set, serves the next such request, whose answer is then lost.
	instead func(deliver func())
}

func (s *site) link() *link {
	l := &link{}
	l.Client = s.connect(s.Proxy(s.url, func(w http.ResponseWriter, r *http.Request, next http.Handler) {
		if r.Method == http.MethodGet || r.Method == http.MethodOptions {
			next.ServeHTTP(w, r)
			return
		}
		body := must(io.ReadAll(r.Body))
		var headers []string
		for name := range r.Header {
			headers = append(headers, name, r.Header.Get(name))
		}
		late := func() answer { return s.bare(r.Method, r.RequestURI, string(body), headers...) }
		l.mu.Lock()
		instead := l.instead
		l.late, l.instead = late, nil
		l.mu.Unlock()
		if instead != nil {
			instead(func() { late() })
			w.WriteHeader(http.StatusBadGateway)
			return
		}
		r.Body = io.NopCloser(bytes.NewReader(body))
		next.ServeHTTP(w, r)
	}))
	return l
}

func (l *link) loseNext(instead func(deliver func())) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.instead = instead
}

func (l *link) copyOfLast() func() answer {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.late
}
