// Package order decides what one Kafka connection does with a producer's batches, and what it tells
// the producer. It has no clock, lock or I/O, so the simulator runs it as it ships.
//
// A producer's batches for one partition are a stream (table/stream.go), and its epochs are the
// stream's generations. The holder lands each batch once and in order, whichever nodes they came
// through. This package deals with the three things that the holder cannot know.
//
// A producer that is told of a failed batch starts a new epoch, and renumbers all its unanswered
// batches, so one of them that has landed would land again. Later ones cannot have landed, since
// they follow a gap. Earlier ones may have. So a failure is told only when the producer has its
// answers to all the earlier batches. This connection either gave those answers, or it asks for
// the batch to be sent again: producers retry their oldest unanswered batch first.
//
// A table knows a stream for ever, but a topic's name may pass to another table. A batch is then
// looked for in the tables that had the name before. If it is in none, it may resume the stream in
// the new table, on that same evidence that no earlier batch is still to come, or if the stream ends just before it.
//
// librdkafka starts hundreds of epochs a second while its records time out, and they wrap around. So a
// batch of any other epoch than its stream's, or the next, may be one that the producer gave up long ago, or its newest.
// The node asks for it again, which only a producer that still wants it will do.
//
// A batch goes through Join, Route, maybe Resume, and Begin, one batch after another. It may End at
// any of those steps, and otherwise ends with its write. Batches are told in the order in which they came.
package order

import (
	"errors"
	"fmt"
	"time"

	"github.com/turntable-db/turntable/internal/table"
)

const (
	// A table may have lost the stream of an id that is so many epochs old: the note of its
	// predecessor may have made room for others. Younger ids wait for their missing batches.
	oldID = table.NameEpochs / 3
	// gapWait is how long a batch may hold up its connection's answers, if the one before it may be
	// missing. The producer may need one of those answers before it sends that one.
	gapWait = 2 * time.Second
)

var (
	// ErrSendAgain is an error that producers retry, but for some old ones that docs/reference/kafka.md names.
	ErrSendAgain = errors.New("send this batch again, once those before it are acknowledged")
	// ErrTooLarge means that the batch can never be taken.
	ErrTooLarge  = errors.New("the batch is too large")
	errAbandoned = fmt.Errorf("%w: the batch has not landed yet, or the one before it has not", table.ErrOutcomeUnknown)
)

// Fails reports whether err makes a producer give a batch up, and go on with the next.
func Fails(err error) bool {
	return errors.Is(err, table.ErrInvalid) || errors.Is(err, table.ErrNameReused) || errors.Is(err, table.ErrSuperseded) ||
		errors.Is(err, ErrTooLarge)
}

// Stream is what one connection has seen of a stream.
type Stream struct {
	last *Batch
	// newest is the last batch that this connection has landed as a new one.
	newest *Batch
	// superseded is the last batch that was asked for again because its epoch seemed to be over.
	superseded *Batch
	// oldest is the place of the last batch that came with no other before it, or that was asked for again.
	oldest *table.Place
}

// Idle reports whether all of the stream's batches have been told. Forgetting it then costs only a retry.
func (s *Stream) Idle() bool { return s.last == nil || s.last.state >= acknowledged }

// EndsAt reports whether the stream's last batch ends at a place, and has not failed.
func (s *Stream) EndsAt(place table.Place) bool {
	return s.last != nil && s.last.next == place && !s.last.failed()
}

type state uint8

const (
	// underWay: its write has not begun, or has no answer.
	underWay state = iota
	// ended: version and err say how, but the producer has not been told.
	ended
	// acknowledged and refused are what the producer has been told. They are final.
	acknowledged
	refused
)

// position is where a batch is sent. A table gets a new generation whenever its name changes.
type position struct {
	table      table.ID
	generation uint64
	First      table.Place
}

// Batch is one record batch on its way through this node. The zero value is one that has not joined a stream.
type Batch struct {
	position
	next   table.Place
	stream *Stream
	// previous is the batch that ends where this one begins, if that came last. Tell clears it.
	previous *Batch
	// leads: by the time it is told, the producer has had answers to all earlier batches.
	leads    bool
	numbered bool // by this connection
	// moved: its topic has had other tables, so its generation may have begun in one that does not know of the others.
	moved bool
	// ResumesBefore is for its write; see commit.Entry.
	ResumesBefore uint64

	state   state
	version uint64
	err     error
}

// failed reports whether the producer has been told of an error, or is sure to be.
func (b *Batch) failed() bool { return b.state == refused || b.state == ended && b.err != nil }

// Landed reports whether the batch is known to be in a table.
func (b *Batch) Landed() bool { return b.state == ended && b.err == nil }

// abandoned reports whether the batch was told before its write had ended.
func (b *Batch) abandoned() bool { return errors.Is(b.err, errAbandoned) }

// Join links an idempotent producer's batch to the one before it.
func (s *Stream) Join(b *Batch, first table.Place, records int64) error {
	last := s.last
	s.last, b.stream, b.First, b.next = b, s, first, first.Plus(records)
	if last != nil && last.next == first {
		b.previous, b.leads = last, last.leads
		if last.failed() {
			return ErrSendAgain // It would wait in vain, and hold up the answers behind it.
		}
		return nil
	}
	b.leads, s.oldest = first.Row() == 0 || s.oldest != nil && *s.oldest == first, &first
	// The last batch says nothing about this one if it only ran out of time. Its write goes on, and this one can land with it.
	if !b.leads && last != nil && last.failed() && !last.abandoned() && last.First.Before(first) {
		return ErrSendAgain // Java's producer sends new batches ahead of those that it has renumbered.
	}
	return nil
}

