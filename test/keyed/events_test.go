package keyed

import (
	"cmp"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/turntable-db/turntable/internal/bench/producer"
	"github.com/turntable-db/turntable/internal/local/up"
)

const orders = `{"key": ["id"], "columns": [{"name": "id", "type": "long", "required": true}, {"name": "note", "type": "string"}]}`

const unavailable = "__debezium_unavailable_value"

func startEvents(t *testing.T, definition string, env ...string) *site {
	s := start(t, up.Config{Nodes: 1, Env: env}, definition)
	s.caller.Expect(t, http.StatusCreated, http.MethodPut, "/v1/topics/events", `{"table": "t", "envelope": "debezium"}`)
	return s
}

// event has a position that falls from each to the next, so that nothing can go by it unnoticed.
func event(op, rest string) string {
	position := 1<<40 - eventsMade.Add(1)
	return fmt.Sprintf(`{"op":%q,"source":{"connector":"postgresql","ts_ms":%d,"lsn":%[2]d},%s}`, op, position, rest)
}

var eventsMade atomic.Int64

func order(id int, note string) string { return fmt.Sprintf(`{"id":%d,"note":%q}`, id, note) }

func update(id int, note string) string {
	return event("u", `"before":`+order(id, "")+`,"after":`+order(id, note))
}

func deletion(id int) string { return event("d", `"before":`+order(id, "")) }

func truncation() string { return event("t", `"after":null`) }

// connect stands for one run of Kafka Connect, which has one producer id.
type connect struct {
	*site
	batch producer.Batch
}

// newConnect gets its id at once, with a batch that changes nothing.
func (s *site) newConnect() *connect {
	c := s.connectWithoutID()
	c.send("")
	return c
}

func (s *site) connectWithoutID() *connect {
	return &connect{s, producer.Batch{Topic: cmp.Or(s.topic, "events"), ID: -1}}
}

// offer produces events without Kafka keys, in one batch.
func (c *connect) offer(events ...string) error {
	var records []string
	for _, e := range events {
		records = append(records, "", e)
	}
	err := c.produceIn(&c.batch, records...)
	if err == nil {
		c.batch.Sequence += int32(len(events))
	}
	return err
}

func (c *connect) send(events ...string) {
	c.t.Helper()
	c.must(c.offer(events...))
}

// takeNewTopic gives the table another topic, which knows of no producer yet.
func (c *connect) takeNewTopic() {
	c.caller.Expect(c.t, http.StatusOK, http.MethodDelete, "/v1/topics/"+cmp.Or(c.topic, "events"), "")
	c.topic = fmt.Sprint("events", eventsMade.Add(1))
	c.caller.Expect(c.t, http.StatusCreated, http.MethodPut, "/v1/topics/"+c.topic, `{"table": "t", "envelope": "debezium"}`)
	c.batch.Topic, c.batch.Sequence = c.topic, 0
}

// sendLate stands for a batch that a node had let in before a later producer's first, and that lands after it.
func (c *connect) sendLate(events ...string) {
	c.t.Helper()
	c.takeNewTopic()
	c.send(events...)
}

func (s *site) expectRefusal(err error, advice string) {
	if s.t.Helper(); !errors.Is(err, kerr.InvalidRecord) || !strings.Contains(err.Error(), advice) {
		s.t.Errorf("got %v, and want a refusal with %q", err, advice)
	}
}

func (s *site) expectWait(err error, advice string) {
	if s.t.Helper(); !errors.Is(err, kerr.NotEnoughReplicas) || !strings.Contains(err.Error(), advice) {
		s.t.Errorf("got %v, and want to be told to try again, with %q", err, advice)
	}
}

func (s *site) expectNoRejects() {
	s.t.Helper()
	if rejects := s.call(http.MethodGet, "/rejects", ""); rejects != "" {
		s.t.Errorf("the rejects are %s", rejects)
	}
}

