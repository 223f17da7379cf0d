package kafka

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/turntable-db/turntable/internal/format/framed"
	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/server/auth"
	"github.com/turntable-db/turntable/internal/server/kafka/breach"
	"github.com/turntable-db/turntable/internal/server/kafka/registry"
	"github.com/turntable-db/turntable/internal/sys/limit"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write"
	"github.com/turntable-db/turntable/internal/write/admission"
	"github.com/turntable-db/turntable/internal/write/topics"
)

// This file finds a batch's table, and makes rows for it.

// maxFits bounds how often a batch is parsed anew: its topic may have moved, its table may lack columns and then a rescue column, and a record may be miskeyed.
const maxFits = 6

var (
	errMoved = fmt.Errorf("%w: the topic or its table has just changed", table.ErrUnavailable)
	// errOutgrown is ErrInvalid only so that Prepare looks for newer columns.
	errOutgrown = table.Invalidf("the table lacks columns for the batch")
)

// routeOf returns where a topic leads, if the connection's token may append there. It refuses only after a look at the catalog.
func (c *conn) routeOf(ctx context.Context, topic string) (topics.Route, error) {
	return c.routeFor(ctx, topic, right)
}

func (c *conn) routeFor(ctx context.Context, topic string, needed auth.Right) (topics.Route, error) {
	route, err := c.allowedRoute(topic, needed)
	if err == nil || errors.Is(err, auth.ErrUnauthenticated) {
		return route, err
	} else if err := c.Writes.Ready(); err != nil {
		return route, err
	} else if err := c.Topics.Refresh(ctx); err != nil {
		return route, err
	}
	return c.allowedRoute(topic, needed)
}

// allowedRoute goes by the node's copy of the topics.
func (c *conn) allowedRoute(topic string, needed auth.Right) (topics.Route, error) {
	route, err := c.Topics.Route(topic)
	if err == nil {
		err = c.Auth.Authorize(c.token(), needed, route.Table)
	}
	return route, err
}

// parsing is one batch on its way to rows.
type parsing struct {
	*conn
	topic     string
	partition int32
	batch     *kmsg.RecordBatch
	list      recordList
	schemas   framed.Schemas
	sender    string
	client    limit.Client
	needs     topics.Needs
	jumps     table.Jumps
	shift     int64
	name      table.Name
	source    table.Source  // of its rows, if they are Debezium's events
	doubted   *breach.Batch // if they must be compared with the table's rows
	nextTry   carried       // if they don't fit
	// makesDo says that the table can't evolve now, or not for this token, so the records that it does not fit become rejects.
	makesDo bool
	// rejectsMiskeyed says that a record whose key names another row can neither land nor be refused.
	rejectsMiskeyed bool
}

// prepare sets the table and the digest even if the batch has more values than a write may.
func (c *conn) prepare(topic string, partition int32, name table.Name, records *kmsg.RecordBatch, charge *admission.Write) (w prepared, err error) {
	p := parsing{conn: c, topic: topic, partition: partition, name: name, batch: records, client: charge.Client, makesDo: !c.where().IsZero()}
	body, err := c.expand(records, charge)
	if err != nil {
		return w, err
	}
	if p.list, err = checkRecords(body, records.NumRecords); err == nil && !table.IsManaged(charge.Client.Table) {
		p.schemas, err = p.schemasOf(p.list.values)
	}
	// Only now, or the registry's time would count as the node's. A batch that has failed is paced too.
	if refusal := c.Account.Begin(c.ctx, charge); err != nil || refusal != nil {
		return w, cmp.Or(err, refusal)
	}
	w.topic = topic
	sender, err := c.Auth.Identify(c.token())
	if err != nil {
		return w, err
	}
	p.sender, err = sender.TokenName(), errMoved
	for try := 0; try < maxFits && errors.Is(err, errMoved); try++ {
		w.Write, err = p.fit()
	}
	w.Digest, w.jumps, w.shift = c.digestOf(p.list, records), p.jumps, p.shift
	w.source, w.doubted = p.source, p.doubted
	return w, err
}

// schemasOf makes do without the registry if the producer has asked for no answers, since a batch that is refused would be lost.
func (p *parsing) schemasOf(records iter.Seq[[]byte]) (framed.Schemas, error) {
	schemas, err := p.Registry.Schemas(p.ctx, records)
	if errors.Is(err, registry.ErrUnavailable) && p.silent {
		return schemas, nil
	}
	return schemas, err
}

