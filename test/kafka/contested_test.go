package kafka

import (
	"encoding/binary"
	"slices"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"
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
