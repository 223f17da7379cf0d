package kafka

import (
	"sync"
	"testing"
	"time"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/turntable-db/turntable/internal/bench/producer"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write"
)

// slow is a fake whose first write ends, with the given error, once it is opened. Later writes land at once in version 9.
type slow struct {
	*fake
	first sync.Once
	begun chan write.Write
	open  chan error
}

func (s *slow) Append(w write.Write) (r table.Receipt, err error) {
	r.Version = 9
	s.first.Do(func() { r.Version = 7 })
	if s.begun <- w; r.Version == 7 {
		err = <-s.open
	}
	return r, err
}

// timedOut returns a door at which a batch has been told that its time is up, while its write goes on.
func timedOut(t *testing.T) (*Server, *slow, producer.Batch) {
	t.Parallel()
	writes := &slow{fake: &fake{}, begun: make(chan write.Write, 64), open: make(chan error, 1)}
	s := newServer(writes.fake)
	s.Writes = writes
	t.Cleanup(s.Close)
	t.Cleanup(func() { close(writes.open) })
	b := sample(ownerOf(nil, "token").sign(1<<50), 4)
	expectAnswer(t, s, b, time.Second, kerr.RequestTimedOut.Code, 0)
	<-writes.begun
	return s, writes, b
}

// expectAnswer sends a batch on a new connection. Like a producer, it retries after a timeout, unless that is what it expects.
func expectAnswer(t *testing.T, s *Server, b producer.Batch, timeout time.Duration, code int16, version int64) {
	t.Helper()
	_, c, _ := dial(t, s)
	answer, err := c.Produce(b.Request(timeout))
	for tries := 0; tries < 3 && err == nil && answer.ErrorCode == kerr.RequestTimedOut.Code && code == 0; tries++ {
		answer, err = c.Produce(b.Request(timeout))
	}
	if err != nil || answer.ErrorCode != code || code == 0 && answer.BaseOffset != version*offsetsPerVersion {
		t.Fatalf("got %+v and %v, and not code %d with version %d", answer, err, code, version)
	}
}

func TestARetryGetsTheOutcomeOfTheWriteThatTimedOut(t *testing.T) {
	s, writes, b := timedOut(t)
	expectAnswer(t, s, b, time.Second, kerr.RequestTimedOut.Code, 0) // It has not landed yet.
	writes.open <- nil
	expectAnswer(t, s, b, time.Minute, 0, 7)
	if len(writes.begun) > 0 {
		t.Error("a retry was written again")
	}
}

func TestARetryIsWrittenIfTheWriteThatTimedOutHasFailed(t *testing.T) {
	s, writes, b := timedOut(t)
	writes.open <- table.ErrOutcomeUnknown
	expectAnswer(t, s, b, time.Minute, 0, 9)
}

func TestOnlyTheSameBatchGetsTheOutcomeOfAWriteThatTimedOut(t *testing.T) {
	s, writes, b := timedOut(t)
	writes.open <- nil
	values, moment, place, partition := b, b, b, b
	values.Values = [][]byte{[]byte(`{"n":3}`), []byte(`{"n":4}`)}
	moment.Time = time.UnixMilli(1)
	place.Sequence++
	partition.Partition++
	for _, other := range []producer.Batch{values, moment, place, partition} {
		expectAnswer(t, s, other, time.Minute, 0, 9)
	}
}
