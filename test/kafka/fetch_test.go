package kafka

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/turntable-db/turntable/internal/bench/producer"
	"github.com/turntable-db/turntable/internal/server/kafka"
	"github.com/turntable-db/turntable/test/cluster"
)

// What ListOffsets takes in place of a time.
const latest, earliest = -1, -2

// message is a record as a consumer gets it.
type message struct {
	Offset, Timestamp int64
	Key               []byte
	Value             string
	Headers           []kgo.RecordHeader
}

// connectByOffset returns a consumer that may read a keyed table with both Kafka records and other rows.
func (s site) connectByOffset() client {
	c := s.connect(0)
	c.conn.SetClientID("test-by-offset")
	return c
}

// fetchOnce returns one answer's records, and the offset to ask for next.
func (c client) fetchOnce(topic string, partition int32, offset int64, maxBytes int32) (got []message, next, end int64, _ error) {
	c.Helper()
	response, err := c.conn.Call(&kmsg.FetchRequest{Version: 11, IsolationLevel: 1, MaxBytes: maxBytes, Topics: []kmsg.FetchRequestTopic{{
		Topic: topic, Partitions: []kmsg.FetchRequestTopicPartition{{Partition: partition, FetchOffset: offset, PartitionMaxBytes: maxBytes}},
	}}})
	c.must(err)
	options := kgo.ProcessFetchPartitionOpts{Offset: offset, IsolationLevel: kgo.ReadCommitted()}
	p, next := kgo.ProcessFetchPartition(options, &response.(*kmsg.FetchResponse).Topics[0].Partitions[0], kgo.DefaultDecompressor(), nil)
	for _, r := range p.Records {
		got = append(got, message{r.Offset, r.Timestamp.UnixMilli(), r.Key, string(r.Value), append([]kgo.RecordHeader(nil), r.Headers...)})
	}
	return got, next, p.HighWatermark, p.Err
}

// fetch reads a partition to its end, which the position must reach exactly.
func (c client) fetch(topic string, partition int32, offset int64) (all []message) {
	c.Helper()
	for {
		got, next, end, err := c.fetchOnce(topic, partition, offset, 1<<rand.IntN(22))
		if c.must(err); next > end || next == offset && next < end {
			c.Fatalf("partition %d went from %d to %d, and ends at %d", partition, offset, next, end)
		}
		if all, offset = append(all, got...), next; next == end {
			return all
		}
	}
}

func (c client) offsetAt(topic string, partition int32, when int64) int64 {
	c.Helper()
	response, err := c.conn.Call(&kmsg.ListOffsetsRequest{Version: 5, Topics: []kmsg.ListOffsetsRequestTopic{{
		Topic: topic, Partitions: []kmsg.ListOffsetsRequestTopicPartition{{Partition: partition, Timestamp: when}},
	}}})
	c.must(err)
	p := response.(*kmsg.ListOffsetsResponse).Topics[0].Partitions[0]
	c.must(kerr.ErrorForCode(p.ErrorCode))
	return p.Offset
}

// expectLog takes pairs of an offset and a value of n, for partition 0.
func (c client) expectLog(topic string, from int64, want ...int64) {
	c.Helper()
	var got []int64
	for _, m := range c.fetch(topic, 0, from) {
		var row struct{ N int64 }
		c.must(json.Unmarshal([]byte(m.Value), &row))
		got = append(got, m.Offset, row.N)
	}
	if !slices.Equal(got, want) {
		c.Fatalf("from %d, %s has the offsets and values %v, not %v", from, topic, got, want)
	}
}

func (c client) expectRefusal(topic string, partition int32, offset int64, want *kerr.Error) {
	c.Helper()
	if got, _, _, err := c.fetchOnce(topic, partition, offset, 1<<20); !errors.Is(err, want) {
		c.Fatalf("%s/%d at %d gave %v and %v, not %v", topic, partition, offset, got, err, want)
	}
}

// logModel is what each partition of the table t must have.
type logModel struct {
	client
	random     *rand.Rand
	partitions [kafka.Partitions][]message
	received   int64
	rows       int
	// unplaced has the writes over HTTP, by their producer, until a read has shown their partitions and times.
	unplaced map[string][]message
}

