// Package operating tests, on real processes, what an operator does and what happens to them:
// starting and stopping, a failing catalog or store, backups, and strangers at the door.
package operating

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/bench/history"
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

// caller is a cluster.Caller, with answers in the shape that these tests use.
type caller struct{ *cluster.Caller }

func newCaller(urls []string, token string) *caller {
	return &caller{cluster.NewCaller(urls, token, patience)}
}

func (c *caller) at(url string) *caller { return &caller{c.At(url)} }

func (c *caller) open(method, path, body string, headers ...string) (*http.Response, error) {
	return c.Open(context.Background(), method, path, body, headers...)
}

// call returns status 0, and the error as the answer, if there was no whole answer.
func (c *caller) call(method, path, body string, headers ...string) (status int, answer string) {
	a := c.Call(method, path, body, headers...)
	if a.Err != nil {
		return 0, a.Err.Error()
	}
	return a.Status, a.Body
}

func (c *caller) expect(t testing.TB, want int, method, path, body string) string {
	t.Helper()
	return c.Expect(t, want, method, path, body).Body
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

	began time.Time

	mu       sync.Mutex
	attempts []history.Attempt // one for each write, by id
}

func newDepot(t testing.TB, c *caller, table string) *depot {
	t.Helper()
	c.expect(t, http.StatusCreated, http.MethodPut, "/v1/tables/"+table, columns)
	return &depot{caller: c, t: t, table: table, began: time.Now()}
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

// attempt sends a new write once.
func (d *depot) attempt() error {
	d.mu.Lock()
	id := len(d.attempts)
	attempt := history.Attempt{Write: int32(id), Sent: time.Since(d.began)}
	d.attempts = append(d.attempts, attempt)
	d.mu.Unlock()

	status, answer := d.send(id)
	attempt.Answered, attempt.Status = time.Since(d.began), int16(status)
	switch status {
	case 0, http.StatusGatewayTimeout:
		attempt.Outcome = history.Unknown
	case http.StatusOK:
		var receipt struct{ Version uint64 }
		_ = json.Unmarshal([]byte(answer), &receipt) // version 0 is never right, as check will find
		attempt.Outcome, attempt.Version = history.Landed, receipt.Version
	default:
		attempt.Outcome = history.Refused
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.attempts[id] = attempt; status != http.StatusOK {
		return fmt.Errorf("write %d: %d %s", id, status, answer)
	}
	return nil
}

// write lands n writes, each at its first attempt.
func (d *depot) write(n int) {
	d.t.Helper()
	for range n {
		must(d.t, d.attempt())
	}
}

// resumes expects every node to take a write within the promised time.
func (d *depot) resumes() {
	d.t.Helper()
	began := time.Now()
	for _, url := range d.URLs {
		cluster.Eventually(d.t, resumeWithin-time.Since(began), func() error {
			if status, answer := d.at(url).call(http.MethodGet, "/readyz", ""); status != http.StatusOK {
				return fmt.Errorf("%s: %s", url, answer)
			}
			return d.attempt()
		})
	}
	if took := time.Since(began); took > resumeWithin {
		d.t.Errorf("writes resumed only after %v", took)
	}
}

// repeatUnknown sends each write again whose outcome is unknown, so that check demands it once.
func (d *depot) repeatUnknown() {
	d.t.Helper()
	for id := range d.attempts {
		if a := &d.attempts[id]; a.Outcome == history.Unknown {
			var receipt struct{ Version uint64 }
			if status, answer := d.send(id); status != http.StatusOK || json.Unmarshal([]byte(answer), &receipt) != nil {
				d.t.Fatalf("the repeat of write %d: %d %s", id, status, answer)
			}
			a.Outcome, a.Version, a.Status, a.Answered = history.Landed, receipt.Version, http.StatusOK, time.Since(d.began)
		}
	}
}

// refused expects every node to refuse writes cleanly, from the promised time after a fault on.
func (d *depot) refused(fault time.Time) {
	d.t.Helper()
	time.Sleep(time.Until(fault.Add(refuseWithin)))
	for _, url := range d.URLs {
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
				_ = d.attempt() // check holds the table to whatever the answer was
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

// check has package history judge the answers against the table's versions and rows.
func (d *depot) check() {
	d.t.Helper()
	record := &history.Record{Nodes: []string{"a node"}, Tables: []string{d.table}, Attempts: d.attempts}
	record.Writes = slices.Repeat([]history.Write{{Rows: 1}}, len(d.attempts))
	read := history.Read{Sent: time.Since(d.began)}
	answer := d.Expect(d.t, http.StatusOK, http.MethodGet, "/v1/tables/"+d.table+"/rows", "")
	read.Answered = time.Since(d.began)
	version, err := strconv.ParseUint(answer.Header.Get("Turntable-Version"), 10, 64)
	must(d.t, err)
	read.Version = version
	for _, row := range lines[struct{ ID int }](d.t, answer.Body) {
		switch {
		case row.ID < 0: // see refused
			d.t.Error("a write that was refused has landed")
		case row.ID < len(d.attempts):
			read.Rows.Add(int32(row.ID), 0)
		default:
			read.Rows.Count++ // another client's
		}
	}
	chain := lines[history.Version](d.t, d.expect(d.t, http.StatusOK, http.MethodGet, "/v1/tables/"+d.table+"/versions", ""))
	var findings history.Findings
	key := func(id int32) string { return fmt.Sprint("depot/", id+1) }
	history.NewChecker(record, key, &findings).Check(0, 0, chain, []history.Read{read})
	for _, v := range findings.List() {
		d.t.Error(v)
	}
}

// members returns the cluster's view, in which any eviction changes an incarnation. It leaves out the view's number, which a replay raises.
func (d *depot) members() string {
	d.t.Helper()
	return regexp.MustCompile(`"view":\d+,`).ReplaceAllString(d.expect(d.t, http.StatusOK, http.MethodGet, "/v1/cluster", ""), "")
}

// turntable runs a command to its end, and returns all that it printed.
func turntable(t testing.TB, env []string, args ...string) (string, error) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	cmd := exec.CommandContext(ctx, cluster.Binary(t), args...)
	cmd.Env = append([]string{cluster.RaceOptions}, env...)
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
