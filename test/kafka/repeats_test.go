package kafka

import (
	"bytes"
	"errors"
	"testing"
	"time"

	"github.com/turntable-db/turntable/internal/bench/producer"
	"github.com/turntable-db/turntable/test/cluster"
)

const columns = `{"columns": [{"name": "n", "type": "long"}]}`

// The producer has had no answers, and so it repeats its batches, which now lead to another table.
func TestARepeatDoesNotLandInTheNextTableOfThatName(t *testing.T) {
	s := start(t, 2)
	id := s.connect(0).newID()
	s.connect(0).send(batch(id, 0, 0, 0), batch(id, 0, 1, 1)).expect(ok, ok)
	s.call("PUT", "/v1/tables/staging", columns)
	s.call("PATCH", "/v1/tables/t", `{"name": "old"}`)
	s.call("PATCH", "/v1/tables/staging", `{"name": "t"}`)
	c := s.connect(1)
	c.send(batch(id, 0, 0, 0), batch(id, 0, 1, 1)).expect(ok, ok)
	c.send(batch(id, 0, 2, 2), batch(id, 0, 3, 3)).expect(ok, ok)
	s.expectRows(2, 3)

	// The same with a drop, and for a batch in the middle of its stream.
	s.call("DELETE", "/v1/tables/t", "")
	s.call("PUT", "/v1/tables/t", columns)
	c = s.connect(0)
	c.send(batch(id, 0, 3, 3)).expect(ok)
	c.send(batch(id, 0, 4, 4)).expect(ok)
	s.expectRows(4)
}

func TestAVeryLateRepeatIsRecognizedWhateverItsTimestamps(t *testing.T) {
	s := start(t, 1, "TURNTABLE_EPOCH_LENGTH=100ms")
	id := s.connect(0).newID()
	s.connect(0).send(batch(id, 0, 0, 0)).expect(ok)
	s.awaitForgetting()
	s.restart()
	s.connect(0).send(batch(id, 0, 0, 0)).expect(ok) // stamped anew, which is also how a clock that is ahead looks
	s.expectRows(0)
}

func TestARepeatIsRecognizedAfterItsVersionWasTrimmed(t *testing.T) {
	s := start(t, 1, "TURNTABLE_EPOCH_LENGTH=100ms", "TURNTABLE_ERASE_WITHIN=12s")
	s.call("POST", "/v1/tables/t/columns", `{"name": "at", "type": "timestamptz"}`)
	id := s.connect(0).newID()
	b := batch(id, 0, 0, 0)
	b.Values[0] = []byte(`{"n": 0, "at": "2001-01-01T00:00:00Z"}`)
	s.connect(0).send(b).expect(ok)
	s.call("PATCH", "/v1/tables/t", `{"retention": {"column": "at", "keep": "1h"}}`)
	cluster.Eventually(t, 3*patience, func() error {
		time.Sleep(200 * time.Millisecond)
		s.call("POST", "/v1/tables/t/rows", `{"at": "2001-01-01T00:00:00Z"}`)
		if bytes.Contains(s.call("GET", "/v1/tables/t/versions", ""), []byte("kafka-")) {
			return errors.New("the history still has the batch")
		}
		return nil
	})
	s.call("PATCH", "/v1/tables/t", `{"retention": null}`)
	s.restart()
	s.connect(0).send(b).expect(ok)
	s.expectRows()
}

// restart empties the holder's memory.
func (s site) restart() {
	s.Terminate("node-1")
	s.Restart("node-1")
	s.AwaitReady(patience, "node-1")
}

// librdkafka's epoch rises by hundreds a second while its records time out, and wraps around at 32,768.
func TestAProducerGoesOnWhereverItsEpochHasGotTo(t *testing.T) {
	s := start(t, 2)
	c := s.connect(0)
	id := c.newID()
	c.send(batch(id, 0, 0, 0)).expect(ok)
	for i, epoch := range []int16{16_000, 32_000, 0} {
		c.send(batch(id, epoch, 0, 1+i)).expect(sendAgain)
		c.send(batch(id, epoch, 0, 1+i)).expect(ok)
	}
	c.send(batch(id, 0, 1, 4)).expect(ok)

	// This epoch seems to be over, and its first name is taken. Only a producer that wants the batch sends it again.
	again := []producer.Batch{batch(id, 32_000, 0, 5), batch(id, 32_000, 1, 6)}
	c.send(again...).expect(sendAgain, retry)
	s.expectRows(0, 1, 2, 3, 4)
	c.send(again[0]).expect(ok)
	c.send(again[1]).expect(ok)
	s.connect(1).send(again...).expect(ok, ok)

	// The second sending is held up, and meanwhile the producer has given the batch other numbers.
	late := batch(id, 31_000, 0, 7)
	c.send(late).expect(sendAgain)
	s.connect(1).send(batch(id, 32_001, 0, 7)).expect(ok)
	c.send(late).expect(sendAgain)
	s.expectRows(0, 1, 2, 3, 4, 5, 6, 7)
}

// Its first copy has landed, and its second has waited in a paused node while the epoch went most of the way round.
func TestALateCopyIsNotTakenForANewEpoch(t *testing.T) {
	s := start(t, 2)
	c := s.connect(0)
	id := c.newID()
	late := batch(id, 0, 0, 0)
	c.send(late).expect(ok)
	for i, epoch := range []int16{10_000, 20_000} {
		c.send(batch(id, epoch, 0, 1+i)).expect(sendAgain)
		c.send(batch(id, epoch, 0, 1+i)).expect(ok)
	}
	s.connect(1).send(late).expect(ok)
	s.expectRows(0, 1, 2)
}