func (m *logModel) row() string {
	m.rows++
	return fmt.Sprintf(`{"n":%d,"s":"%s"}`, m.rows, strings.Repeat("x", m.random.IntN(1<<m.random.IntN(9))))
}

func (m *logModel) produce() {
	b := producer.Batch{Topic: "t", Partition: m.random.Int32N(1 + m.random.Int32N(12)), ID: -1, Time: time.Now()}
	var records []message
	var want []int
	received := m.received
	for i := range 1 + m.random.IntN(1<<m.random.IntN(9)) {
		r := message{Offset: m.received + int64(i), Timestamp: b.Time.UnixMilli() - m.random.Int64N(500), Value: m.row()}
		switch received++; m.random.IntN(12) {
		case 0:
			r.Value = "no JSON"
		case 1:
			r.Value, received = r.Value+"\n"+m.row()+"\n"+m.row(), received+2
		case 2, 3:
			r.Key, r.Headers = []byte(r.Value[:m.random.IntN(8)]), []kgo.RecordHeader{{Key: "a", Value: []byte{1}}, {Key: "a"}}
		}
		if records, b.Values = append(records, r), append(b.Values, []byte(r.Value)); r.Value[0] == '{' {
			want = append(want, i)
		}
	}
	b.Rest = func(i int, r *kmsg.Record) {
		r.Key, r.TimestampDelta64 = records[i].Key, records[i].Timestamp-b.Time.UnixMilli()
		for _, h := range records[i].Headers {
			r.Headers = append(r.Headers, kmsg.Header(h))
		}
	}
	if told := m.send(b).expect(ok).BaseOffset; told != m.received {
		m.Fatalf("after %d rows and rejects a batch was told %d", m.received, told)
	}
	for _, i := range want {
		m.partitions[b.Partition] = append(m.partitions[b.Partition], records[i])
	}
	m.received = received
}

func (m *logModel) post(rows int) {
	var body strings.Builder
	depot := fmt.Sprint("depot-", m.random.IntN(5))
	for range rows {
		r := message{Offset: m.received, Value: m.row()}
		m.unplaced[depot], m.received = append(m.unplaced[depot], r), m.received+1
		body.WriteString(r.Value + "\n")
	}
	m.Caller("node-1", patience).Expect(m, 200, "POST", "/v1/tables/t/rows", body.String(), "Turntable-Producer", depot, "Turntable-Sequence", fmt.Sprint(m.rows))
}

func byOffset(m message, offset int64) int { return cmp.Compare(m.Offset, offset) }

// check reads each partition whole, and from random offsets and times.
func (m *logModel) check(c client) {
	m.Helper()
	for partition := range int32(kafka.Partitions) {
		got, want := c.fetch("t", partition, c.offsetAt("t", partition, earliest)), &m.partitions[partition]
		for depot, rows := range m.unplaced {
			if _, here := slices.BinarySearchFunc(got, rows[0].Offset, byOffset); here {
				for _, r := range rows {
					i, _ := slices.BinarySearchFunc(got, r.Offset, byOffset)
					r.Timestamp = got[min(i, len(got)-1)].Timestamp
					*want = append(*want, r)
				}
				delete(m.unplaced, depot)
			}
		}
		slices.SortFunc(*want, func(a, b message) int { return byOffset(a, b.Offset) })
		m.expectMessages(partition, got, *want)

		offset := m.random.Int64N(m.received + 1)
		first, _ := slices.BinarySearchFunc(got, offset, byOffset)
		m.expectMessages(partition, c.fetch("t", partition, offset), got[first:])
		if len(got) > 0 {
			when, found := got[m.random.IntN(len(got))].Timestamp+m.random.Int64N(2), int64(-1)
			if i := slices.IndexFunc(got, func(r message) bool { return r.Timestamp >= when }); i >= 0 {
				found = got[i].Offset
			}
			if told := c.offsetAt("t", partition, when); told != found {
				m.Fatalf("partition %d has the time %d at %d, not at %d", partition, when, found, told)
			}
		}
	}
	if len(m.unplaced) > 0 {
		m.Fatalf("no partition has the rows of %d producers", len(m.unplaced))
	}
}

