package kafka

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/turntable-db/turntable/internal/bench/producer"
	"github.com/turntable-db/turntable/test/cluster"
)

func TestEqualValuesUnderAnEpochThatHasComeRoundAreNew(t *testing.T) {
	s := start(t, 1)
	c := s.connect(0)
	id := c.newID()
	first := batch(id, 0, 0, 0)
	first.Time = time.Unix(1_790_000_000, 0)
	c.send(first).expect(ok)
	c.send(batch(id, 32_000, 0, 1)).expect(sendAgain)
	c.send(batch(id, 32_000, 0, 1)).expect(ok)
	c.send(first).expect(ok)
	first.Time = first.Time.Add(time.Hour)
	c.send(first).expect(sendAgain)
	c.send(first).expect(ok)
	s.connect(0).send(first).expect(ok)
	s.expectRows(0, 1, 0)
}

func TestAfterAnErasureARepeatIsRefusedAndNewRecordsLand(t *testing.T) {
	s := start(t, 1, "TURNTABLE_EPOCH_LENGTH=100ms", "TURNTABLE_ERASE_WITHIN=12s")
	c := s.connect(0)
	idle, busy := c.newID(), c.newID()
	repeat, backdated := batch(idle, 0, 0, 0), batch(busy, 0, 1, 2)
	c.send(repeat).expect(ok)
	s.call("DELETE", "/v1/tables/t", "")
	s.call("PUT", "/v1/tables/t", columns)
	s.connect(0).send(batch(busy, 0, 0, 1)).expect(ok)
	cluster.Eventually(t, 3*patience, func() error {
		if bytes.Contains(s.call("GET", "/v1/tables?dropped=true", ""), []byte(`"t"`)) {
			return errors.New("the table is not erased")
		}
		return nil
	})
	s.connect(0).send(repeat).expect(invalid)
	s.connect(0).send(backdated).expect(ok)
	s.connect(0).send(batch(idle, 1, 0, 3)).expect(ok)
	s.expectRows(1, 2, 3)
}

func TestAnErasedTableStillTellsIdleProducersRepeatsFromTheirNewBatches(t *testing.T) {
	s := start(t, 2, "TURNTABLE_EPOCH_LENGTH=100ms", "TURNTABLE_ERASE_WITHIN=12s")
	c := s.connect(0)
	idle, silent := c.newID(), c.newID()
	stamped := func(id int64, sequence int32, n int, offset time.Duration) producer.Batch {
		b := batch(id, 0, sequence, n)
		b.Time = time.Now().Add(offset)
		return b
	}
	c.send(batch(idle, 0, 0, 0), batch(idle, 0, 1, 1)).expect(ok, ok)
	s.call("DELETE", "/v1/tables/t", "")
	s.call("PUT", "/v1/tables/t", columns)
	cluster.Eventually(t, 3*patience, func() error {
		if bytes.Contains(s.call("GET", "/v1/tables?dropped=true", ""), []byte(`"t"`)) {
			return errors.New("the table is not erased")
		}
		return nil
	})
	expectLost := func() { // A batch from the middle of a stream is asked for again before it is failed.
		c, repeat := s.connect(0), stamped(idle, 1, 1, 0)
		c.send(repeat).expect(sendAgain)
		c.send(repeat).expect(invalid)
	}
	s.connect(1).send(stamped(idle, 0, 0, 0)).expect(invalid)
	expectLost()
	s.connect(1).send(stamped(idle, 2, 2, -time.Hour)).expect(ok)
	expectLost()
	s.connect(0).send(stamped(silent, 0, 3, -time.Hour)).expect(ok)
	s.expectRows(2, 3)
}

func TestAProducerThatReconnectsAfterEveryErrorGoesOnInTheNextTable(t *testing.T) {
	s := start(t, 1)
	id := s.connect(0).newID()
	s.connect(0).send(batch(id, 0, 0, 0)).expect(ok)
	s.call("PATCH", "/v1/tables/t", `{"name": "old"}`)
	s.call("PUT", "/v1/tables/t", columns)
	s.connect(0).send(batch(id, 0, 2, 2)).expect(sendAgain)
	s.connect(0).send(batch(id, 0, 1, 1)).expect(ok)
	s.connect(0).send(batch(id, 0, 2, 2)).expect(ok)
	s.expectRows(1, 2)
}

func TestANameThatATableHasGivenUpHasNoLeaderForNow(t *testing.T) {
	s := start(t, 1)
	s.call("PATCH", "/v1/tables/t", `{"name": "old"}`)
	for name, want := range map[string]*kerr.Error{"t": kerr.LeaderNotAvailable, "typo": kerr.UnknownTopicOrPartition} {
		answer, err := s.connect(0).conn.Call(&kmsg.MetadataRequest{Version: 8, Topics: []kmsg.MetadataRequestTopic{{Topic: &name}}})
		s.must(err)
		if got := answer.(*kmsg.MetadataResponse).Topics[0].ErrorCode; got != want.Code {
			t.Errorf("%s got the code %d", name, got)
		}
	}
}

func TestLibrdkafkasEqualValuesExactlyALapLaterAreNoRepeat(t *testing.T) {
	s := start(t, 1)
	c := s.connect(0)
	c.must(c.conn.Send(&kmsg.ApiVersionsRequest{Version: 3, ClientSoftwareName: "librdkafka", ClientSoftwareVersion: "2.16.2"}))
	_, err := c.conn.Receive(&kmsg.ApiVersionsRequest{Version: 3})
	c.must(err)
	id := c.newID()
	first := batch(id, 0, 0, 0)
	first.Time = time.Unix(1_790_000_000, 0)
	c.send(first, first).expect(ok, ok)
	first.Time = first.Time.Add(time.Hour)
	c.send(first).expect(invalid)
	first.Epoch++
	c.send(first).expect(ok)
	s.expectRows(0, 0)
}
