package e2e

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/turntable-db/turntable/client"
	"github.com/turntable-db/turntable/internal/local/up"
	"github.com/turntable-db/turntable/test/cluster"
)

// headed is one write of a bundle, with the row n.
func headed(table, fields string, n int) string {
	return fmt.Sprintf(`{"_turntable_write": {"table": %q%s}}`, table, fields) + "\n" + numberedRows(n, n+1)
}

// expectLines sends a bundle. Each of want is a status, and for a repeat also a star.
func (s site) expectLines(query, body, want string, headers ...string) {
	s.t.Helper()
	answer := s.expect(200, 1, "POST /v1/writes"+query, body, headers...).body
	wanted, lines := strings.Fields(want), slices.Collect(strings.Lines(answer))
	if len(lines) != len(wanted) {
		s.t.Fatalf("want %d lines, got %d: %.2000s", len(wanted), len(lines), answer)
	}
	for i, line := range lines {
		var l struct {
			Status    int
			Duplicate bool
		}
		_ = json.Unmarshal([]byte(line), &l)
		if fmt.Sprint(l.Status, map[bool]string{true: "*"}[l.Duplicate]) != wanted[i] {
			s.t.Fatalf("line %d of %d: want %s, got %s", i+1, len(lines), wanted[i], line)
		}
	}
}

func TestEachWriteOfABundleKeepsItsOwnPromises(t *testing.T) {
	s := start(t, up.Config{})
	rows := s.numbered("a")
	s.numbered("b")
	s.expect(200, 0, "POST "+rows, numberedRows(0, 1), "Idempotency-Key", "alone")
	s.expectLines("", headed("a", `, "key": "alone"`, 0)+headed("a", `, "key": "alone"`, 99)+
		headed("default.a", `, "key": "k"`, 1)+headed("a", `, "key": "k"`, 1)+headed("a", `, "key": "k"`, 99)+headed("b", `, "key": "k"`, 0)+
		headed("missing", "", 99)+headed("a", "", 99)+"{\"n\": []}\n"+headed("a", `, "generation": "77.0"`, 99)+
		strings.TrimSpace(headed("a", `, "producer": "p", "sequence": 1`, 2)), "200* 422 200 200* 422 200 404 400 409 200")
	if a := s.expect(200, 2, "POST "+rows, numberedRows(2, 3), "Turntable-Producer", "p", "Turntable-Sequence", "1"); !strings.Contains(a.body, `"duplicate":true`) {
		t.Errorf("sent alone, a bundled write got %s", a.body)
	}
	s.expectLines("?bad_rows=divert", headed("a", "", 3)+"{\"n\": []}\n", "200")

	var bound struct{ Token string }
	_ = json.Unmarshal([]byte(s.expect(201, 0, "POST /v1/tokens", `{"name": "d", "right": "append", "tables": ["a"], "producer": "d"}`).body), &bound)
	s.expectLines("", headed("b", "", 99)+headed("a", `, "producer": "p", "sequence": 2`, 99)+headed("a", `, "key": "k"`, 4),
		"403 403 200", "Authorization", "Bearer "+bound.Token)
	s.expectEachOnce("a", 5)

	// A row can't make a writer begin another write.
	writer := s.client().NewWriter(client.WriterConfig{})
	_, _ = writer.Write(t.Context(), "a", client.Write{Body: []byte(headed("b", "", 0))})
	if err := writer.Close(t.Context()); client.Code(err) != "invalid_request" {
		t.Errorf("a row like a heading got %v", err)
	}
	count := 10_000
	if cluster.Race() { // A node takes on only as many as it can in 5 s.
		count = 2000
	}
	var most strings.Builder
	for n := range count {
		most.WriteString(headed("b", fmt.Sprintf(`, "key": "%d"`, n), n+1))
	}
	s.expectLines("", most.String(), strings.Repeat("200 ", count))
	s.expectLines("", most.String(), strings.Repeat("200* ", count))
	s.expectLines("?bad_rows=divert", most.String(), strings.Repeat("200* ", count))
	s.expectEachOnce("b", count+1)
}

func TestTheGoWriterRidesOutKilledNodesAndAlterations(t *testing.T) {
	s := start(t, withLatency)
	s.numbered("gathered")
	c := s.client()
	writer := c.NewWriter(client.WriterConfig{})
	var stopped atomic.Bool
	var writing sync.WaitGroup
	var n int
	writing.Go(func() {
		for ; !stopped.Load() && t.Context().Err() == nil; n++ {
			_, _ = writer.Write(t.Context(), "gathered", client.Write{Body: []byte(numberedRows(n, n+1))})
			time.Sleep(time.Millisecond)
		}
	})
	s.expect(201, 0, "POST /v1/tables/gathered/columns", `{"name": "spare", "type": "int"}`)
	s.awaitWrites("gathered")
	s.expect(200, 0, "PATCH /v1/tables/gathered/columns/spare", `{"name": "other"}`)
	eachNodeGoes(s, s.Kill)
	stopped.Store(true)
	writing.Wait()
	if err := writer.Close(t.Context()); err != nil {
		t.Fatal(err)
	}
	s.expectEachOnce("gathered", n)
}

func TestBenchChecksGateways(t *testing.T) {
	t.Parallel()
	shell{t, t.TempDir()}.prints("bench --door gateway --tls --traffic repeats --nodes 2 --rate 500 --tables 4 --warmup 1s --duration 2s --plain-rate 0", "Every promise held")
}