func (m *logModel) expectMessages(partition int32, got, want []message) {
	m.Helper()
	for i := range max(len(got), len(want)) {
		if i >= min(len(got), len(want)) || !reflect.DeepEqual(got[i], want[i]) {
			m.Fatalf("record %d of partition %d is %v, not %v", i, partition, got[i:min(i+1, len(got))], want[i:min(i+1, len(want))])
		}
	}
}

func (m *logModel) remove(from, to int) {
	m.call("DELETE", fmt.Sprintf("/v1/tables/t/rows?where=n.ge.%d&where=n.lt.%d&keep_copies=true", from, to), "")
	for partition, records := range m.partitions {
		for i := range records {
			records[i].Value = strings.Join(slices.DeleteFunc(strings.Split(records[i].Value, "\n"), func(line string) bool {
				var row struct{ N int }
				return json.Unmarshal([]byte(line), &row) == nil && from <= row.N && row.N < to
			}), "\n")
		}
		m.partitions[partition] = slices.DeleteFunc(records, func(r message) bool { return r.Value == "" })
	}
}

func TestRecordsKeepTheirOffsetsThroughCheckpointsCompactionDeletesAndErasure(t *testing.T) {
	s := start(t, 2, "TURNTABLE_EPOCH_LENGTH=200ms", "TURNTABLE_ERASE_WITHIN=24s", "TURNTABLE_FILE_BYTES=65536")
	s.call("POST", "/v1/tables/t/columns", `{"name": "s", "type": "string"}`)
	m := logModel{random: rand.New(rand.NewPCG(1, 2)), unplaced: map[string][]message{}}
	for round := range 4 {
		m.client = s.connect(0)
		for range 60 {
			if m.produce(); m.random.IntN(3) == 0 {
				m.post(1 + m.random.IntN(30))
			}
		}
		m.post(1 + round%2*20_000)
		m.check(s.connect(round % 2))
		from := m.random.IntN(m.rows)
		m.remove(from, from+m.rows/8)
		m.remove(m.rows-3, m.rows+1)
		m.check(s.connect(round % 2))
		cluster.Eventually(t, patience, s.checkpointed)
	}
	cluster.Eventually(t, 4*patience, func() error {
		if s.Caller("node-1", patience).Call("GET", "/v1/tables/t/rows?version=80&columns=n", "").Status != 410 {
			return errors.New("no row has been erased")
		}
		return nil
	})
	s.Kill("node-2")
	s.Restart("node-2")
	s.AwaitReady(patience, "node-1", "node-2")
	m.check(s.connect(1))
}

func TestAConsumerThatAsksAfterAnAcknowledgmentGetsTheRecordOnAnyNode(t *testing.T) {
	s := start(t, 2)
	writer, reader := s.connect(0), s.connectAs(1, s.newToken("reader", "read"))
	id := writer.newID()
	for n := range int64(20) {
		writer.send(batch(id, 0, int32(n), int(n))).expect(ok)
		reader.expectLog("t", n, n, n)
	}
	if busy, quiet := reader.offsetAt("t", 0, latest), reader.offsetAt("t", 1, latest); busy != 20 || quiet != 0 {
		t.Errorf("the partitions end at %d and %d", busy, quiet)
	}
	reader.expectRefusal("t", 0, 21, kerr.OffsetOutOfRange)
	reader.expectRefusal("t", kafka.Partitions, 0, kerr.UnknownTopicOrPartition)
	reader.expectRefusal("typo", 0, 0, kerr.UnknownTopicOrPartition)
	s.connectAs(1, s.newToken("depot", "append")).expectRefusal("t", 0, 0, kerr.TopicAuthorizationFailed)
}

