package kafka

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/turntable-db/turntable/internal/bench/producer"
)

const leftOut = "__debezium_unavailable_value"

var mustWait = []*kerr.Error{kerr.NotEnoughReplicas}

func (s site) mirror() {
	s.call("PUT", "/v1/tables/notes", `{"key": ["id"], "columns": [
		{"name": "id", "type": "long", "required": true}, {"name": "a", "type": "string"}, {"name": "b", "type": "string"}]}`)
	s.call("PUT", "/v1/topics/notes", `{"table": "notes", "envelope": "debezium"}`)
}

func note(id int, values [2]string) string {
	return fmt.Sprintf(`{"id":%d,"a":%q,"b":%q}`, id, values[0], values[1])
}

func change(op string, lsn, id int, values [2]string) []byte {
	side := "after"
	if op == "d" {
		side = "before"
	}
	return fmt.Appendf(nil, `{"op":%q,%q:%s,"source":{"ts_ms":%d,"lsn":%[4]d,"txId":%[4]d}}`, op, side, note(id, values), lsn)
}

func changes(id int64, partition, sequence int, events ...[]byte) producer.Batch {
	b := to("notes", batch(id, 0, int32(sequence)))
	b.Partition, b.Values = int32(partition), events
	return b
}

// A backlog has updates, and chains of updates of primary keys. Its batches are cut at random, so most need a delete that another has.
func TestBatchesThatNeedEachOthersDeletesAllLandWithTheirValues(t *testing.T) {
	const partitions, keys = 4, 24
	s, random := start(t, 1), rand.New(rand.NewPCG(1, 2))
	s.mirror()
	var logs [partitions][][]byte
	source := map[int][2]string{}
	for lsn := 1; lsn <= 160; lsn++ {
		log := func(op string, id int, values [2]string) {
			logs[id%partitions] = append(logs[id%partitions], change(op, lsn, id, values))
		}
		if lsn <= keys/3 {
			source[lsn] = [2]string{fmt.Sprint("a", lsn), fmt.Sprint("b", lsn)}
			log("c", lsn, source[lsn])
			continue
		}
		from, to := slices.Sorted(maps.Keys(source))[random.IntN(len(source))], random.IntN(keys)
		values, sent := source[from], [2]string{leftOut, leftOut}
		if changed := random.IntN(4); changed < len(values) {
			values[changed], sent[changed] = fmt.Sprint("v", lsn), fmt.Sprint("v", lsn)
		}
		if _, taken := source[to]; taken {
			source[from] = values
			log("u", from, sent)
			continue
		}
		delete(source, from)
		source[to] = values
		log("d", from, [2]string{})
		log("c", to, sent)
	}

	c := s.connect(0)
	var queues [][]producer.Batch
	for partition, id := 0, c.newID(); partition < partitions; partition++ {
		var queue []producer.Batch
		for first := 0; first < len(logs[partition]); {
			end := min(first+1+random.IntN(20), len(logs[partition]))
			queue = append(queue, changes(id, partition, first, logs[partition][first:end]...))
			first = end
		}
		queues = append(queues, queue)
	}
	for len(queues) > 0 {
		for i, queue := range queues {
			answer, err := c.conn.Produce(queue[0].Request(patience))
			if s.must(err); answer.ErrorCode == 0 {
				queues[i] = queue[1:]
			}
		}
		queues = slices.DeleteFunc(queues, func(queue []producer.Batch) bool { return len(queue) == 0 })
	}

	s.expectText("/v1/tables/notes/rejects", "")
	var want []string
	for id, values := range source {
		want = append(want, note(id, values))
	}
	slices.Sort(want)
	if got := slices.Sorted(strings.FieldsSeq(string(s.call("GET", "/v1/tables/notes/rows", "")))); !slices.Equal(got, want) {
		t.Errorf("the table has %v, and its source %v", got, want)
	}
}

func TestABatchThatIsAheadOfItsPartitionHandsNoRowOver(t *testing.T) {
	s := start(t, 1)
	s.mirror()
	id, unchanged := s.connect(0).newID(), [2]string{leftOut, leftOut}
	s.connect(0).insist(changes(id, 0, 0, change("c", 1, 1, [2]string{"old", "old"})))
	update := changes(id, 0, 1, change("u", 2, 1, [2]string{"new", "new"}))
	removal := changes(id, 0, 2, change("u", 3, 1, unchanged), change("d", 4, 1, [2]string{}))
	creation := changes(id, 1, 0, change("c", 4, 2, unchanged))
	s.connect(0).send(creation).expect(mustWait)
	s.connect(0).send(removal).expect(mustWait)
	s.connect(0).send(creation).expect(mustWait)
	for _, b := range []producer.Batch{update, removal, creation} {
		s.connect(0).insist(b)
	}
	s.expectText("/v1/tables/notes/rows", note(2, [2]string{"new", "new"}))
}

func TestOneNodeLeadsAllPartitionsOfDebeziumsTopic(t *testing.T) {
	s := start(t, 3)
	s.mirror()
	answer, err := s.connect(0).conn.Call(&kmsg.MetadataRequest{Version: 8, Topics: []kmsg.MetadataRequestTopic{{Topic: new("notes")}}})
	s.must(err)
	leaders := map[int32]bool{}
	for _, p := range answer.(*kmsg.MetadataResponse).Topics[0].Partitions {
		leaders[p.Leader] = true
	}
	if len(leaders) != 1 {
		t.Errorf("its leaders are %v", leaders)
	}
}
