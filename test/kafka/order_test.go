package kafka

import (
	"bytes"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/turntable-db/turntable/internal/local/up"
	"github.com/turntable-db/turntable/test/cluster"
)

func TestBatchesThatOvertakeEachOtherLandInOrderAndInOneVersion(t *testing.T) {
	s := start(t, 2)
	id := s.connect(0).newID()
	var later []client
	for i := 4; i > 0; i-- {
		later = append(later, s.connect(i%2))
		// The second time it is known to be the oldest on its connection, so it waits for as long as it takes.
		later[4-i].send(batch(id, 0, int32(i), i)).expect(retry)
		later[4-i].send(batch(id, 0, int32(i), i))
	}
	s.expectRows()
	first := s.connect(0).send(batch(id, 0, 0, 0)).expect(ok)
	for _, c := range later {
		if version := s.versionAt(c.expect(ok).BaseOffset); version != s.versionAt(first.BaseOffset) {
			t.Errorf("a batch that was waiting landed only in version %d", version)
		}
	}
	s.expectRows(0, 1, 2, 3, 4)
}

func TestABatchThatIsSentAgainLandsOnceHoweverItIsCut(t *testing.T) {
	s := start(t, 2)
	c := s.connect(0)
	id := c.newID()
	first := c.send(batch(id, 0, 0, 0, 1, 2, 3)).expect(ok)
	if again := s.connect(1).send(batch(id, 0, 0, 0, 1, 2, 3)).expect(ok); again.BaseOffset != first.BaseOffset {
		t.Errorf("its offset was %d, and then %d", first.BaseOffset, again.BaseOffset)
	}
	s.connect(1).send(batch(id, 0, 0, 0, 1)).expect(invalid)
	s.connect(1).send(batch(id, 0, 0, 0, 1, 2, 3, 4)).expect(invalid)
	s.connect(1).send(batch(id, 0, 2, 2, 3), batch(id, 0, 2, 2, 3)).expect(sendAgain, invalid)
	c.send(batch(id, 0, 4, 4)).expect(ok)
	s.expectRows(0, 1, 2, 3, 4)
}

func TestABadBatchAmongFiveFailsAloneAndTheLaterOnesLandOnceRenumbered(t *testing.T) {
	s := start(t, 1)
	c := s.connect(0)
	id, began := c.newID(), time.Now()
	c.send(batch(id, 0, 0, 0), batch(id, 0, 1, 1), batch(id, 0, 2, 2, bad), batch(id, 0, 4, 4), batch(id, 0, 5, 5))
	if message := *c.expect(ok, ok, invalid).ErrorMessage; !strings.Contains(message, "record 2 of the batch") {
		t.Errorf("the error is %q", message)
	}
	c.expect(retry, retry)
	// Java's producer sends a new batch before it has the answers to those that it has renumbered.
	c.send(batch(id, 1, 2, 6), batch(id, 1, 0, 4), batch(id, 1, 1, 5), batch(id, 1, 2, 6)).expect(retry, ok, ok, ok)
	if time.Since(began) > 15*time.Second {
		t.Error("a batch waited out its time for one that had failed")
	}
	s.expectRows(0, 1, 4, 5, 6)
}

// Told of the failure now, the producer would renumber the first batch, whose answer it has not had.
func TestAFailureIsNotToldWhileAnEarlierBatchMayBeUnanswered(t *testing.T) {
	s := start(t, 2)
	id := s.connect(0).newID()
	s.connect(0).send(batch(id, 0, 0, 0)).expect(ok)
	c := s.connect(1)
	c.send(batch(id, 0, 1, 1), batch(id, 0, 2, bad)).expect(ok, sendAgain)
	c.send(batch(id, 0, 2, bad)).expect(invalid)
	s.expectRows(0, 1)
}

func TestABatchOfAnEpochThatIsOverDoesNotLandLate(t *testing.T) {
	s := start(t, 1)
	c := s.connect(0)
	id := c.newID()
	c.send(batch(id, 0, 0, 0)).expect(ok)
	c.send(batch(id, 1, 0, 2)).expect(ok)
	s.connect(0).send(batch(id, 0, 1, 1), batch(id, 0, 1, 1)).expect(sendAgain, invalid)
	s.connect(0).send(batch(id, 0, 0, 0)).expect(ok)
	s.expectRows(0, 2)
}

