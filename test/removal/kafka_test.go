package removal

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/apache/arrow-go/v18/arrow/ipc"
	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/turntable-db/turntable/client"
	"github.com/turntable-db/turntable/internal/bench/producer"
	"github.com/turntable-db/turntable/internal/local/up"
	"github.com/turntable-db/turntable/test/cluster"
)

// keyed is a row with its Kafka columns.
type keyed struct {
	N int32 `json:"n"`
	client.Kafka
}

func keyedBy(n int32, key string) keyed {
	return keyed{n, client.Kafka{
		Key: []byte(key), Headers: []client.KafkaHeader{{Key: "from", Value: []byte("header of " + key)}, {Key: "empty"}},
		Timestamp: time.UnixMilli(1_800_000_000_000 + int64(n)).UTC(), Partition: new(n % 16),
	}}
}

// produce sends a batch of two records with the same key and headers: the row, and one that is no JSON.
func (s *site) produce(row keyed) { s.produceTo(scans, row) }

func (s *site) produceTo(topic string, row keyed) {
	raw := must(net.Dial("tcp", s.Info().Role(up.RoleNode)[0].Kafka))
	defer raw.Close()
	conn := producer.New(raw)
	conn.SetDeadline(time.Now().Add(patience))
	must(0, conn.SignIn(s.Info().Token))
	b := producer.Batch{
		Topic: topic, Partition: *row.Partition, ID: must(conn.NewID()), Time: row.Timestamp.Add(time.Second),
		Values: [][]byte{encode([]scan{{N: row.N}}), []byte("bad")},
		Rest: func(_ int, r *kmsg.Record) {
			r.Key, r.TimestampDelta64 = row.Key, -1000
			for _, h := range row.Headers {
				r.Headers = append(r.Headers, kmsg.Header(h))
			}
		},
	}
	cluster.Eventually(s.t, patience, func() error { return kerr.ErrorForCode(must(conn.Produce(b.Request(patience))).ErrorCode) })
}

// expectKeyed checks the rows, and the rejects, which those from Kafka have beside them.
func (s *site) expectKeyed(want ...keyed) {
	s.t.Helper()
	read := func(where ...string) (got []keyed) {
		stream := must(s.client.Read(s.t.Context(), scans, client.Query{Columns: client.KafkaColumns("n"), Where: where}, client.NDJSON))
		defer stream.Close()
		for line := range bytes.Lines(must(io.ReadAll(stream))) {
			got = append(got, keyed{})
			must(0, json.Unmarshal(line, &got[len(got)-1]))
		}
		return got
	}
	if got := read(); !reflect.DeepEqual(got, want) {
		s.t.Fatalf("the rows are %+v, not %+v", got, want)
	}
	for range 5 { // Plain lookups bring the row into the row cache, which lacks these columns.
		where := fmt.Sprint("n.eq.", want[0].N)
		if s.read(client.Query{Where: []string{where}}); !reflect.DeepEqual(read(where), want[:1]) {
			s.t.Fatalf("a lookup finds %+v", read(where))
		}
	}
	var got []keyed
	for reject, err := range s.client.Rejects(s.t.Context(), scans, client.Query{Columns: client.KafkaColumns("version")}) {
		got = append(got, keyed{Kafka: must(reject, err).Kafka})
	}
	want = slices.DeleteFunc(slices.Clone(want), func(row keyed) bool { return row.Partition == nil })
	if !slices.EqualFunc(got, want, func(a, b keyed) bool { return reflect.DeepEqual(a.Kafka, b.Kafka) }) {
		s.t.Fatalf("the rejects are %+v, not %+v", got, want)
	}
}

