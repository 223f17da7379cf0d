package upgrade

import (
	"net"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/turntable-db/turntable/internal/bench/history"
	"github.com/turntable-db/turntable/internal/bench/producer"
	"github.com/turntable-db/turntable/internal/table"
)

func TestKafkaColumnsWaitForTheirFormat(t *testing.T) {
	old := release(t, "52f489f5")
	t.Parallel()
	s := start(t, old, table.FormatGuarded, "next")
	dir := "--dir=" + s.Config().Dir
	must(t, s.prints(old, "keyed", "create", "keyed", "n:long", dir))
	b := producer.Batch{Topic: "keyed", Time: time.Now(), Rest: func(_ int, r *kmsg.Record) { r.Key = []byte("key") }}
	produce := func(node string, sequence int32, value string) {
		t.Helper()
		raw, err := net.Dial("tcp", s.Part(node).Kafka)
		must(t, err)
		defer raw.Close()
		conn := producer.New(raw)
		conn.SetDeadline(time.Now().Add(2 * history.StallLimit))
		if must(t, conn.SignIn(s.Info().Token)); b.ID == 0 {
			b.ID, err = conn.NewID()
			must(t, err)
		}
		b.Sequence, b.Values = sequence, [][]byte{[]byte(value)}
		must(t, eventually(func() error {
			answer, err := conn.Produce(b.Request(history.StallLimit))
			if err != nil {
				return err
			}
			return kerr.ErrorForCode(answer.ErrorCode)
		}))
	}
	upgrade := func(names ...string) {
		for _, node := range names {
			must(t, s.Cluster.Cluster.Terminate(node))
			must(t, s.startAs(node, s.next))
		}
	}
	produce("node-1", 0, `{"n":1}`)
	upgrade(nodes[0])
	produce("node-1", 1, `{"n":2}`)
	s.Caller("node-2", history.StallLimit).Expect(t, 200, "GET", "/v1/tables/keyed/rows", "")
	upgrade(nodes[1:]...)
	must(t, eventually(func() error { return s.prints(s.next, "the cluster is at format", "finish-upgrade", dir) }))
	upgrade(nodes[0]) // so that it surely knows of the format
	produce("node-1", 0, `{"n":1}`)
	produce("node-1", 1, `{"n":2}`)
	produce("node-1", 2, `{"n":3}`)
	must(t, s.prints(s.next, "n,_turntable_key\n1,\n2,\n3,a2V5\n", "read", "keyed", "--columns=n,_turntable_key", "--format=csv", dir))
}