func TestOnlyAConsumerThatHasMissedExpiredRecordsIsOutOfRange(t *testing.T) {
	s := start(t, 1, "TURNTABLE_EPOCH_LENGTH=100ms", "TURNTABLE_ERASE_WITHIN=12s")
	s.call("POST", "/v1/tables/t/columns", `{"name": "at", "type": "timestamptz"}`)
	send := func(partition int32, n, year int) (offset int64) {
		cluster.Eventually(t, patience, func() error { // With such epochs a write may be refused.
			b := producer.Batch{Topic: "t", Partition: partition, ID: -1, Time: time.Now(), Values: [][]byte{fmt.Appendf(nil, `{"n":%d,"at":"%d-01-01T00:00:00Z"}`, n, year)}}
			answer, err := s.connect(0).conn.Produce(b.Request(patience))
			offset = answer.BaseOffset
			return cmp.Or(err, kerr.ErrorForCode(answer.ErrorCode))
		})
		return offset
	}
	await := func(what, path, text string, has bool) {
		cluster.Eventually(t, 4*patience, func() error {
			if bytes.Contains(s.call("GET", path, ""), []byte(text)) != has {
				return errors.New(what)
			}
			return nil
		})
	}
	send(1, 0, 2000)
	send(0, 1, 2000)
	send(2, 2, 2000)
	s.call("PATCH", "/v1/tables/t", `{"retention": {"column": "at", "keep": "1h"}}`)
	await("rows are left", "/v1/tables/t/rows", "2000", false)
	check := func() {
		t.Helper()
		c := s.connect(0)
		c.expectRefusal("t", 0, 1, kerr.OffsetOutOfRange)
		c.expectRefusal("t", 1, 0, kerr.OffsetOutOfRange)
		for partition, start := range []int64{2, 1, 3, 0} {
			if c.fetch("t", int32(partition), start); c.offsetAt("t", int32(partition), earliest) != start {
				t.Fatalf("partition %d does not start at %d", partition, start)
			}
		}
	}
	check()
	cluster.Eventually(t, 4*patience, func() error {
		send(9, 0, 2000) // The history is trimmed only as far as the last expiry.
		if bytes.Contains(s.call("GET", "/v1/tables/t/versions", ""), []byte(`"offset":2}`)) {
			return errors.New("the history is whole")
		}
		return nil
	})
	check()
	send(1, 3, 2000)
	young := send(0, 4, 3000)
	send(0, 5, 2000)
	send(0, 6, 3000)
	await("old rows are left", "/v1/tables/t/rows", "2000", false)
	s.connect(0).expectLog("t", 2, young, 4, young+2, 6)
	s.connect(0).expectRefusal("t", 1, 1, kerr.OffsetOutOfRange)
	if counted := s.Metric("node-1", "turntable_kafka_offset_out_of_range_total"); counted != 5 {
		t.Errorf("%v were counted", counted)
	}
}

// sendYears makes a table, and sends it a record of each year, with n counting from 0.
func (s site) sendYears(name, options string, years ...int) {
	s.call("PUT", "/v1/tables/"+name, `{"columns": [{"name": "n", "type": "long", "required": true}, {"name": "at", "type": "timestamptz"}]`+options+`}`)
	b := batch(s.connect(0).newID(), 0, 0)
	for n, year := range years {
		b.Topic, b.Values = name, append(b.Values, fmt.Appendf(nil, `{"n":%d,"at":"%d-01-01T00:00:00Z"}`, n, year))
	}
	cluster.Eventually(s, patience, func() error { // With short epochs a write may be refused.
		answer, err := s.connect(0).conn.Produce(b.Request(patience))
		return cmp.Or(err, kerr.ErrorForCode(answer.ErrorCode))
	})
}

func (s site) awaitBody(path string, holds func(body string) bool) {
	cluster.Eventually(s, 4*patience, func() error {
		if body := string(s.call("GET", path, "")); !holds(body) {
			return errors.New(body)
		}
		return nil
	})
}

// expire returns once a rule has taken a year's rows out of some tables.
func (s site) expire(keep, year string, names ...string) {
	for _, name := range names {
		s.call("PATCH", "/v1/tables/"+name, `{"retention": {"column": "at", "keep": "`+keep+`"}}`)
	}
	for _, name := range names {
		s.awaitBody("/v1/tables/"+name+"/rows", func(rows string) bool { return !strings.Contains(rows, year) })
	}
}

