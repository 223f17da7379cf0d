package kafka

import (
	"fmt"
	"testing"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/turntable-db/turntable/internal/bench/producer"
)

// The source's table "all" has the partitions "old", with the rows 1 and 2, and "new", with row 3. Each name has a topic.
func TestATruncateOfAPartitionTakesItsRowsThatASnapshotHasAlsoReadFromTheParent(t *testing.T) {
	event := func(op, from string, lsn, id int) producer.Batch {
		return to(from, changes(-1, id, -1, fmt.Appendf(nil, `{"op":%q,"after":{"id":%d},"source":{"ts_ms":%d,"lsn":%[3]d,"table":%q}}`, op, id, lsn, from)))
	}
	parent := []producer.Batch{event("r", "all", 5, 1), event("r", "all", 5, 2), event("r", "all", 5, 3)}
	partitions := []producer.Batch{event("r", "old", 5, 1), event("r", "old", 5, 2), event("r", "new", 5, 3)}
	inTurn := func(c client, lists ...[]producer.Batch) {
		for _, list := range lists {
			for _, b := range list {
				c.insist(b)
			}
		}
	}
	together := func(s site, c client, first, second producer.Batch) {
		q := first.Request(patience)
		if next := second.Request(patience).Topics[0]; first.Topic == second.Topic {
			q.Topics[0].Partitions = append(q.Topics[0].Partitions, next.Partitions...)
		} else {
			q.Topics = append(q.Topics, next)
		}
		answer, err := c.conn.Call(q)
		s.must(err)
		left := []producer.Batch{first, second}
		for _, topic := range answer.(*kmsg.ProduceResponse).Topics {
			for _, partition := range topic.Partitions {
				if partition.ErrorCode != 0 {
					c.insist(left[0])
				}
				left = left[1:]
			}
		}
	}
	for name, snapshot := range map[string]func(site){
		"the parent first":           func(s site) { inTurn(s.connect(0), parent, partitions) },
		"the parent last, and twice": func(s site) { inTurn(s.connect(0), partitions, parent, parent) },
		"the parent by another node": func(s site) { inTurn(s.connect(0), partitions); inTurn(s.connect(1), parent) },
		"another node first gets a row without a twin": func(s site) {
			inTurn(s.connect(0), partitions[:2])
			inTurn(s.connect(1), parent[2:], parent[:2], partitions[2:])
		},
		"both in one request": func(s site) {
			c := s.connect(0)
			together(s, c, partitions[0], parent[0])
			inTurn(c, partitions[1:], parent[1:])
		},
		"both in one request and one topic": func(s site) {
			c, twin := s.connect(0), to("old", parent[0])
			twin.Partition = 15
			together(s, c, partitions[0], twin)
			inTurn(c, partitions[1:], parent[1:])
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := start(t, 2)
			s.mirror()
			for _, topic := range []string{"all", "old", "new"} {
				s.call("PUT", "/v1/topics/"+topic, `{"table": "notes", "envelope": "debezium"}`)
			}
			snapshot(s)
			s.connect(0).insist(event("t", "old", 6, 0))
			s.expectText("/v1/tables/notes/rows?columns=id", `{"id":3}`)
		})
	}
}
