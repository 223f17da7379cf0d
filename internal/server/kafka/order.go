package kafka

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write"
)

// A producer's batches for one partition are a stream (table/stream.go), and its epochs are the
// stream's generations. The holder lands each batch once and in order, whichever nodes they came
// through. This file deals with the three things that the holder cannot know.
//
// A producer that is told of a failed batch starts a new epoch, and renumbers all its unanswered
// batches, so one of them that has landed would land again. Later ones cannot have landed, since
// they follow a gap. Earlier ones may have. So a failure is told only when the producer has its
// answers to all the earlier batches. This connection either gave those answers, or it asks for
// the batch to be sent again: producers retry their oldest unanswered batch first.
//
// A table knows a stream for ever, but a topic's name may pass to another table. A batch is then
// looked for in the tables that had the name before. If it is in none, it may resume the stream in
// the new table, on that same evidence that no earlier batch is still to come.
//
// librdkafka starts hundreds of epochs a second while its records time out, and they wrap around. So a
// batch whose epoch seems to be over may be one that the producer gave up long ago, or its newest.
// The node asks for it again, which only a producer that still wants it will do.

const (
	// A table may have lost the stream of an id that is so many epochs old: it may have been restored
	// from a backup, or its predecessor erased. Younger ids wait for their missing batches.
	oldID = table.NameEpochs / 3
	// gapWait is how long a batch may hold up its connection's answers, if the one before it may be
	// missing. The producer may need one of those answers before it sends that one.
	gapWait = 2 * time.Second
	// Once a node's connections remember maxStreams in all, each that has more than ownStreams
	// forgets those with no batch under way. Forgetting costs only a retry.
	maxStreams, ownStreams = 1 << 16, 32
)

var errAbandoned = fmt.Errorf("%w: the batch has not landed yet, or the one before it has not", table.ErrOutcomeUnknown)

type streamKey struct {
	topic     string
	partition int32
	producer  int64
}

// stream is what one connection has seen of a stream.
type stream struct {
	name string
	last *batch
	// newest is the last batch that this connection has landed as a new one.
	newest atomic.Pointer[position]
	// superseded is the last batch that was asked for again because its epoch seemed to be over.
	superseded atomic.Pointer[batch]
	// oldest is the last batch that came with no other before it, or that was asked for again.
	oldest    table.Place
	hasOldest bool
}

// position is where a batch is sent. A table gets a new generation whenever its name changes.
type position struct {
	table      table.ID
	generation uint64
	first      table.Place
}

// link is a batch's place among those of its stream on its connection.
type link struct {
	position
	stream *stream
	next   table.Place
	// previous is the batch that ends where this one begins, if that came last. await clears it.
	previous *batch
	// leads: by the time it is answered, the producer has had answers to all earlier batches.
	leads bool
	came  time.Time
}

// join links a batch to the one before it.
func (c *conn) join(b *batch, topic string, partition int32, records *kmsg.RecordBatch) (*stream, error) {
	id := max(records.ProducerID, -1)
	if id >= 0 && c.owner.sign(id) != id {
		return nil, errForeignID
	}
	key := streamKey{topic, partition, id}
	s := c.streams[key]
	if s == nil {
		if c.remembered.Add(1) > maxStreams && len(c.streams) >= 2*c.keptStreams+ownStreams {
			c.forgetIdleStreams()
		}
		s = &stream{name: c.owner.stream(id, topic, partition)}
		c.streams[key] = s
	}
	b.stream = s
	if id < 0 {
		c.number(s, b, key)
		b.next = b.first.Plus(int64(records.NumRecords))
		return s, nil
	}

	last := s.last
	s.last, b.came = b, time.Now()
	b.first = table.PlaceOf(int32(records.ProducerEpoch), records.FirstSequence)
	b.next = b.first.Plus(int64(records.NumRecords))
	if last == nil || last.next != b.first {
		b.leads = b.first.Row() == 0 || s.hasOldest && s.oldest == b.first
		s.oldest, s.hasOldest = b.first, true
		if !b.leads && last != nil && last.failed() && last.first.Before(b.first) {
			return nil, errSendAgain // Java's producer sends new batches ahead of those that it has renumbered.
		}
		return s, nil
	}
	b.previous, b.leads = last, last.leads
	if last.failed() {
		return nil, errSendAgain // It would wait in vain, and hold up the answers behind it.
	}
	return s, nil
}