func TestKafkaColumnsSurviveCompactionAndTheLossOfTheCatalog(t *testing.T) {
	s := start(t, up.Config{Nodes: 1}, 100*time.Millisecond, 0)
	s.awaitArchived(s.append(scan{N: 100}).Version)
	if f := s.manifest().Files[0]; len(f.Columns) != 4 {
		t.Errorf("a file with only rows from HTTP has the columns %+v", f.Columns)
	}
	var want []keyed
	write := func() {
		n := int32(len(want))
		if want = append(want, keyed{N: n}); n%3 == 2 {
			s.append(scan{N: n})
		} else {
			want[n] = keyedBy(n, fmt.Sprint("key ", n))
			s.produce(want[n])
		}
	}
	s.delete("n.eq.100")
	for range 19 {
		write()
		s.expectKeyed(want...)
		s.awaitAllArchived()
	}
	cluster.Eventually(t, patience, func() error {
		if files := len(s.manifest().Files); files > 12 {
			return fmt.Errorf("there are %d files", files)
		}
		return nil
	})
	s.expect(201, "POST", "/v1/tables/scans/columns", "", `{"name": "new", "type": "long"}`)
	s.expectKeyed(want...)

	write()
	s.Kill("node-1")
	s.EmptyCatalog()
	info := s.Info()
	if out, err := s.command("", "restore", "--failed-at", "1h", "--catalog", info.Catalog.Endpoints[0], "--store", info.Store.Endpoint,
		"--secret-file", filepath.Join(s.dir, "secret")); err != nil {
		t.Fatal(out)
	}
	s.Restart("node-1")
	s.AwaitReady(patience, "node-1")
	s.expectKeyed(want...)
	s.verify()
}

func TestKafkaColumnsAreShownInEveryFormatIfTheyAreNamed(t *testing.T) {
	s := start(t, up.Config{Nodes: 1}, time.Second, 0)
	s.produce(keyedBy(1, "k"))
	s.append(scan{N: 2})
	const headers = `[{"key":"from","value":"aGVhZGVyIG9mIGs="},{"key":"empty","value":null}]`
	columns := client.KafkaColumns("n")
	for args, want := range map[string]string{
		"read --format csv --columns " + strings.Join(columns, ","): `1,aw==,"` + strings.ReplaceAll(headers, `"`, `""`) + `",2027-01-15T08:00:00.001000Z,1` + "\n2,,,,\n",
		"read --where _turntable_key=aw== --format ndjson":          `{"parcel":null,"batch":0,"n":1,"at":null}` + "\n",
		"rejects --kafka":        "PARTITION",
		"rejects --kafka --json": `"_turntable_key":"aw==","_turntable_headers":` + headers,
	} {
		if out, err := s.command("", append(strings.Fields(args), scans)...); err != nil || !strings.Contains(out, want) {
			t.Errorf("%s: %v: %s", args, err, out)
		}
	}
	if plain := s.expect(200, "GET", rowsPathOfScans, "", "") + s.expect(200, "GET", rejectsPath, "", ""); strings.Contains(plain, "_turntable") {
		t.Errorf("they are shown unasked: %s", plain)
	}
	s.expect(400, "GET", rowsPathOfScans+"?columns=_turntable_key,_turntable_shift", "", "")

	stream := must(s.client.Read(t.Context(), scans, client.Query{Columns: columns}, client.Arrow))
	defer stream.Close()
	batches := must(ipc.NewReader(stream))
	defer batches.Release()
	if !batches.Next() || batches.RecordBatch().Column(2).ValueStr(0) != headers || !batches.RecordBatch().Column(2).IsNull(1) {
		t.Errorf("in Arrow they are %v: %v", batches.RecordBatch(), batches.Err())
	}
}

const rowsPathOfScans = "/v1/tables/" + scans + "/rows"

func TestKeysAndHeadersAreErasedWithTheirRowsAndRejects(t *testing.T) {
	const epoch, within, secret = 400 * time.Millisecond, 120, "zQx7-Kw9-Zp3"
	s := start(t, up.Config{}, epoch, within)
	f, kept := &finder{s, []byte(secret), map[string]bool{}}, keyedBy(1, "kept")
	s.produce(kept)
	s.produce(keyedBy(2, secret))
	s.awaitAllArchived()
	s.produce(keyedBy(3, secret))
	if found := f.places(); found["data.parquet"] == "" || found["pack"] == "" {
		t.Fatalf("before the removal the key is in %v", found)
	}
	where := []string{"_turntable_key.eq." + strings.Trim(string(must(json.Marshal([]byte(secret)))), `"`)}
	s.delete(where...)
	must(s.client.Delete(t.Context(), scans, client.Delete{Where: where, Rejects: true}))
	s.expectKeyed(kept)
	cluster.Eventually(t, patience, func() error {
		if left := f.places(); len(left) > 0 {
			time.Sleep(epoch)
			return fmt.Errorf("the key is still in %v", left)
		}
		return nil
	})
	s.expectKeyed(kept)
	s.verify()
}
