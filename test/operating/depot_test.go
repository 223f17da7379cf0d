// Package operating tests, on real processes, what an operator does and what happens to them:
// starting and stopping, a failing catalog or store, backups, and strangers at the door.
package operating

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/local/up"
	"github.com/turntable-db/turntable/test/cluster"
)

func TestMain(m *testing.M) { cluster.Main(m) }

const (
	// The promised times: to refuse writes after a fault, and to take them again after its end.
	refuseWithin = 5 * time.Second
	resumeWithin = 15 * time.Second
	// patience is for what has no promised time.
	patience = 90 * time.Second

	columns = `{"columns": [{"name": "id", "type": "long", "required": true}]}`
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// caller speaks HTTP to nodes.
type caller struct {
	urls   []string
	token  string
	client *http.Client
	turn   atomic.Int64
}

func newCaller(urls []string, token string) *caller {
	return &caller{urls: urls, token: token, client: &http.Client{Transport: &http.Transport{}, Timeout: patience}}
}

// at returns a caller of one node.
func (c *caller) at(url string) *caller {
	return &caller{urls: []string{url}, token: c.token, client: c.client}
}

// open sends a request to the next node. Headers are pairs of a name and a value.
func (c *caller) open(method, path, body string, headers ...string) (*http.Response, error) {
	request, err := http.NewRequest(method, c.urls[c.turn.Add(1)%int64(len(c.urls))]+path, strings.NewReader(body))
	if err != nil {
		return nil, err
	}
	if c.token != "" {
		request.Header.Set("Authorization", "Bearer "+c.token)
	}
	if strings.HasSuffix(path, "/rows") {
		request.Header.Set("Content-Type", "application/x-ndjson")
	}
	for i := 0; i < len(headers); i += 2 {
		request.Header.Set(headers[i], headers[i+1])
	}
	return c.client.Do(request)
}

// call returns status 0, and the error as the answer, if there was no whole answer.
func (c *caller) call(method, path, body string, headers ...string) (status int, answer string) {
	response, err := c.open(method, path, body, headers...)
	if err != nil {
		return 0, err.Error()
	}
	defer response.Body.Close()
	b, err := io.ReadAll(response.Body)
	if err != nil {
		return 0, err.Error()
	}
	return response.StatusCode, string(b)
}

func (c *caller) expect(t testing.TB, want int, method, path, body string) string {
	t.Helper()
	status, answer := c.call(method, path, body)
	if status != want {
		t.Fatalf("%s %s: got %d %s, want %d", method, path, status, answer, want)
	}
	return answer
}

// lines decodes a stream of JSON values.
func lines[T any](t testing.TB, text string) (values []T) {
	t.Helper()
	for decoder := json.NewDecoder(strings.NewReader(text)); decoder.More(); {
		var v T
		must(t, decoder.Decode(&v))
		values = append(values, v)
	}
	return values
}

// depot writes numbered rows to one table, and remembers what it was told about each.
type depot struct {
	*caller
	t     testing.TB
	table string

	mu       sync.Mutex
	statuses []int // by id
}

func newDepot(t testing.TB, c *caller, table string) *depot {
	t.Helper()
	c.expect(t, http.StatusCreated, http.MethodPut, "/v1/tables/"+table, columns)
	return &depot{caller: c, t: t, table: table}
}

func depotOf(t testing.TB, c *cluster.Cluster, table string) *depot {
	t.Helper()
	return newDepot(t, newCaller(c.Info().NodeURLs(), c.Info().Token), table)
}

// send tries the write with this id once.
func (d *depot) send(id int) (status int, answer string) {
	return d.call(http.MethodPost, "/v1/tables/"+d.table+"/rows", fmt.Sprintf(`{"id": %d}`, id),
		"Turntable-Producer", "depot", "Turntable-Sequence", fmt.Sprint(id+1))
}

// try sends a new write once.
func (d *depot) try() error {
	d.mu.Lock()
	id := len(d.statuses)
	d.statuses = append(d.statuses, 0)
	d.mu.Unlock()
	status, answer := d.send(id)
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.statuses[id] = status; status != http.StatusOK {
		return fmt.Errorf("write %d: %d %s", id, status, answer)
	}
	return nil
}

// write lands n writes, each at its first try.
func (d *depot) write(n int) {
	d.t.Helper()
	for range n {
		must(d.t, d.try())
	}
}

// resumes expects every node to take a write within the promised time.
func (d *depot) resumes() {
	d.t.Helper()
	began := time.Now()
	for _, url := range d.urls {
		cluster.Eventually(d.t, resumeWithin-time.Since(began), func() error {
			if status, answer := d.at(url).call(http.MethodGet, "/readyz", ""); status != http.StatusOK {
				return fmt.Errorf("%s: %s", url, answer)
			}
			return d.try()
		})
	}
	if took := time.Since(began); took > resumeWithin {
		d.t.Errorf("writes resumed only after %v", took)
	}
}

// refused expects every node to refuse writes cleanly, from the promised time after a fault on.
func (d *depot) refused(fault time.Time) {
	d.t.Helper()
	time.Sleep(time.Until(fault.Add(refuseWithin)))
	for _, url := range d.urls {
		node := d.at(url)
		node.expect(d.t, http.StatusServiceUnavailable, http.MethodGet, "/readyz", "")
		answer := node.expect(d.t, http.StatusServiceUnavailable, http.MethodPost, "/v1/tables/"+d.table+"/rows", `{"id": -1}`)
		if !strings.Contains(answer, `"not_written"`) {
			d.t.Errorf("refused with %s", answer)
		}
	}
}

// keepWriting adds a steady load until stop.
func (d *depot) keepWriting() (stop func()) {
	ctx, cancel := context.WithCancel(d.t.Context())
	var writers sync.WaitGroup
	for range 4 {
		writers.Go(func() {
			for ctx.Err() == nil {
				_ = d.try() // check holds the table to whatever the answer was
				time.Sleep(40 * time.Millisecond)
			}
		})
	}
	stop = func() { cancel(); writers.Wait() }
	d.t.Cleanup(stop)
	return stop
}

// rows returns how often the table holds each id.
func (d *depot) rows() map[int]int {
	d.t.Helper()
	counts := map[int]int{}
	for _, row := range lines[struct{ ID int }](d.t, d.expect(d.t, http.StatusOK, http.MethodGet, "/v1/tables/"+d.table+"/rows", "")) {
		counts[row.ID]++
	}
	return counts
}

// check expects each acknowledged write once, no refused one, and no other twice.
func (d *depot) check() {
	d.t.Helper()
	counts := d.rows()
	if counts[-1] > 0 {
		d.t.Error("a write that was refused has landed")
	}
	for id, status := range d.statuses {
		unknown := status == 0 || status == http.StatusGatewayTimeout
		if n := counts[id]; n > 1 || !unknown && (n == 1) != (status == http.StatusOK) {
			d.t.Errorf("write %d was answered %d, and is in the table %d times", id, status, n)
		}
	}
}

// members returns the cluster's view, which any eviction changes.
func (d *depot) members() string {
	d.t.Helper()
	return d.expect(d.t, http.StatusOK, http.MethodGet, "/v1/cluster", "")
}

// turntable runs a command to its end, and returns all that it printed.
func turntable(t testing.TB, env []string, args ...string) (string, error) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	cmd := exec.CommandContext(ctx, cluster.Binary(t), args...)
	cmd.Env = append([]string{"GORACE=atexit_sleep_ms=0"}, env...)
	out, err := cmd.CombinedOutput()
	return string(out), err
}

