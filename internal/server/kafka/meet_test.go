package kafka

import (
	"context"
	"fmt"
	"net"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/twmb/franz-go/pkg/kmsg"

	"github.com/turntable-db/turntable/internal/bench/producer"
	"github.com/turntable-db/turntable/internal/catalog"
	"github.com/turntable-db/turntable/internal/format/rows"
	"github.com/turntable-db/turntable/internal/table"
	"github.com/turntable-db/turntable/internal/write"
	"github.com/turntable-db/turntable/internal/write/topics"
)

// coldTables has the tables t1, t2 and so on, of which it knows none at first.
type coldTables struct {
	*fake
	known      sync.Map
	topicReads atomic.Int32
	submitted  []table.ID
}

func (c *coldTables) Find(_ context.Context, name string) (table.ID, error) {
	id, err := strconv.Atoi(name[1:])
	c.known.Store(name, table.ID(id))
	return table.ID(id), err
}

func (c *coldTables) Known(name string) (table.ID, uint64, bool) {
	stored, _ := c.known.Load(name)
	id, ok := stored.(table.ID)
	return id, 0, ok
}

func (c *coldTables) Prepare(ctx context.Context, name string, parse func(table.Root) (rows.File, error)) (write.Write, error) {
	w, err := c.fake.Prepare(ctx, name, parse)
	w.TableName = name
	w.Table, _ = c.Find(ctx, name)
	return w, err
}

func (c *coldTables) Submit(w *write.Write) write.Outcome {
	c.submitted = append(c.submitted, w.Table)
	return lazyOutcome(func() (table.Receipt, error) { return table.Receipt{Version: 1, End: w.Rows}, nil })
}

type countedTopics struct {
	noTopics
	reads *atomic.Int32
}

func (c countedTopics) Topics(_ context.Context, known *catalog.Topics) (*catalog.Topics, error) {
	c.reads.Add(1)
	return known, nil
}

func TestARequestForManyNewTablesReadsTheTopicsAFewTimesAndKeepsItsOrder(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		defer time.Sleep(time.Second) // for the gap after the last read
		const rounds = 3
		tables := &coldTables{fake: new(fake)}
		s := newServer(tables.fake)
		s.Writes, s.Topics = tables, topics.New(t.Context(), topics.Config{Catalog: countedTopics{reads: &tables.topicReads}})
		defer s.Close()
		q := sample(-1, 0).Request(0)
		one := q.Topics[0]
		q.Topics, q.TimeoutMillis = nil, 60_000
		for i := range rounds * meetTogether {
			one.Topic = fmt.Sprint("t", i+1)
			q.Topics = append(q.Topics, one)
		}
		near, far := net.Pipe()
		go s.open(far).serve()
		client := producer.New(near)
		defer client.Close()
		if err := client.SignIn("token"); err != nil {
			t.Fatal(err)
		}
		answer, err := client.Call(q)
		if err != nil {
			t.Fatal(err)
		}
		for i, topic := range answer.(*kmsg.ProduceResponse).Topics {
			if code := topic.Partitions[0].ErrorCode; code != 0 || tables.submitted[i] != table.ID(i+1) {
				t.Fatalf("%s got code %d, and %v was written in its place", topic.Topic, code, tables.submitted[i])
			}
		}
		if reads := tables.topicReads.Load(); reads != rounds {
			t.Errorf("the topics were read %d times", reads)
		}
	})
}
