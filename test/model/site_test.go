package model

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"os/exec"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/local/up"
	"github.com/turntable-db/turntable/internal/store"
	"github.com/turntable-db/turntable/test/cluster"
	"github.com/turntable-db/turntable/test/model/data"
)

// patience is how long anything may take before it counts as stuck. This test does not judge speed.
const patience = 2 * time.Minute

// site is a cluster as its users see it.
type site struct {
	dir, binary, token string
	nodes, brokers     []string
	http               *http.Client
	erases             bool      // soon after a delete, so that a run waits for it
	bucket             *store.S3 // with the keys that Iceberg engines get
}

func connect(t *testing.T, dir string) *site {
	info, err := up.ReadInfo(dir)
	if err != nil {
		t.Fatal(err)
	}
	s := &site{dir: dir, binary: cluster.Binary(t), token: info.Token, nodes: info.NodeURLs(),
		http: &http.Client{Timeout: patience, Transport: &http.Transport{MaxIdleConnsPerHost: 64}}}
	for _, node := range info.Role(up.RoleNode) {
		s.brokers = append(s.brokers, node.Kafka)
	}
	t.Cleanup(s.http.CloseIdleConnections)
	s.bucket, err = store.Open(t.Context(), store.Config{
		URL: info.Store.Endpoint, AccessKey: info.Store.EngineAccessKey, SecretKey: info.Store.EngineSecretKey})
	if err != nil {
		t.Fatal(err)
	}
	return s
}

type request struct {
	node, method, path string
	header             map[string]string
	body               []byte
}

// request picks the node, so that sending draws nothing and may happen on any goroutine.
func (r *run) request(method, path string) request {
	return request{node: data.Pick(r.random, r.nodes...), method: method, path: path, header: map[string]string{}}
}

func (r *run) path(rest string) string { return "/v1/tables/" + r.table + rest }

// open sends a request, and again for as long as the API says to.
func (r *run) open(q request) (*http.Response, error) {
	for deadline := time.Now().Add(patience); ; time.Sleep(100 * time.Millisecond) {
		req, err := http.NewRequestWithContext(r.Context(), q.method, q.node+q.path, bytes.NewReader(q.body))
		if err != nil {
			return nil, err
		}
		req.Header.Set("Authorization", "Bearer "+r.token)
		for name, value := range q.header {
			req.Header.Set(name, value)
		}
		resp, err := cluster.Do(r.http, req)
		if err != nil || resp.StatusCode < 300 {
			return resp, err
		}
		problem, _ := io.ReadAll(resp.Body)
		resp.Body.Close()
		namesVersion := req.URL.Query().Has("after") || req.URL.Query().Has("version")
		mayMeanFormer := namesVersion || q.header["Turntable-Producer"] != "" && !r.producerHasGoneOn
		if r.hasNamesake && resp.StatusCode == http.StatusConflict && mayMeanFormer && q.header["Turntable-Generation"] == "" {
			return r.open(r.forThisTable(q))
		}
		if s := resp.StatusCode; s != 429 && s != 503 && s != 504 || time.Now().After(deadline) {
			return nil, refusal{s, string(problem)}
		}
		r.reached.add(fmt.Sprint("retries after ", resp.StatusCode), 1)
	}
}

// forThisTable makes a numbered write, or a request with after= or version=, say which table it means. A follower that did so would be taken to resume, and get deleted rows too.
func (r *run) forThisTable(q request) request {
	r.reached.add("refusals of a bare after", 1)
	described, err := r.open(request{node: q.node, method: "GET", path: r.path("")})
	r.must(err)
	described.Body.Close()
	header := map[string]string{"Turntable-Generation": described.Header.Get("Turntable-Generation")}
	maps.Copy(header, q.header)
	q.header = header
	if strings.Contains(q.path, "follow=true") {
		q.path = strings.Replace(q.path, "?after=", "?where=_turntable_version.gt.", 1)
	}
	return q
}

type refusal struct {
	status  int
	problem string
}

func (e refusal) Error() string { return fmt.Sprint(e.status, " ", e.problem) }

// send returns a whole answer, and the version in its header.
func (r *run) send(q request) (body []byte, version uint64, err error) {
	resp, err := r.open(q)
	if err != nil {
		return nil, 0, err
	}
	defer resp.Body.Close()
	version, _ = strconv.ParseUint(resp.Header.Get("Turntable-Version"), 10, 64)
	body, err = io.ReadAll(resp.Body)
	return body, version, err
}

// call sends in, unless it is nil, and decodes the answer into out.
func (r *run) call(method, path string, in, out any) {
	r.Helper()
	q := r.request(method, path)
	if in != nil {
		q.header["Content-Type"] = "application/json"
		q.body, _ = json.Marshal(in)
	}
	body, _, err := r.send(q)
	r.must(err, method, " ", path, " ", string(q.body))
	r.must(json.Unmarshal(body, out), path)
}

// command runs turntable, and returns its output.
func (r *run) command(args ...string) []byte {
	r.Helper()
	var stderr bytes.Buffer
	cmd := exec.CommandContext(r.Context(), r.binary, append(args, "--dir", r.dir)...)
	cmd.Stderr = &stderr
	out, err := cmd.Output()
	if err != nil {
		r.Fatalf("turntable %.200q: %v\n%.2000s%.2000s", args, err, out, &stderr)
	}
	return out
}
