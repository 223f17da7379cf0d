package kafka

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"path"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/sasl/plain"

	"github.com/turntable-db/turntable/internal/local/up"
	"github.com/turntable-db/turntable/test/cluster"
)

// mockRegistry returns the variable that gives nodes its address. It is down while schemaOf returns no text.
func mockRegistry(t testing.TB, schemaOf func(id int) (format, text string)) string {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		id, _ := strconv.Atoi(path.Base(r.URL.Path))
		format, text := schemaOf(id)
		if text == "" {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
		json.NewEncoder(w).Encode(map[string]string{"schemaType": format, "schema": text})
	}))
	t.Cleanup(server.Close)
	return "TURNTABLE_SCHEMA_REGISTRY=" + server.URL
}

// growing is a registry in which each schema has the field n, and as many more as its id says.
func growing(t testing.TB, down *atomic.Bool) string {
	return mockRegistry(t, func(id int) (string, string) {
		fields := `{"name":"n","type":"long"}`
		for i := range id {
			fields += fmt.Sprintf(`,{"name":"f%d","type":"long"}`, i)
		}
		if down.Load() {
			return "", ""
		}
		return "AVRO", `{"type":"record","name":"R","fields":[` + fields + `]}`
	})
}

func frame(id int) []byte { return binary.BigEndian.AppendUint32([]byte{0}, uint32(id)) }

// grown returns a record that has n in every field.
func grown(id, n int) []byte {
	return append(frame(id), bytes.Repeat(binary.AppendVarint(nil, int64(n)), 1+id)...)
}

// newProducer returns an idempotent one that leaves partitions to its caller.
func newProducer(t testing.TB, c *cluster.Cluster, more ...kgo.Opt) *kgo.Client {
	var brokers []string
	for _, node := range c.Info().Role(up.RoleNode) {
		brokers = append(brokers, node.Kafka)
	}
	p, err := kgo.NewClient(append(more, kgo.SeedBrokers(brokers...), kgo.RecordPartitioner(kgo.ManualPartitioner()),
		kgo.MetadataMinAge(250*time.Millisecond), kgo.SASL(plain.Auth{User: "any", Pass: c.Info().Token}.AsMechanism()))...)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(p.Close)
	return p
}

func TestWhileTheRegistryIsDownOnlyUnknownSchemasWait(t *testing.T) {
	var down atomic.Bool
	s := start(t, 1, growing(t, &down))
	s.call("PUT", "/v1/topics/t", `{"table": "t", "evolve": true}`)
	c := s.connect(0)
	known, unknown := batch(-1, -1, -1), batch(c.newID(), 0, 0)
	known.Values, unknown.Values = [][]byte{grown(0, 1)}, [][]byte{grown(0, 2), grown(1, 3)}
	c.send(known).expect(ok)
	down.Store(true)
	c.send(unknown, known).expect([]*kerr.Error{kerr.NotEnoughReplicas}, ok)
	down.Store(false)
	c.insist(unknown)
	s.expectText("/v1/tables/t/rows", `{"n":1,"f0":null} {"n":1,"f0":null} {"n":2,"f0":null} {"n":3,"f0":3}`)
	s.expectText("/v1/tables/t/rejects", "")
}

func TestWhileTheRegistryIsDownAProducerWithoutAnswersLosesNoRecord(t *testing.T) {
	var down atomic.Bool
	s := start(t, 1, growing(t, &down))
	s.call("PUT", "/v1/topics/t", `{"table": "t", "evolve": true}`)
	c, b := s.connect(0), batch(-1, -1, -1)
	b.Values = [][]byte{grown(0, 1)}
	c.send(b).expect(ok)
	down.Store(true)
	b.Values = [][]byte{grown(0, 2), grown(1, 3)}
	q := b.Request(patience)
	q.Acks = 0
	s.must(c.conn.Send(q))
	s.awaitBody("/v1/tables/t/rejects", func(body string) bool { return strings.Contains(body, "acks=0") })
	s.expectText("/v1/tables/t/rows", `{"n":1} {"n":2}`)
}

// Two producers send Avro of ever newer schemas, while their topic moves to and fro, nodes are killed and paused, and the registry fails.
func TestRecordsLandOnceAndWholeWhileEverythingChanges(t *testing.T) {
	const producers, partitions, recordsPerSchema = 2, 16, 5000
	var down, stop atomic.Bool
	s := start(t, 3, growing(t, &down))
	move := func(table string) {
		cluster.Eventually(t, patience, func() error {
			if a := s.Caller("node-1", patience).Call("PUT", "/v1/topics/scans-v1", `{"table": "`+table+`", "evolve": true}`); a.Status/100 != 2 {
				return fmt.Errorf("%v", a)
			}
			return nil
		})
	}
	schemaOf := func(n int) int { return min(n/recordsPerSchema, 30) }
	move("t")
	var sending sync.WaitGroup
	var acknowledged atomic.Int64
	for first := range producers {
		p := newProducer(t, s.Cluster)
		sending.Go(func() {
			for n := first; !stop.Load(); n += producers {
				record := &kgo.Record{Topic: "scans-v1", Partition: int32(n / producers % partitions), Value: grown(schemaOf(n), n)}
				p.Produce(context.Background(), record, func(_ *kgo.Record, err error) {
					if err == nil {
						acknowledged.Add(1)
					}
				})
				if n%10 < producers {
					time.Sleep(time.Millisecond)
				}
			}
			ctx, cancel := context.WithTimeout(t.Context(), 2*patience)
			defer cancel()
			if err := p.Flush(ctx); err != nil {
				t.Error(err)
			}
		})
	}
	defer sending.Wait()
	defer stop.Store(true)
	for _, step := range []func(){
		func() { s.Pause("node-2"); move("u") },
		func() { s.Resume("node-2"); down.Store(true) },
		func() { s.Kill("node-3"); move("t") },
		func() { s.Restart("node-3"); down.Store(false) },
		func() { move("u") },
		func() { stop.Store(true) },
	} {
		time.Sleep(1500 * time.Millisecond)
		step()
	}
	sending.Wait()

	seen, newest := map[int]bool{}, [producers]int{}
	for _, table := range []string{"t", "u"} {
		s.expectText("/v1/tables/"+table+"/rejects", "")
		var last [producers * partitions]int
		for line := range bytes.Lines(s.call("GET", "/v1/tables/"+table+"/rows", "")) {
			var row struct {
				N       int
				Arrived string `json:"_turntable_arrived"`
				Error   string `json:"_turntable_error"`
			}
			s.must(json.Unmarshal(line, &row))
			line = bytes.Replace(line, []byte(row.Arrived), nil, 1) // Its minutes and seconds would count as fields.
			if fields := bytes.Count(line, fmt.Append(nil, ":", row.N)); row.Error != "" || seen[row.N] || row.N < last[row.N%len(last)] || fields != 1+schemaOf(row.N) {
				t.Fatalf("this row of %s is doubled, out of order or not whole: %s", table, line)
			}
			seen[row.N], last[row.N%len(last)], newest[row.N%producers] = true, row.N, max(newest[row.N%producers], row.N/producers+1)
		}
	}
	if sent := newest[0] + newest[1]; len(seen) != sent || int(acknowledged.Load()) != sent || sent < 2*recordsPerSchema {
		t.Errorf("of %d records, %d were acknowledged, and %d are stored", sent, acknowledged.Load(), len(seen))
	}
}