func succeeds(t testing.TB, env []string, args ...string) string {
	t.Helper()
	out, err := turntable(t, env, args...)
	if err != nil {
		t.Fatalf("turntable %v: %v\n%s", args, err, out)
	}
	return out
}

// fails expects a command to fail with one line, which has the given words.
func fails(t testing.TB, words string, env []string, args ...string) {
	t.Helper()
	out, err := turntable(t, env, args...)
	if err == nil || !strings.Contains(out, words) || strings.Count(out, "\n") != 1 {
		t.Fatalf("turntable %v: got %v and %q, want one line with %q", args, err, out, words)
	}
}

// process is one that a test has started by itself.
type process struct {
	*exec.Cmd
	log  string
	done chan struct{}
}

func launch(t testing.TB, argv, env []string) *process {
	t.Helper()
	dir := t.TempDir()
	must(t, os.Mkdir(dir+"/logs", 0o700))
	log, err := os.Create(dir + "/logs/by-hand.log")
	must(t, err)
	defer log.Close()
	p := &process{&exec.Cmd{Path: argv[0], Args: argv, Env: env, Stdout: log, Stderr: log}, log.Name(), make(chan struct{})}
	must(t, p.Start())
	go func() { p.Wait(); close(p.done) }()
	t.Cleanup(func() { p.Process.Kill(); <-p.done; cluster.CheckLogs(t, dir) })
	return p
}

func (p *process) awaitExit(t testing.TB) {
	t.Helper()
	select {
	case <-p.done:
	case <-time.After(patience):
		t.Fatalf("%v is still running", p.Args)
	}
}

func awaitLog(t testing.TB, path, words string) {
	t.Helper()
	cluster.Eventually(t, patience, func() error {
		if log, _ := os.ReadFile(path); !bytes.Contains(log, []byte(words)) {
			return fmt.Errorf("%s lacks %q:\n%s", path, words, log)
		}
		return nil
	})
}

// copyOf returns a copy of a directory that no process is changing.
func copyOf(t testing.TB, dir string) string {
	t.Helper()
	saved := t.TempDir()
	must(t, os.CopyFS(saved, os.DirFS(dir)))
	return saved
}

// putBack replaces what is in dir with what is in saved.
func putBack(t testing.TB, dir, saved string) {
	t.Helper()
	entries, err := os.ReadDir(dir)
	must(t, err)
	for _, entry := range entries {
		must(t, os.RemoveAll(dir+"/"+entry.Name()))
	}
	must(t, os.CopyFS(dir, os.DirFS(saved)))
}

func names(parts []up.Process) (names []string) {
	for _, p := range parts {
		names = append(names, p.Name)
	}
	return names
}
