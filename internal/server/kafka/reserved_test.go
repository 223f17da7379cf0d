package kafka

import (
	"context"
	"encoding/binary"
	"sync"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write"
)

// gated is a fake whose writes land once it is opened, and whose names are used once.
type gated struct {
	*fake
	begun, open chan struct{}
	landed      sync.Map
}

func (g *gated) Append(w write.Write) (table.Receipt, error) {
	g.begun <- struct{}{}
	<-g.open
	if digest, _ := g.landed.LoadOrStore(w.Name, w.Digest); digest != w.Digest {
		return table.Receipt{}, table.ErrNameReused
	}
	return table.Receipt{Version: 1}, nil
}

func (g *gated) Landing(_ context.Context, w write.Write, _ []table.ID) (uint64, uint64, error) {
	if digest, ok := g.landed.Load(w.Name); ok && digest != w.Digest {
		return 0, 0, table.ErrNameReused
	}
	return 0, 0, nil
}

// kafkajsSend has one record with a key for each of the first partitions, under the first numbers.
func kafkajsSend(value string, partitions int32, timeout time.Duration) *kmsg.ProduceRequest {
	b := sample(ownerOf(nil, "token").sign(1<<50), 0)
	b.Values = [][]byte{[]byte(value)}
	b.Compress = func([]byte) ([]byte, int16) {
		keyed := (&kmsg.Record{Key: []byte("depot"), Value: b.Values[0]}).AppendTo(nil)[1:]
		return append(binary.AppendVarint(nil, int64(len(keyed))), keyed...), 0
	}
	q := b.Request(timeout)
	q.Version = kafkajsProduce
	for p := int32(1); p < partitions; p++ {
		q.Topics[0].Partitions = append(q.Topics[0].Partitions, kmsg.ProduceRequestTopicPartition{Partition: p, Records: b.Encode()})
	}
	return q
}

// The first send's connection is lost while it is still landing, and kafkajs gives its numbers to the second.
func TestASendDoesNotBeginWhileAnotherIsLandingUnderItsNumbers(t *testing.T) {
	g := &gated{fake: &fake{}, begun: make(chan struct{}, 16), open: make(chan struct{})}
	s := newServer(g.fake)
	s.Writes = g
	t.Cleanup(s.Close)
	open := sync.OnceFunc(func() { close(g.open) })
	defer open()
	_, lost, _ := dial(t, s)
	_, c, _ := dial(t, s)
	expect := func(q *kmsg.ProduceRequest, want int16) {
		t.Helper()
		response, err := c.Call(q)
		if err != nil {
			t.Fatal(err)
		}
		for _, p := range response.(*kmsg.ProduceResponse).Topics[0].Partitions {
			if p.ErrorCode != want {
				t.Fatalf("partition %d got the code %d, and not %d", p.Partition, p.ErrorCode, want)
			}
		}
	}
	first := kafkajsSend(`{"n":1}`, 2, time.Minute)
	if err := lost.Send(first); err != nil {
		t.Fatal(err)
	}
	<-g.begun
	<-g.begun
	expect(kafkajsSend(`{"n":2}`, 3, time.Second), kerr.KafkaStorageError.Code) // The wait ends.
	time.AfterFunc(100*time.Millisecond, open)
	expect(kafkajsSend(`{"n":2}`, 3, time.Minute), kerr.KafkaStorageError.Code) // Its numbers turn out to be taken.
	if len(g.begun) > 0 {
		t.Error("the second send has begun")
	}
	expect(first, 0)
	s.reservations.mu.Lock()
	defer s.reservations.mu.Unlock()
	if left := len(s.reservations.all); left > 0 {
		t.Errorf("%d numbers are still reserved", left)
	}
}
