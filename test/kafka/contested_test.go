package kafka

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/turntable-db/turntable/internal/local/up"
	"github.com/turntable-db/turntable/test/cluster"
)

// record is the only one of a batch.
type record struct {
	partition, sequence int32
	key                 []byte
	value               int
}

// sendAsKafkajs sends one request, and demands the same code for all its batches.
func (c client) sendAsKafkajs(id int64, want int16, records ...record) {
	c.Helper()
	q := &kmsg.ProduceRequest{Version: 7, Acks: -1, TimeoutMillis: int32(patience.Milliseconds()), Topics: []kmsg.ProduceRequestTopic{{Topic: "t"}}}
	for _, r := range records {
		b := batch(id, 0, r.sequence, r.value)
		b.Compress = func([]byte) ([]byte, int16) {
			keyed := (&kmsg.Record{Key: r.key, Value: b.Values[0]}).AppendTo(nil)[1:]
			return append(binary.AppendVarint(nil, int64(len(keyed))), keyed...), 0
		}
		q.Topics[0].Partitions = append(q.Topics[0].Partitions, kmsg.ProduceRequestTopicPartition{Partition: r.partition, Records: b.Encode()})
	}
	response, err := c.conn.Call(q)
	c.must(err)
	answers := response.(*kmsg.ProduceResponse).Topics[0].Partitions
	if slices.ContainsFunc(answers, func(p kmsg.ProduceResponseTopicPartition) bool { return p.ErrorCode != want }) {
		c.Fatalf("%v got %+v, and not the code %d", records, answers, want)
	}
}

// The first send's answer is lost, and kafkajs gives its numbers to the second.
func TestASendThatHasTakenAnothersNumbersWaitsForItsRetry(t *testing.T) {
	s := start(t, 1)
	id, key := s.connect(0).newID(), []byte("depot")
	first := record{0, 0, key, 1}
	s.connect(0).sendAsKafkajs(id, 0, first)
	c := s.connect(0)
	for range 2 {
		c.sendAsKafkajs(id, kerr.KafkaStorageError.Code, record{1, 0, key, 3}, record{0, 0, key, 2})
	}
	s.expectRows(1)
	c.sendAsKafkajs(id, 0, first)
	c.sendAsKafkajs(id, 0, record{0, 1, key, 2})
	c.sendAsKafkajs(id, 0, record{1, 0, key, 3})
	s.expectRows(1, 2, 3)
}

// The retry of the first send has gone to another partition, and has left its numbers taken for good.
func TestASendWithoutKeysMovesOnFromNumbersThatAreTaken(t *testing.T) {
	s := start(t, 1)
	id := s.connect(0).newID()
	s.connect(0).sendAsKafkajs(id, 0, record{0, 0, nil, 1})
	c := s.connect(0)
	c.sendAsKafkajs(id, kerr.KafkaStorageError.Code, record{15, 0, nil, 2}, record{0, 0, nil, 3})
	c.sendAsKafkajs(id, 0, record{1, 0, nil, 2})
	c.sendAsKafkajs(id, kerr.KafkaStorageError.Code, record{0, 0, nil, 4})
	c.sendAsKafkajs(id, kerr.InvalidRecord.Code, record{0, 0, nil, 4}) // It names its partition.
	s.expectRows(1, 2)
}

// Clients as old as kafkajs may have several requests under way. After a table was replaced, a batch that comes twice
// with no other before it resumes its stream. It must not pass one that was turned away with the rest of its request.
func TestABatchDoesNotOvertakeOneWhoseRequestWasTurnedAway(t *testing.T) {
	s := start(t, 1)
	id, key := s.connect(0).newID(), []byte("depot")
	s.connect(0).sendAsKafkajs(id, 0, record{1, 0, key, 1})
	s.call("DELETE", "/v1/tables/t", "")
	s.call("PUT", "/v1/tables/t", `{"columns": [{"name": "n", "type": "long"}]}`)
	s.connect(0).sendAsKafkajs(id, 0, record{0, 0, key, 2})
	c := s.connect(0)
	for range 2 {
		c.sendAsKafkajs(id, kerr.KafkaStorageError.Code, record{0, 0, key, 9}, record{1, 1, key, 3})
		c.sendAsKafkajs(id, kerr.KafkaStorageError.Code, record{1, 2, key, 4})
	}
	c.sendAsKafkajs(id, 0, record{1, 1, key, 3})
	c.sendAsKafkajs(id, 0, record{1, 2, key, 4})
	s.expectRows(2, 3, 4)
}

// A connection's first request is looked up batch by batch, as many as one for eight topics has. They are all for one table here.
func TestAWideRequestIsAnsweredInTimeFromADistantCatalog(t *testing.T) {
	t.Parallel()
	s := site{t, cluster.Start(t, up.Config{Nodes: 1, CatalogLatency: 150 * time.Millisecond})}
	s.call("PUT", "/v1/tables/t", `{"columns": [{"name": "n", "type": "long"}]}`)
	c := s.connect(0)
	q := &kmsg.ProduceRequest{Version: 7, Acks: -1, TimeoutMillis: int32(patience.Milliseconds())}
	for range 8 {
		id, topic := c.newID(), kmsg.ProduceRequestTopic{Topic: "t"}
		for p := range int32(16) {
			b := batch(id, 0, 0, 1)
			topic.Partitions = append(topic.Partitions, kmsg.ProduceRequestTopicPartition{Partition: p, Records: b.Encode()})
		}
		q.Topics = append(q.Topics, topic)
	}
	began := time.Now()
	_, err := c.conn.Call(q)
	if c.must(err); time.Since(began) > 15*time.Second {
		t.Errorf("it took %v", time.Since(began))
	}
	s.expectRows(slices.Repeat([]int{1}, 8*16)...)
}