// expectStart checks partition 0 at once, and again after a checkpoint. log is as for expectLog.
func (s site) expectStart(name string, start int64, log ...int64) {
	check := func() {
		c := s.connect(0)
		c.expectRefusal(name, 0, start-1, kerr.OffsetOutOfRange)
		if c.expectLog(name, start, log...); c.offsetAt(name, 0, earliest) != start {
			s.Errorf("%s does not start at %d", name, start)
		}
	}
	check()
	s.awaitBody("/v1/tables/"+name+"/versions", func(history string) bool {
		return strings.LastIndex(history, `"checkpoint"`) > strings.LastIndex(history, `"expire"`)
	})
	check()
}

func TestADeletedRowAfterTheExpiredOnesPutsNoConsumerOutOfRange(t *testing.T) {
	s := start(t, 1, "TURNTABLE_EPOCH_LENGTH=1s")
	s.sendYears("u", "", 2000, 3000, 3000)
	s.call("DELETE", "/v1/tables/u/rows?where=n.eq.1", "")
	s.expire("1h", "2000", "u")
	s.expectStart("u", 1, 2, 2)
}

func TestRecordsThatExpireOutOfOrderAllCountForTheStart(t *testing.T) {
	s := start(t, 1, "TURNTABLE_EPOCH_LENGTH=1s")
	s.sendYears("plain", "", 2020, 1900, 1900, 3000)
	s.sendYears("keyed", `, "key": ["n"]`, 2020, 1900, 1900, 3000)
	s.expire("700000h", "1900", "plain", "keyed")
	s.expire("1h", "2020", "plain", "keyed")
	s.expectStart("plain", 3, 3, 3)
	s.expectStart("keyed", 3, 3, 3, 4, 1, 5, 2, 6, 0) // The last three are the expiries' tombstones.
}

func TestConsumersAreServedAgainOnceAKeyedTableHasOnlyOneKindOfRow(t *testing.T) {
	s := start(t, 1, "TURNTABLE_EPOCH_LENGTH=200ms", "TURNTABLE_ERASE_WITHIN=24s")
	s.sendYears("k", `, "key": ["n"]`, 2020)
	c := s.connect(0)
	c.expectLog("k", 0, 0, 0)
	s.insist("POST", "/v1/tables/k/rows", `{"n":0}`, "over HTTP")
	c.expectRefusal("k", 0, 1, kerr.PolicyViolation)
	cluster.Eventually(t, 4*patience, func() error {
		_, _, _, err := c.fetchOnce("k", 0, 0, 1<<20)
		return err
	})
	var values []string
	for partition := range int32(kafka.Partitions) {
		for _, m := range c.fetch("k", partition, 0) {
			values = append(values, m.Value)
		}
	}
	if !slices.Equal(values, []string{`{"n":0,"at":null}`}) {
		t.Errorf("a consumer was served %v", values)
	}
}

func (s site) produceTo(topic string, n int) int64 {
	b := batch(-1, 0, 0, n)
	b.Topic = topic
	return s.connect(0).send(b).expect(ok).BaseOffset
}