// Number is Join for a producer that has no id, whose batches go into a stream of this connection's
// own. That keeps them in order as a broker would, and as there a retry may land twice. It reports
// whether the stream needs a new name.
func (s *Stream) Number(b *Batch, records int64) (anew bool) {
	switch last := s.last; {
	case last == nil:
		anew = true
	case last.state == acknowledged:
		b.First = table.PlaceOf(last.First.Generation()+1, 0)
		anew = b.First == 0 // Once the generations wrap around, a batch could be taken for a repeat.
	case last.failed():
		anew = true // Where the stream ends is not known, and a new generation would fence those still on their way.
	default:
		b.First, b.previous = last.next, last
	}
	b.stream, b.leads, b.numbered, b.next = s, true, true, b.First.Plus(records)
	return anew
}

// Route takes the table that the batch was prepared for, and reports whether Resume is needed.
func (b *Batch) Route(id table.ID, generation uint64) bool {
	b.table, b.generation = id, generation
	if asked := b.stream.superseded; asked != nil && asked.position == b.position {
		b.ResumesBefore = asked.version + 1
	}
	// If an earlier batch was new to this table, the table has had the name ever since.
	at := b.stream.newest
	return at == nil || at.table != id || at.generation != generation || !at.First.Before(b.First)
}

// Search is what is known about a batch in the tables that have had its topic's name.
type Search struct {
	// Age is that of the producer's id. Formers counts the other tables that have had the name since it was issued.
	Age     table.Epoch
	Formers int
	// The rest is the answer of write.Service.Landing, which is asked only if there are any.
	Version, Head uint64
	Err           error
	// Follows says that the stream ends, in one of those tables, just where the batch begins. It matters only if the batch is Alone.
	Follows bool
}

// Alone reports whether the batch is in the middle of its stream, and the one before it did not come on this connection.
func (b *Batch) Alone() bool { return b.previous == nil && b.First.Row() != 0 }

// Resume decides whether the batch may land wherever its table's stream ends. It reports false if it has ended instead.
func (b *Batch) Resume(s Search) bool {
	b.moved = s.Formers > 0
	switch {
	case s.Version != 0:
		b.table = 0 // It may be in any of them.
		b.End(table.Receipt{Version: s.Version, Duplicate: true}, nil)
	case s.Err != nil && (b.ResumesBefore == 0 || !errors.Is(s.Err, table.ErrSuperseded)):
		b.End(table.Receipt{Version: s.Head}, s.Err)
	case b.First.Row() == 0, s.Formers == 0 && (b.previous != nil || !b.leads || s.Age < oldID):
	case b.previous == nil && (b.leads || s.Follows), b.previous != nil && b.previous.state == acknowledged:
		b.ResumesBefore = s.Head + 1 // A table that has got its name back knows an earlier end.
	case b.previous == nil || b.previous.table != b.table:
		b.askAgain()
	}
	return b.state == underWay
}

// Begin says that the batch's write begins. Only now does a numbered batch become its stream's
// last, so one that is refused leaves no gap.
func (b *Batch) Begin() { b.stream.last = b }

// Refuse ends a batch whose write has not begun.
func (b *Batch) Refuse(err error) {
	if Fails(err) && b.stream != nil && !b.leads {
		b.askAgain()
	} else {
		b.End(table.Receipt{}, err)
	}
}

// askAgain has the producer repeat the batch, which it does only after its answers to the earlier ones.
func (b *Batch) askAgain() {
	b.stream.oldest = new(b.First)
	b.End(table.Receipt{}, ErrSendAgain)
}

// End takes the answer to the batch's write, which may come after the producer has been told.
func (b *Batch) End(r table.Receipt, err error) {
	if err == nil && !r.Duplicate {
		b.stream.newest = b
	}
	if b.state == underWay {
		b.state, b.version, b.err = ended, r.Version, err
	}
}

// Patience returns how long after it came the batch must be told, whether or not it has ended,
// given how long its request allows. The batch before it must have been told.
func (b *Batch) Patience(allowed time.Duration) time.Duration {
	switch {
	case b.state != underWay || b.previous != nil && b.previous.state == refused:
		return 0
	case b.previous == nil && !b.leads:
		return min(allowed, gapWait)
	}
	return allowed
}

// Tell returns what to tell the producer. A batch that follows a refused one is refused too, even if it has
// landed. Or else the next might be told that it has failed, while the producer still waits for that earlier one.
func (b *Batch) Tell() (version uint64, err error) {
	first, orphan := b.previous == nil, b.previous != nil && b.previous.state == refused
	b.previous = nil // or the last batch would keep all the others
	if b.state == underWay {
		b.err = errAbandoned
	}
	b.state = refused
	switch superseded := errors.Is(b.err, table.ErrSuperseded); {
	case b.err == nil && (!orphan || b.numbered): // A numbered batch would land twice if it were sent again.
		b.state = acknowledged
		return b.version, nil
	case superseded && (b.First.Row() == 0 || first && b.leads && b.moved):
		b.stream.superseded = b
	case b.err == nil, superseded && !first, Fails(b.err) && b.stream != nil && (orphan || !b.leads):
	default:
		return 0, b.err
	}
	return 0, ErrSendAgain
}
