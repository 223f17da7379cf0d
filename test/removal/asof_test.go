package removal

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/turntable-db/turntable/client"
	"github.com/turntable-db/turntable/internal/local/up"
)

func TestAReadAsOfATimeGoesByTheHistory(t *testing.T) {
	s := start(t, up.Config{Nodes: 1}, time.Second, 0)
	s.append(scan{N: 1})
	s.awaitArchived(s.append(scan{N: 2}).Version)
	s.delete("n.eq.1")
	s.append(scan{N: 3})
	var history []client.Version
	for v, err := range s.client.History(t.Context(), scans, 0) {
		history = append(history, must(v, err))
	}
	for i, v := range history[:len(history)-1] {
		if v.Time.Equal(history[i+1].Time) {
			continue
		}
		for _, asOf := range []time.Time{v.Time, history[i+1].Time.Add(-time.Nanosecond)} {
			stream := must(s.client.Read(t.Context(), scans, client.Query{AsOf: asOf}, client.NDJSON))
			if stream.Close(); stream.Version != v.Version {
				t.Errorf("%v led to version %d, not %d", asOf, stream.Version, v.Version)
			}
		}
	}
	for asOf, want := range map[time.Time]string{history[0].Time: "[{ 0 1 <nil>}]", time.Now().Add(time.Hour): "[{ 0 2 <nil>} { 0 3 <nil>}]"} {
		if got := s.read(client.Query{AsOf: asOf}); fmt.Sprint(got) != want {
			t.Errorf("as of %v the rows are %v", asOf, got)
		}
	}
	first := history[0].Time.Format(time.RFC3339Nano)
	if out, err := s.command("", "read", scans, "--as-of", first, "--where", "n=1", "--columns", "n"); err != nil || strings.TrimSpace(out) != `{"n":1}` {
		t.Errorf("%v: %s", err, out)
	}
	for _, query := range []string{"2020-01-01T00:00:00Z", "yesterday", first + "&version=1", first + "&follow=true"} {
		s.expect(400, "GET", rowsPathOfScans+"?as_of="+query, "", "")
	}
}