func (c *conn) forgetIdleStreams() {
	kept := map[streamKey]*stream{} // a map never shrinks
	for key, s := range c.streams {
		if s.last != nil && s.last.told.Load() == unanswered {
			kept[key] = s
		}
	}
	c.remembered.Add(int64(len(kept) - len(c.streams)))
	c.streams, c.keptStreams = kept, len(kept)
}

// number puts the batches of a producer that has no id into a stream of this connection's own.
// That keeps them in order as a broker would, and as there a retry may land twice.
// A batch becomes the stream's last only when its write begins, so one that is refused leaves no gap.
func (c *conn) number(s *stream, b *batch, key streamKey) {
	b.leads = true
	switch last := s.last; {
	case last == nil:
		s.name = c.owner.stream(-rand.Int64(), key.topic, key.partition)
	case last.told.Load() == unanswered && !last.failed():
		b.first, b.previous = last.next, last
	case last.told.Load() == unanswered:
		s.name = c.owner.stream(-rand.Int64(), key.topic, key.partition) // A new generation would fence those still on their way.
	default:
		b.first = table.PlaceOf(last.first.Generation()+1, 0)
	}
}

// vet decides about a batch with a producer id, whose preparation ended with err. If the batch has
// landed it returns the version, with no error. Otherwise it may let w resume its stream.
func (c *conn) vet(s *stream, b *batch, id int64, w *write.Write, err error) (uint64, error) {
	if err != nil {
		if failsBatch(err) && !b.leads {
			err = s.askAgain(b)
		}
		return 0, err
	}
	b.table, b.generation = w.Table, w.Generation
	if asked := s.superseded.Load(); asked != nil && asked.position == b.position {
		w.ResumesBefore = asked.version + 1
	}
	if at := s.newest.Load(); at != nil && at.table == b.table && at.generation == b.generation && at.first.Before(b.first) {
		return 0, nil // An earlier batch was new to this table, which has had the name ever since.
	}
	now := c.Writes.Epoch()
	issued := issuedIn(id, now)
	former, err := c.Writes.FormerTables(c.ctx, w, issued)
	var version, head uint64
	if len(former) > 0 {
		version, head, err = c.Writes.Landing(c.ctx, *w, former)
	}
	switch {
	case version != 0:
		b.table = 0 // It may be in any of them.
		return version, nil
	case err != nil && (w.ResumesBefore == 0 || !errors.Is(err, table.ErrSuperseded)):
		return head, err
	case b.first.Row() == 0, len(former) == 0 && (b.previous != nil || now < issued+oldID):
	case b.previous == nil && b.leads, b.previous != nil && b.previous.told.Load() == acknowledged:
		w.ResumesBefore = head + 1 // A table that has got its name back knows an earlier end.
	case b.previous == nil || b.previous.table != b.table:
		return 0, s.askAgain(b)
	}
	return 0, nil
}

// askAgain has the producer repeat a batch, which it does only after its answers to the earlier ones.
func (s *stream) askAgain(b *batch) error {
	s.oldest, s.hasOldest = b.first, true
	return errSendAgain
}

// failed reports whether the producer has been told of an error, or is sure to be.
func (b *batch) failed() bool {
	select {
	case <-b.done:
		return b.err != nil || b.told.Load() == refused
	default:
		return b.told.Load() == refused
	}
}

// await returns what to tell the producer. It is called in the order in which the batches came.
func (b *batch) await(ctx context.Context, deadline time.Time) (version uint64, err error) {
	first, orphan := b.previous == nil, b.previous != nil && b.previous.told.Load() == refused
	b.previous = nil // or the last batch would keep all the others
	if orphan {
		deadline = time.Time{}
	}
	if soon := b.came.Add(gapWait); first && !b.leads && soon.Before(deadline) {
		deadline = soon
	}
	ctx, cancel := context.WithDeadline(ctx, deadline)
	defer cancel()
	select {
	case <-b.done:
	case <-ctx.Done():
	}
	select {
	case <-b.done:
		version, err = b.version, b.err
	default:
		err = errAbandoned
	}
	if err == nil {
		b.told.Store(acknowledged)
		return version, nil
	}
	b.told.Store(refused)
	switch superseded := errors.Is(err, table.ErrSuperseded); {
	case superseded && b.first.Row() == 0:
		b.stream.superseded.Store(b)
		err = errSendAgain
	case superseded && !first, failsBatch(err) && b.next != b.first && (orphan || !b.leads):
		err = errSendAgain
	}
	return 0, err
}
