package kafka

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/turntable-db/turntable/internal/format/framed"
	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/read/scan"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write"
)

// This file has what a batch for a keyed table needs before its rows can be made.

// Reader is what that takes of *scan.Scanner.
type Reader interface {
	Open(ctx context.Context, name string, q scan.Query) (*scan.Result, error)
}

// maxFilled bounds the values that one batch of events takes from earlier rows.
const maxFilled = 128 << 20

var (
	errNoKey       = fmt.Errorf("%w: the topic takes Debezium's events, but its table has no key", table.ErrUnavailable)
	errBehind      = fmt.Errorf("%w: the batch needs values from an earlier one, which has not landed", table.ErrBusy)
	errMuchToFill  = table.Invalidf("the batch leaves out over %d MiB of unchanged values: lower the producer's batch.size", maxFilled>>20)
	errTooManyKeys = fmt.Errorf("%w: %v", table.ErrBusy, table.ErrTooManyKeys) //nolint:errorlint // producers must keep the records
)

func (l recordList) keysAndValues(yield func(key, value []byte) bool) {
	l.all(func(r *record) bool { return yield(r.key, r.value) })
}

// reader returns what makes rows of the batch's values.
func (p *parsing) reader(root *table.Root, debezium bool) (func(*rows.Records, iter.Seq[[]byte]) (rows.File, error), error) {
	if root.Keyed {
		if err := p.addKeySchemas(debezium); err != nil {
			return nil, err
		}
	}
	if !debezium {
		return p.schemas.Read, nil
	}
	p.isAhead = false
	events, err := p.events(root)
	if err == nil {
		p.moves.pass(root.Name, events.FirstPlace(), time.Now())
	}
	return events.Read, err
}

// addKeySchemas finds those of the keys that will be read.
func (p *parsing) addKeySchemas(debezium bool) (err error) {
	p.schemas, err = p.schemasOf(func(yield func([]byte) bool) {
		p.list.keysAndValues(func(key, value []byte) bool {
			isRead := debezium || value == nil
			return yield(value) && (!isRead || yield(key))
		})
	})
	return err
}

// events reads the batch as Debezium's, with the values that those leave out.
func (p *parsing) events(root *table.Root) (*framed.Events, error) {
	if !root.Keyed {
		return nil, errNoKey
	}
	done, err := p.Account.Parse(p.ctx, p.client, len(p.list), 0, true)
	if err != nil {
		return nil, err
	}
	events := p.schemas.Events(root, p.list.keysAndValues)
	events.OnlyPlaces = !p.Writes.Status().View.Format.Allows(table.FormatSources)
	done()
	from := eventTable{p, root.Name, root.Generation}
	if err := p.joinTwins(events, from); err != nil || len(events.Lacking()) == 0 {
		return events, err
	}
	if err := p.awaitEarlier(); err != nil {
		return nil, err
	}
	if p.isAhead, err = p.isAheadOf(root.Name); err != nil {
		return nil, err
	}
	return events, events.Fill(from, func(bytes int64) error {
		if bytes > maxFilled {
			return errMuchToFill
		}
		return p.Account.Admit(p.charge, min(int64(len(p.list))+bytes, p.MaxBody))
	})
}

// lacksEarlier reports whether a table lacks earlier batches of a batch's stream. They may be on their way through another node,
// or through this one after their answers have timed out. They would then land first, and change the values that the batch leaves out.
func (c *conn) lacksEarlier(id table.ID, batch table.Name) (bool, error) {
	end, found, err := c.Writes.StreamEnd(c.on(""), &write.Write{Table: id, Name: batch}, nil)
	if err != nil {
		return false, errUnread(err)
	}
	first := batch.Place()
	if !found {
		return first.Row() != 0, nil
	}
	beginsAnew := first.Row() == 0 && first.Generation() != end.Generation()
	return end.Before(first) && !beginsAnew, nil
}