func TestOffsetsJumpWhenANamePassesToAnotherTable(t *testing.T) {
	s := start(t, 2)
	c, id := s.connect(1), s.connect(0).newID()
	first := batch(id, 0, 1, 1)
	s.connect(0).send(batch(id, 0, 0, 0), first).expect(ok, ok)
	s.call("DELETE", "/v1/tables/t", "")
	s.call("POST", "/v1/tables/t/undrop", "")
	c.expectLog("t", 0, 0, 0, 1, 1)

	s.call("DELETE", "/v1/tables/t", "")
	s.call("PUT", "/v1/tables/t", columns)
	second := s.produceTo("t", 2)
	c.expectLog("t", 2, second, 2)
	if told := s.connect(0).send(first).expect(ok).BaseOffset; told != 1 {
		t.Errorf("a repeat of a batch in the former table was told %d", told)
	}
	s.call("PATCH", "/v1/tables/t", `{"name": "aside"}`)
	s.call("PATCH", "/v1/tables/aside", `{"name": "t"}`)
	c.expectLog("t", 2, second, 2)

	s.call("PUT", "/v1/tables/next", columns)
	s.produceTo("next", 3)
	s.call("PATCH", "/v1/tables/t", `{"name": "old"}`)
	s.call("PATCH", "/v1/tables/next", `{"name": "t"}`)
	fourth := s.produceTo("t", 4)
	c.expectLog("t", second+1, fourth-1, 3, fourth, 4)
	c.expectLog("old", 0, second, 2)

	s.call("PUT", "/v1/topics/a-topic", `{"table": "t"}`)
	c.expectLog("a-topic", fourth, fourth, 4)
	s.call("PUT", "/v1/topics/a-topic", `{"table": "old"}`)
	fifth := s.produceTo("a-topic", 5)
	c.fetchOnce("a-topic", 0, fourth+1, 1) // It may be told to try again.
	c.expectLog("a-topic", fourth+1, fifth-1, 2, fifth, 5)
	c.expectLog("old", second+1, second+1, 5)
}

func TestOffsetsJumpOnlyAfterARestoreThatLostRows(t *testing.T) {
	s := start(t, 1, "TURNTABLE_EPOCH_LENGTH=1s")
	backup := filepath.Join(t.TempDir(), "backup")
	command := func(args ...string) {
		if out, err := exec.Command(cluster.Binary(t), append(args, "--dir", s.Config().Dir)...).CombinedOutput(); err != nil {
			t.Fatalf("%s: %v: %s", args[0], err, out)
		}
	}
	restore := func(loses bool) {
		s.Kill("node-1")
		if s.EmptyCatalog(); loses {
			s.LoseVersionLog()
		}
		command("restore", backup, "--failed-at", "1h", fmt.Sprint("--accept-loss=", loses), "--catalog", s.Info().Catalog.Endpoints[0], "--store", s.Info().Store.Endpoint,
			"--secret-file", filepath.Join(s.Config().Dir, "secret"))
		s.Restart("node-1")
		s.AwaitReady(patience, "node-1")
	}
	s.produceTo("t", 9)
	s.call("DELETE", "/v1/tables/t", "")
	s.call("PUT", "/v1/tables/t", columns)
	first := s.produceTo("t", 0)
	command("backup", backup)
	s.produceTo("t", 8)
	restore(false)
	lost := s.produceTo("t", 1)
	s.connect(0).expectLog("t", 0, first, 0, first+1, 8, first+2, 1)
	restore(true)
	next := s.produceTo("t", 2)
	s.connect(0).expectLog("t", lost+1, next, 2)
	before := s.connect(0).fetch("t", 0, 0)
	cluster.Eventually(t, patience, s.checkpointed)
	restore(true) // Now only a manifest has the jump.
	if after := s.connect(0).fetch("t", 0, 0); !reflect.DeepEqual(after, before) || after[0].Offset != first {
		t.Errorf("%v became %v", before, after)
	}
}

func TestAFramedRecordWaitsForTheRegistryAndComesBackInItsFrame(t *testing.T) {
	var down atomic.Bool
	s := start(t, 2, growing(t, &down))
	s.call("PUT", "/v1/topics/t", `{"table": "t", "evolve": true}`)
	b := batch(-1, 0, 0)
	b.Values = [][]byte{grown(1, 5), []byte(`{"n":6,"f0":null,"f1":null}`), grown(2, 7)}
	s.connect(0).send(b).expect(ok)
	down.Store(true)
	c := s.connect(1)
	c.expectRefusal("t", 0, 0, kerr.NotLeaderForPartition)
	down.Store(false)
	cluster.Eventually(t, patience, func() error {
		got, _, _, err := c.fetchOnce("t", 0, 0, 1<<20)
		if err == nil && !slices.EqualFunc(got, b.Values, func(m message, sent []byte) bool { return m.Value == string(sent) }) {
			t.Fatalf("got %v", got)
		}
		return err
	})
}

