package kafka

import (
	"io"
	"net"
	"runtime"
	"testing"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/turntable-db/turntable/internal/bench/producer"
)

// Each of these costs a node far more than it takes to send, and a token may open any number of connections.
func TestManyConnectionsOfOneTokenHoldBoundedMemory(t *testing.T) {
	empty := &kmsg.ProduceRequest{Version: 8, Acks: -1, Topics: []kmsg.ProduceRequestTopic{
		{Topic: "t", Partitions: make([]kmsg.ProduceRequestTopicPartition, maxOpenBatches)},
	}}
	streams := &kmsg.ProduceRequest{Version: 8, Acks: -1, TimeoutMillis: 60_000, Topics: []kmsg.ProduceRequestTopic{{Topic: "t"}}}
	for i := range int64(1000) {
		b := sample(ownerOf(nil, "token").sign(1<<50+i<<checkBits), 0)
		streams.Topics[0].Partitions = append(streams.Topics[0].Partitions, kmsg.ProduceRequestTopicPartition{Records: b.Encode()})
	}
	fetch := &kmsg.FetchRequest{Topics: []kmsg.FetchRequestTopic{{Partitions: make([]kmsg.FetchRequestTopicPartition, 8000)}}}

	for _, c := range []struct {
		name        string
		request     kmsg.Request
		connections int
		readsAnswer bool
	}{{"unread answers", empty, 60, false}, {"idle streams", streams, 400, true}, {"unread refusals", fetch, 400, false}} {
		t.Run(c.name, func(t *testing.T) {
			s, frame, before := newServer(new(fake)), frames(c.request), liveBytes()
			defer s.Close()
			connect := func() *producer.Conn {
				near, far := net.Pipe()
				go s.open(far).serve()
				client := producer.New(near)
				if err := client.SignIn("token"); err != nil {
					t.Fatal(err)
				}
				return client
			}
			for range c.connections {
				client := connect()
				if _, _ = client.Write(frame); c.readsAnswer {
					_, _ = client.Receive(c.request) // The connection may be closed instead.
				} else {
					_, _ = io.CopyN(io.Discard, client.Conn, 1)
				}
			}
			if held := liveBytes() - before; held > 80<<20 {
				t.Errorf("%d connections hold %d MiB", c.connections, held>>20)
			}
			if answer, err := connect().Produce(sample(-1, 0).Request(0)); err != nil || answer.ErrorCode != 0 {
				t.Errorf("an ordinary producer got code %d, %v", answer.ErrorCode, err)
			}
		})
	}
}

func liveBytes() int64 {
	var m runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&m)
	return int64(m.HeapAlloc)
}
