package keyed

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/turntable-db/turntable/internal/local/up"
)

const orders = `{"key": ["id"], "columns": [{"name": "id", "type": "long", "required": true}, {"name": "note", "type": "string"}]}`

const unavailable = "__debezium_unavailable_value"

func startEvents(t *testing.T, definition string, env ...string) *site {
	s := start(t, up.Config{Nodes: 1, Env: env}, definition)
	s.caller.Expect(t, http.StatusCreated, http.MethodPut, "/v1/topics/events", `{"table": "t", "envelope": "debezium"}`)
	return s
}

// event is one at a place in its source's log.
func event(place int, op, rest string) string {
	return fmt.Sprintf(`{"op":%q,"source":{"ts_ms":1700000000000,"lsn":%d},%s}`, op, place, rest)
}

func order(id int, note string) string { return fmt.Sprintf(`{"id":%d,"note":%q}`, id, note) }

func update(place, id int, note string) string { return event(place, "u", `"after":`+order(id, note)) }

func TestATruncationGoesByTheSourcesOrderAcrossPartitions(t *testing.T) {
	t.Parallel()
	for _, env := range [][]string{nil, {shortEpochs}} {
		s := startEvents(t, orders, env...)
		send := func(partition int32, records ...string) {
			if s.must(s.produce("events", partition, records...)); env != nil {
				s.awaitSettled("checkpoint")
			}
		}
		send(0, "", update(1, 1, "before"), "", update(11, 2, "overtakes"))
		send(1, "", update(2, 3, "before"), "", event(10, "t", `"after":null`), "", update(12, 4, "after"))
		send(2, "", update(3, 5, "behind"), "", update(13, 6, "after"))
		send(3, "", update(4, 1, "__debezium_unavailable_value"))
		s.expect("?after=0&where=id.eq.1", order(1, "before"))
		s.expect("", order(2, "overtakes"), order(4, "after"), order(6, "after"))
		s.expect("?where=id.in.[1,2,3,5]", order(2, "overtakes"))
		s.expect("?after=0&where=_turntable_deleted.eq.true", `{"id":null,"note":null,"_turntable_deleted":true}`)
	}
}

func TestAPlaceholderNeverReplacesAValueAndATombstoneDoesNothing(t *testing.T) {
	t.Parallel()
	s := startEvents(t, orders)
	s.must(s.produce("events", 0, "", update(1, 1, "stored"), "", update(2, 2, "old"), "", update(3, 3, "goes"), "", update(4, 4, "goes")))
	s.must(s.produce("events", 0, "", update(5, 1, unavailable), "", update(6, 2, "in the batch"), "", update(7, 2, unavailable), "", update(8, 2, unavailable),
		"", event(9, "d", `"before":{"id":3,"note":null}`), `{"id":4}`, event(10, "d", `"before":null`), "", `{"id":5}`, "", `[`))
	s.must(s.produce("events", 0, `{"id":1}`, ""))
	s.expect("", order(1, "stored"), order(2, "in the batch"))
	s.expect("?after=0&where=id.in.[1,4]", order(1, "stored"), order(4, "goes"), order(1, "stored"), `{"id":4,"note":null,"_turntable_deleted":true}`)
	if rejects := s.call(http.MethodGet, "/rejects", ""); strings.Count(rejects, "\n") != 2 {
		t.Errorf("the rejects are %s", rejects)
	}
}

// leaves and arrives are the two events of an update of a primary key.
func leaves(place, id int) string { return event(place, "d", fmt.Sprintf(`"before":{"id":%d}`, id)) }

func arrives(place, id int) string { return event(place, "c", `"after":`+order(id, unavailable)) }

func TestALargeValueFollowsAnUpdateOfItsPrimaryKey(t *testing.T) {
	t.Parallel()
	s := startEvents(t, orders, "TURNTABLE_EPOCH_LENGTH=1s")
	s.must(s.produce("events", 0, "", update(1, 1, "one"), "", update(2, 2, "stale"), "", update(3, 3, "three"), "", update(4, 4, "stale")))
	inOneBatch := []string{"", leaves(5, 1), `{"id":1}`, "", "", arrives(5, 11), "", leaves(6, 11), "", arrives(6, 21), "", update(7, 21, unavailable)}
	s.must(s.produce("events", 0, inOneBatch...))
	s.must(s.produce("events", 0, inOneBatch...)) // as after a restart of Connect

	if err := s.produce("events", 1, "", arrives(9, 12)); !kerr.IsRetriable(err) {
		t.Errorf("a creation that has overtaken its delete gets %v", err)
	}
	s.must(s.produce("events", 0, "", update(8, 2, "two"), "", leaves(9, 2), "", update(10, 2, "another row")))
	s.must(s.produce("events", 1, "", arrives(9, 12)))

	s.must(s.produce("events", 0, "", leaves(11, 3), "", update(12, 4, "four"), "", leaves(13, 4)))
	s.awaitSettled("checkpoint")
	s.must(s.produce("events", 1, "", arrives(11, 13), "", arrives(13, 14)))
	s.expect("", order(21, "one"), order(2, "another row"), order(12, "two"), order(13, "three"), order(14, "four"))
	if rejects := s.call(http.MethodGet, "/rejects", ""); rejects != "" {
		t.Errorf("the rejects are %s", rejects)
	}
}