func TestADeleteGoesByItsRowOrItsKafkaKeyAndATombstoneDoesNothing(t *testing.T) {
	t.Parallel()
	s := startEvents(t, orders)
	s.newConnect().send(update(1, "stored"), update(3, "goes"), update(4, "goes"), deletion(3))
	s.must(s.produce("events", 0, `{"id":4}`, event("d", `"before":null`), `{"id":4}`, "", `{"id":1}`, ""))
	s.expect("", order(1, "stored"))
	s.expect("?after=0&where=id.in.[1,4]", order(1, "stored"), order(4, "goes"), `{"id":4,"note":null,"_turntable_deleted":true}`)
	s.expectNoRejects()
}

func TestABatchWithAnEventThatIsNoWholeRowIsRefusedAndNothingPassesIt(t *testing.T) {
	t.Parallel()
	s := startEvents(t, orders)
	s.newConnect().send(update(1, "large"))
	for bad, advice := range map[string]string{
		update(1, unavailable):                       "REPLICA IDENTITY FULL",
		event("c", `"after":`+order(2, unavailable)): "REPLICA IDENTITY FULL",
		event("u", `"after":{"id":1,"note":null}`):   "REPLICA IDENTITY FULL",
		`{"op":"c","after":{"id":1.5,"note":"x"}}`:   `"id"`,
		`{"op":"c","after":{"id":1,"unknown":true}}`: "--evolve",
		"[": "none of Debezium's",
	} {
		c := s.newConnect()
		s.expectRefusal(c.offer(update(7, "before it"), bad, update(8, "after it")), advice)
		c.batch.Epoch, c.batch.Sequence = 1, 0 // as a producer goes on
		s.expectRefusal(c.offer(update(9, "later")), "restart Connect")
	}
	c, wider := s.newConnect(), event("c", `"after":{"id":1,"unknown":true}`)
	s.expectWait(c.offer(update(7, "before it"), wider), `no column "unknown"`)
	s.expect("?after=0", order(1, "large"))
	s.expectNoRejects()

	s.call(http.MethodPost, "/columns", `{"name": "unknown", "type": "boolean"}`)
	c.send(update(7, "before it"), wider)
	s.expect("?where=id.eq.1", `{"id":1,"note":null,"unknown":true}`)
}

func TestAFieldWithoutAColumnIsRescuedOnceTheTopicEvolvesButNeverAsAPlaceholder(t *testing.T) {
	t.Parallel()
	s := startEvents(t, `{"key": ["id"], "columns": [{"name": "id", "type": "long", "required": true}]}`)
	c := s.newConnect()
	s.expectWait(c.offer(update(1, "large")), "--evolve")
	s.caller.Expect(t, http.StatusOK, http.MethodPut, "/v1/topics/events", `{"table": "t", "envelope": "debezium", "evolve": true}`)
	c.send(update(1, "large"))
	s.expectRefusal(c.offer(update(1, unavailable)), "REPLICA IDENTITY FULL")
	if rows := s.call(http.MethodGet, "/rows", ""); !strings.HasSuffix(rows, `:{"note":"large"}}`+"\n") {
		t.Errorf("the rows are %s", rows)
	}
}

func TestEventsWithoutSchemasGoByTheColumnsTypes(t *testing.T) {
	t.Parallel()
	s := startEvents(t, `{"key": ["day"], "columns": [{"name": "day", "type": "date", "required": true}, {"name": "price", "type": "decimal(9,2)"},
		{"name": "any", "type": "decimal(9,3)"}, {"name": "at", "type": "timestamp"}, {"name": "ms", "type": "timestamptz", "unit": "ms"}, {"name": "doc", "type": "json"}]}`)
	c := s.newConnect()
	whole := event("r", `"after":{"day":19000,"price":-123.45,"any":{"scale":1,"value":"Dw=="},"at":1700000000000001,"ms":1700000000001,"doc":"{\"a\": 1}"}`)
	s.expectWait(c.offer(whole), "give the column a unit")
	s.call(http.MethodPatch, "/columns/at", `{"unit": "us"}`)
	c.send(whole)
	s.expectWait(c.offer(event("c", `"after":{"day":2,"price":"z8c="}`)), "schemas.enable=true") // That may have any scale.
	s.expect("", `{"day":"2022-01-08","price":"-123.45","any":"1.500","at":"2023-11-14T22:13:20.000001","ms":"2023-11-14T22:13:20.001000Z","doc":{"a":1}}`)
}