func TestAProducerIDBelongsToItsToken(t *testing.T) {
	s := start(t, 2)
	own, other := s.connectAs(0, s.newToken("own", "append")), s.connectAs(1, s.newToken("other", "append"))
	// The check in an id lets one guess in 2,048 through, and then only the stream's name protects the owner.
	refused, want := 0, []int(nil)
	for i := range 3 {
		id := own.newID()
		answer, err := other.conn.Produce(batch(id, 0, 0, 100).Request(patience))
		if s.must(err); answer.ErrorCode == kerr.InvalidProducerIDMapping.Code {
			refused++
		} else {
			want = append(want, 100)
		}
		own.send(batch(id, 0, 0, i)).expect(ok)
		want = append(want, i)
	}
	if s.expectRows(want...); refused < 2 {
		t.Errorf("another token was refused only %d of 3 ids", refused)
	}
}

func TestAnExpiredStreamGoesOnAndDoublesNothing(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	s := site{t, cluster.Start(t, up.Config{Nodes: 1, Dir: dir, Env: []string{"TURNTABLE_EPOCH_LENGTH=100ms"}})}
	s.call("PUT", "/v1/tables/t", `{"columns": [{"name": "n", "type": "long"}]}`)
	c := s.connect(0)
	id, wrapping := c.newID(), c.newID()
	first, second, delayed := batch(id, 0, 0, 0), batch(id, 0, 1, 1), batch(id, 0, 2, 2)
	c.send(first, second).expect(ok, ok)

	// A key that landed after them shows when the dedup index has forgotten them. A restart empties the holder's memory.
	s.awaitForgetting()
	s.Terminate("node-1")
	s.Restart("node-1")
	s.AwaitReady(patience, "node-1")
	s.connect(0).send(first, second).expect(ok, ok)
	s.connect(0).send(second, second).expect(ok, ok)
	s.expectRows(0, 1)
	s.connect(0).send(delayed, delayed, batch(id, 0, 3, 3)).expect(ok, ok, ok)

	// Only a stream that resumes can get near the end of the sequence numbers in a test.
	last := batch(wrapping, 0, 1<<31-2, 4, 5, 6)
	c = s.connect(0)
	c.send(last).expect(afterGap)
	c.send(last, batch(wrapping, 0, 1, 7)).expect(ok, ok)
	s.connect(0).send(last, last).expect(ok, ok)
	s.expectRows(0, 1, 2, 3, 4, 5, 6, 7)

	cluster.Eventually(t, patience, func() error { return s.checkpointed() })
	if out, err := exec.Command(cluster.Binary(t), "verify", "--dir", dir).CombinedOutput(); err != nil {
		t.Errorf("verify: %v: %s", err, bytes.TrimSpace(out))
	}
}

func TestAProducerOutlivesChangesToItsTable(t *testing.T) {
	s := start(t, 1)
	c := s.connect(0)
	id := c.newID()
	c.send(batch(id, 0, 0, 0)).expect(ok)
	s.call("PATCH", "/v1/tables/t/columns/n", `{"name": "m"}`)
	s.connect(0).send(batch(id, 0, 0, 0)).expect(ok) // It no longer fits, but it has landed.

	s.call("DELETE", "/v1/tables/t", "")
	s.call("PUT", "/v1/tables/t", `{"columns": [{"name": "n", "type": "long"}]}`)
	for attempt := 1; ; attempt++ {
		answer, err := c.conn.Produce(batch(id, 0, 1, 1).Request(patience))
		if s.must(err); answer.ErrorCode == 0 {
			break
		} else if attempt == 3 {
			t.Fatal(kerr.ErrorForCode(answer.ErrorCode))
		}
	}
	c.send(batch(id, 0, 2, 2)).expect(ok)
	s.expectRows(1, 2)
}
