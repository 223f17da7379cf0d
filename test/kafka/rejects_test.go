package kafka

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/turntable-db/turntable/internal/local/up"
	"github.com/turntable-db/turntable/test/cluster"
)

func TestBadRecordsAreKeptOnceAndFailNoBatch(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	s := site{t, cluster.Start(t, up.Config{Nodes: 2, Dir: dir})}
	s.call("PUT", "/v1/tables/t", `{"columns": [{"name": "n", "type": "long"}]}`)
	token := s.newToken("depot", "append")
	c := s.connectAs(0, token)
	id := c.newID()
	mixed, onlyBad := batch(id, 0, 0, 0), batch(id, 0, 4)
	mixed.Values = append(mixed.Values, nil, []byte(" {\"n\":\n\"secret\"}\n"), []byte("{\n\"n\": 1\n}"))
	onlyBad.Values = [][]byte{{}, []byte("\xff<13>no JSON"), []byte(`{"n":7,"m":1}`)}
	first, second := c.send(mixed).expect(ok), c.send(onlyBad).expect(ok)
	c.send(batch(id, 0, 7, 2)).expect(ok)

	// The first landing stands, although one of its rejects would now be a row.
	s.call("POST", "/v1/tables/t/columns", `{"name": "m", "type": "long"}`)
	if again := s.connectAs(1, token).send(mixed, onlyBad).expect(ok, ok); again.BaseOffset != second.BaseOffset {
		t.Errorf("its offset was %d, and then %d", second.BaseOffset, again.BaseOffset)
	}
	// This node has not been told of the new column.
	late := batch(id, 0, 8)
	late.Values = [][]byte{[]byte(`{"n":3,"m":1}`)}
	c.send(late).expect(ok)
	s.expectRows(0, 1, 2, 3)

	want := append([][]byte{nil, mixed.Values[2]}, onlyBad.Values...)
	offsets := []int64{first.BaseOffset, first.BaseOffset, second.BaseOffset, second.BaseOffset, second.BaseOffset}
	lines := bytes.Split(bytes.TrimSpace(s.call("GET", "/v1/tables/t/rejects", "")), []byte("\n"))
	if len(lines) != len(want) {
		t.Fatalf("the rejects are %s", lines)
	}
	for i, line := range lines {
		var got struct {
			Version      uint64
			Token, Error string
			Record       []byte
		}
		s.must(json.Unmarshal(line, &got))
		if got.Version != s.versionAt(offsets[i]) || got.Token != "depot" || got.Error == "" ||
			!bytes.Equal(got.Record, want[i]) || (got.Record == nil) != (want[i] == nil) {
			t.Errorf("the record %q became %s", want[i], line)
		}
	}
	if counted := s.Metric("node-1", "turntable_rejected_rows_total") + s.Metric("node-2", "turntable_rejected_rows_total"); counted != 5 {
		t.Errorf("%v rejects were counted", counted)
	}
	log, err := os.ReadFile(filepath.Join(dir, "logs", "node-1.log"))
	if s.must(err); bytes.Count(log, []byte("kept as rejects")) != 1 || bytes.Contains(log, []byte("secret")) {
		t.Errorf("the log should tell of rejects once, and have no value:\n%s", log)
	}
}

// A producer that never retries must lose no batch because a rescued field has become a column.
func TestRescuedFieldsAndEarlierNamesFailNoBatch(t *testing.T) {
	t.Parallel()
	s := site{t, cluster.Start(t, up.Config{Nodes: 2})}
	s.call("PUT", "/v1/tables/t", `{"columns": [{"name": "old", "type": "long"}, {"name": "extra", "type": "json"}]}`)
	s.call("PATCH", "/v1/tables/t", `{"rescue": "extra"}`)
	s.call("PATCH", "/v1/tables/t/columns/old", `{"name": "n"}`)
	token := s.newToken("depot", "append")
	produce := func() {
		for node := range 2 {
			c := s.connectAs(node, token)
			b := batch(c.newID(), 0, 0)
			b.Values = [][]byte{[]byte(`{"old":1,"volts":3.30}`)}
			c.send(b).expect(ok)
		}
	}
	produce()
	s.call("POST", "/v1/tables/t/columns", `{"name": "volts", "type": "double"}`)
	produce()
	want := strings.Repeat(`{"n":1,"extra":{"volts":3.30},"volts":null}`+"\n", 2) + strings.Repeat(`{"n":1,"extra":null,"volts":3.3}`+"\n", 2)
	if got := s.call("GET", "/v1/tables/t/rows", ""); string(got) != want {
		t.Errorf("the rows are\n%s", got)
	}
}
