// Package deploy holds the files in deploy/ against the real command, so that renaming
// a metric or a flag can't silently break them.
package deploy

import (
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/local/up"
	"github.com/turntable-db/turntable/test/cluster"
)

func TestMain(m *testing.M) { cluster.Main(m) }

// find returns the groups of each match in a file of deploy/, and fails if there is none.
func find(t *testing.T, file, pattern string) [][]string {
	t.Helper()
	text, err := os.ReadFile("../../deploy/" + file)
	matches := regexp.MustCompile(pattern).FindAllStringSubmatch(strings.ReplaceAll(string(text), `\"`, `"`), -1)
	if err != nil || len(matches) == 0 {
		t.Fatalf("%s has no %s: %v", file, pattern, err)
	}
	return matches
}

func get(t *testing.T, url string) string {
	resp, err := http.Get(url)
	if err != nil {
		t.Fatal(err)
	}
	defer resp.Body.Close()
	body, err := io.ReadAll(resp.Body)
	if err != nil {
		t.Fatal(err)
	}
	return string(body)
}

// metricsOfMirror returns only those that are a mirror's own, so that none stands in for a node's.
func metricsOfMirror(t *testing.T, info up.Info) string {
	free, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	free.Close()
	mirror := exec.CommandContext(t.Context(), cluster.Binary(t), "mirror", "--metrics-listen", free.Addr().String(),
		"--catalog", info.Catalog.Endpoints[0], "--store", info.Store.Endpoint, "--to", info.Store.Endpoint+"/turntable/copy")
	mirror.Env = []string{"TURNTABLE_SECRET=" + info.Secret}
	if err := mirror.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { mirror.Wait() })
	cluster.Eventually(t, time.Minute, func() error {
		conn, err := net.Dial("tcp", free.Addr().String())
		if err == nil {
			conn.Close()
		}
		return err
	})
	own := regexp.MustCompile(`(?m)^turntable_mirror_.*\n`)
	return strings.Join(own.FindAllString(get(t, "http://"+free.Addr().String()+"/metrics"), -1), "")
}

func TestAlertsAndDashboardUseRealMetrics(t *testing.T) {
	c := cluster.Start(t, up.Config{Nodes: 1})
	metrics := get(t, c.Part("node-1").URL+"/metrics") + metricsOfMirror(t, c.Info())
	label := regexp.MustCompile(`(\w+)=~?"([^"]*)"`)
	for _, file := range []string{"prometheus/alerts.yml", "grafana/dashboard.json"} {
		for _, use := range find(t, file, `\b((?:turntable|process)_\w+)(\{[^}]*\})?`) {
			// A series must be there before its first event, or rate() would miss that event.
			series := []string{`[ {]`}
			for _, l := range label.FindAllStringSubmatch(use[2], -1) {
				for value := range strings.SplitSeq(l[2], "|") {
					if l[1] != "job" {
						series = append(series, `\{.*\b`+l[1]+`="`+value+`"`)
					}
				}
			}
			for _, s := range series {
				if !regexp.MustCompile(`(?m)^` + use[1] + s).MatchString(metrics) {
					t.Errorf("%s uses %s, but a new node or mirror has no %s%s", file, use[0], use[1], s)
				}
			}
		}
	}
}

func TestManifestsAndUnitsUseRealFlags(t *testing.T) {
	var allHelp string
	expect := func(file, pattern, help string) {
		for _, use := range find(t, file, pattern) {
			if flag := "--" + strings.ReplaceAll(strings.ToLower(use[1]), "_", "-"); !strings.Contains(help, "  "+flag+" ") {
				t.Errorf("%s sets %s, which is no flag", file, flag)
			}
		}
	}
	const variable = `TURNTABLE_(\w+)=`
	for command, manifest := range map[string]string{"node": "nodes.yaml", "catalog": "catalog.yaml", "store": "store.yaml"} {
		help, err := exec.Command(cluster.Binary(t), command, "--help").Output()
		if err != nil {
			t.Fatal(err)
		}
		expect("kubernetes/"+manifest, `- --([\w-]+)`, string(help))
		expect("systemd/"+command+".env", variable, string(help))
		allHelp += string(help)
	}
	help, err := exec.Command(cluster.Binary(t), "mirror", "--help").Output()
	if err != nil {
		t.Fatal(err)
	}
	expect("systemd/mirror.env", variable, string(help))
	expect("systemd/turntable@.service", variable, allHelp)
}
