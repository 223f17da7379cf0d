package kafka

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/turntable-db/turntable/internal/bench/producer"
	"github.com/turntable-db/turntable/test/cluster"
)

const mirrorTopic = `{"table": "notes", "envelope": "debezium"}`

func (s site) mirror() {
	s.call("PUT", "/v1/tables/notes", `{"key": ["id"], "columns": [{"name": "id", "type": "long", "required": true}, {"name": "a", "type": "string"}]}`)
	s.call("PUT", "/v1/topics/notes", mirrorTopic)
}

// change is a batch with one event, from a table of the source's.
func change(id int64, sequence int32, from, a string) producer.Batch {
	b := to("notes", batch(id, 0, sequence))
	b.Values = [][]byte{fmt.Appendf(nil, `{"op":"c","after":{"id":1,"a":%q},"source":{"table":%q}}`, a, from)}
	return b
}

func (s site) partitionsOf(node int, topic string) int {
	answer, err := s.connect(node).conn.Call(&kmsg.MetadataRequest{Version: 8, Topics: []kmsg.MetadataRequestTopic{{Topic: &topic}}})
	s.must(err)
	return len(answer.(*kmsg.MetadataResponse).Topics[0].Partitions)
}

func TestDebeziumsTopicHasOnePartitionAndItsConsumersMustUseAnotherName(t *testing.T) {
	s := start(t, 3)
	s.mirror()
	for node := range 3 {
		cluster.Eventually(t, patience, func() error {
			if own, other := s.partitionsOf(node, "notes"), s.partitionsOf(node, "default.notes"); own != 1 || other != 16 {
				return fmt.Errorf("node %d gives it %d partitions, and its table %d", node, own, other)
			}
			return nil
		})
	}
	for topic, want := range map[string]int16{"notes": kerr.TopicAuthorizationFailed.Code, "default.notes": 0} {
		answer, err := s.connect(1).conn.Call(&kmsg.FetchRequest{
			Version: 4, MaxBytes: 1 << 20, Topics: []kmsg.FetchRequestTopic{{Topic: topic, Partitions: []kmsg.FetchRequestTopicPartition{{PartitionMaxBytes: 1 << 20}}}},
		})
		if s.must(err); answer.(*kmsg.FetchResponse).Topics[0].Partitions[0].ErrorCode != want {
			t.Errorf("a consumer of %s gets %+v", topic, answer)
		}
	}
}

func TestABatchOutsideItsTablesOneStreamIsRefused(t *testing.T) {
	s := start(t, 1)
	s.mirror()
	id := s.connect(0).newID()
	elsewhere := change(id, 0, "notes", "x")
	elsewhere.Partition = 3
	for advice, b := range map[string]producer.Batch{
		"only partition 0": elsewhere, "enable.idempotence": change(-1, -1, "notes", "x"), "--source-table": change(id, 0, "notes_2026", "x"),
	} {
		answer, err := s.connect(0).conn.Produce(b.Request(patience))
		if s.must(err); answer.ErrorCode != kerr.InvalidRecord.Code || !strings.Contains(*answer.ErrorMessage, advice) {
			t.Errorf("got %+v, and want %q", answer, advice)
		}
	}
	s.expectText("/v1/tables/notes/rows", "")

	caller := cluster.NewCaller(s.Info().NodeURLs(), s.Info().Token, patience)
	caller.Expect(t, http.StatusBadRequest, "PUT", "/v1/topics/second", mirrorTopic)
	caller.Expect(t, http.StatusBadRequest, "PUT", "/v1/topics/second", `{"table": "notes", "source_table": "notes"}`)
	s.call("PUT", "/v1/topics/notes", `{"table": "notes", "envelope": "debezium", "source_table": "notes_2026"}`)
	s.connect(0).insist(change(id, 0, "notes_2026", "taken"))
	s.expectText("/v1/tables/notes/rows", `{"id":1,"a":"taken"}`)
}

func TestALaterProducerWinsWhicheverNodeGaveItsID(t *testing.T) {
	s := start(t, 3)
	s.mirror()
	var ids []int64
	for _, node := range []int{0, 1, 2, 0, 2, 1, 0} {
		ids = append(ids, s.connect(node).newID())
		s.connect(node).insist(change(ids[len(ids)-1], 0, "notes", fmt.Sprint(len(ids))))
		if len(ids) > 1 {
			late := change(ids[len(ids)-2], 1, "notes", "late")
			_, err := s.connect((node + 1) % 3).conn.Produce(late.Request(patience)) // That node may not know of the later one yet.
			s.must(err)
		}
		s.expectText("/v1/tables/notes/rows", fmt.Sprintf(`{"id":1,"a":"%d"}`, len(ids)))
	}
}
