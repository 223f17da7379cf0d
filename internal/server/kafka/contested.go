package kafka

import (
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/server/kafka/order"
	"github.com/turntable-db/turntable/internal/sys/limit"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write"
	"github.com/turntable-db/turntable/internal/write/admission"
)

// kafkajs takes a send's numbers back after any error, and gives them to whichever send goes next. So after a lost answer,
// other records may come under the numbers of a batch that has landed. If they are asked for again, that batch's own retry
// gets its turn and moves the numbers on. No other batch can, so none lands twice.
//
// Their request's other batches must wait too. If those landed, two sends could each hold numbers that the other needs.
//
// Records without keys go to other partitions at each try, so a request with any is asked for again until it fits: on free
// numbers, or on those of its own first try. One that comes back as it has been before will never fit, and fails.

// maxTurnedAway bounds the batches that a connection remembers having asked for again. It holds a few sends' whole rounds.
const maxTurnedAway = 4 * Partitions * Partitions

// maxLooksAtOnce is how many of a request's batches are looked up together. One by one, a wide request would outlast its producer's timeout.
const maxLooksAtOnce = 8 * Partitions

// contestWait outlasts kafkajs's longest pause between two tries. Then the batch fails, since the retry may never come.
const contestWait = 40 * time.Second

// contest is a place in a stream that has been found taken by other records, and since when.
type contest struct {
	place table.Place
	since time.Time
}

// goesOn notes that a place is taken, and reports whether the retry of its batch may still come.
func (c *contest) goesOn(place table.Place, now time.Time) bool {
	if c.since.IsZero() || c.place != place {
		*c = contest{place, now}
	}
	return now.Sub(c.since) < contestWait
}

func (c *conn) awaitsRetry(taken *contest, place table.Place) bool {
	c.ordering.Lock()
	defer c.ordering.Unlock()
	return taken.goesOn(place, time.Now())
}

// mayBeKafkajs is true of other clients that are as old too.
func (c *conn) mayBeKafkajs() bool { return c.dated.Load() && !c.librdkafka.Load() }

// survey comes before any of a request's batches starts. It reports whether all their records have keys, if any numbers may be taken.
// With an error, none of them may start. What is wrong with a batch itself is left for start to report.
func (c *conn) survey(q *kmsg.ProduceRequest, deadline time.Time) (contestable bool, _ error) {
	if !c.mayBeKafkajs() {
		return false, nil
	}
	if waited, err := c.reserveNumbers(q, deadline); err != nil || !waited && !c.breaksOff(q) {
		return false, err
	}
	type look struct {
		w   write.Write
		s   *stream
		err error
	}
	var looks []*look
	keyed, waits, moves := true, false, false
	for key, records := range c.numbered(q) {
		w, s, hasKeys := c.sketch(key, records)
		if s == nil {
			return false, nil
		}
		looks, keyed = append(looks, &look{w: w, s: s}), keyed && hasKeys
	}
	for some := range slices.Chunk(looks, maxLooksAtOnce) {
		var looking sync.WaitGroup
		for _, l := range some {
			looking.Go(func() { _, _, l.err = c.Writes.Landing(c.on(l.w.TableName), l.w, nil) })
		}
		looking.Wait()
		for _, l := range some {
			switch {
			case errors.Is(l.err, table.ErrNameReused):
				waits, moves = c.awaitsRetry(&l.s.contest, l.w.Name.Place()) || waits, c.turnsAway(&l.w) || moves
			case l.err != nil && !order.Fails(l.err):
				return false, l.err
			}
		}
	}
	if keyed && waits || !keyed && moves {
		return keyed, order.ErrSendAgain
	}
	return keyed, nil
}

// turnsAway reports whether this is the first time that these values have come to this place.
func (c *conn) turnsAway(w *write.Write) bool {
	mark := table.Checksum(fmt.Append(nil, w.Name, w.Digest>>32)) // The rest is of the timestamp.
	if slices.Contains(c.turnedAway, mark) {
		return false
	}
	c.turnedAway = append(c.turnedAway[max(0, len(c.turnedAway)+1-maxTurnedAway):], mark)
	return true
}

// numbered yields a request's batches that have a producer id of this token's.
func (c *conn) numbered(q *kmsg.ProduceRequest) iter.Seq2[streamKey, *kmsg.RecordBatch] {
	return func(yield func(streamKey, *kmsg.RecordBatch) bool) {
		for _, topic := range q.Topics {
			for _, p := range topic.Partitions {
				records, err := readBatch(p.Records)
				if id := records.ProducerID; err == nil && id >= 0 && c.owner.has(id) && !yield(streamKey{topic.Topic, p.Partition, id}, &records) {
					return
				}
			}
		}
	}
}

// breaksOff reports whether any of a request's batches does not follow the last one on this connection.
func (c *conn) breaksOff(q *kmsg.ProduceRequest) bool {
	for key, records := range c.numbered(q) {
		c.ordering.Lock()
		s := c.streams[key]
		follows := s != nil && s.EndsAt(placeOf(records))
		c.ordering.Unlock()
		if !follows {
			return true
		}
	}
	return false
}

// sketch returns a batch's write without its rows, its stream, and whether all its records have keys. The stream is nil if the batch can't be taken.
func (c *conn) sketch(key streamKey, records *kmsg.RecordBatch) (w write.Write, _ *stream, keyed bool) {
	key.topic = strings.Clone(key.topic) // so that the frame can be freed
	route, err := c.routeOf(c.ctx, key.topic)
	name := route.Table
	if err != nil || c.Writes.Ready() != nil {
		return w, nil, false
	}
	charge := &admission.Write{Hold: limit.Hold{Client: limit.Client{Token: c.token(), Table: name}}}
	defer c.Account.Release(charge, false)
	body, err := c.expand(records, charge)
	if err != nil {
		return w, nil, false
	}
	list, err := checkRecords(body, records.NumRecords)
	if err != nil {
		return w, nil, false
	}
	w, err = c.Writes.Prepare(c.on(name), name, func(table.Root) (rows.File, error) { return rows.File{}, nil })
	if err != nil {
		return w, nil, false
	}
	c.ordering.Lock()
	s := c.streamOf(key)
	c.ordering.Unlock()
	w.Name, w.Digest = table.StreamName(s.name, placeOf(records)), c.digestOf(list, records)
	return w, s, list.allKeyed()
}