func TestAFramedRecordComesBackWholeAfterItsNamesHavePassedToOtherColumns(t *testing.T) {
	s := start(t, 1, growing(t, new(atomic.Bool)))
	s.call("PUT", "/v1/topics/t", `{"table": "t", "evolve": true}`)
	var sent [][]byte
	send := func() {
		b := batch(-1, 0, 0)
		b.Values = [][]byte{grown(1, 5+len(sent))}
		s.connect(0).send(b).expect(ok)
		sent = append(sent, b.Values...)
	}
	send()
	s.call("PATCH", "/v1/tables/t/columns/f0", `{"name": "former"}`)
	send()
	s.call("POST", "/v1/tables/t/columns", `{"name": "f0", "type": "long"}`)
	send()
	cluster.Eventually(t, patience, func() error {
		got, _, _, err := s.connect(0).fetchOnce("t", 0, 0, 1<<20)
		if !slices.EqualFunc(got, sent, func(m message, sent []byte) bool { return m.Value == string(sent) }) {
			return errors.Join(err, fmt.Errorf("got %v", got))
		}
		return nil
	})
}

func (s site) encodedBytes() float64 {
	return s.Metric("node-1", `turntable_kafka_encoded_bytes_total{at="head"}`) + s.Metric("node-1", `turntable_kafka_encoded_bytes_total{at="behind"}`)
}

func TestConsumersAtTheHeadShareTheirReads(t *testing.T) {
	const consumers, writes = 20, 50
	s := start(t, 1)
	var reading sync.WaitGroup
	for range consumers {
		c := newProducer(t, s.Cluster, kgo.ConsumeTopics("t"))
		reading.Go(func() {
			for got := 0; got < writes*100 && t.Context().Err() == nil; {
				got += c.PollFetches(t.Context()).NumRecords()
			}
		})
	}
	for range writes {
		s.call("POST", "/v1/tables/t/rows", strings.Repeat("{\"n\":1234567890}\n", 100))
	}
	reading.Wait()
	encoded := s.encodedBytes()
	if sent := s.Metric("node-1", "turntable_kafka_fetched_bytes_total"); encoded == 0 || encoded > sent/4 {
		t.Errorf("%v bytes were encoded for %v that were sent", encoded, sent)
	}
}

// Each write leaves a small chunk without the late partition, and they all end before the one that is made for it.
func TestAPartitionThatIsBehindIsEncodedOnceWhileAnotherIsReadAtTheHead(t *testing.T) {
	s := start(t, 1)
	c, late := s.connect(0), batch(-1, 0, 0, 0)
	late.Partition = 1
	c.send(late).expect(ok)
	for n := int64(1); n <= 100; n++ {
		c.send(batch(-1, 0, 0, int(n))).expect(ok)
		c.expectLog("t", n, n, n)
	}
	small := s.encodedBytes()
	got, _, _, err := c.fetchOnce("t", 1, 0, 1<<20)
	if more := s.encodedBytes() - small; err != nil || len(got) != 1 || more > small {
		t.Errorf("it got %v and %v, for which %v bytes were encoded, after %v for all the other records", got, err, more, small)
	}
}

func TestATopicWhoseTableIsStillToBeMadeIsEmpty(t *testing.T) {
	s := start(t, 1, growing(t, new(atomic.Bool)))
	s.call("PUT", "/v1/topics/new-one", `{"table": "new", "evolve": true}`)
	c, b := s.connect(0), batch(-1, 0, 0)
	end := c.offsetAt("new-one", 0, latest)
	c.expectLog("new-one", end)
	b.Topic, b.Values = "new-one", [][]byte{grown(1, 5)}
	if c.send(b).expect(ok); len(c.fetch("new-one", 0, end)) != 1 {
		t.Error("its first record was passed over")
	}
}

