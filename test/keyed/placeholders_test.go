package keyed

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/twmb/franz-go/pkg/kerr"

	"github.com/turntable-db/turntable/internal/bench/producer"
	"github.com/turntable-db/turntable/test/cluster"
)

func TestAPlaceholderWaitsForItsStreamsEarlierBatches(t *testing.T) {
	t.Parallel()
	s := startEvents(t, orders)
	b := &producer.Batch{Topic: "events", ID: -1}
	send := func(sequence int32, note string) error {
		b.Sequence = sequence
		return s.produceIn(b, "k", update(int(sequence)+1, 1, note))
	}
	s.must(send(0, "old"))
	for range 3 {
		if err := send(2, unavailable); !kerr.IsRetriable(err) {
			t.Fatalf("a batch that has overtaken another gets %v", err)
		}
	}
	s.must(send(1, "new"))
	s.must(send(2, unavailable))
	s.must(send(3, unavailable))
	s.must(send(2, unavailable)) // a repeat
	s.expect("?after=0", order(1, "old"), order(1, "new"), order(1, "new"), order(1, "new"))

	// The stream goes on in another table, which will never get its earlier batches.
	s.caller.Expect(t, http.StatusCreated, http.MethodPut, "/v1/tables/next", orders)
	s.caller.Expect(t, http.StatusOK, http.MethodPut, "/v1/topics/events", `{"table": "next", "envelope": "debezium"}`)
	s.must(s.produce("events", 0, "k", update(4, 1, "copied")))
	cluster.Eventually(t, patience, func() error { return send(4, unavailable) })
}

// misfit is an update that becomes a reject.
func misfit(place, id int, note string) string {
	return event(place, "u", fmt.Sprintf(`"after":{"id":%d,"note":%q,"unknown":1}`, id, note))
}

func TestARejectedValueCountsWhicheverKafkaKeyTheRowHas(t *testing.T) {
	t.Parallel()
	s := startEvents(t, orders)
	s.must(s.produce("events", 0, "", update(1, 1, "old"), "", update(2, 2, "old"), "another spelling", update(3, 3, "old"), "", update(4, 4, "kept")))
	s.must(s.produce("events", 0, "k1", misfit(5, 1, "new"), "", misfit(6, 2, "new"), "k3", misfit(7, 3, "new")))
	s.must(s.produce("events", 0, "k1", update(8, 1, unavailable), "k3", update(9, 3, unavailable)))
	s.must(s.produce("events", 0, "", update(10, 2, unavailable), "", update(11, 4, unavailable)))
	s.expect("", order(1, "new"), order(3, "new"), order(2, "new"), order(4, "kept"))
}

func TestARescuedLargeValueIsConvertedForItsNewColumn(t *testing.T) {
	t.Parallel()
	s := startEvents(t, `{"key": ["id"], "columns": [{"name": "id", "type": "long", "required": true}, {"name": "rest", "type": "json"}]}`)
	s.call(http.MethodPatch, "", `{"rescue": "rest"}`)
	s.must(s.produce("events", 0, "", update(1, 1, `{"a": 1}`), "", event(2, "c", `"after":{"id":2}`)))
	s.call(http.MethodPost, "/columns", `{"name": "note", "type": "json"}`)
	s.call(http.MethodPatch, "/columns/note", `{"name": "doc"}`)
	s.must(s.produce("events", 0, "", update(3, 1, unavailable), "", update(4, 2, unavailable)))
	s.expect("?where=id.eq.1", `{"id":1,"rest":null,"doc":{"a":1}}`)
	if rejects := s.call(http.MethodGet, "/rejects", ""); strings.Count(rejects, "REPLICA IDENTITY FULL") != 1 {
		t.Errorf("the rejects are %s", rejects)
	}
}

func startWithDeletedRejects(t *testing.T) *site {
	s := startEvents(t, orders, "TURNTABLE_EPOCH_LENGTH=1s")
	s.must(s.produce("events", 0, "k1", update(1, 1, "old"), "k2", update(2, 2, "old"), "k3", update(3, 3, "kept"), "k4", update(4, 4, "old")))
	rejected := []string{"k1", misfit(5, 1, "new"), "k2", misfit(6, 2, "new"), "k4", misfit(7, 4, "new")}
	for i := range 500 { // so that the graves need an object of their own
		rejected = append(rejected, fmt.Sprint("other", i), "[")
	}
	s.must(s.produce("events", 0, rejected...))
	s.must(s.produce("events", 0, "k4", update(8, 4, "mended")))
	s.call(http.MethodDelete, "/rejects?where=version.gt.0", "")
	return s
}

func TestAValueThatOnlyADeletedRejectHadIsUnknown(t *testing.T) {
	t.Parallel()
	s := startWithDeletedRejects(t)
	s.restore(func() {})
	s.AwaitReady(patience, "node-1")
	s.must(s.produce("events", 0, "k1", update(9, 1, unavailable), "k3", update(10, 3, unavailable)))
	s.awaitSettled("checkpoint")
	s.must(s.produce("events", 0, "k2", update(11, 2, unavailable), "k4", update(12, 4, unavailable)))
	s.expect("", order(1, "old"), order(2, "old"), order(3, "kept"), order(4, "mended"))
	if rejects := s.call(http.MethodGet, "/rejects", ""); strings.Count(rejects, "REPLICA IDENTITY FULL") != 2 {
		t.Errorf("the rejects are %s", rejects)
	}
}

func TestNoValueIsKnownOnceTheGravesOfRejectsAreLost(t *testing.T) {
	t.Parallel()
	s := startWithDeletedRejects(t)
	s.must(s.produce("events", 0, "k5", update(9, 5, "later")))
	s.awaitSettled("checkpoint")
	if s.restoreWithoutRemovals() == 0 {
		t.Fatal("the graves have no object of their own")
	}
	s.AwaitReady(patience, "node-1")
	s.must(s.produce("events", 0, "k1", update(10, 1, unavailable), "k2", update(11, 2, "sent again")))
	s.must(s.produce("events", 0, "k2", update(12, 2, unavailable)))
	if rejects := s.call(http.MethodGet, "/rejects?where=version.gt.2", ""); strings.Count(rejects, "REPLICA IDENTITY FULL") != 1 {
		t.Errorf("the rejects are %.2000s", rejects)
	}
}
