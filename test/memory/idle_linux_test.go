package memory

import (
	"bufio"
	"crypto/tls"
	"fmt"
	"io"
	"net/http"
	"os"
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/turntable-db/turntable/internal/cluster/trust"
	"github.com/turntable-db/turntable/internal/local/up"
	"github.com/turntable-db/turntable/internal/sys/socket"
	"github.com/turntable-db/turntable/test/cluster"
)

// keptKiB returns the least of several looks. What connections keep is in all of them, but a checkpoint of their rows is not.
func keptKiB(t *testing.T, node up.Process) float64 {
	const looks, apart = 10, 300 * time.Millisecond
	least := inUseKiB(t, node)
	for range looks - 1 {
		time.Sleep(apart)
		least = min(least, inUseKiB(t, node))
	}
	return least
}

// inUseKiB returns a node's heap and stacks just after a collection.
func inUseKiB(t *testing.T, node up.Process) (kiB float64) {
	log, _ := os.ReadFile(node.Log)
	address := regexp.MustCompile(`serving profiles.* address=(\S+)`).FindSubmatch(log)[1]
	profile := cluster.NewCaller([]string{"http://" + string(address)}, "", time.Minute).Expect(t, http.StatusOK, http.MethodGet, "/debug/pprof/heap?gc=1&debug=1", "").Body
	for _, field := range []string{"HeapAlloc", "Stack"} {
		bytes, _ := strconv.ParseFloat(regexp.MustCompile(`# ` + field + ` = (\d+)`).FindStringSubmatch(profile)[1], 64)
		kiB += bytes / 1024
	}
	return kiB
}

func TestIdleTLSConnectionsTakeLittleAndResumeOnAnyNode(t *testing.T) {
	c := cluster.Start(t, up.Config{Nodes: 2, TLS: true, Env: []string{"TURNTABLE_DEBUG_LISTEN=127.0.0.1:0", "TURNTABLE_EPOCH_LENGTH=2s"}}) // Epochs wake idle connections.
	config, err := trust.Files{Authority: c.Info().CAFile}.Dialing()
	if err != nil {
		t.Fatal(err)
	}
	// call leaves its connection open.
	call := func(node, request, body string) (resumed bool, _ error) {
		conn, err := tls.Dial("tcp", strings.TrimPrefix(c.Part(node).URL, "https://"), config)
		if err != nil {
			return false, err
		}
		t.Cleanup(func() { conn.Close() })
		fmt.Fprintf(conn, "%s HTTP/1.1\r\nHost: h\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s", request, c.Info().Token, len(body), body)
		answer, err := http.ReadResponse(bufio.NewReader(conn), nil)
		if err != nil {
			return false, err
		}
		defer answer.Body.Close()
		if text, _ := io.ReadAll(answer.Body); answer.StatusCode > http.StatusCreated {
			return false, fmt.Errorf("%s: %s", request, text)
		}
		return conn.ConnectionState().DidResume, nil
	}
	if _, err := call("node-1", "PUT /v1/tables/t", `{"columns":[{"name":"s","type":"string"}]}`); err != nil {
		t.Fatal(err)
	}
	const post = "POST /v1/tables/t/rows"
	rows := strings.Repeat(`{"s":"`+strings.Repeat("x", 180)+"\"}\n", 20)
	connect := func(n int) (kept, peak float64) {
		var group errgroup.Group
		group.SetLimit(32)
		for range n {
			group.Go(func() error { _, err := call("node-1", post, rows); return err })
		}
		if err := group.Wait(); err != nil {
			t.Fatal(err)
		}
		return keptKiB(t, c.Part("node-1")), float64(c.PeakMiB("node-1") << 10)
	}
	// The first third also fills the node's pools and caches.
	third := min(5000, socket.DescriptorLimit()/4)
	keptBefore, peakBefore := connect(third)
	kept, peak := connect(2 * third)
	each := (kept - keptBefore) / float64(2*third)
	t.Logf("each of %d connections keeps %.1f KiB, and has raised the peak by %.1f", 3*third, each, (peak-peakBefore)/float64(2*third))
	if each > 10 && !cluster.Race() {
		t.Error("it may keep 10")
	}

	config.ClientSessionCache = tls.NewLRUClientSessionCache(1)
	for i, node := range []string{"node-1", "node-2", "node-2"} {
		if i == 2 {
			c.Terminate(node)
			c.Restart(node)
			c.AwaitReady(30*time.Second, node)
		}
		if resumed, err := call(node, post, rows); err != nil || resumed != (i > 0) {
			t.Errorf("connection %d, to %s: resumed %v, %v", i+1, node, resumed, err)
		}
	}
}