func TestConsumersThatAreBehindAndDoNotReadHoldLittleMemory(t *testing.T) {
	const consumers, rows, mib = 150, 300, 1 << 20
	s := start(t, 1, "TURNTABLE_MEMORY=1GiB")
	s.call("POST", "/v1/tables/t/columns", `{"name": "s", "type": "string"}`)
	c, b := s.connect(0), batch(-1, 0, 0)
	for n := range rows {
		b.Values = [][]byte{fmt.Appendf(nil, `{"n":%d,"s":"%s"}`, n, strings.Repeat("x", mib/2+mib*6*(n/(rows-1))))}
		c.send(b).expect(ok)
	}
	for i := range int64(consumers) {
		s.must(s.connect(0).conn.Send(&kmsg.FetchRequest{Version: 11, MinBytes: 50 * mib, MaxBytes: 50 * mib, MaxWaitMillis: 5000, Topics: []kmsg.FetchRequestTopic{{
			Topic: "t", Partitions: []kmsg.FetchRequestTopicPartition{{FetchOffset: i * rows / consumers, PartitionMaxBytes: 50 * mib}},
		}}}))
	}
	for offset := int64(0); offset < rows; { // The last record is larger than any limit of the request.
		got, next, _, err := c.fetchOnce("t", 0, offset, mib)
		if c.must(err); int64(len(got)) != next-offset {
			t.Fatalf("%d records led from %d to %d", len(got), offset, next)
		} else if held := s.Metric("node-1", "turntable_kafka_log_bytes"); held > 64*mib {
			t.Fatalf("the records take %v bytes", held)
		}
		offset = next
	}
	if peak := s.PeakMiB("node-1"); peak > 1024 && !cluster.Race() {
		t.Errorf("the node took %d MiB", peak)
	}
}

func TestAKeyedTableGivesEveryChangeAndKeepsAKeyInOnePartition(t *testing.T) {
	const keys = 100
	s := start(t, 1, "TURNTABLE_EPOCH_LENGTH=1s")
	s.call("PUT", "/v1/tables/k", `{"columns": [{"name": "v", "type": "long", "required": true}, {"name": "id", "type": "int", "required": true}], "key": ["id"]}`)
	want := map[string][]string{}
	for _, row := range []string{`{"v":1,"id":%d}`, `{"v":2,"id":%d}`, `{"v":null,"id":%d,"_turntable_deleted":true}`} {
		var lines []string
		for id := range keys {
			key := fmt.Sprintf(`{"id":%d}`, id)
			lines = append(lines, fmt.Sprintf(row, id))
			want[key] = append(want[key], lines[id])
		}
		s.call("POST", "/v1/tables/k/rows", strings.Join(lines, "\n"))
	}
	tombstone := producer.Batch{Topic: "k", ID: -1, Time: time.Now(), Values: [][]byte{nil}, Rest: func(_ int, r *kmsg.Record) { r.Key = []byte(`{"id": -1}`) }}
	s.connect(0).send(tombstone).expect(ok)
	want[`{"id": -1}`] = []string{`{"v":null,"id":-1,"_turntable_deleted":true}`}
	read := func() (all [kafka.Partitions][]message) {
		s.connect(0).expectRefusal("k", 0, 0, kerr.PolicyViolation)
		c, got := s.connectByOffset(), map[string][]string{}
		for partition := range int32(kafka.Partitions) {
			own := map[string][]string{}
			all[partition] = c.fetch("k", partition, 0)
			for _, m := range all[partition] {
				own[string(m.Key)] = append(own[string(m.Key)], m.Value)
			}
			if maps.Copy(got, own); len(own) == 0 || c.offsetAt("k", partition, 0) != all[partition][0].Offset {
				t.Fatalf("partition %d has %v", partition, all[partition])
			}
		}
		if !reflect.DeepEqual(got, want) {
			t.Fatalf("got %v", got)
		}
		return all
	}
	before := read()
	s.call("PATCH", "/v1/tables/k/columns/id", `{"type": "long"}`)
	cluster.Eventually(t, 2*patience, func() error {
		if !bytes.Contains(s.call("GET", "/v1/tables/k/versions", ""), []byte("checkpoint")) {
			return errors.New("there is no checkpoint")
		}
		return nil
	})
	if after := read(); !reflect.DeepEqual(before, after) {
		t.Errorf("%v became %v", before, after)
	}
}