// fit returns errMoved if it should be tried again.
func (p *parsing) fit() (write.Write, error) {
	route, err := p.routeOf(p.ctx, p.topic)
	if err != nil {
		return write.Write{}, err
	}
	if route.Debezium && !p.where().IsZero() {
		return write.Write{}, p.where().Refuse("Debezium's events are ordered by their producers, which would hold back the events of others")
	}
	if route.Fencing {
		return write.Write{}, p.noteMiskeyed(&route)
	}
	if route.Evolve && route.Debezium {
		p.needs.Schemas = p.schemas.EventColumns(p.list.values)
	} else if route.Evolve {
		p.needs.Schemas = p.schemas.Columns(p.list.values)
	}
	ctx := p.on(route.Table)
	if table.IsManaged(route.Table) != table.IsManaged(p.client.Table) { // The batch's schemas were looked up for the other kind.
		return write.Write{}, errMoved
	}
	w, err := p.Writes.Prepare(ctx, route.Table, func(root table.Root) (rows.File, error) {
		p.jumps = root.Jumps
		return p.parse(&root, &route)
	})
	lacks := errors.Is(err, errOutgrown) || errors.Is(err, table.ErrNotFound)
	if errors.Is(err, table.ErrTooManyKeys) {
		return w, errTooManyKeys
	} else if errors.Is(err, rows.ErrMiskeyed) {
		return w, p.answerMiskeyed(&route)
	} else if breaksContract := err != nil && !lacks && route.Debezium; breaksContract || errors.Is(err, framed.ErrTombstone) {
		return w, p.checkedRefusal(ctx, &route, err)
	} else if err != nil && !lacks {
		return w, err
	}
	if mightEvolve := w.Unfit > 0 && !route.Evolve; mightEvolve || lacks || w.UnknownNames || w.Rejects > 0 { // Only the catalog can say whether the topic evolves, or has an envelope.
		if err := p.Topics.Refresh(ctx); err != nil {
			return w, err
		}
	}
	switch now, routeErr := p.Topics.RouteAt(ctx, p.topic, w.Table, w.Generation); {
	case routeErr != nil:
		return w, routeErr
	case !now.TakesSame(&route):
		return w, errMoved
	case !now.Has(p.partition):
		return w, errNoPartition
	case now.MaxBatch > 0 && batchOverhead+int64(len(p.batch.Records)) > now.MaxBatch:
		return w, fmt.Errorf("%w of %d", errOverTopics, now.MaxBatch)
	case !lacks || !route.Evolve || !p.where().IsZero(), route.Debezium && !errors.Is(err, errOutgrown): // Events can't make a keyed table.
		if w.Former, p.shift = now.Former, now.Shift; err == nil && p.source != "" {
			err = p.Topics.NoteProducer(ctx, p.topic, p.source)
		}
		return w, err
	}
	err = p.Topics.Evolve(ctx, p.sender, route.Table, &p.needs)
	if errors.Is(err, table.ErrNoRoom) && p.silent && !p.makesDo { // A batch that is refused would be lost.
		p.makesDo = true
	} else if err != nil {
		return w, fmt.Errorf("%w: the table could not be made to fit the batch: %v", table.ErrUnavailable, err) //nolint:errorlint // no record is at fault
	}
	return w, errMoved
}

// parse makes the batch's rows.
func (p *parsing) parse(root *table.Root, route *topics.Route) (rows.File, error) {
	evolves := route.Evolve && !p.makesDo
	if p.needs.Rescue = false; evolves && !p.needs.MetBy(root) {
		return rows.File{}, errOutgrown
	}
	read, err := p.reader(root, route)
	if err != nil {
		return rows.File{}, err
	}
	done, err := p.Account.Parse(p.ctx, p.client, len(p.list), rows.ValuesIn(root.Schema, p.list, int64(p.batch.NumRecords)), p.schemas != nil)
	if err != nil {
		return rows.File{}, err
	}
	defer done()
	options := rows.Sender{Name: p.sender, Where: p.where(), Clock: p.Clock}.Options(root)
	if !route.Debezium { // A batch that failed for a bad record would make its producer lose or double good ones.
		options = append(options, rows.Divert(p.sender, p.Clock()))
	}
	out := rows.NewRecords(root.Schema, options...)
	out.SplitLines, out.RejectsMiskeyed = true, p.rejectsMiskeyed
	out.RejectsTombstones = p.silent // With acks=0, what is refused would be lost unseen.
	out.KeepKafka(table.PartitionNumbered(p.partition))
	out.TrustNotes()
	file, err := read(out, p.list.valuesFor(out, p.batch.FirstTimestamp))
	keyHasMore := errors.Is(err, framed.ErrTombstone) && errors.Is(err, rows.ErrUnknownColumn)
	if p.needs.Rescue = file.UnknownNames || keyHasMore; evolves && p.needs.Rescue && !p.needs.MetBy(root) {
		return rows.File{}, errOutgrown
	} else if err == nil && out.Miskeyed() {
		return rows.File{}, rows.ErrMiskeyed
	}
	return file, err
}
