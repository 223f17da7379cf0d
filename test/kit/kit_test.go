//go:build kit

// Package kit runs Apache Iceberg's REST Compatibility Kit against a real cluster. `make test-kit` fetches its jars.
package kit

import (
	"encoding/xml"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/turntable-db/turntable/internal/local/up"
	"github.com/turntable-db/turntable/test/cluster"
)

func TestMain(m *testing.M) { cluster.Main(m) }

type result struct {
	Name    string  `xml:"name,attr"`
	Class   string  `xml:"classname,attr"`
	Failure string  `xml:"failure"`
	Error   string  `xml:"error"`
	Skipped *string `xml:"skipped"`
}

// runKit returns a result for each of the kit's tests.
func runKit(t *testing.T) []result {
	c, reports := cluster.Start(t, up.Config{Nodes: 1}), t.TempDir()
	java := exec.CommandContext(t.Context(), "java", "-cp", filepath.Join(os.Getenv("TEST_KIT_JARS"), "*"), "-Drck.local=false",
		"org.junit.platform.console.ConsoleLauncher", "execute", "--details=none", "--reports-dir", reports,
		"--select-class", "org.apache.iceberg.rest.RESTCompatibilityKitSuite")
	// The kit turns _ in these names into a dot, and __ into a dash.
	java.Env = append(os.Environ(), "CATALOG_URI="+c.Part("node-1").URL+"/iceberg/rw", "CATALOG_TOKEN="+c.Info().Token,
		"CATALOG_IO__IMPL=org.apache.iceberg.aws.s3.S3FileIO",
		"CATALOG_S3_ACCESS__KEY__ID="+c.Info().Store.EngineAccessKey, "CATALOG_S3_SECRET__ACCESS__KEY="+c.Info().Store.EngineSecretKey,
		"CATALOG_RCK_REQUIRES__NAMESPACE__CREATE=true", "CATALOG_RCK_SUPPORTS__SERVERSIDE__RETRY=true")
	output, _ := java.CombinedOutput() // It fails if any test does.
	var report struct {
		Results []result `xml:"testcase"`
	}
	text, err := os.ReadFile(filepath.Join(reports, "TEST-junit-platform-suite.xml"))
	if err != nil || xml.Unmarshal(text, &report) != nil {
		t.Fatalf("the kit left no report: %v\n%s", err, output)
	}
	return report.Results
}

// expectedFailures returns, for each test that may not pass, the words that its failure must have.
func expectedFailures(t *testing.T) map[string]string {
	text, err := os.ReadFile("expected-failures.txt")
	if err != nil {
		t.Fatal(err)
	}
	expected := map[string]string{}
	var words string
	for line := range strings.Lines(string(text)) {
		line = strings.TrimSpace(line)
		if rest, ok := strings.CutPrefix(line, "> "); ok {
			words = rest
		} else if line != "" && line[0] != '#' {
			expected[line] = words
		}
	}
	return expected
}

func TestKit(t *testing.T) {
	expected, passed := expectedFailures(t), 0
	results := runKit(t)
	for _, r := range results {
		name := strings.TrimPrefix(r.Class, "org.apache.iceberg.rest.RESTCompatibilityKit") + "." + strings.Replace(r.Name, "()", "", 1)
		failure := r.Failure + r.Error
		if r.Skipped != nil {
			failure = "skipped by the kit: " + *r.Skipped
		}
		switch words, listed := expected[name]; {
		case failure == "" && listed:
			t.Errorf("%s passes: take it off the list", name)
		case failure == "":
			passed++
		case !listed || !strings.Contains(failure, words):
			t.Errorf("%s: %.1500s", name, failure)
		}
		delete(expected, name)
	}
	for name := range expected {
		t.Errorf("%s is listed, but was not run", name)
	}
	t.Logf("%d of %d tests pass", passed, len(results))
}