func TestAnEventWhoseLargeValueIsUnknownIsAReject(t *testing.T) {
	t.Parallel()
	s := startEvents(t, orders)
	s.must(s.produce("events", 0, "", update(1, 1, unavailable), "", leaves(2, 2), "", arrives(2, 12), "", leaves(3, 3), "", update(4, 4, "goes")))
	s.must(s.produce("events", 0, "", leaves(5, 4), "", update(6, 4, unavailable)))
	s.must(s.produce("events", 1, "", arrives(3, 13), "", update(7, 13, unavailable), "", `{"op":"c","after":`+order(5, unavailable)+"}"))
	s.expect("")
	if rejects := s.call(http.MethodGet, "/rejects", ""); strings.Count(rejects, "REPLICA IDENTITY FULL") != 6 {
		t.Errorf("the rejects are %s", rejects)
	}
}

func TestALargeValueThatARejectedEventHasChangedDoesNotComeBack(t *testing.T) {
	t.Parallel()
	s := startEvents(t, strings.Replace(orders, `}]}`, `}, {"name": "at", "type": "timestamp"}]}`, 1), "TURNTABLE_EPOCH_LENGTH=1s")
	bad := func(place, id int, note string) string {
		return event(place, "u", fmt.Sprintf(`"after":{"id":%d,"note":%q,"at":1}`, id, note))
	}
	s.must(s.produce("events", 0, "k1", update(1, 1, "old"), "k2", update(2, 2, "old"), "k3", update(3, 3, "old"), "k4", update(4, 4, "kept"),
		"k5", bad(5, 5, "old"), "k5", update(6, 5, "kept"), "k6", update(7, 6, "unknown")))
	s.must(s.produce("events", 0, "k1", bad(8, 1, "new"), "k4", bad(9, 4, unavailable), "k6", "["))
	s.awaitSettled("checkpoint")
	s.must(s.produce("events", 0, "k3", bad(10, 3, "new"), "k3", leaves(11, 3), "k3", bad(12, 3, "another row")))
	s.must(s.produce("events", 0, "k1", update(13, 1, unavailable), "k2", bad(14, 2, "new"), "k2", update(15, 2, unavailable),
		"k4", update(16, 4, unavailable), "k5", update(17, 5, unavailable), "k6", update(18, 6, unavailable)))
	s.must(s.produce("events", 1, "k13", arrives(11, 13)))
	s.expect("?columns=id,note", order(6, "unknown"), order(1, "new"), order(2, "new"), order(4, "kept"), order(5, "kept"), order(13, "new"))
}

func TestARescuedFieldKeepsItsLargeValue(t *testing.T) {
	t.Parallel()
	s := startEvents(t, `{"key": ["id"], "columns": [{"name": "id", "type": "long", "required": true}, {"name": "rest", "type": "json"}]}`)
	s.call(http.MethodPatch, "", `{"rescue": "rest"}`)
	s.must(s.produce("events", 0, "", update(1, 1, "large")))
	s.must(s.produce("events", 0, "", update(2, 1, unavailable), "", update(3, 2, unavailable)))
	s.expect("", `{"id":1,"rest":{"note":"large"}}`)
}

func TestEventsWithoutSchemasGoByTheColumnsTypes(t *testing.T) {
	t.Parallel()
	s := startEvents(t, `{"key": ["day"], "columns": [{"name": "day", "type": "date", "required": true}, {"name": "price", "type": "decimal(9,2)"},
		{"name": "any", "type": "decimal(9,3)"}, {"name": "at", "type": "timestamp"}, {"name": "ms", "type": "timestamptz", "unit": "ms"}, {"name": "doc", "type": "json"}]}`)
	s.must(s.produce("events", 0,
		"", event(1, "r", `"after":{"day":19000,"price":-123.45,"any":{"scale":1,"value":"Dw=="},"at":1700000000000001,"ms":1700000000001,"doc":"{\"a\": 1}"}`),
		"", event(3, "c", `"after":{"day":2,"price":"z8c="}`), // That may have any scale.
		"", event(2, "c", `"after":{"day":1,"at":1700000000000}`))) // That may be milliseconds.
	s.expect("", `{"day":"2022-01-08","price":"-123.45","any":"1.500","at":"2023-11-14T22:13:20.000001","ms":"2023-11-14T22:13:20.001000Z","doc":{"a":1}}`)
	if rejects := s.call(http.MethodGet, "/rejects", ""); !strings.Contains(rejects, "give the column a unit") || !strings.Contains(rejects, "schemas.enable=true") {
		t.Errorf("the rejects are %s", rejects)
	}
}