// isAheadOf is lacksEarlier, before the batch takes values from the table.
func (p *parsing) isAheadOf(name string) (bool, error) {
	if p.batch.ProducerID < 0 { // Its stream is this connection's own.
		return false, nil
	}
	result, err := p.Reader.Open(p.on(name), name, scan.Query{})
	if err != nil {
		return false, errUnread(err)
	}
	return p.lacksEarlier(result.Generation.Table, p.name)
}

// checkFilled refuses a batch that was filled too early. But one that resumes its stream past batches which the table still lacks has missed nothing.
func (c *conn) checkFilled(b *batch, w *prepared) error {
	if !w.isAhead {
		return nil
	} else if b.ResumesBefore == 0 {
		return errBehind
	}
	if stillLacks, err := c.lacksEarlier(w.Table, w.Name); err != nil || stillLacks {
		return err
	}
	return errBehind
}

// awaitEarlier returns once the batches of the connection's earlier requests have landed. A request has one batch for each partition.
func (c *conn) awaitEarlier() error {
	earlier := c.unansweredBatches()
	c.awaitEnds(earlier)
	for _, b := range earlier {
		var landed bool
		if b.locked(func() { landed = b.Landed() }); !landed {
			return errBehind
		}
	}
	return nil
}

func (c *conn) unansweredBatches() (all []*batch) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, r := range c.replies {
		all = append(all, r.batches...)
	}
	return all
}

// awaitEnds reports whether some batches have ended in time.
func (c *conn) awaitEnds(batches []*batch) bool {
	ctx, cancel := context.WithTimeout(c.ctx, catalogWait)
	defer cancel()
	for _, b := range batches {
		select {
		case <-b.done:
		case <-ctx.Done():
			return false
		}
	}
	return true
}

// eventTable is a framed.Table.
type eventTable struct {
	*parsing
	name       string
	generation uint64
}

func (t eventTable) Read(q framed.Query) iter.Seq2[*rows.Batch, error] {
	result, err := t.Reader.Open(t.on(t.name), t.name, scan.Query{
		Content: q.Content, Version: q.Version, After: q.After, Changes: q.Changes, Partial: q.Partial, Where: q.Where, Columns: q.Columns, Limit: -1,
		PresentColumns: true,
	})
	if err == nil {
		return result.Batches(t.on(t.name))
	}
	if neverReadable := errors.Is(err, table.ErrExpired) || errors.Is(err, table.ErrInvalid); q.Version == nil || !neverReadable {
		err = errUnread(err)
	}
	return func(yield func(*rows.Batch, error) bool) { yield(nil, err) }
}

func errUnread(cause error) error {
	return fmt.Errorf("%w: the values that the batch leaves out could not be read: %v", table.ErrUnavailable, cause) //nolint:errorlint // no record is at fault
}

func (t eventTable) Head() (uint64, []table.Truncation, error) {
	result, err := t.Reader.Open(t.on(t.name), t.name, scan.Query{})
	if err != nil {
		return 0, nil, errUnread(err)
	}
	settlement, err := result.Settlement(t.on(t.name))
	return result.Version, settlement.Truncations, err
}

func (t eventTable) LostRejects(recordKeys [][]byte) ([]uint64, error) {
	result, err := t.Reader.Open(t.on(t.name), t.name, scan.Query{Content: table.OfRejects})
	if err != nil {
		return nil, errUnread(err)
	}
	lost, err := result.LostRejects(t.on(t.name), recordKeys)
	if err != nil {
		return nil, errUnread(err)
	}
	return lost, nil
}

func (t eventTable) Schemas(record []byte) (framed.Schemas, error) {
	return t.Registry.Schemas(t.ctx, slices.Values([][]byte{record}))
}

func (t eventTable) Await(place table.Source, fields []string) (framed.OldRow, error) {
	return t.moves.await(move{t.name, t.generation, place}, fields, time.Now())
}

func (t eventTable) Awaited(place table.Source) []string {
	if t.isAhead { // An earlier batch may still change the row.
		return nil
	}
	return t.moves.awaited(move{t.name, t.generation, place})
}

func (t eventTable) HandOver(place table.Source, row framed.OldRow) {
	t.moves.handOver(move{t.name, t.generation, place}, row, time.Now())
}
